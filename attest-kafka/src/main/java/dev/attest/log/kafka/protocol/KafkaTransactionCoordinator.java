package dev.attest.log.kafka.protocol;

import dev.attest.log.fence.TransactionCoordinator;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.NotCoordinatorException;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.message.EndTxnRequestData;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.jspecify.annotations.Nullable;

/** Sends the requests about another producer's transactional ID. */
public final class KafkaTransactionCoordinator implements TransactionCoordinator {
    private static final RequestLoop.Policy PARTITION_POLICY =
            new RequestLoop.Policy(/* connectionIndex= */ 0, /* timeoutMs= */ 2_000, /* isRepeatable= */ true);

    /** A connection has one request in flight, so the leader epoch has its own. No other caller uses this index. */
    private static final int EPOCH_CONNECTION_INDEX = 33;

    /** One broker's time as the coordinator in one leader epoch of the transaction log. */
    record Term(int brokerId, int leaderEpoch, Description firstDescription) {}

    /** The descriptions of all IDs share one request for the leader epochs. Each input reads its response. */
    private enum EpochRequest implements RequestType<ToLongFunction<AbstractResponse>, Long> {
        INSTANCE;

        @Override
        public AbstractRequest.Builder<?> createRequest(
                List<ToLongFunction<AbstractResponse>> readers, BrokerConnections connections) {
            return ReplicationProbe.createEpochRequest();
        }

        @Override
        public Function<ToLongFunction<AbstractResponse>, Long> readResponse(
                List<ToLongFunction<AbstractResponse>> readers, AbstractResponse response) {
            return reader -> reader.applyAsLong(response);
        }
    }

    private final RequestLoop loop;
    /** The description opens the connection: a session can commit, and change its epoch, during a handshake. */
    private final RequestLoop.Policy readPolicy;

    private final RequestLoop.Policy writePolicy;
    private final String transactionalId;
    private final int transactionTimeoutMs;
    private final InitProducerIdRequest.Builder probe;
    private final CountingRoute route;
    private final AtomicReference<@Nullable Term> knownTerm;

    /** All operations on the ID share {@code knownTerm}. {@code transactionTimeoutMs} is any value that the brokers accept. */
    KafkaTransactionCoordinator(
            RequestLoop loop,
            Route coordinator,
            AtomicReference<@Nullable Term> knownTerm,
            int connectionIndex,
            String transactionalId,
            int transactionTimeoutMs) {
        this.loop = loop;
        this.transactionalId = transactionalId;
        this.transactionTimeoutMs = transactionTimeoutMs;
        readPolicy = loop.getDefaultPolicy().withConnection(connectionIndex);
        writePolicy = new RequestLoop.Policy(connectionIndex, readPolicy.timeoutMs(), /* isRepeatable= */ false);
        probe = ReplicationProbe.createRequest(transactionalId, transactionTimeoutMs);
        this.knownTerm = knownTerm;
        route = new CountingRoute(coordinator, knownTerm.get());
    }

    /**
     * The description counts if the broker's leader epoch is one that it has reported before the call. Otherwise the description can
     * precede an election, and is repeated. So only the first one of an ID takes two round trips.
     */
    @Override
    public CompletableFuture<Description> describeTransaction() {
        long initialCount = getInterruptionCount();
        CompletableFuture<Long> countAtEpoch = loop.call(
                route,
                readPolicy.withConnection(EPOCH_CONNECTION_INDEX),
                EpochRequest.INSTANCE,
                response -> route.recordEpoch(ReplicationProbe.readEpoch(response, transactionalId)));
        return requestDescription()
                .thenCombine(countAtEpoch, (description, count) -> description)
                .thenCompose(description -> initialCount == getInterruptionCount()
                        ? CompletableFuture.completedFuture(description)
                        : requestDescription().thenApply(repeated -> {
                            if (countAtEpoch.join() != getInterruptionCount()) {
                                throw new NotCoordinatorException(
                                        "the transaction coordinator changed during a description");
                            }
                            return repeated;
                        }))
                .thenApply(this::recordTerm);
    }

    private Description recordTerm(Description description) {
        Term term = knownTerm.get();
        OptionalInt epoch = route.lastEpoch;
        if (epoch.isPresent() && (term == null || !route.isInTerm(term))) {
            knownTerm.set(new Term(route.lastBrokerId, epoch.getAsInt(), description));
        }
        return description;
    }

    /**
     * Returns whether the transaction of {@code latest}, the result of the latest description, is known to have begun after its
     * coordinator's election. No earlier coordinator has then written a marker for it.
     */
    public boolean hasBegunAfterElection(Description latest) {
        Term term = knownTerm.get();
        return term != null
                && route.isInTerm(term)
                && term.firstDescription().producerId() == latest.producerId()
                && term.firstDescription().epoch() < latest.epoch();
    }

    @Override
    public boolean canSeeElections() {
        return route.lastEpoch.isPresent();
    }

    private CompletableFuture<Description> requestDescription() {
        DescribeTransactionsRequest.Builder request = new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(List.of(transactionalId)));
        return loop.call(route, readPolicy, request, KafkaTransactionCoordinator::readDescription);
    }

    @Override
    public CompletableFuture<?> abortTransaction(Description expected) {
        return endTransaction(expected, /* isCommit= */ false);
    }

    @Override
    public CompletableFuture<?> commitTransaction(Description expected) {
        return endTransaction(expected, /* isCommit= */ true);
    }

    private CompletableFuture<?> endTransaction(Description expected, boolean isCommit) {
        EndTxnRequestData request = new EndTxnRequestData()
                .setTransactionalId(transactionalId)
                .setProducerId(expected.producerId())
                .setProducerEpoch((short) expected.epoch())
                .setCommitted(isCommit);
        boolean isTransactionV2Enabled = expected.epoch() != Short.MAX_VALUE;
        return loop.call(
                        route,
                        writePolicy,
                        new EndTxnRequest.Builder(request, isTransactionV2Enabled),
                        KafkaTransactionCoordinator::readConflict)
                .thenAccept(Errors::maybeThrow);
    }

    @Override
    public CompletableFuture<?> initializeProducer() {
        InitProducerIdRequestData request = new InitProducerIdRequestData()
                .setTransactionalId(transactionalId)
                .setTransactionTimeoutMs(transactionTimeoutMs);
        return loop.execute(route, writePolicy, new InitProducerIdRequest.Builder(request));
    }

    @Override
    public CompletableFuture<?> appendProbe() {
        return loop.execute(route, writePolicy, probe);
    }

    /** The markers of {@code decided} have its described epoch, and so do the records of the next transaction. */
    @Override
    public CompletableFuture<Boolean> hasLaterTransaction(Description decided) {
        return decided.partitions().stream()
                .map(partition -> loop.call(
                                new Route.Leader(partition),
                                PARTITION_POLICY,
                                OpenTransactionLookup.ALL_PRODUCERS,
                                partition)
                        .thenApply(producers -> producers.stream()
                                .anyMatch(state -> state.producerId() == decided.producerId()
                                        && state.producerEpoch() >= decided.epoch() + (state.hasRecords() ? 0 : 1)))
                        .exceptionally(failure -> false))
                .reduce(
                        CompletableFuture.completedFuture(false),
                        (first, second) -> first.thenCombine(second, Boolean::logicalOr));
    }

    @Override
    public long getInterruptionCount() {
        return route.interruptionCount.get();
    }

    @Override
    public CompletableFuture<?> createDelay(long delayMs) {
        return new CompletableFuture<Boolean>().completeOnTimeout(true, delayMs, TimeUnit.MILLISECONDS);
    }

    @Override
    public long getNowMs() {
        return BrokerConnections.getNowMs();
    }

    /** Returns the error of a lost race for the abort, which must not cost a new lookup, and throws any other. */
    private static Errors readConflict(AbstractResponse response) {
        Errors error = ((EndTxnResponse) response).error();
        if (error != Errors.CONCURRENT_TRANSACTIONS && error != Errors.PRODUCER_FENCED) {
            error.maybeThrow();
        }
        return error;
    }

    private static Description readDescription(AbstractResponse response) {
        var session = ((DescribeTransactionsResponse) response)
                .data()
                .transactionStates()
                .get(0);
        Errors error = Errors.forCode(session.errorCode());
        if (error == Errors.TRANSACTIONAL_ID_NOT_FOUND) {
            return Description.UNKNOWN_ID;
        }
        error.maybeThrow();
        return new Description(
                TransactionState.parse(session.transactionState()),
                session.producerId(),
                session.producerEpoch(),
                session.topics().stream()
                        .flatMap(topic ->
                                topic.partitions().stream().map(index -> new TopicPartition(topic.topic(), index)))
                        .toList());
    }

    private static final class CountingRoute implements Route {
        final AtomicLong interruptionCount = new AtomicLong();
        private final Route delegate;
        volatile int lastBrokerId;
        volatile OptionalInt lastEpoch;

        CountingRoute(Route delegate, @Nullable Term term) {
            this.delegate = delegate;
            lastBrokerId = term == null ? -1 : term.brokerId();
            lastEpoch = term == null ? OptionalInt.empty() : OptionalInt.of(term.leaderEpoch());
        }

        boolean isInTerm(Term term) {
            return lastBrokerId == term.brokerId() && lastEpoch.equals(OptionalInt.of(term.leaderEpoch()));
        }

        /** Returns the interruption count, including a change of the epoch. */
        long recordEpoch(OptionalInt epoch) {
            boolean hasChanged = !epoch.equals(lastEpoch);
            lastEpoch = epoch;
            return interruptionCount.addAndGet(hasChanged ? 1 : 0);
        }

        @Override
        public @Nullable Node findBroker(BrokerConnections connections) {
            Node broker = delegate.findBroker(connections);
            if (broker != null && broker.id() != lastBrokerId) {
                lastBrokerId = broker.id();
                lastEpoch = OptionalInt.empty();
                interruptionCount.incrementAndGet();
            }
            return broker;
        }

        @Override
        public void handleDelay() {
            delegate.handleDelay();
        }

        @Override
        public void handleFailure() {
            interruptionCount.incrementAndGet();
            delegate.handleFailure();
        }
    }
}
