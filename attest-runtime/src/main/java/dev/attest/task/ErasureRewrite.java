package dev.attest.task;

import dev.attest.objectstore.ObjectStores;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import java.net.URI;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a task rewrites its changelog after an erasure. A windowed set keeps the rebuild start before the erased entries
 * until stream time has passed its window, which never happens without input.
 */
final class ErasureRewrite {
    /** The sequence number of the last erasing commit, until the rebuild start has passed it. */
    private static final String ATTRIBUTE = "erasure-sequence";

    private static final long NONE = -1;

    private final long idleTimeoutMs;

    /** A directory store shortens the changelog only if it is declared as shared and a second worker has read it. */
    private final boolean hasObjectStore;

    private long streamTimeMs = Long.MIN_VALUE;
    private long idleSinceMs;

    ErasureRewrite(long idleTimeoutMs, @Nullable URI snapshotStore, long nowMs) {
        this.idleTimeoutMs = idleTimeoutMs;
        hasObjectStore = snapshotStore != null && !ObjectStores.isDirectory(snapshotStore);
        idleSinceMs = nowMs;
    }

    /** A restore begins a changelog with other sequence numbers, so the result is at most that of {@code last}. */
    private static long findRetainedSequence(CommitPoint last) {
        String value = last.header().progress().attributes().get(ATTRIBUTE);
        long sequence = value == null
                ? NONE
                : Math.min(Long.parseLong(value), last.header().sequence());
        return last.header().rebuildStart().sequence() <= sequence ? sequence : NONE;
    }

    /** Returns whether the changelog has erased entries, no snapshot is certain to replace them, and stream time has stopped. */
    boolean isDue(@Nullable CommitPoint last, long nowMs) {
        if (last == null || hasObjectStore) {
            return false;
        }
        InputProgress progress = last.header().progress();
        if (progress.streamTimeMs() != streamTimeMs) {
            streamTimeMs = progress.streamTimeMs();
            idleSinceMs = nowMs;
        }
        if (nowMs - idleSinceMs < idleTimeoutMs) {
            return false;
        }
        idleSinceMs = nowMs;
        return findRetainedSequence(last) != NONE;
    }

    /** Returns {@code progress} with the attribute of the commit that follows {@code last}. */
    static InputProgress saveAttribute(InputProgress progress, @Nullable CommitPoint last, boolean hasErasure) {
        long sequence = last == null ? NONE : hasErasure ? last.header().sequence() + 1 : findRetainedSequence(last);
        if (sequence == NONE && !progress.attributes().containsKey(ATTRIBUTE)) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(ATTRIBUTE, (name, previous) -> sequence == NONE ? null : Long.toString(sequence));
        return progress.withAttributes(attributes);
    }
}
