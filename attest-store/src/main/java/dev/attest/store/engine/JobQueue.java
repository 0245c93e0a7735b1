package dev.attest.store.engine;

import dev.attest.store.JobPause;
import dev.attest.store.StoreOptions;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;

/**
 * Starts the background jobs of all tasks by priority, and then in submission order. Each priority has a concurrency limit
 * and an average byte rate. Thread-safe.
 */
final class JobQueue {
    enum Priority {
        /** Flushes, manifests, deletions and expiry. */
        CHECKPOINT,
        /** A verification for which an owner waits. */
        VERIFICATION,
        /** Writes a few chunks of a peer's checkpoint. */
        TRANSFER,
        /** Until it ends, an owner's lookups need several reads each. No lower priority starts meanwhile. */
        OWNER_LOAD,
        /** Until it ends, an owner's lookups need one read each. No lower priority starts meanwhile. */
        DEFERRED_LOAD,
        /** Reads all files of a peer's checkpoint. */
        TRANSFER_VERIFICATION,
        STANDBY_LOAD,
        MERGE,
        SCRUB;

        /** No task waits for these, unless its input is a backlog. */
        boolean isPausable() {
            return this == CHECKPOINT || this == MERGE || this == SCRUB;
        }

        /** Together these leave a thread for the other priorities. */
        boolean isDeferrable() {
            return compareTo(DEFERRED_LOAD) >= 0;
        }
    }

    /** Merges and scrubs wait for this fraction of the checkpoint interval: a restart needs the CPU and the disk. */
    private static final int START_DELAY_DIVISOR = 6;

    /** However small, a merge syncs a run and a manifest, and deletes files. */
    private static final int MAX_MERGES_PER_SECOND = 40;

    private static final int MAX_MERGE_BURST = 8;

    private record Entry(BackgroundJob job, Priority priority, long costBytes) {}

    private final Executor executor;
    private final TrackingExecutor trackingExecutor;
    private final List<Lane> lanes;
    private final JobPauses pauses = new JobPauses(Runtime.getRuntime().availableProcessors());
    private final int maxDeferrableCount;
    private final int maxNonCheckpointCount;
    private int nonCheckpointCount;
    private int deferrableCount;
    private boolean isRecovering;
    private long refillTimeMs = Long.MIN_VALUE;

    /** Start delays count from the first {@link #advanceTime}. */
    JobQueue(Executor executor, StoreOptions options) {
        this.executor = executor;
        trackingExecutor = new TrackingExecutor(executor);
        maxDeferrableCount = options.maxConcurrentMerges() + 1;
        maxNonCheckpointCount = options.getMinBackgroundThreadCount() - 1;
        lanes = Arrays.stream(Priority.values())
                .map(priority -> createLane(priority, options))
                .toList();
    }

    private static Lane createLane(Priority priority, StoreOptions options) {
        long rate = options.backgroundBytesPerSecond();
        long startDelayMs = options.checkpointIntervalMs() / START_DELAY_DIVISOR;
        return switch (priority) {
            case CHECKPOINT -> new Lane(priority, Integer.MAX_VALUE, rate, 0);
            case OWNER_LOAD -> new Lane(priority, 4, rate, 0);
            case VERIFICATION, DEFERRED_LOAD, TRANSFER, TRANSFER_VERIFICATION, STANDBY_LOAD ->
                new Lane(priority, 1, rate, 0);

            case MERGE -> new Lane(priority, options.maxConcurrentMerges(), rate, startDelayMs);
            case SCRUB -> new Lane(priority, 1, options.scrubBytesPerSecond(), startDelayMs);
        };
    }

    /** Returns a number that grows unless a checkpoint or an owner's load hangs. */
    long getCheckpointProgress() {
        return trackingExecutor.getFinishedPrefixLength();
    }

    JobPause createPause() {
        return pauses.createPause();
    }

    void submitJob(BackgroundJob job, Priority priority, long costBytes) {
        synchronized (this) {
            getLane(priority).entries.add(new Entry(job, priority, costBytes));
        }
        startJobs();
    }

    /** Moves {@code job} to {@code newPriority}, if it still waits at {@code oldPriority}. */
    void changePriority(BackgroundJob job, Priority oldPriority, Priority newPriority) {
        synchronized (this) {
            if (!getLane(oldPriority).entries.removeIf(entry -> entry.job().equals(job))) {
                return;
            }
        }
        submitJob(job, newPriority, 0);
    }

    /** While a task is recovering, no deferrable job starts. */
    void setRecovering(boolean recovering) {
        synchronized (this) {
            if (isRecovering == recovering) {
                return;
            }
            isRecovering = recovering;
        }
        startJobs();
    }

    void advanceTime(long nowMs) {
        synchronized (this) {
            if (refillTimeMs == Long.MIN_VALUE) {
                refillTimeMs = nowMs;
            }
            // Threads pass slightly different times; only a larger step back is a clock change.
            if (nowMs <= refillTimeMs && nowMs > refillTimeMs - 60_000) {
                return;
            }
            for (Lane lane : lanes) {
                lane.addCredit(Math.max(0, (double) nowMs - refillTimeMs));
            }
            refillTimeMs = nowMs;
        }
        startJobs();
    }

    private void startJobs() {
        for (Entry entry = takeEntry(); entry != null; entry = takeEntry()) {
            Entry started = entry;
            boolean isTracked = entry.priority() == Priority.CHECKPOINT || entry.priority() == Priority.OWNER_LOAD;
            (isTracked ? trackingExecutor : executor).execute(() -> {
                if (started.priority().isPausable()) {
                    started.job().setPauseAction(pauses::waitForCore);
                    pauses.waitForCore();
                }
                started.job().run();
                addRunningCount(started.priority(), -1);
                startJobs();
            });
        }
    }

    private synchronized @Nullable Entry takeEntry() {
        for (Lane lane : lanes) {
            Priority priority = lane.priority;
            if (priority != Priority.CHECKPOINT && nonCheckpointCount == maxNonCheckpointCount) {
                return null;
            }
            if (priority.isDeferrable() && (isRecovering || deferrableCount == maxDeferrableCount)) {
                return null;
            }
            if (lane.canStartJob()) {
                addRunningCount(priority, 1);
                return lane.removeEntry();
            }
            if ((priority == Priority.OWNER_LOAD || priority == Priority.DEFERRED_LOAD) && !lane.isIdle()) {
                return null;
            }
        }
        return null;
    }

    private synchronized void addRunningCount(Priority priority, int count) {
        getLane(priority).runningCount += count;
        deferrableCount += priority.isDeferrable() ? count : 0;
        nonCheckpointCount += priority == Priority.CHECKPOINT ? 0 : count;
    }

    @SuppressWarnings("EnumOrdinal")
    private Lane getLane(Priority priority) {
        return lanes.get(priority.ordinal());
    }

    /** The jobs and the limits of one priority. */
    private static final class Lane {
        final Priority priority;
        final ArrayDeque<Entry> entries = new ArrayDeque<>();
        int runningCount;
        private final int maxRunningCount;
        private final long bytesPerSecond;

        /** Negative after a large job, which delays the next one. At most one second of the rate. */
        private double creditBytes;

        private double creditJobCount = MAX_MERGE_BURST;

        Lane(Priority priority, int maxRunningCount, long bytesPerSecond, long startDelayMs) {
            this.priority = priority;
            this.maxRunningCount = maxRunningCount;
            this.bytesPerSecond = bytesPerSecond;
            addCredit((double) -startDelayMs);
        }

        void addCredit(double elapsedMs) {
            creditJobCount =
                    Math.min(MAX_MERGE_BURST, creditJobCount + Math.max(0, elapsedMs) * MAX_MERGES_PER_SECOND / 1000);
            creditBytes = Math.min((double) bytesPerSecond, creditBytes + elapsedMs * bytesPerSecond / 1000);
        }

        boolean canStartJob() {
            while (!entries.isEmpty() && entries.element().job().isCancelled()) {
                entries.remove();
            }
            return !entries.isEmpty() && runningCount < maxRunningCount && creditBytes >= 0 && creditJobCount >= 1;
        }

        Entry removeEntry() {
            creditBytes -= entries.element().costBytes();
            creditJobCount -= priority == Priority.MERGE ? 1 : 0;
            return entries.remove();
        }

        boolean isIdle() {
            return entries.isEmpty() && runningCount == 0;
        }
    }
}
