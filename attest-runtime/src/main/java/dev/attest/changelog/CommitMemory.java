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

    /** No reservation is granted while {@code isStoreMemoryExhausted} returns true. */
    public CommitMemory(BooleanSupplier isStoreMemoryExhausted) {
        this.isStoreMemoryExhausted = isStoreMemoryExhausted;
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
        return (usedBytes == 0 || usedBytes + byteCount <= LIMIT_BYTES) && !isStoreMemoryExhausted.getAsBoolean();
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
        private long byteCount;
        private long lastUseMs;
        private boolean isGranted;

        Reservation(Scheduling scheduling) {
            this.scheduling = scheduling;
        }

        /** Raises the size to {@code minBytes}, and returns whether it is granted. A holder calls it for each part. */
        boolean pollGrant(long minBytes) {
            byteCount = Math.max(byteCount, minBytes);
            lastUseMs = scheduling.getNowMs();
            if (isGranted) {
                return true;
            }
            waiters.add(this);
            boolean isFirst = equals(findFirstWaiter(lastUseMs));
            isGranted = isFirst && hasRoom(byteCount, lastUseMs);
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
            return !isGranted && !isStoreMemoryExhausted.getAsBoolean();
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
