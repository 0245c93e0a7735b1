package dev.attest.changelog;

import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Bounds the large commits that the readers of one thread assemble at a time. They take turns in arrival order. */
public final class CommitMemory {
    /** A smaller commit needs no reservation. */
    static final int MIN_RESERVED_BYTES = 32 << 10;

    /** A larger commit is read alone. */
    static final long LIMIT_BYTES = 24 << 20;

    /** A reader that is paused or cut off delays the others for at most this time. */
    static final long IDLE_TIMEOUT_MS = 5_000;

    private static final long FIRST_WAITER_POLL_INTERVAL_MS = 5;
    private static final long POLL_INTERVAL_MS = 250;

    private final BooleanSupplier isStoreMemoryExhausted;
    private final List<Reservation> holders = new ArrayList<>();
    private final Set<Reservation> waiters = new LinkedHashSet<>();

    private final boolean exemptsOneTask;
    private int exemptPartition = -1;
    private long exemptionEndMs = Long.MIN_VALUE;

    /** No reservation is granted while {@code isStoreMemoryExhausted} returns true. */
    public CommitMemory(BooleanSupplier isStoreMemoryExhausted) {
        this(isStoreMemoryExhausted, false);
    }

    private CommitMemory(BooleanSupplier isStoreMemoryExhausted, boolean exemptsOneTask) {
        this.isStoreMemoryExhausted = isStoreMemoryExhausted;
        this.exemptsOneTask = exemptsOneTask;
    }

    /**
     * Running tasks can keep the store memory exhausted for as long as they have a backlog. So one task at a time is exempt,
     * until it is idle. Like them, it is limited by its own store's backpressure.
     */
    public static CommitMemory createForOwners(BooleanSupplier isStoreMemoryExhausted) {
        return new CommitMemory(isStoreMemoryExhausted, true);
    }

    private @Nullable Reservation findFirstWaiter(long nowMs) {
        for (Reservation waiter : waiters) {
            if (!waiter.isIdle(nowMs)) {
                return waiter;
            }
        }
        return null;
    }

    private boolean hasRoom(long byteCount, long nowMs) {
        long usedBytes = 0;
        for (Reservation holder : holders) {
            usedBytes += holder.isIdle(nowMs) ? 0 : holder.byteCount;
        }
        return usedBytes == 0 || usedBytes + byteCount <= LIMIT_BYTES;
    }

    private void wakeFirstWaiter(long nowMs) {
        Reservation first = findFirstWaiter(nowMs);
        if (first != null) {
            first.scheduling.wake();
        }
    }

    /** One reader's request for memory, until it is released. */
    final class Reservation {
        private final Scheduling scheduling;
        private final int partition;
        private long byteCount;
        private long lastUseMs;
        private boolean isGranted;

        Reservation(Scheduling scheduling, int partition) {
            this.partition = partition;
            this.scheduling = scheduling;
        }

        /** Raises the size to {@code minBytes}, and returns whether it is granted. A holder calls it for each part. */
        boolean pollGrant(long minBytes) {
            byteCount = Math.max(byteCount, minBytes);
            lastUseMs = scheduling.getNowMs();
            if (partition == exemptPartition) {
                exemptionEndMs = lastUseMs + IDLE_TIMEOUT_MS;
            }
            if (isGranted) {
                return true;
            }
            waiters.add(this);
            boolean isFirst = equals(findFirstWaiter(lastUseMs));
            boolean isExhausted = isStoreMemoryExhausted.getAsBoolean();
            if (exemptsOneTask && isExhausted && isFirst && lastUseMs > exemptionEndMs) {
                exemptPartition = partition;
                exemptionEndMs = lastUseMs + IDLE_TIMEOUT_MS;
            }
            isGranted = (isExhausted ? partition == exemptPartition : isFirst) && hasRoom(byteCount, lastUseMs);
            if (isGranted) {
                waiters.remove(this);
                holders.add(this);
                wakeFirstWaiter(lastUseMs);
            } else {
                scheduling.scheduleStep(isFirst ? FIRST_WAITER_POLL_INTERVAL_MS : POLL_INTERVAL_MS);
            }
            return isGranted;
        }

        /** Returns whether it waits only for other readers. */
        boolean isQueued() {
            return !isGranted && (exemptsOneTask || !isStoreMemoryExhausted.getAsBoolean());
        }

        void release() {
            holders.remove(this);
            waiters.remove(this);
            wakeFirstWaiter(scheduling.getNowMs());
        }

        private boolean isIdle(long nowMs) {
            return nowMs - lastUseMs > IDLE_TIMEOUT_MS;
        }
    }
}
