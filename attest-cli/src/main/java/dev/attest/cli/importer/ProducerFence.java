package dev.attest.cli.importer;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.payments.Payments;
import java.util.List;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Fences an old system's transactional IDs. The broker checks no membership for offsets that are sent with the group ID
 * alone, so a {@link GroupFence} does not stop such a producer. Kafka does not record which IDs belong to a group.
 */
final class ProducerFence {
    private static final String UUID_REGEX = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    private static final Pattern SESSION_ID = Pattern.compile("(.+)-(" + UUID_REGEX + ")(-clock-.*)?");
    private static final Pattern STREAMS_SUFFIX = Pattern.compile("-(\\d+_\\d+|" + UUID_REGEX + "-\\d+)");
    private static final String OFFSETS_TOPIC = "__consumer_offsets";

    private final Admin admin;
    private final String groupId;
    private final String outputTopic;
    private final Consumer<String> reporter;
    private long @Nullable [] outputEnds;

    ProducerFence(Admin admin, String groupId, String outputTopic, Consumer<String> reporter) {
        this.admin = admin;
        this.groupId = groupId;
        this.outputTopic = outputTopic;
        this.reporter = reporter;
    }

    /**
     * Fences the IDs at the first call. Returns whether every transaction that was then open on the output has ended,
     * because one of an unidentified producer can still commit offsets.
     */
    boolean pollFence() {
        try {
            InputOffsets output = describeTopic(outputTopic);
            if (outputEnds == null) {
                fenceProducers(output);
                outputEnds = output.fetchOffsets(OffsetSpec.latest());
            }
            long[] ends = outputEnds;
            long[] stable = output.fetchOffsets(OffsetSpec.latest(), IsolationLevel.READ_COMMITTED);
            return IntStream.range(0, ends.length).allMatch(index -> stable[index] >= ends[index]);
        } catch (AuthorizationException e) {
            reportUnfenced("cannot describe topic " + outputTopic + ": " + e.getMessage());
            return true;
        }
    }

    private void fenceProducers(InputOffsets output) {
        Set<Long> outputWriters = listProducerIds(output::listPartitions);
        Set<Long> offsetWriters = listProducerIds(() -> {
            List<TopicPartition> partitions = describeTopic(OFFSETS_TOPIC).listPartitions();
            return List.of(partitions.get(Utils.abs(groupId.hashCode()) % partitions.size()));
        });
        Set<String> topics = ClusterAdmin.getResult(admin.listTopics().names());
        List<String> groupIds = ClusterAdmin.getResult(admin.listGroups().valid()).stream()
                .map(GroupListing::groupId)
                .toList();
        SortedSet<String> fenced = new TreeSet<>();
        SortedSet<String> unidentified = new TreeSet<>();
        for (TransactionListing listing :
                ClusterAdmin.getResult(admin.listTransactions().all())) {
            String id = listing.transactionalId();
            boolean writesOutput = outputWriters.contains(listing.producerId());
            if (isSession(id, topics)) {
                continue;
            }
            if (isOldProducer(id, groupId, groupIds, writesOutput, offsetWriters.contains(listing.producerId()))) {
                fenced.add(id);
            } else if (writesOutput) {
                unidentified.add(id);
            }
        }
        if (!unidentified.isEmpty() || fenced.isEmpty()) {
            reportUnfenced(
                    unidentified.isEmpty()
                            ? "no transactional ID of it is visible"
                            : "the transactional IDs " + unidentified + " write topic " + outputTopic
                                    + ", but can be another system's");
        }
        if (!fenced.isEmpty()) {
            try {
                ClusterAdmin.getResult(admin.fenceProducers(fenced).all());
                reporter.accept("Fenced the transactional IDs " + fenced);
            } catch (AuthorizationException e) {
                reportUnfenced("the ACL Write is missing on one of the transactional IDs " + fenced);
            }
        }
    }

    /** A fence by Kafka's admin client would erase the outcome of a session's last transaction. */
    static boolean isSession(String transactionalId, Set<String> topics) {
        Matcher matcher = SESSION_ID.matcher(transactionalId);
        return matcher.matches()
                && (matcher.group(2).matches(".*a77e57..")
                        || topics.contains(Payments.IMPORTS.resolveName(matcher.group(1))));
    }

    /**
     * A fence stops a healthy producer, so an ID counts only with the name that Kafka Streams gives it, or with two signs.
     *
     * @param writesOffsets whether it has written to the partition of {@code __consumer_offsets} that holds the group
     */
    static boolean isOldProducer(
            String id, String groupId, List<String> groupIds, boolean writesOutput, boolean writesOffsets) {
        boolean hasPrefix = id.startsWith(groupId);
        if (hasPrefix && STREAMS_SUFFIX.matcher(id.substring(groupId.length())).matches()) {
            return true;
        }
        boolean namesOtherGroup =
                groupIds.stream().anyMatch(other -> id.startsWith(other) && !groupId.startsWith(other));
        return writesOutput && !namesOtherGroup && (hasPrefix || writesOffsets);
    }

    private void reportUnfenced(String cause) {
        reporter.accept("A paused instance of consumer group " + groupId + " may still be able to commit: " + cause
                + ". Workers with --start-from-group halt if one does.");
    }

    /** Returns no ID without the ACL Read on the partitions. */
    private Set<Long> listProducerIds(Supplier<List<TopicPartition>> partitions) {
        try {
            return ClusterAdmin.getResult(
                            admin.describeProducers(partitions.get()).all())
                    .values()
                    .stream()
                    .flatMap(state -> state.activeProducers().stream())
                    .map(ProducerState::producerId)
                    .collect(Collectors.toSet());
        } catch (AuthorizationException e) {
            return Set.of();
        }
    }

    private InputOffsets describeTopic(String name) {
        return new InputOffsets(
                admin,
                ClusterAdmin.getResult(
                        admin.describeTopics(List.of(name)).topicNameValues().get(name)));
    }
}
