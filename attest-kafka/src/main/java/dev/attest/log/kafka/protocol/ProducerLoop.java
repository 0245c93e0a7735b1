package dev.attest.log.kafka.protocol;

import dev.attest.log.Futures;
import dev.attest.log.ThreadSupervisor;
import dev.attest.log.transaction.EventLoop;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The thread of one producer. It uses the network only while a {@link #pollNetwork} is pending, and otherwise sleeps. */
public final class ProducerLoop implements EventLoop, Runnable {
    private static final long NEVER = Long.MAX_VALUE / 2;

    private record Timer(long deadlineNanos, CompletableFuture<Boolean> result) {}

    private final BlockingQueue<Runnable> actions = new LinkedBlockingQueue<>();
    private final Queue<Timer> timers =
            new PriorityQueue<>((first, second) -> Long.signum(first.deadlineNanos() - second.deadlineNanos()));
    private final ThreadSupervisor supervisor;
    private final Runnable onStop;
    private @Nullable BrokerConnections connections;
    private volatile @Nullable BrokerConnections pollingConnections;
    private @Nullable CompletableFuture<Boolean> poll;
    private long pollTimeoutMs;
    private boolean isStopped;

    public ProducerLoop(ThreadSupervisor supervisor, Runnable onStop) {
        this.supervisor = supervisor;
        this.onStop = onStop;
    }

    /** Makes this loop poll and close {@code connections}. */
    void setConnections(BrokerConnections connections) {
        this.connections = connections;
    }

    @Override
    public void execute(Runnable action) {
        actions.add(action);
        BrokerConnections polling = pollingConnections;
        if (polling != null) {
            polling.wakeUp();
        }
    }

    /** Runs {@code action} after the current poll, which would swallow its exceptions, and before that poll's future completes. */
    void executeAfterPoll(Runnable action) {
        actions.add(action);
    }

    /** Returns a future that completes like {@code future}, but on this loop. */
    <T> CompletableFuture<T> adoptFuture(CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = future.whenComplete((value, failure) -> execute(() -> {
            if (failure == null) {
                result.complete(value);
            } else {
                result.completeExceptionally(Futures.unwrapCause(failure));
            }
        }));
        return result;
    }

    @Override
    public long getNowNanos() {
        return System.nanoTime();
    }

    @Override
    public CompletableFuture<Boolean> startTimer(long delayMs) {
        Timer timer = new Timer(getNowNanos() + TimeUnit.MILLISECONDS.toNanos(delayMs), new CompletableFuture<>());
        timers.add(timer);
        return timer.result();
    }

    @Override
    public CompletableFuture<?> pollNetwork(long timeoutMs) {
        if (poll == null) {
            poll = new CompletableFuture<>();
            pollTimeoutMs = timeoutMs;
        }
        pollTimeoutMs = Math.min(pollTimeoutMs, timeoutMs);
        return poll;
    }

    @Override
    public void stop(@Nullable Throwable failure) {
        isStopped = true;
        if (failure instanceof Error) {
            supervisor.reportFatalError(failure);
        }
        onStop.run();
    }

    @Override
    public void run() {
        try {
            while (!isStopped) {
                runStep();
            }
        } catch (InterruptedException | RuntimeException | Error e) {
            supervisor.reportFatalError(e);
        } finally {
            if (connections != null) {
                connections.close();
            }
        }
    }

    private void runStep() throws InterruptedException {
        Timer timer = timers.peek();
        long delayNanos = timer == null ? NEVER : timer.result().isDone() ? 0 : timer.deadlineNanos() - getNowNanos();
        Runnable action = actions.poll(poll == null ? delayNanos : 0, TimeUnit.NANOSECONDS);
        if (action != null) {
            action.run();
        } else if (delayNanos <= 0) {
            timers.remove().result().complete(true);
        } else if (poll != null) {
            runPoll(poll, Math.min(pollTimeoutMs, TimeUnit.NANOSECONDS.toMillis(delayNanos) + 1));
        }
    }

    private void runPoll(CompletableFuture<Boolean> result, long timeoutMs) throws InterruptedException {
        BrokerConnections current = Objects.requireNonNull(connections);
        poll = null;
        pollingConnections = current;
        try {
            // An action that arrived before this thread could be woken up must not wait.
            current.poll(actions.isEmpty() ? timeoutMs : 0);
            executeAfterPoll(() -> result.complete(true));
        } catch (RuntimeException e) {
            executeAfterPoll(() -> result.completeExceptionally(e));
        } finally {
            pollingConnections = null;
        }
    }
}
