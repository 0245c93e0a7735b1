package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.KafkaScope;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlRecord.Identity;
import dev.attest.control.ControlRecord.PinnedTopic;
import dev.attest.control.Identities;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.store.CommitHeader;
import dev.attest.store.StoreDefinition;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;

/**
 * Accepts the topics as they are now. The identity records change last: until then no worker runs, so an interrupted
 * repin can be repeated.
 */
final class Repin {
    private Repin() {}

    /** Returns how the log differs from its identity records. */
    static List<String> listLogChanges(DamagedLog log) {
        if (log.getControl().getIdentities().isEmpty()) {
            return List.of(log.getTopics().getControl().topic() + " has no identity record");
        }
        return Stream.concat(
                        listMissingTopics(log).stream().map(topic -> "topic " + topic + " does not exist"),
                        log.getControl().getIdentities().stream()
                                .map(pinned -> Identities.findLogChange(pinned, log.getActualIdentity())))
                .filter(Objects::nonNull)
                .distinct()
                .toList();
    }

    private static List<String> listMissingTopics(DamagedLog log) {
        return log.getTopics().listAll().stream()
                .filter(topic -> !log.getDescription().topics().containsKey(topic))
                .toList();
    }

    static void replaceIdentity(DamagedLog log, ConnectionOptions connection) {
        if (listLogChanges(log).isEmpty()) {
            return;
        }
        if (!listMissingTopics(log).isEmpty()) {
            throw new IllegalStateException("create these topics first: " + listMissingTopics(log));
        }
        StatusSource.requireStopped(log.getConfig());
        List<Identity> pinned = log.getControl().getIdentities();
        Identity actual = log.getActualIdentity();
        int taskCount = log.getSource().getPartitionCount();
        List<Optional<CommitHeader>> lastCommits = IntStream.range(0, taskCount)
                .mapToObj(partition -> Optional.ofNullable(log.findLastCommit(partition)))
                .toList();
        Set<String> resized = listChangedTopics(pinned, actual, PinnedTopic::partitionCount);
        resized.removeIf(topic -> !topic.equals(log.getTopics().getChangelog())
                && lastCommits.stream()
                        .flatMap(Optional::stream)
                        .noneMatch(last -> last.progress().positions().containsKey(topic)));
        if (!resized.isEmpty()) {
            throw new IllegalStateException(
                    "the partition count of " + resized
                            + " has changed, so keys can have moved away from their state. Start a new application ID, and fill it with 'attest import'");
        }
        if (pinned.isEmpty()) {
            fenceAllSessions(log, connection);
        }
        Set<String> recreated = listChangedTopics(pinned, actual, PinnedTopic::id);
        for (int partition = 0; partition < taskCount; partition++) {
            if (recreated.contains(log.getTopics().getChangelog())) {
                publishHalt(log, partition, "the changelog was recreated. Reseed the task from a disk, then resume it");
            } else if (lastCommits.get(partition).isPresent()) {
                rewindInputs(log, partition, lastCommits.get(partition).get(), recreated);
            }
        }
        writeIdentity(log, "pin the current topics " + actual.topics().keySet(), UnaryOperator.identity());
    }

    /** Lets workers with a shorter window join. The next worker that starts pins its own window. */
    static void unpinWindows(DamagedLog log) {
        if (!listLogChanges(log).isEmpty()) {
            throw new IllegalStateException("run 'attest recover repin' first: " + listLogChanges(log));
        }
        writeIdentity(
                log,
                "permit shorter windows, which expire entries for good",
                store -> new StoreDefinition(store.name(), store.kind(), 0));
    }

    /** Replaces the identity records by one that has the current topics and each store's longest window. */
    private static void writeIdentity(DamagedLog log, String description, UnaryOperator<StoreDefinition> changeStore) {
        List<Identity> pinned = log.getControl().getIdentities();
        TreeMap<String, StoreDefinition> stores = new TreeMap<>();
        pinned.stream()
                .flatMap(identity -> identity.stores().values().stream())
                .map(changeStore)
                .sorted(Comparator.comparingLong(StoreDefinition::windowSeconds))
                .forEach(store -> stores.put(store.name(), store));
        Identity actual = log.getActualIdentity();
        Identity replacement = new Identity(actual.clusterId(), actual.topics(), stores);
        log.applyChange(description, () -> {
            log.getControlWriter().append(replacement).join();
            pinned.stream()
                    .filter(identity -> !identity.equals(replacement))
                    .forEach(identity ->
                            log.getControlWriter().appendTombstone(identity).join());
        });
    }

    private static Set<String> listChangedTopics(
            List<Identity> pinned, Identity actual, Function<PinnedTopic, Object> property) {
        return pinned.stream()
                .flatMap(identity -> identity.topics().entrySet().stream())
                .filter(entry -> !property.apply(entry.getValue())
                        .equals(property.apply(
                                Objects.requireNonNull(actual.topics().get(entry.getKey())))))
                .map(Map.Entry::getKey)
                .collect(Collectors.toCollection(TreeSet::new));
    }

    /** An old position means nothing in a new topic, even if it is inside its range. */
    private static void rewindInputs(DamagedLog log, int partition, CommitHeader last, Set<String> recreated) {
        Map<String, Long> targets = new TreeMap<>();
        recreated.stream()
                .filter(topic -> last.progress().positions().containsKey(topic))
                .forEach(topic -> targets.put(
                        topic, MoveInput.getOffsets(log, topic, partition).start()));
        if (!targets.isEmpty()) {
            publishHalt(
                    log,
                    partition,
                    "input " + targets.keySet()
                            + " was recreated and will be read from its start. Resume the task, or move its input first");
            MoveInput.commitPositions(log, partition, last, targets);
        }
    }

    private static void publishHalt(DamagedLog log, int partition, String reason) {
        log.applyChange("halt task " + partition + ": " + reason, () -> {
            long offset = log.getControlWriter()
                    .append(new ControlRecord.Halt(partition, reason))
                    .join();
            log.waitUntil(
                    "the halt of task " + partition, () -> log.getControl().getPosition() > offset);
        });
    }

    /** The claims were lost with the control topic, so no later owner would fence their sessions. */
    private static void fenceAllSessions(DamagedLog log, ConnectionOptions connection) {
        try (Admin admin = Admin.create(connection.getClientProperties(KafkaScope.ADMIN))) {
            List<UUID> sessionIds = ClusterAdmin.getResult(
                            admin.listTransactions().all())
                    .stream()
                    .flatMap(listing -> log.getTopics().findSessionId(listing.transactionalId()).stream())
                    .toList();
            log.applyChange(
                    "fence " + sessionIds.size() + " session(s)",
                    () -> sessionIds.stream()
                            .map(log.getWritingLog()::fence)
                            .toList()
                            .forEach(CompletableFuture::join));
        }
    }
}
