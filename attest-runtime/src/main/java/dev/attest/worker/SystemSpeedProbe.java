package dev.attest.worker;

import dev.attest.runtime.Speed;
import dev.attest.runtime.SpeedProbe;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;

/**
 * Measures the real CPU and disk, on threads of its own. It counts the CPU time of the whole process, so the worker's own
 * load does not lower the result. A quota shows only under demand, so threads spin if the process has little.
 */
public final class SystemSpeedProbe implements SpeedProbe {
    private static final int MIN_READ_COUNT = 3;
    private static final long READ_PERIOD_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** Much faster than any slow disk, so further reads would change no verdict. */
    private static final long FAST_READ_NANOS = TimeUnit.MICROSECONDS.toNanos(600);

    private static final long OBSERVATION_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    /** Three default periods of a cgroup's quota. */
    private static final long SPIN_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final int MIN_BUSY_PERCENT = 75;
    private static final Executor THREADS = action -> {
        Thread thread = new Thread(action, "attest-speed-probe");
        thread.setDaemon(true);
        thread.start();
    };

    private final int threadCount;
    private final Runnable uncachedRead;

    /** {@code uncachedRead} reads one block from the state directory's device. */
    public SystemSpeedProbe(int threadCount, Runnable uncachedRead) {
        this.threadCount = threadCount;
        this.uncachedRead = uncachedRead;
    }

    @Override
    public CompletableFuture<Speed> measureSpeed() {
        return CompletableFuture.supplyAsync(this::measureCpuPercent, THREADS)
                .thenCombine(CompletableFuture.supplyAsync(this::measureReadMicros, THREADS), Speed::new);
    }

    /** Takes the fastest read, because a busy core or disk delays some reads, and a slow disk all of them. */
    private int measureReadMicros() {
        long endNanos = System.nanoTime() + READ_PERIOD_NANOS;
        long fastestNanos = Long.MAX_VALUE;
        for (int count = 0;
                fastestNanos > FAST_READ_NANOS && (count < MIN_READ_COUNT || System.nanoTime() - endNanos < 0);
                count++) {
            long startNanos = System.nanoTime();
            uncachedRead.run();
            fastestNanos = Math.min(fastestNanos, System.nanoTime() - startNanos);
        }
        return (int) Math.min(Integer.MAX_VALUE, fastestNanos / 1_000);
    }

    private int measureCpuPercent() {
        int coreCount = Math.min(threadCount, Runtime.getRuntime().availableProcessors());
        int percent = measureCpuPercent(coreCount, () -> sleepFor(OBSERVATION_NANOS));
        return percent >= MIN_BUSY_PERCENT ? percent : measureCpuPercent(coreCount, () -> occupyCores(coreCount));
    }

    private static int measureCpuPercent(int coreCount, Runnable action) {
        long startNanos = System.nanoTime();
        Duration startCpuTime = readCpuTime();
        action.run();
        long cpuNanos = readCpuTime().minus(startCpuTime).toNanos();
        return (int) Math.min(100, 100 * cpuNanos / (System.nanoTime() - startNanos) / coreCount);
    }

    private static Duration readCpuTime() {
        return ProcessHandle.current()
                .info()
                .totalCpuDuration()
                .orElseThrow(() -> new UnsupportedOperationException("the system reports no CPU time of the process"));
    }

    private static void sleepFor(long durationNanos) {
        long endNanos = System.nanoTime() + durationNanos;
        for (long restNanos = durationNanos; restNanos > 0; restNanos = endNanos - System.nanoTime()) {
            LockSupport.parkNanos(restNanos);
        }
    }

    private static void occupyCores(int coreCount) {
        long endNanos = System.nanoTime() + SPIN_NANOS;
        for (int index = 0; index < coreCount; index++) {
            THREADS.execute(() -> {
                while (System.nanoTime() - endNanos < 0) {
                    // Thread.onSpinWait would make a hypervisor take the core away.
                }
            });
        }
        sleepFor(SPIN_NANOS);
    }
}
