package dev.attest.snapshot;

import dev.attest.store.CheckpointSummary;
import dev.attest.store.CommitHeader;
import dev.attest.store.SnapshotCatalog.Entry;
import java.util.Comparator;
import java.util.List;
import java.util.function.ToLongFunction;

/** A confirmed snapshot whose manifest has been read. */
public record StoredSnapshot(StoredTask task, Entry entry, SnapshotManifest manifest, CheckpointSummary checkpoint) {
    /**
     * Orders the {@code latest} snapshots of one task in several changelogs, newest first. The workers' clocks decide only
     * between changelogs of which neither has replaced the other.
     */
    public static List<StoredSnapshot> orderChangelogs(List<StoredSnapshot> latest) {
        ToLongFunction<StoredSnapshot> successorCounts = snapshot -> latest.stream()
                .filter(other -> other.manifest.replacedChangelogs().contains(snapshot.task.changelogId()))
                .count();
        return latest.stream()
                .sorted(Comparator.comparingLong(successorCounts)
                        .thenComparingLong(snapshot -> -snapshot.entry.timeMs()))
                .toList();
    }

    public CommitHeader getCommit() {
        return checkpoint.commit().header();
    }

    public long getByteCount() {
        return manifest.listFiles().stream()
                .mapToLong(file -> file.file().getDiskBytes())
                .sum();
    }
}
