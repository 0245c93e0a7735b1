package dev.attest.runtime;

import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An actor that collects its deadlines during each step. */
public abstract class Loop implements Actor, Scheduling {
    /** The longest interval between two steps of a loop that is not paused. */
    public static final long MAX_DELAY_MS = 100;

    private final Clock clock;
    private final CompletableFuture<Void> termination = new CompletableFuture<>();
    private volatile Runnable wakeup = () -> {};
    private volatile long nowMs;
    private volatile @Nullable Throwable failure;
    private long nextStepMs;

    protected Loop(Clock clock) {
        this.clock = clock;
        nowMs = clock.getMonotonicMs();
    }

    /** Sets the callback through which any thread tells the driver that a step is due. */
    public final void setWakeup(Runnable wakeup) {
        this.wakeup = wakeup;
    }

    /** Completes when the loop needs no further step; exceptionally if a step threw, which {@link #step} rethrows. */
    public final CompletableFuture<Void> getTermination() {
        return termination;
    }

    /** Fails the termination. {@link #getFailure} returns {@code cause} even if that runs out of heap. */
    public final void recordFailure(Throwable cause) {
        failure = cause;
        termination.completeExceptionally(cause);
    }

    public final @Nullable Throwable getFailure() {
        return failure;
    }

    @Override
    public final long step() {
        nextStepMs = updateTime() + MAX_DELAY_MS;
        try {
            if (!termination.isDone()) {
                runStep();
            }
        } catch (AbandonedCallError e) {
            throw e;
        } catch (Throwable e) {
            recordFailure(e);
            throw e;
        }
        return Math.max(0, nextStepMs - updateTime());
    }

    protected abstract void runStep();

    /** Reads the clock. {@link #getNowMs} returns this value until the next call, on any thread. */
    protected final long updateTime() {
        nowMs = clock.getMonotonicMs();
        return nowMs;
    }

    @Override
    public final long getNowMs() {
        return nowMs;
    }

    @Override
    public final void scheduleStep(long delayMs) {
        nextStepMs = Math.min(nextStepMs, nowMs + Math.min(delayMs, MAX_DELAY_MS));
    }

    @Override
    public final void wake() {
        wakeup.run();
    }
}
