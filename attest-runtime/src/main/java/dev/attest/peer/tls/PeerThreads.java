package dev.attest.peer.tls;

import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.ThreadPoolExecutor.DiscardPolicy;
import java.util.concurrent.TimeUnit;

/** The threads of one peer network. The connection limits bound their number. Jobs are discarded after {@link #close}. */
final class PeerThreads implements Executor, AutoCloseable {
    private final ThreadPoolExecutor pool = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            PeerThreads::createThread,
            new DiscardPolicy());
    private final ScheduledThreadPoolExecutor timer =
            new ScheduledThreadPoolExecutor(1, PeerThreads::createThread, new DiscardPolicy());

    PeerThreads() {
        timer.setRemoveOnCancelPolicy(true);
    }

    private static Thread createThread(Runnable job) {
        Thread thread = new Thread(job, "attest-peer");
        thread.setDaemon(true);
        return thread;
    }

    @Override
    public void execute(Runnable job) {
        pool.execute(job);
    }

    /** Runs {@code onTimeout} after {@code timeoutMs}, unless the result is cancelled. */
    Future<?> startTimeout(long timeoutMs, Runnable onTimeout) {
        return timer.schedule(onTimeout, timeoutMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public void close() {
        pool.shutdownNow();
        timer.shutdownNow();
    }
}
