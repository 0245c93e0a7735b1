package dev.attest.testkit.simulation;

import dev.attest.log.LogException;
import dev.attest.log.transaction.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.DisconnectException;
import org.jspecify.annotations.Nullable;

/** The thread of one producer, as events of its process. */
final class SimulatedProducerLoop implements EventLoop {
    private final Scheduler scheduler;
    private final SimulatedConnection connection;
    private Runnable stopAction = () -> {};
    private final List<CompletableFuture<Boolean>> polls = new ArrayList<>();
    private boolean isStopped;

    SimulatedProducerLoop(Scheduler scheduler, SimulatedConnection connection) {
        this.scheduler = scheduler;
        this.connection = connection;
    }

    void setStopAction(Runnable stopAction) {
        this.stopAction = stopAction;
    }

    @Override
    public void execute(Runnable action) {
        if (!isStopped) {
            action.run();
        }
    }

    @Override
    public long getNowNanos() {
        return TimeUnit.MILLISECONDS.toNanos(scheduler.getMonotonicMs());
    }

    @Override
    public CompletableFuture<Boolean> startTimer(long delayMs) {
        CompletableFuture<Boolean> timer = new CompletableFuture<>();
        connection.scheduleInClient(delayMs, () -> execute(() -> timer.complete(true)));
        return timer;
    }

    @Override
    public CompletableFuture<?> pollNetwork(long timeoutMs) {
        CompletableFuture<Boolean> poll = startTimer(timeoutMs);
        polls.removeIf(CompletableFuture::isDone);
        polls.add(poll);
        return poll;
    }

    /** Ends the pending polls, as a response does. */
    void endPolls() {
        List.copyOf(polls).forEach(poll -> poll.complete(true));
    }

    /** A {@code failure} that no broker can cause is a bug, and ends the simulation. */
    @Override
    public void stop(@Nullable Throwable failure) {
        isStopped = true;
        stopAction.run();
        if (failure != null && !(failure instanceof LogException || failure instanceof KafkaException)) {
            scheduler.schedule(0, () -> {
                throw new AssertionError("a producer has failed with " + failure, failure);
            });
        }
    }

    /** Sends one request. Gives its result, the error that {@code handler} throws, or a {@link DisconnectException}. */
    <T> CompletableFuture<T> sendRequest(Route route, Supplier<T> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = connection
                .<Runnable>call(
                        route,
                        /* timeoutMs= */ 0,
                        () -> {
                            try {
                                T response = handler.get();
                                return () -> result.complete(response);
                            } catch (LogException | ApiException error) {
                                return () -> result.completeExceptionally(error);
                            }
                        })
                .whenComplete((response, failure) -> execute(
                        failure == null
                                ? response
                                : () -> result.completeExceptionally(
                                        new DisconnectException("no response on " + route))));
        return result;
    }

    /** Repeats a request while {@code handler} returns null or the response is lost, until the delivery timeout. */
    <T> CompletableFuture<T> call(Route route, SimulatedConnection.Handler<T> handler) {
        CompletableFuture<T> result = new CompletableFuture<>();
        var unused = connection
                .call(route, SimulatedLog.DELIVERY_TIMEOUT_MS, handler)
                .whenComplete((response, failure) -> execute(() -> {
                    if (failure == null) {
                        result.complete(response);
                    } else {
                        result.completeExceptionally(failure);
                    }
                }));
        return result;
    }
}
