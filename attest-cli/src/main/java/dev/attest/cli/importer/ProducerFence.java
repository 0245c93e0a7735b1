package dev.attest.cli.importer;

import dev.attest.cli.common.BatchIterator;
import dev.attest.config.ConfigurationException;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.BatchHeader;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.migration.Cluster;
import dev.attest.migration.TopicView;
import dev.attest.payments.Payments;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ProducerState;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.AuthorizationException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Fences an old system's transactional IDs. The broker checks no membership for offsets that are sent with the group ID
 * alone, so a {@link GroupFence} does not stop such a producer. Only the offsets that it has sent link an ID to a group.
 */
final class ProducerFence {
    private static final String UUID_REGEX = "[0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12}";
    private static final Pattern SESSION_ID = Pattern.compile("(.+)-(" + UUID_REGEX + ")(-(?:clock|probe)-.*)?");
    private static final Pattern STREAMS_SUFFIX = Pattern.compile("-(\\d+_\\d+|" + UUID_REGEX + "-\\d+)");
    private static final String STATE_FLAG_SUFFIX = Topics.createInternal("").getStateFlagId();
    private static final String OFFSETS_TOPIC = "__consumer_offsets";

    private final KafkaCluster cluster;
    private final Admin admin;
    private final String groupId;

    private final Consumer<String> reporter;

    /** The producers that have sent offsets of the group below {@link #scannedOffset}. */
    private final Set<Long> groupProducerIds = new HashSet<>();

    private long scannedOffset;
    private long @Nullable [] outputEnds;

    /** {@code gap} is the reason why the old system can have other producers than {@code transactionalIds}, or null. */
    private record OldProducers(
            SortedSet<String> transactionalIds, @Nullable String gap) {}

    ProducerFence(KafkaCluster cluster, String groupId, Consumer<String> reporter) {
        this.cluster = cluster;
        admin = cluster.getAdmin();
        this.groupId = groupId;
        this.reporter = reporter;
    }

    /** Tells the operator, while the old system still runs, if {@link #pollFence} would refuse. */
    void reportGap(String outputTopic) {
        String gap = findProducers(describeTopic(outputTopic)).gap();
        if (gap != null) {
            reporter.accept(describeRefusal(gap));
        }
    }

    /**
     * Fences the IDs at the first call. Returns whether every transaction that was then open on the output has ended,
     * because one of an unidentified producer can still commit offsets.
     *
     * @throws ConfigurationException if the old system is not known to have stopped, and can have an unfenced producer
     */
    boolean pollFence(String outputTopic, boolean isKnownStopped) {
        TopicView output = describeTopic(outputTopic);
        if (outputEnds == null) {
            fenceProducers(findProducers(output), isKnownStopped);
            outputEnds = output.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        }
        long[] ends = outputEnds;
        long[] stable = output.fetchOffsets(Cluster.Bound.STABLE_OFFSET);
        return IntStream.range(0, ends.length).allMatch(index -> stable[index] >= ends[index]);
    }

    private void fenceProducers(OldProducers producers, boolean isKnownStopped) {
        SortedSet<String> ids = producers.transactionalIds();
        String gap = producers.gap();
        if (!ids.isEmpty()) {
            try {
                ClusterAdmin.getResult(admin.fenceProducers(ids).all());
                reporter.accept("Fenced the transactional IDs " + ids);
            } catch (AuthorizationException e) {
                gap = "the ACL Write is missing on one of the transactional IDs " + ids;
            }
        }
        if (gap != null && !isKnownStopped) {
            throw new ConfigurationException(describeRefusal(gap));
        }
    }

    private String describeRefusal(String gap) {
        return "A paused instance of consumer group " + groupId + " cannot be fenced: " + gap
                + ". Once every process of the old system has ended, start this command again with --old-system-stopped";
    }

    private OldProducers findProducers(TopicView output) {
        Set<Long> outputWriters = listProducerIds(output::listPartitions);
        Set<Long> offsetWriters = listProducerIds(() -> List.of(findOffsetsPartition()));
        Set<String> topics = cluster.listTopics().keySet();
        List<String> groupIds = ClusterAdmin.getResult(admin.listGroups().valid()).stream()
                .map(GroupListing::groupId)
                .toList();
        List<TransactionListing> listings = ClusterAdmin.listAllTransactions(admin).stream()
                .filter(listing -> !isSession(listing.transactionalId(), topics))
                .filter(listing -> !listing.transactionalId().endsWith(STATE_FLAG_SUFFIX))
                .filter(listing -> !listing.transactionalId().equals(LocalCluster.TRANSACTIONAL_ID))
                .toList();
        Predicate<TransactionListing> isOld = listing -> groupProducerIds.contains(listing.producerId())
                || isOldProducer(
                        listing.transactionalId(),
                        groupId,
                        groupIds,
                        outputWriters.contains(listing.producerId()),
                        offsetWriters.contains(listing.producerId()));
        if (listings.stream()
                .filter(isOld.negate())
                .anyMatch(listing -> offsetWriters.contains(listing.producerId()))) {
            scanOffsetsPartition();
        }
        Set<String> outputRegistrants = listRegistrants(listings, output.name());
        SortedSet<String> old = new TreeSet<>();
        SortedSet<String> unidentified = new TreeSet<>();
        for (TransactionListing listing : listings) {
            if (isOld.test(listing)) {
                old.add(listing.transactionalId());
            } else if (outputWriters.contains(listing.producerId())
                    || outputRegistrants.contains(listing.transactionalId())) {
                unidentified.add(listing.transactionalId());
            }
        }
        if (!unidentified.isEmpty()) {
            return new OldProducers(
                    old,
                    "the transactional IDs " + unidentified + " write topic " + output.name()
                            + ", but can be another system's");
        }
        List<String> prefixedIds = listings.stream()
                .filter(isOld.negate())
                .map(TransactionListing::transactionalId)
                .filter(id -> id.startsWith(groupId) && !namesOtherGroup(id, groupId, groupIds))
                .sorted()
                .toList();
        if (!prefixedIds.isEmpty()) {
            return new OldProducers(
                    old, "the transactional IDs " + prefixedIds + " start with its name, but can be another system's");
        }
        List<String> silentIds = listSilentIds(
                listings.stream()
                        .filter(listing -> !isOld.test(listing)
                                && !namesOtherGroup(listing.transactionalId(), groupId, groupIds)
                                && !offsetWriters.contains(listing.producerId()))
                        .toList(),
                topics);
        if (!silentIds.isEmpty()) {
            return new OldProducers(
                    old, "the transactional IDs " + silentIds + " have no visible write, so they can be its producers");
        }
        return new OldProducers(
                old, old.isEmpty() && hasRecords(output) ? "no transactional ID of it is visible" : null);
    }

    /** Returns the IDs whose open transaction includes {@code topic}, which it need not have written yet. */
    private Set<String> listRegistrants(List<TransactionListing> listings, String topic) {
        List<String> openIds = listings.stream()
                .filter(listing -> listing.state() == TransactionState.ONGOING)
                .map(TransactionListing::transactionalId)
                .toList();
        return ClusterAdmin.getResult(admin.describeTransactions(openIds).all()).entrySet().stream()
                .filter(entry -> entry.getValue().topicPartitions().stream()
                        .anyMatch(partition -> partition.topic().equals(topic)))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
    }

    /** Returns those of {@code candidates} that have written neither offsets nor one of {@code topics}, so that nothing shows their system. */
    private List<String> listSilentIds(List<TransactionListing> candidates, Set<String> topics) {
        List<TransactionListing> silent = new ArrayList<>(candidates);
        for (Iterator<String> names =
                        Stream.concat(Stream.of(OFFSETS_TOPIC), topics.stream()).iterator();
                names.hasNext() && !silent.isEmpty(); ) {
            String name = names.next();
            Set<Long> writers = listProducerIds(
                    () -> cluster.findTopic(name).map(TopicView::listPartitions).orElse(List.of()));
            silent.removeIf(listing -> writers.contains(listing.producerId()));
        }
        return silent.stream().map(TransactionListing::transactionalId).sorted().toList();
    }

    private static boolean namesOtherGroup(String id, String groupId, List<String> groupIds) {
        return groupIds.stream().anyMatch(other -> id.startsWith(other) && !groupId.startsWith(other));
    }

    /** A task that waits or replays writes only markers to {@code output}. */
    private boolean hasRecords(TopicView output) {
        long[] ends = output.fetchOffsets(Cluster.Bound.HIGH_WATERMARK);
        try (Log log = cluster.openLog(cluster.getApplicationId())) {
            for (TopicPartition partition : output.listPartitions()) {
                for (var batches = new BatchIterator(log, partition, 0, ends[partition.partition()]);
                        batches.hasNext(); ) {
                    if (!batches.next().isMarker()) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    /** A batch names its producer, and the key of an offset is a 16-bit version followed by the group's name. */
    private void scanOffsetsPartition() {
        TopicPartition partition = findOffsetsPartition();
        byte[] name = groupId.getBytes(StandardCharsets.UTF_8);
        byte[] field = ByteBuffer.allocate(Short.BYTES + name.length)
                .putShort((short) name.length)
                .put(name)
                .array();
        int fieldEnd = Short.BYTES + field.length;
        try (Log log = cluster.openLog(cluster.getApplicationId())) {
            long endOffset = log.getOffsets(partition).join().end();
            BatchIterator batches = new BatchIterator(log, partition, scannedOffset, endOffset);
            while (batches.hasNext()) {
                BatchHeader batch = batches.next();
                if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                        && batches.decodeRecords().stream()
                                .map(ConsumerRecord::key)
                                .anyMatch(key -> key.length >= fieldEnd
                                        && Arrays.equals(key, Short.BYTES, fieldEnd, field, 0, field.length))) {
                    groupProducerIds.add(batch.producerId());
                }
            }
            scannedOffset = endOffset;
        }
    }

    private TopicPartition findOffsetsPartition() {
        List<TopicPartition> partitions = describeTopic(OFFSETS_TOPIC).listPartitions();
        return partitions.get(Utils.abs(groupId.hashCode()) % partitions.size());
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
        return writesOutput && !namesOtherGroup(id, groupId, groupIds) && (hasPrefix || writesOffsets);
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

    private TopicView describeTopic(String name) {
        return TopicView.requireTopic(cluster, name, "check --output");
    }
}
