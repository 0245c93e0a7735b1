package dev.attest.log.kafka.protocol;

import dev.attest.log.ThreadSupervisor;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientResponse;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.InvalidMetadataException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.jspecify.annotations.Nullable;

/**
 * Sends the requests of any thread, in order per broker and type, and completes their futures on the thread that runs
 * it. It sleeps while it has no call. Thread-safe.
 */
public final class RequestLoop implements ThreadSupervisor.Job {
    /**
     * @param connectionIndex 0 for a request that is answered at once, which can use any of the {@link LookupConnections}; any
     *     other is kept away from those
     * @param timeoutMs does not include the time behind other requests that the broker answers, and grows for a slow broker
     * @param isRepeatable whether a request is sent again after a transient error
     */
    public record Policy(int connectionIndex, long timeoutMs, boolean isRepeatable) {
        public Policy withConnection(int index) {
            return new Policy(index, timeoutMs, isRepeatable);
        }
    }

    private record Destination(String connectionId, RequestType<?, ?> type) {}

    private final Supplier<BrokerConnections> factory;
    private final Policy defaultPolicy;
    private final Queue<Consumer<BrokerConnections>> actions = new ConcurrentLinkedQueue<>();
    private final Queue<Call<?, ?>> arrivals = new ConcurrentLinkedQueue<>();
    /** Belongs to the loop's thread. */
    private final List<Call<?, ?>> calls = new ArrayList<>();

    private volatile @Nullable BrokerConnections activeConnections;
    private volatile @Nullable Throwable closeCause;

    /** Each {@link #run} calls {@code factory}. */
    public RequestLoop(Supplier<BrokerConnections> factory, long defaultTimeoutMs) {
        this.factory = factory;
        defaultPolicy = new Policy(0, defaultTimeoutMs, true);
    }

    public Policy getDefaultPolicy() {
        return defaultPolicy;
    }

    /** Calls of equal {@code type} for the same connection can share a request. */
    public <I, O> CompletableFuture<O> call(Route route, Policy policy, RequestType<I, O> type, I input) {
        Call<I, O> call = new Call<>(route, policy, type, input);
        arrivals.add(call);
        wakeUp();
        failArrivalsIfClosed();
        return call.result;
    }

    /** {@code reader} throws the response's error. */
    public <O> CompletableFuture<O> call(
            Route route, Policy policy, AbstractRequest.Builder<?> request, Function<AbstractResponse, O> reader) {
        return call(route, policy, new FixedRequest<>(request, reader));
    }

    public <O> CompletableFuture<O> call(Route route, Policy policy, FixedRequest<O> request) {
        return call(route, policy, request, request);
    }

    /** For a response that holds nothing but errors. */
    public CompletableFuture<Void> execute(Route route, Policy policy, AbstractRequest.Builder<?> request) {
        return call(route, policy, request, response -> {
                    response.errorCounts().keySet().forEach(Errors::maybeThrow);
                    return response;
                })
                .thenAccept(response -> {});
    }

    /** Starts to load the leaders of {@code topic}. */
    public void addTopic(String topic) {
        actions.add(connections -> connections.addTopic(topic));
        wakeUp();
    }

    /** See {@link BrokerConnections#adoptLeader}. It precedes the routing of later calls. */
    void adoptLeader(TopicPartition partition, LeaderConfirmation.Leader leader) {
        actions.add(connections -> connections.adoptLeader(partition, leader));
        wakeUp();
    }

    /** Fails all calls. */
    public void close() {
        closeCause = new IllegalStateException("the client is closed");
        wakeUp();
    }

    /** After an exception, the next run continues the calls as after a disconnection. */
    @Override
    public void run() throws InterruptedException {
        try {
            if (closeCause == null) {
                serveCalls();
            }
        } catch (Error e) {
            closeCause = e;
            throw e;
        } finally {
            Throwable cause = closeCause;
            if (cause != null) {
                failCalls(cause);
            }
        }
    }

    private void serveCalls() throws InterruptedException {
        BrokerConnections connections;
        try {
            connections = factory.get();
        } catch (RuntimeException e) {
            failCalls(e);
            throw e;
        }
        try (connections) {
            activeConnections = connections;
            while (closeCause == null) {
                runStep(connections);
            }
        } catch (InterruptedException | RuntimeException e) {
            activeConnections = null;
            runActions(connections);
            for (Call<?, ?> call : calls) {
                if (call.isInFlight) {
                    call.isInFlight = false;
                    call.handleError(new DisconnectException("no response from " + call.connection, e), connections);
                }
            }
            throw e;
        }
    }

    private void failCalls(Throwable cause) {
        takeArrivals();
        calls.forEach(call -> call.result.completeExceptionally(cause));
        calls.clear();
    }

    private void takeArrivals() {
        for (Call<?, ?> call = arrivals.poll(); call != null; call = arrivals.poll()) {
            calls.add(call);
        }
    }

    private void runActions(BrokerConnections connections) {
        for (var action = actions.poll(); action != null; action = actions.poll()) {
            action.accept(connections);
        }
    }

    private void wakeUp() {
        BrokerConnections connections = activeConnections;
        if (connections != null) {
            connections.wakeUp();
        }
    }

    private void failArrivalsIfClosed() {
        Throwable cause = closeCause;
        if (cause != null) {
            for (Call<?, ?> call = arrivals.poll(); call != null; call = arrivals.poll()) {
                call.result.completeExceptionally(cause);
            }
        }
    }

    private void runStep(BrokerConnections connections) throws InterruptedException {
        runActions(connections);
        takeArrivals();
        long nowMs = BrokerConnections.getNowMs();
        long delayMs = sendRequests(connections, nowMs) - nowMs;
        try {
            connections.poll(Math.max(0, delayMs));
            connections.checkInitialAuthentication();
        } catch (KafkaException e) {
            Predicate<String> isAffected = BrokerConnections.getAffectedTopics(e);
            for (Call<?, ?> call : calls) {
                if (isAffected.test(call.route.getTopic())) {
                    call.result.completeExceptionally(e);
                }
            }
        }
    }

    /** Returns the latest time of the next call. */
    private long sendRequests(BrokerConnections connections, long nowMs) {
        long deadlineMs = Long.MAX_VALUE;
        Map<Destination, List<Call<?, ?>>> batches = new LinkedHashMap<>();
        Set<Destination> pending = new HashSet<>();
        for (Call<?, ?> call : calls) {
            if (nowMs >= call.deadlineMs && !call.extendDeadline(connections, nowMs)) {
                call.result.completeExceptionally(new TimeoutException(
                        "no answer from Kafka within " + call.policy.timeoutMs() + " ms: "
                                + call.describeDelay(connections),
                        call.lastError));
            }
            if (call.result.isDone()) {
                continue;
            }
            deadlineMs = Math.min(deadlineMs, call.deadlineMs);
            if (call.retryAtMs > nowMs) {
                deadlineMs = Math.min(deadlineMs, call.retryAtMs);
            } else if (call.isInFlight) {
                pending.add(new Destination(call.connection.idString(), call.type));
            } else {
                Node connection = call.findConnection(connections);
                if (connection == null) {
                    deadlineMs = Math.min(deadlineMs, nowMs + MetadataRefresher.RETRY_INTERVAL_MS);
                } else {
                    batches.computeIfAbsent(
                                    new Destination(connection.idString(), call.type), unused -> new ArrayList<>())
                            .add(call);
                }
            }
        }
        calls.removeIf(call -> call.result.isDone());
        for (Map.Entry<Destination, List<Call<?, ?>>> entry : batches.entrySet()) {
            // Calls of one type wait for each other, so that a slower broker gets larger requests instead of more.
            List<Call<?, ?>> batch = entry.getValue();
            Call<?, ?> oldest = batch.get(0);
            if (pending.contains(entry.getKey()) || !oldest.trySend(batch, connections, nowMs)) {
                long openMs = oldest.startMs + LookupConnections.OPEN_DELAY_MS;
                deadlineMs = nowMs < openMs ? Math.min(deadlineMs, openMs) : deadlineMs;
                if (connections.isOverdue(oldest.connection)) {
                    batch.forEach(call -> call.route.handleDelay());
                }
            }
        }
        return deadlineMs;
    }

    /**
     * The calls that wait for their first turn on a connection that answers do not time out. On a slow broker they would
     * return to the end of the queue, and never be sent (journal/saturation.md).
     */
    private void restartTimeouts(Node connection, ClientResponse response) {
        for (Call<?, ?> call : calls) {
            if (!call.isInFlight && call.failureCount == 0 && call.canUse(connection)) {
                long timeoutMs = Math.max(call.policy.timeoutMs(), 2 * response.requestLatencyMs());
                call.deadlineMs = Math.max(call.deadlineMs, response.receivedTimeMs() + timeoutMs);
            }
        }
    }

    private final class Call<I, O> {
        final CompletableFuture<O> result = new CompletableFuture<>();
        final Route route;
        final Policy policy;
        final RequestType<I, O> type;
        final I input;
        final long startMs = BrokerConnections.getNowMs();
        long deadlineMs;
        Node connection = Node.noNode();
        boolean isInFlight;
        int failureCount;
        long retryAtMs;

        @Nullable
        Throwable lastError;

        Call(Route route, Policy policy, RequestType<I, O> type, I input) {
            this.route = route;
            this.policy = policy;
            this.type = type;
            this.input = input;
            deadlineMs = startMs + policy.timeoutMs();
            retryAtMs = type.selectSendTimeMs(input, startMs);
        }

        /**
         * Allows for the metadata, a request and their handshakes at the broker's measured latency, and returns whether time is left. The caller
         * would otherwise repeat the call, or ask every other broker.
         */
        boolean extendDeadline(BrokerConnections connections, long nowMs) {
            if (connection.isEmpty() || !connections.isOverdue(connection)) {
                deadlineMs = Math.max(deadlineMs, startMs + 3 * connections.getExpectedWaitMs(connection));
            }
            return nowMs < deadlineMs;
        }

        /** A call for any broker has no connection while all are busy. */
        boolean canUse(Node other) {
            // The ID of a broker's first connection is that of the broker.
            boolean isFirst = other.idString().equals(String.valueOf(other.id()));
            return (route.equals(Route.ANY_BROKER) && policy.connectionIndex() == 0)
                    ? isFirst
                    : connection.idString().equals(other.idString());
        }

        String describeDelay(BrokerConnections connections) {
            if (isInFlight) {
                return "no response from " + connection;
            }
            return retryAtMs >= deadlineMs
                    ? "every attempt failed"
                    : connections.describeDelay(connection.isEmpty() ? null : connection);
        }

        @Nullable
        Node findConnection(BrokerConnections connections) {
            try {
                Node broker = route.findBroker(connections);
                if (broker == null) {
                    connection = Node.noNode();
                    return null;
                }
                connection = BrokerConnections.getConnection(broker, policy.connectionIndex());
                if (type.mayUseNextConnection(input) && connections.isBusy(connection)) {
                    connection = BrokerConnections.getConnection(broker, policy.connectionIndex() + 1);
                }
                return connection;
            } catch (RuntimeException e) {
                route.handleFailure();
                result.completeExceptionally(e);
                return null;
            }
        }

        /** Returns false if no connection is ready. See {@link #sendBatch}. */
        boolean trySend(List<Call<?, ?>> candidates, BrokerConnections connections, long nowMs) {
            Node target = policy.connectionIndex() == 0
                    ? LookupConnections.selectConnection(connections, connection, nowMs - startMs)
                    : connection;
            boolean isReady = connections.connect(target);
            if (isReady) {
                sendBatch(candidates, target, connections);
            }
            return isReady;
        }

        /** {@code candidates} start with this call, and have its type and broker. {@code target} is ready. */
        @SuppressWarnings("unchecked")
        void sendBatch(List<Call<?, ?>> candidates, Node target, BrokerConnections connections) {
            Predicate<I> filter = type.createFilter(input);
            List<Call<I, O>> batch = candidates.stream()
                    .map(call -> (Call<I, O>) call)
                    .filter(call -> filter.test(call.input))
                    .toList();
            List<I> inputs = batch.stream().map(call -> call.input).toList();
            AbstractRequest.Builder<?> request;
            try {
                request = type.createRequest(inputs, connections);
            } catch (RuntimeException e) {
                batch.forEach(call -> call.handleError(e, connections));
                connections.wakeUp();
                return;
            }
            batch.forEach(call -> call.isInFlight = true);
            connections.send(
                    target,
                    request,
                    response -> actions.add(unused -> handleResponse(batch, inputs, response, connections)));
        }

        private void handleResponse(
                List<Call<I, O>> batch, List<I> inputs, ClientResponse response, BrokerConnections connections) {
            Function<I, O> results;
            try {
                AbstractResponse body = BrokerConnections.getBody(response);
                if (body == null) {
                    throw new DisconnectException("no response from " + connection);
                }
                restartTimeouts(connection, response);
                results = type.readResponse(inputs, body);
            } catch (RuntimeException e) {
                results = unused -> {
                    throw e;
                };
            }
            for (Call<I, O> call : batch) {
                call.isInFlight = false;
                try {
                    call.result.complete(results.apply(call.input));
                } catch (RuntimeException e) {
                    call.handleError(e, connections);
                }
            }
        }

        private void handleError(RuntimeException error, BrokerConnections connections) {
            route.handleFailure();
            if (error instanceof InvalidMetadataException || error instanceof TimeoutException) {
                connections.refreshMetadata();
            }
            if (policy.isRepeatable() && error instanceof RetriableException) {
                lastError = error;
                retryAtMs = BrokerConnections.getNowMs() + connections.computeRetryDelayMs(failureCount++);
            } else {
                result.completeExceptionally(error);
            }
        }
    }
}
