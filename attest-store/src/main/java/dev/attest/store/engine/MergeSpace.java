package dev.attest.store.engine;

/** The disk space that the unfinished merges of all tasks have reserved for their outputs. Thread-safe. */
final class MergeSpace {
    /** Merges leave this fraction of the free space to checkpoints. */
    private static final int CHECKPOINT_SHARE_DIVISOR = 4;

    private long reservedBytes;

    /** Returns the largest output that one more merge may write to a disk with {@code freeBytes}. */
    synchronized long getAvailableBytes(long freeBytes) {
        return Math.max(0, freeBytes - freeBytes / CHECKPOINT_SHARE_DIVISOR - reservedBytes);
    }

    synchronized boolean tryReserveBytes(long byteCount, long freeBytes) {
        boolean hasSpace = byteCount <= getAvailableBytes(freeBytes);
        reservedBytes += hasSpace ? byteCount : 0;
        return hasSpace;
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }
}
