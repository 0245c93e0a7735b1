package dev.attest.log.transaction;

import dev.attest.log.CoordinatorMap;
import dev.attest.log.Futures;
import dev.attest.log.GapCheck;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.transaction.TransactionalProducer.CommitRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of one producer in order on its loop. While transactions follow each other closely and on
 * the same partitions, it begins the next one in the idle time between them ({@code journal/transaction-writer.md}).
 */
@SuppressWarnings("FutureReturnValueIgnored") // A failure closes the writer, and the next call reports it.
public class ProducerWriter implements TransactionWriter {
    /** A transaction that began early and still has no records after this time is committed empty. */
    private static final long MAX_IDLE_MS = 1_000;

    /** The same for an expected one. A slow acquisition would otherwise wait for that commit's markers, and register again. */
    private static final long MAX_EXPECTED_IDLE_MS = 3_000;

    /** A transaction with records. */
    private record Commit(TransactionalProducer.Offsets offsets, long endNanos, boolean isNearLastEpoch) {}

    private final ProducerTransport transport;
    private final EventLoop loop;
    private final ProducerThrottle throttle;
    private final int turnCount;
    private final List<String> topics;
    private final MarkerWait markerWait;
    private final MarkerQueueEstimator markerQueue = new MarkerQueueEstimator();
    private final BlockingQueue<Integer> expectedPartitions = new LinkedBlockingQueue<>();
    private final AtomicBoolean isExpectedTransactionQueued = new AtomicBoolean();
    private volatile CompletableFuture<Boolean> readiness = CompletableFuture.completedFuture(true);
    private volatile boolean isCommitRequested;
    private volatile boolean isClosed;
    private volatile long producerId = -1;
    private volatile long lateThresholdMs = Long.MAX_VALUE;
    private volatile @Nullable Commit lastCommit;
    private volatile @Nullable Throwable failure;
    private volatile @Nullable TransactionalProducer producer;

    // Only the loop's thread uses the remaining fields.
    /** The results of the running call and of the later ones. */
    private final ArrayDeque<CompletableFuture<?>> calls = new ArrayDeque<>();

    private CompletableFuture<Boolean> timer = CompletableFuture.completedFuture(false);

    /** The calls so far that have used a transaction. */
    private long useCount;

    private Map<TopicPartition, WrittenRange> previousOffsets = Map.of();
    private boolean hasConfirmedMarkers;
    private long previousEndNanos;
    private long emptyCommitMs = Long.MAX_VALUE;
    private long idleSinceNanos;

    /** The session uses {@code turnCount} writers in turn. A task's transactions write its partition of each of {@code topics}. */
    public ProducerWriter(ProducerTransport transport, ProducerThrottle throttle, int turnCount, List<String> topics) {
        this.transport = transport;
        this.throttle = throttle;
        this.turnCount = turnCount;
        this.topics = topics;
        loop = transport.getLoop();
        markerWait = new MarkerWait(transport);
        idleSinceNanos = loop.getNowNanos() - TimeUnit.MILLISECONDS.toNanos(MAX_IDLE_MS);
    }

    /** Gives this writer once it has a producer ID. */
    public CompletableFuture<TransactionWriter> initialize() {
        return submit(() -> {
            producer = new TransactionalProducer(transport, transport.open(), throttle);
            return getProducer().initialize(topics).thenApply(unused -> {
                producerId = getProducer().getProducerId();
                return this;
            });
        });
    }

    @Override
    public void expectCommit(int partition) {
        expectedPartitions.add(partition);
        // Queued calls that complete at once run recursively, so one call for each task could overflow the stack.
        if (isExpectedTransactionQueued.compareAndSet(false, true)) {
            submit(() -> {
                isExpectedTransactionQueued.set(false);
                return beginExpectedTransaction(new HashSet<>());
            });
        }
    }

    @Override
    public CompletableFuture<?> endIdleTransaction() {
        return submit(() -> {
            useCount++;
            timer.complete(false);
            readiness.complete(true);
            return emptyCommitMs == Long.MAX_VALUE
                    ? CompletableFuture.<Void>completedFuture(null)
                    : commitEmptyTransaction().thenRun(() -> {});
        });
    }

    @Override
    public CompletableFuture<?> prepareCommit() {
        return readiness;
    }

    @Override
    public CompletableFuture<long[]> commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts) {
        CommitRequest request =
                new CommitRequest(outputs, changelogRecords, tasks, gapStarts, loop.getNowMs(), lateThresholdMs);
        isCommitRequested = true;
        return Futures.translateFailure(
                "commit a transaction",
                () -> submit(() -> {
                    isCommitRequested = false;
                    return commitRecords(request).thenApply(offsets -> {
                        lastCommit = new Commit(
                                offsets, previousEndNanos, getProducer().isNearLastEpoch());
                        return offsets.changelogOffsets();
                    });
                }));
    }

    @Override
    public CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        return Futures.translateFailure(
                "write to a transaction",
                () -> submit(() -> {
                    emptyCommitMs = Long.MAX_VALUE;
                    return waitForPreviousTransaction()
                            .thenCompose(unused -> getProducer().appendRecords(records));
                }));
    }

    @Override
    public boolean isNearLastEpoch() {
        Commit commit = lastCommit;
        return commit != null && commit.isNearLastEpoch();
    }

    @Override
    public long getLastEndOffset(TopicPartition partition) {
        var range =
                Objects.requireNonNull(lastCommit).offsets().partitionOffsets().get(partition);
        return range == null ? -1 : range.lastOffset() + 1;
    }

    @Override
    public int getLastLeaderEpoch(TopicPartition partition) {
        var range =
                Objects.requireNonNull(lastCommit).offsets().partitionOffsets().get(partition);
        return range == null ? -1 : range.leaderEpoch();
    }

    @Override
    public long getProducerId() {
        return producerId;
    }

    @Override
    public TransactionId getLastTransactionId() {
        return Objects.requireNonNull(lastCommit).offsets().transaction();
    }

    @Override
    public Timings getLastTimings() {
        return Objects.requireNonNull(lastCommit).offsets().timings();
    }

    @Override
    public void setLateThresholdMs(long thresholdMs) {
        lateThresholdMs = thresholdMs;
    }

    @Override
    public Replication getLastReplication() {
        return Objects.requireNonNull(lastCommit).offsets().replication();
    }

    @Override
    public CompletableFuture<Long> measureMarkerDelayMs() {
        Commit commit = Objects.requireNonNull(lastCommit);
        return transport.measureMarkerDelayMs(commit.offsets().partitionOffsets(), commit.endNanos());
    }

    @Override
    public long getMarkerQueueDelayMs() {
        return markerQueue.getQueueDelayMs();
    }

    @Override
    public @Nullable CoordinatorMap getCoordinatorMap() {
        return transport.getCoordinatorMap();
    }

    @Override
    public long getAcknowledgedBatchCount() {
        return getProducer().getAcknowledgedBatchCount();
    }

    @Override
    public @Nullable String getWaitReason() {
        String reason = markerWait.getWaitReason();
        return reason != null ? reason : getProducer().getWaitReason();
    }

    @Override
    public boolean isThrottled() {
        return throttle.getRemainingMs() > 0;
    }

    @Override
    public long getThrottledMs() {
        return throttle.getTotalMs();
    }

    /** The calls fail on the loop's thread, so that their records are no longer in use. */
    @Override
    public synchronized void close() {
        if (!isClosed) {
            isClosed = true;
            loop.execute(() -> {
                loop.stop(failure);
                readiness.complete(false);
                List.copyOf(calls).forEach(call -> call.completeExceptionally(getCloseCause()));
            });
        }
    }

    private CompletableFuture<TransactionalProducer.Offsets> commitRecords(CommitRequest request) {
        emptyCommitMs = Long.MAX_VALUE;
        readiness.complete(true);
        long idleMs = TimeUnit.NANOSECONDS.toMillis(loop.getNowNanos() - idleSinceNanos);
        return waitForPreviousTransaction()
                .thenCompose(unused -> getProducer().commit(request))
                .thenApply(offsets -> {
                    recordCommit(offsets, idleMs);
                    return offsets;
                });
    }

    private void recordCommit(TransactionalProducer.Offsets offsets, long idleMs) {
        Set<TopicPartition> newPartitions =
                new HashSet<>(offsets.partitionOffsets().keySet());
        newPartitions.removeAll(previousOffsets.keySet());
        previousOffsets = offsets.partitionOffsets();
        hasConfirmedMarkers = false;
        previousEndNanos = loop.getNowNanos();
        idleSinceNanos = previousEndNanos;
        // Beginning early costs a request, and a marker for each partition that is added in vain.
        if (idleMs < limitIdleMs(MAX_IDLE_MS)
                && 20L * turnCount * getProducer().getReplicationNanos() > TimeUnit.MILLISECONDS.toNanos(idleMs)
                && 4 * newPartitions.size() < previousOffsets.size()) {
            readiness = new CompletableFuture<>();
            startTimer(markerQueue.computeBeginDelayMs(offsets.timings(), idleMs), () -> beginEarly(offsets.timings()));
        } else {
            markerQueue.recordUnobservedCommit();
        }
    }

    private CompletableFuture<?> beginEarly(Timings commit) {
        return waitForPreviousTransaction()
                .thenCompose(unused -> getProducer().begin(previousOffsets.keySet()))
                .thenAccept(hasBegun -> {
                    if (hasBegun) {
                        scheduleEmptyCommit(MAX_IDLE_MS);
                    }
                    idleSinceNanos = loop.getNowNanos();
                    markerQueue.recordBegin(commit, TimeUnit.NANOSECONDS.toMillis(idleSinceNanos - previousEndNanos));
                    readiness.complete(true);
                });
    }

    /** Takes the handshakes and the registration of the partitions out of the first commit of acquired tasks. */
    private CompletableFuture<Void> beginExpectedTransaction(Set<TopicPartition> partitions) {
        // The tasks of one failover arrive within a handshake, and share a request.
        if (takeExpectedPartitions(partitions)) {
            return getProducer()
                    .openConnections(List.copyOf(partitions), () -> isCommitRequested)
                    .thenCompose(unused -> beginExpectedTransaction(partitions));
        } else if (partitions.isEmpty() || isCommitRequested) {
            return CompletableFuture.completedFuture(null);
        }
        return waitForPreviousTransaction()
                .thenCompose(unused -> getProducer().tryBegin(partitions))
                .thenAccept(hasBegun -> {
                    if (hasBegun) {
                        scheduleEmptyCommit(MAX_EXPECTED_IDLE_MS);
                    }
                });
    }

    private boolean takeExpectedPartitions(Set<TopicPartition> partitions) {
        List<Integer> numbers = new ArrayList<>();
        expectedPartitions.drainTo(numbers);
        numbers.forEach(number -> topics.forEach(topic -> partitions.add(new TopicPartition(topic, number))));
        return !numbers.isEmpty();
    }

    private void scheduleEmptyCommit(long maxIdleMs) {
        long nowMs = loop.getNowMs();
        emptyCommitMs = Math.min(emptyCommitMs, nowMs + limitIdleMs(maxIdleMs));
        startTimer(Math.max(0, emptyCommitMs - nowMs), this::commitEmptyTransaction);
    }

    private CompletableFuture<?> commitEmptyTransaction() {
        return commitRecords(
                new CommitRequest(List.of(), List.of(), List.of(), Map.of(), loop.getNowMs(), Long.MAX_VALUE));
    }

    /** Precedes every request of a transaction. */
    private CompletableFuture<?> waitForPreviousTransaction() {
        useCount++;
        timer.complete(false);
        if (hasConfirmedMarkers || !transport.canSkipMarkers()) {
            return CompletableFuture.completedFuture(null);
        }
        return markerWait
                .waitForMarkers(
                        getProducer().getProducerId(),
                        previousOffsets,
                        getProducer().getSettings().deliveryTimeoutMs())
                .thenRun(() -> hasConfirmedMarkers = true);
    }

    private long limitIdleMs(long maxIdleMs) {
        return Math.min(maxIdleMs, getProducer().getSettings().transactionTimeoutMs() / 4);
    }

    /** Submits {@code call} after {@code delayMs}. A call that precedes it and uses the transaction cancels it. */
    private void startTimer(long delayMs, Supplier<CompletableFuture<?>> call) {
        long useCountAtStart = useCount;
        timer = loop.startTimer(delayMs);
        timer.thenAccept(isDue -> {
            if (isDue) {
                submit(() -> useCount == useCountAtStart
                        ? call.get().thenRun(() -> {})
                        : CompletableFuture.<Void>completedFuture(null));
            }
        });
    }

    /** Starts {@code call} on the loop once all earlier calls have succeeded. Its failure closes the writer. */
    private synchronized <T> CompletableFuture<T> submit(Supplier<CompletableFuture<T>> call) {
        if (isClosed) {
            return CompletableFuture.failedFuture(getCloseCause());
        }
        CompletableFuture<T> result = new CompletableFuture<>();
        loop.execute(() -> {
            CompletableFuture<?> previous = calls.isEmpty() ? CompletableFuture.completedFuture(null) : calls.getLast();
            calls.add(result);
            previous.thenCompose(unused -> isClosed ? CompletableFuture.<T>failedFuture(getCloseCause()) : call.get())
                    .whenComplete((value, error) -> {
                        if (error == null) {
                            calls.removeFirst();
                            result.complete(value);
                        } else if (!isClosed) {
                            failure = Futures.unwrapCause(error);
                            close();
                        }
                    });
        });
        return result;
    }

    /** A timer's call has no caller, so the next commit reports its failure. */
    private Throwable getCloseCause() {
        return Objects.requireNonNullElseGet(failure, () -> new IllegalStateException("the writer is closed"));
    }

    private TransactionalProducer getProducer() {
        return Objects.requireNonNull(producer);
    }
}
