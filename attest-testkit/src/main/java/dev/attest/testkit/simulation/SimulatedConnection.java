package dev.attest.testkit.simulation;

import dev.attest.log.BrokerLatencies;
import dev.attest.log.BrokerStatus;
import dev.attest.log.LogException;
import dev.attest.log.SilenceTimer;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToIntFunction;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The network between one process and the brokers, with the Kafka client's retries. A request that seems lost can still
 * arrive, also after the client has given up or the process has ended.
 */
public final class SimulatedConnection {
    static final long NO_TIMEOUT = Long.MAX_VALUE / 2;

    private static final long RETRY_BACKOFF_MS = 20;
    private static final long REQUEST_TIMEOUT_MS = 300;
    private static final long MAX_LATE_ARRIVAL_MS = 20_000;
    private static final double LATE_ARRIVAL_PROBABILITY = 0.2;

    /** The chance that a request in flight had not left the process when that ended. */
    private static final double UNSENT_PROBABILITY = 0.5;

    /** The broker's side of a request. It can run several times for one call. */
    @FunctionalInterface
    interface Handler<T> {
        /** Returns the reply, returns null for a retriable error, or throws {@link LogException} for a fatal one. */
        @Nullable
        T handle();
    }

    private final Scheduler scheduler;
    private final SilenceTimer silence;
    private final BrokerLatencies latencies = new BrokerLatencies();
    private final ToIntFunction<TopicPartition> leaders;
    private final Queue<Runnable> pausedActions = new ArrayDeque<>();
    private Predicate<Route> isRouteDown = route -> false;
    private ToLongFunction<Route> routeDelaysMs = route -> 0;
    private long maxLatencyMs = 2;
    private double lossProbability;
    private boolean isOutboundBlocked;
    private boolean isInboundBlocked;
    private boolean isPaused;
    private boolean isKilled;

    SimulatedConnection(Scheduler scheduler, ToIntFunction<TopicPartition> leaders) {
        this.leaders = leaders;
        this.scheduler = scheduler;
        silence = new SilenceTimer(scheduler.getMonotonicMs());
    }

    /** Sets the longest one-way delay of a message. */
    public void setMaxLatencyMs(long maxLatencyMs) {
        this.maxLatencyMs = maxLatencyMs;
    }

    /** Sets how long each request waits in the broker's queue. */
    public void setRouteDelays(ToLongFunction<Route> routeDelaysMs) {
        this.routeDelaysMs = routeDelaysMs;
    }

    /** Sets the probability that a request is lost, which is also that of its reply. */
    public void setLossProbability(double lossProbability) {
        this.lossProbability = lossProbability;
    }

    /** Blocks or unblocks requests and replies. */
    public void setBlocked(boolean isOutboundBlocked, boolean isInboundBlocked) {
        this.isOutboundBlocked = isOutboundBlocked;
        this.isInboundBlocked = isInboundBlocked;
    }

    /** Blocks both directions of the routes that {@code isRouteDown} accepts, and unblocks the others. */
    public void setRoutesDown(Predicate<Route> isRouteDown) {
        this.isRouteDown = isRouteDown;
    }

    /** Stops or continues the client's threads, as SIGSTOP and SIGCONT do. Messages in flight still arrive. */
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        while (!isPaused && !pausedActions.isEmpty()) {
            scheduleInClient(drawLatencyMs(), pausedActions.remove());
        }
    }

    /** Ends the process: nothing more is sent, and no future or callback completes. */
    public void kill() {
        isKilled = true;
    }

    /** Sends a request until it has a reply or {@code timeoutMs} has elapsed. Cancelling the result ends the retries. */
    <T> CompletableFuture<T> call(Route route, long timeoutMs, Handler<T> handler) {
        return new Call<>(route, timeoutMs, handler, null).start();
    }

    /** Like {@link #call} without a timeout, but a request without a reply waits on the broker in {@code waitQueue}. */
    <T> CompletableFuture<T> callAndWait(Route route, Handler<T> handler, Consumer<Runnable> waitQueue) {
        return new Call<>(route, NO_TIMEOUT, handler, waitQueue).start();
    }

    boolean isReachable(Route route) {
        return !isPaused && !isOutboundBlocked && !isInboundBlocked && !isRouteDown.test(route);
    }

    long getSilenceMs() {
        return silence.getSilenceMs(scheduler.getMonotonicMs());
    }

    SortedMap<Integer, BrokerStatus> getBrokerStatuses() {
        return latencies.getStatuses(scheduler.getMonotonicMs());
    }

    long getMaxLatencyMs() {
        return maxLatencyMs;
    }

    void scheduleInClient(long delayMs, Runnable action) {
        scheduler.schedule(delayMs, () -> {
            if (isKilled) {
                return;
            }
            if (isPaused) {
                pausedActions.add(action);
            } else {
                action.run();
            }
        });
    }

    private long drawLatencyMs() {
        return scheduler.drawLogUniform(maxLatencyMs);
    }

    private final class Call<T> {
        private final CompletableFuture<T> result = new CompletableFuture<>();
        private final Route route;
        private final long timeoutMs;
        private final long startMs = scheduler.getMonotonicMs();
        private final Handler<T> handler;
        private final @Nullable Consumer<Runnable> waitQueue;

        Call(Route route, long timeoutMs, Handler<T> handler, @Nullable Consumer<Runnable> waitQueue) {
            this.route = route;
            this.timeoutMs = timeoutMs;
            this.handler = handler;
            this.waitQueue = waitQueue;
        }

        CompletableFuture<T> start() {
            sendRequest();
            return result;
        }

        private void sendRequest() {
            if (result.isDone() || isKilled) {
                return;
            }
            if (waitQueue == null) {
                silence.expectResponse(scheduler.getMonotonicMs());
            }
            if (scheduler.getMonotonicMs() - startMs > timeoutMs) {
                result.completeExceptionally(new LogException("no reply within " + timeoutMs + " ms", null));
            } else if (isOutboundBlocked || isRouteDown.test(route) || scheduler.drawChance(lossProbability)) {
                if (waitQueue == null && scheduler.drawChance(LATE_ARRIVAL_PROBABILITY)) {
                    scheduler.schedule(scheduler.drawLogUniform(MAX_LATE_ARRIVAL_MS), this::computeReply);
                }
                repeatLostRequest();
            } else {
                scheduler.schedule(drawLatencyMs() + routeDelaysMs.applyAsLong(route), this::receiveRequest);
            }
        }

        private void receiveRequest() {
            if (isKilled && scheduler.drawChance(UNSENT_PROBABILITY)) {
                return;
            }
            Runnable reply = computeReply();
            if (result.isDone() || isKilled) {
                return;
            }
            if (reply == null && waitQueue != null) {
                waitQueue.accept(this::receiveRequest);
            } else if (isInboundBlocked || isRouteDown.test(route) || scheduler.drawChance(lossProbability)) {
                repeatLostRequest();
            } else if (reply == null) {
                sendReply(RETRY_BACKOFF_MS, this::sendRequest);
            } else {
                sendReply(drawLatencyMs(), reply);
            }
        }

        private void repeatLostRequest() {
            scheduleInClient(REQUEST_TIMEOUT_MS, () -> {
                if (!result.isDone() && route.target() instanceof TopicPartition partition) {
                    latencies.recordFailure(leaders.applyAsInt(partition), scheduler.getMonotonicMs());
                }
                sendRequest();
            });
        }

        private void sendReply(long delayMs, Runnable reply) {
            scheduleInClient(delayMs, () -> {
                silence.recordResponse(scheduler.getMonotonicMs());
                if (route.target() instanceof TopicPartition partition) {
                    latencies.recordResponse(leaders.applyAsInt(partition), 0, scheduler.getMonotonicMs());
                }
                reply.run();
            });
        }

        private @Nullable Runnable computeReply() {
            try {
                T value = handler.handle();
                return value == null ? null : () -> result.complete(value);
            } catch (LogException failure) {
                return () -> result.completeExceptionally(failure);
            }
        }
    }
}
