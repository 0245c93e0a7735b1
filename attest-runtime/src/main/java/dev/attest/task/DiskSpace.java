package dev.attest.task;

import dev.attest.runtime.Clock;
import dev.attest.store.StateDirectory;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps copies that no running task needs from filling the disk. Merges and growth need free space in proportion to the
 * state, so the limits are shares of the size of all copies. Thread-safe.
 */
public final class DiskSpace {
    private static final Logger LOGGER = LoggerFactory.getLogger(DiskSpace.class);
    private static final long SAMPLE_INTERVAL_MS = 500;
    private static final int DELETION_DIVISOR = 4;
    private static final int STANDBY_DIVISOR = 8;

    private final StateDirectory directory;
    private final Clock clock;
    private long stateBytes;
    private long reservedBytes;
    private long nextSampleMs = Long.MIN_VALUE;
    private boolean isDeletionPermitted;
    private boolean hasRoomForStandby = true;

    public DiskSpace(StateDirectory directory, Clock clock) {
        this.directory = directory;
        this.clock = clock;
    }

    synchronized void addStateBytes(long deltaBytes) {
        stateBytes += deltaBytes;
    }

    /** Returns whether a retained copy should be deleted early: one per sample, since one may free enough. */
    synchronized boolean tryAcquireDeletion() {
        sampleIfDue();
        boolean isPermitted = isDeletionPermitted;
        isDeletionPermitted = false;
        return isPermitted;
    }

    /** Returns whether the rebuild of a standby may continue. */
    synchronized boolean hasRoomForStandby() {
        sampleIfDue();
        return hasRoomForStandby;
    }

    /** Reserves space for a transfer, unless all transfers together would leave too little for a standby's rebuild. */
    synchronized boolean tryReserveBytes(long byteCount) {
        long addedBytes = reservedBytes + byteCount;
        boolean hasRoom = directory.getFreeBytes() - addedBytes >= (stateBytes + addedBytes) / STANDBY_DIVISOR;
        if (hasRoom) {
            reservedBytes = addedBytes;
        }
        return hasRoom;
    }

    synchronized void releaseBytes(long byteCount) {
        reservedBytes -= byteCount;
    }

    private void sampleIfDue() {
        long nowMs = clock.getMonotonicMs();
        if (nowMs < nextSampleMs) {
            return;
        }
        nextSampleMs = nowMs + SAMPLE_INTERVAL_MS;
        long freeBytes = directory.getFreeBytes();
        isDeletionPermitted = freeBytes < stateBytes / DELETION_DIVISOR;
        boolean hasRoom = freeBytes >= stateBytes / STANDBY_DIVISOR;
        if (hasRoomForStandby && !hasRoom) {
            LOGGER.warn(
                    "Only {} bytes are free beside {} bytes of state; new standbys wait for disk space",
                    freeBytes,
                    stateBytes);
        }
        hasRoomForStandby = hasRoom;
    }
}
