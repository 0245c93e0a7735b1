package dev.attest.store.engine;

import dev.attest.store.JobPause;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/** The {@link JobPause}s of a worker. Thread-safe. */
final class JobPauses {
    /** A request can be shortened, which wakes no job. */
    private static final long CHECK_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(5);

    /** Bounds a pause that the requests of many threads would extend. */
    private static final long MAX_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(60);

    private static final class Request implements JobPause {
        volatile long endNanos = System.nanoTime();
        volatile Thread thread = Thread.currentThread();

        @Override
        public void pauseJobs(long durationMs) {
            thread = Thread.currentThread();
            endNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(durationMs);
        }
    }

    private final List<Request> requests = new CopyOnWriteArrayList<>();
    private final int coreCount;

    JobPauses(int coreCount) {
        this.coreCount = coreCount;
    }

    JobPause createPause() {
        Request request = new Request();
        requests.add(request);
        return request;
    }

    /** Blocks a job while no core is free for it. */
    void waitForCore() {
        long startNanos = System.nanoTime();
        for (long nowNanos = startNanos;
                nowNanos - startNanos < MAX_PAUSE_NANOS && areAllCoresTaken(nowNanos);
                nowNanos = System.nanoTime()) {
            LockSupport.parkNanos(CHECK_INTERVAL_NANOS);
        }
    }

    /** A job that runs on a requesting thread takes no other core. */
    private boolean areAllCoresTaken(long nowNanos) {
        int activeCount = 0;
        for (Request request : requests) {
            activeCount += request.endNanos - nowNanos > 0 && !request.thread.equals(Thread.currentThread()) ? 1 : 0;
        }
        return activeCount >= coreCount;
    }
}
