package dev.attest.runtime;

import java.net.URI;
import org.jspecify.annotations.Nullable;

/**
 * The settings of one worker's snapshots.
 *
 * @param store null, the default, takes none. A store gives backups, and a changelog of hours instead of a window. It is
 *     off because the changelog alone then no longer rebuilds a task; set it for large state or any state that must
 *     survive Kafka ({@code journal/snapshots.md})
 * @param isDirectoryShared the operator's statement that a {@code file:} store is durable, and the same for all workers
 * @param retentionMs how long a snapshot is kept after two later ones exist
 */
public record SnapshotSettings(@Nullable URI store, boolean isDirectoryShared, long intervalMs, long retentionMs) {
    public static final SnapshotSettings DEFAULT = new SnapshotSettings(null, false, 3_600_000, 86_400_000);
}
