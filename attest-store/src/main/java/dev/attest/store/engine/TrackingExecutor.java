package dev.attest.store.engine;

import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.Executor;

/** Numbers the jobs that it passes on, which tells a slow disk from one on which a job hangs. Thread-safe. */
final class TrackingExecutor implements Executor {
    private final Executor delegate;
    private final SortedSet<Long> unfinishedJobs = new TreeSet<>();
    private long submittedCount;

    TrackingExecutor(Executor delegate) {
        this.delegate = delegate;
    }

    @Override
    public void execute(Runnable job) {
        long number = addJob();
        delegate.execute(() -> {
            job.run();
            removeJob(number);
        });
    }

    /** Returns the number of jobs that were submitted before the oldest unfinished one. */
    synchronized long getFinishedPrefixLength() {
        return unfinishedJobs.isEmpty() ? submittedCount : unfinishedJobs.first();
    }

    private synchronized long addJob() {
        unfinishedJobs.add(submittedCount);
        return submittedCount++;
    }

    private synchronized void removeJob(long number) {
        unfinishedJobs.remove(number);
    }
}
