package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.invariant.Invariant;
import dev.attest.snapshot.SnapshotManifest;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.SnapshotCatalog.Entry;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.io.RecordCodec;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/**
 * No object of a retained snapshot is deleted, nothing is confirmed before its commit, and the changelog starts at or below its
 * rebuild start or two snapshots. It judges by the commits and the written objects, never by a manifest's retention lists.
 */
final class SnapshotsKeepNeededData implements Invariant {
    private static final RecordCodec<SnapshotManifest> CODEC = new RecordCodec<>(SnapshotManifest.class);

    /** A snapshot that a commit has named. {@code keys} are those of its manifest and files. */
    record Named(Entry entry, long commitOffset, Set<String> keys) {}

    private final Environment environment;
    private final SimulatedBucket bucket;
    private final long retentionMs;
    private final boolean mayLoseObjects;
    private final Map<Integer, List<Named>> snapshotsByTask = new HashMap<>();
    private final Map<Integer, Long> rebuildOffsets = new HashMap<>();
    private final Set<String> deletedKeys = new HashSet<>();

    /** Unless {@code mayLoseObjects}, a named snapshot must be intact. */
    SnapshotsKeepNeededData(Environment environment, long retentionMs, boolean mayLoseObjects) {
        this.environment = environment;
        this.retentionMs = retentionMs;
        this.mayLoseObjects = mayLoseObjects;
        bucket = environment.bucket();
        bucket.setDeleteListener(key -> environment.recorder().record(new Event.Noted("object deleted", key)));
    }

    /** Returns all snapshots of {@code task} so far, oldest first. */
    List<Named> listSnapshots(int task) {
        return snapshotsByTask.computeIfAbsent(task, absent -> new ArrayList<>());
    }

    boolean isIntact(Named snapshot) {
        return snapshot.keys().stream()
                .allMatch(key -> Arrays.equals(bucket.objects.get(key), bucket.writtenObjects.get(key)));
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.Committed committed) {
            checkLogStart(committed.partition());
            rebuildOffsets.put(
                    committed.partition(),
                    committed.commit().header().rebuildStart().offset());
            addSnapshot(committed.partition(), committed.commit());
        } else if (event instanceof Event.Noted noted && noted.name().equals("object deleted")) {
            checkDeletion(noted.detail());
        }
    }

    private void checkLogStart(int task) {
        long logStart = environment
                .getPartition(environment.getTopics().getChangelog(), task)
                .getOffsets()
                .start();
        Invariant.require(
                logStart <= rebuildOffsets.getOrDefault(task, 0L)
                        || listSnapshots(task).stream()
                                        .filter(named -> named.commitOffset() >= logStart)
                                        .count()
                                >= 2,
                () -> "the log starts at offset " + logStart + ", behind fewer than two of " + listSnapshots(task));
    }

    private void addSnapshot(int task, CommitPoint commit) {
        SnapshotCatalog catalog = SnapshotCatalog.fromCommit(commit.header());
        Entry latest = catalog == null ? null : catalog.findLatest();
        List<Named> snapshots = listSnapshots(task);
        if (catalog == null || latest == null) {
            Invariant.require(snapshots.isEmpty(), () -> "the commit has lost its snapshots");
            return;
        }
        if (!snapshots.isEmpty() && snapshots.get(snapshots.size() - 1).entry().equals(latest)) {
            return;
        }
        String prefix = environment.getTopics().applicationId() + "/"
                + catalog.location().changelogId() + "/" + task + "/";
        String stem = prefix + "%010d-".formatted(latest.number()) + latest.manifestSha256();
        SnapshotManifest manifest = CODEC.decode(Objects.requireNonNull(bucket.writtenObjects.get(stem + ".manifest")));
        Set<String> keys = new HashSet<>(Set.of(stem + ".manifest"));
        manifest.listFiles().forEach(file -> keys.add(prefix + file.name()));
        Named named = new Named(
                latest,
                TaskInspector.summarizeManifest(manifest.checkpoint()).commit().offset(),
                keys);
        Invariant.require(
                !bucket.writtenObjects.containsKey(stem + ".confirmed"), () -> stem + " was confirmed earlier");
        Invariant.require(keys.stream().noneMatch(deletedKeys::contains), () -> stem + " has a deleted object");
        Invariant.require(mayLoseObjects || isIntact(named), () -> stem + " has a damaged object");
        snapshots.add(named);
    }

    /** A snapshot is retained until one is taken the retention time after its second successor, or after a later one. */
    private void checkDeletion(String key) {
        deletedKeys.add(key);
        List<Named> snapshots = listSnapshots(Integer.parseInt(key.split("/", -1)[2]));
        for (int index = 0; index < snapshots.size(); index++) {
            Named named = snapshots.get(index);
            boolean isNeeded =
                    named.keys().contains(key) || named.keys().contains(key.replace(".confirmed", ".manifest"));
            Invariant.require(
                    !isNeeded || isRetired(snapshots.subList(index + 1, snapshots.size())),
                    () -> "it belongs to the retained " + named.entry());
        }
    }

    private boolean isRetired(List<Named> successors) {
        long minTimeMs = Long.MAX_VALUE;
        for (int index = 2; index < successors.size(); index++) {
            minTimeMs = Math.min(minTimeMs, successors.get(index - 1).entry().timeMs());
            if (minTimeMs + retentionMs <= successors.get(index).entry().timeMs()) {
                return true;
            }
        }
        return false;
    }
}
