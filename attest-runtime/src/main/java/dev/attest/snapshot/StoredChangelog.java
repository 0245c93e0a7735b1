package dev.attest.snapshot;

import dev.attest.store.CommitHeader;
import dev.attest.store.Timeline;
import java.io.IOException;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * One changelog that has snapshots in a store, as those of one of its tasks describe it. A store can have unrelated ones under
 * one application ID: those of another environment, or from before a reset.
 *
 * @param clusterId empty if no manifest is readable
 * @param predecessorIds the changelogs that restores had replaced
 * @param topicIds those of its inputs and outputs
 * @param firstTimeMs that of the oldest retained snapshot
 * @param takeoverClusterId the cluster to which it has failed over
 * @param withdrawnIds see {@link ChangelogIndex.Takeover}
 * @param latestCommit that of the latest snapshot of its first task with a readable manifest
 */
public record StoredChangelog(
        UUID id,
        Optional<String> clusterId,
        Set<UUID> predecessorIds,
        Set<UUID> topicIds,
        long firstTimeMs,
        long lastTimeMs,
        Optional<String> takeoverClusterId,
        List<UUID> withdrawnIds,
        Optional<CommitHeader> latestCommit) {

    /** Returns the changelogs of {@code tasks} that have a confirmed snapshot. Blocks. */
    public static List<StoredChangelog> readAll(List<StoredTask> tasks) throws IOException {
        Map<UUID, List<StoredTask>> tasksById = tasks.stream()
                .filter(task -> !task.listConfirmations().isEmpty())
                .collect(Collectors.groupingBy(StoredTask::changelogId, TreeMap::new, Collectors.toList()));
        // Later manifests lack the predecessors if the control topic was lost, and its repin had no access to the
        // store.
        List<StoredContext> contexts = tasksById.size() < 2
                ? List.of()
                : StoredContext.readLatest(
                        tasks.get(0).objects().store(), tasks.get(0).applicationId());
        List<StoredChangelog> changelogs = new ArrayList<>();
        for (List<StoredTask> group : tasksById.values()) {
            changelogs.add(readChangelog(group, contexts));
        }
        return changelogs;
    }

    private static StoredChangelog readChangelog(List<StoredTask> tasks, List<StoredContext> contexts)
            throws IOException {
        StoredTask first = tasks.get(0);
        Optional<ChangelogIndex.Takeover> takeover =
                new ChangelogIndex(first.objects().store(), first.applicationId()).findTakeover(first.changelogId());
        Optional<String> takeoverClusterId = takeover.map(ChangelogIndex.Takeover::clusterId);
        List<UUID> withdrawnIds =
                takeover.flatMap(ChangelogIndex.Takeover::withdrawnIds).orElse(List.of());
        for (StoredTask task : tasks) {
            StoredSnapshot latest = task.findLatestManifest().orElse(null);
            if (latest != null) {
                return new StoredChangelog(
                        task.changelogId(),
                        Optional.of(latest.checkpoint().identity().clusterId()),
                        Stream.concat(
                                        latest.manifest().replacedChangelogs().stream(),
                                        contexts.stream()
                                                .filter(context ->
                                                        context.changelogId().equals(task.changelogId()))
                                                .flatMap(context -> context.replacedChangelogs().stream()))
                                .collect(Collectors.toUnmodifiableSet()),
                        Set.copyOf(latest.getCommit().progress().topicIds().values()),
                        latest.manifest().earlier().stream()
                                .mapToLong(entry -> entry.timeMs())
                                .reduce(latest.entry().timeMs(), Math::min),
                        latest.entry().timeMs(),
                        takeoverClusterId,
                        withdrawnIds,
                        Optional.of(latest.getCommit()));
            }
        }
        return new StoredChangelog(
                first.changelogId(),
                Optional.empty(),
                Set.of(),
                Set.of(),
                0,
                0,
                takeoverClusterId,
                withdrawnIds,
                Optional.empty());
    }

    /** Returns those of {@code changelogs} that no other one follows. Nothing orders these. */
    public static List<StoredChangelog> listHeads(Collection<StoredChangelog> changelogs) {
        List<StoredChangelog> heads = changelogs.stream()
                .filter(changelog -> changelogs.stream().noneMatch(changelog::isFollowedBy))
                .toList();
        return heads.isEmpty() ? List.copyOf(changelogs) : heads;
    }

    /**
     * A reset, a recovery from disks and a lost control topic leave no predecessor in the manifests. But a cluster has one
     * changelog of an application at a time, and a takeover names the next cluster.
     */
    private boolean isFollowedBy(StoredChangelog other) {
        if (other.predecessorIds.contains(id) || predecessorIds.contains(other.id)) {
            return !predecessorIds.contains(other.id);
        }
        // The workers' clocks can be wrong.
        if (clusterId.equals(other.clusterId) && isAncestorOf(other) != other.isAncestorOf(this)) {
            return isAncestorOf(other);
        }
        return other.clusterId.isPresent()
                && (other.clusterId.equals(clusterId)
                        ? lastTimeMs < other.firstTimeMs
                        : other.clusterId.equals(takeoverClusterId) && lastTimeMs < other.lastTimeMs);
    }

    private boolean isAncestorOf(StoredChangelog other) {
        return latestCommit.isPresent()
                && other.latestCommit.isPresent()
                && Timeline.compareCommits(latestCommit.get(), other.latestCommit.get()) == Timeline.Relation.ANCESTOR;
    }

    /** Returns whether its snapshots are known to be from another Kafka cluster than {@code ownClusterId}. */
    public boolean isForeign(String ownClusterId) {
        return clusterId.isPresent() && !clusterId.get().equals(ownClusterId);
    }

    @Override
    public String toString() {
        return id
                + clusterId
                        .map(cluster -> " of Kafka cluster " + cluster + " with a snapshot at "
                                + Instant.ofEpochMilli(lastTimeMs).truncatedTo(ChronoUnit.SECONDS))
                        .orElse(" without a readable manifest");
    }
}
