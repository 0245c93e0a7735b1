package dev.attest.worker;

import dev.attest.config.ConfigurationException;
import dev.attest.runtime.AbandonedCallError;
import dev.attest.runtime.Loop;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The thread that steps one loop. It is replaced if it hangs in user code. */
final class LoopThread {
    private static final Logger LOGGER = LoggerFactory.getLogger(LoopThread.class);

    /** A longer gap between two observations is a pause of the whole process. */
    private static final long MAX_OBSERVATION_GAP_MS = 200;

    /** A slice reads the clock only after many calls, so a longer one is asked to end. */
    private static final long YIELD_TIMEOUT_MS = 300;

    private final String name;
    private final Loop loop;
    private final CompletableFuture<Void> termination;
    private final LongConsumer afterStep;
    private final Runnable onExit;
    private final AtomicBoolean isWoken = new AtomicBoolean();
    private volatile Thread thread;
    private long observedLoopTimeMs;
    private long observedAtMs;
    private long hangDurationMs;
    private AbandonedCalls.@Nullable CallId observedCall;

    /** The value of {@link #hangDurationMs} when {@link #observedCall} was first seen. */
    private long callStartMs;

    /** {@code afterStep} receives the duration of each step, in nanoseconds. */
    LoopThread(String name, Loop loop, CompletableFuture<Void> termination, LongConsumer afterStep, Runnable onExit) {
        this.name = name;
        this.loop = loop;
        this.termination = termination;
        this.afterStep = afterStep;
        this.onExit = onExit;
        thread = new Thread(this::runLoop, name);
        loop.setWakeup(() -> {
            if (!isWoken.getAndSet(true)) {
                LockSupport.unpark(thread);
            }
        });
    }

    void start(boolean isDaemon) {
        thread.setDaemon(isDaemon);
        thread.start();
    }

    /** Called periodically by one other thread. */
    void replaceIfHanging(AbandonedCalls calls, long nowMs) {
        long loopTimeMs = loop.getNowMs();
        hangDurationMs = loopTimeMs == observedLoopTimeMs
                ? hangDurationMs + Math.min(MAX_OBSERVATION_GAP_MS, nowMs - observedAtMs)
                : 0;
        observedLoopTimeMs = loopTimeMs;
        observedAtMs = nowMs;
        AbandonedCalls.CallId call = hangDurationMs >= YIELD_TIMEOUT_MS ? calls.requestYield(loop, thread) : null;
        if (call == null || !call.equals(observedCall)) {
            observedCall = call;
            callStartMs = hangDurationMs;
        }
        if (call != null
                && hangDurationMs - callStartMs >= calls.getTimeoutMs(call)
                && calls.abandonCall(call, thread)) {
            hangDurationMs = 0;
            thread.setName(name + "-abandoned");
            thread = new Thread(this::runLoop, name);
            start(/* isDaemon= */ true);
        }
    }

    private void runLoop() {
        try {
            while (!termination.isDone() && !loop.getTermination().isDone()) {
                isWoken.set(false);
                long startNanos = System.nanoTime();
                long delayMs = loop.step();
                afterStep.accept(System.nanoTime() - startNanos);
                if (delayMs > 0 && !isWoken.get()) {
                    // An interrupt that user code leaves set would turn the wait into a spin.
                    Thread.interrupted();
                    LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(delayMs));
                }
            }
        } catch (AbandonedCallError e) {
            return;
        } catch (Throwable e) {
            loop.recordFailure(e);
            if (!(e instanceof ConfigurationException)) {
                LOGGER.error("The worker stops after an unexpected error", e);
            }
        }
        onExit.run();
    }
}
