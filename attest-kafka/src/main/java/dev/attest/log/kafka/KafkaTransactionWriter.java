package dev.attest.log.kafka;

import dev.attest.log.BatchPage;
import dev.attest.log.BatchSource;
import dev.attest.log.GapCheck;
import dev.attest.log.TaskOutputs;
import dev.attest.log.ThreadSupervisor;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.marker.MarkerDelay;
import dev.attest.log.kafka.marker.MarkerGuard;
import dev.attest.log.kafka.marker.MarkerPacer;
import dev.attest.log.kafka.marker.MarkerWait;
import dev.attest.log.kafka.protocol.BatchLookup;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.TransactionalProducer;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Runs the blocking calls of one producer on one thread. While transactions follow each other closely and on
 * the same partitions, it begins the next one in the idle time between them ({@code journal/transaction-writer.md}).
 */
final class KafkaTransactionWriter implements TransactionWriter, Client {
    /** A transaction that began early and still has no records after this time is committed empty. */
    private static final long MAX_IDLE_MS = 1_000;

    /** A transaction with records. */
    private record Commit(TransactionalProducer.Offsets offsets, long endNanos, boolean isNearLastEpoch) {}

    private final RequestLoop requests;
    private final BatchSource retainedBatches;
    private final ThreadSupervisor supervisor;
    private final int turnCount;
    private final ScheduledThreadPoolExecutor executor =
            new ScheduledThreadPoolExecutor(1, task -> Futures.createThread("commit", task));
    private final Supplier<@Nullable MarkerGuard> guardSource;
    private final Consumer<Client> onClose;
    private final BlockingQueue<Integer> expectedPartitions = new LinkedBlockingQueue<>();
    private volatile CompletableFuture<Boolean> readiness = CompletableFuture.completedFuture(true);
    private volatile boolean isCommitRequested;
    private volatile long producerId = -1;
    private volatile List<String> topics = List.of();
    private volatile @Nullable Commit lastCommit;
    private volatile @Nullable Throwable failure;
    private volatile @Nullable Thread thread;

    private volatile @Nullable TransactionalProducer producer;
    private volatile @Nullable MarkerWait markerWait;

    // Only the executor's thread uses the remaining fields.
    private final MarkerPacer pacer = new MarkerPacer();
    private @Nullable Future<?> timer;
    private Map<TopicPartition, TransactionalProducer.WrittenRange> previousOffsets = Map.of();
    private boolean hasConfirmedMarkers;
    private long previousEndNanos;
    private long emptyCommitMs = Long.MAX_VALUE;
    private long idleSinceNanos;

    /** {@code guardSource} returns null while no broker skips markers. The session uses {@code turnCount} writers in turn. */
    KafkaTransactionWriter(
            RequestLoop requests,
            BatchSource retainedBatches,
            ThreadSupervisor supervisor,
            int turnCount,
            Supplier<@Nullable MarkerGuard> guardSource,
            Consumer<Client> onClose) {
        this.requests = requests;
        this.retainedBatches = retainedBatches;
        this.supervisor = supervisor;
        this.turnCount = turnCount;
        this.guardSource = guardSource;
        this.onClose = onClose;
        executor.setRemoveOnCancelPolicy(true);
        executor.setExecuteExistingDelayedTasksAfterShutdownPolicy(false);
    }

    CompletableFuture<TransactionWriter> initialize(Supplier<TransactionalProducer> factory, List<String> topics) {
        this.topics = topics;
        return submit(() -> {
            producer = factory.get();
            producer.initialize(topics);
            producerId = producer.getProducerId();
            return this;
        });
    }

    @Override
    public void expectCommit(int partition) {
        expectedPartitions.add(partition);
        var unused = submit(this::beginExpectedTransaction);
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
        long requestedAtMs = BrokerConnections.getNowMs();
        isCommitRequested = true;
        return Futures.translateFailure(
                "commit a transaction",
                () -> submit(() -> {
                    isCommitRequested = false;
                    TransactionalProducer.Offsets offsets =
                            commitRecords(outputs, changelogRecords, tasks, gapStarts, requestedAtMs);
                    lastCommit = new Commit(
                            offsets,
                            previousEndNanos,
                            Objects.requireNonNull(producer).isNearLastEpoch());
                    return offsets.changelogOffsets();
                }));
    }

    @Override
    public CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        return Futures.translateFailure(
                "write to a transaction",
                () -> submit(() -> {
                    waitForPreviousTransaction();
                    Objects.requireNonNull(producer).appendRecords(records);
                    return true;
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
    public CompletableFuture<Long> measureMarkerDelayMs() {
        Commit commit = Objects.requireNonNull(lastCommit);
        return MarkerDelay.measureDelayMs(requests, commit.offsets().partitionOffsets(), commit.endNanos());
    }

    @Override
    public long getAcknowledgedBatchCount() {
        return Objects.requireNonNull(producer).getAcknowledgedBatchCount();
    }

    @Override
    public @Nullable String getWaitReason() {
        MarkerWait wait = markerWait;
        String reason = wait == null ? null : wait.getWaitReason();
        return reason != null ? reason : Objects.requireNonNull(producer).getWaitReason();
    }

    @Override
    public boolean isThrottled() {
        return Objects.requireNonNull(producer).isThrottled();
    }

    @Override
    public long getThrottledMs() {
        return Objects.requireNonNull(producer).getThrottledMs();
    }

    @Override
    public synchronized void close() {
        if (!executor.isShutdown()) {
            executor.execute(this::closeProducer);
            executor.shutdown();
            readiness.complete(false);
            Thread current = thread;
            if (current != null) {
                current.interrupt();
            }
            onClose.accept(this);
        }
    }

    private TransactionalProducer.Offsets commitRecords(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts,
            long requestedAtMs)
            throws ExecutionException, InterruptedException {
        emptyCommitMs = Long.MAX_VALUE;
        readiness.complete(true);
        long idleMs = TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - idleSinceNanos);
        waitForPreviousTransaction();
        TransactionalProducer.Offsets offsets = Objects.requireNonNull(producer)
                .commit(outputs, changelogRecords, tasks, gapStarts, retainedBatches, this::readBatches, requestedAtMs);
        Set<TopicPartition> newPartitions =
                new HashSet<>(offsets.partitionOffsets().keySet());
        newPartitions.removeAll(previousOffsets.keySet());
        previousOffsets = offsets.partitionOffsets();
        hasConfirmedMarkers = false;
        previousEndNanos = System.nanoTime();
        idleSinceNanos = previousEndNanos;
        // Beginning early costs a request, and a marker for each partition that is added in vain.
        if (idleMs < getMaxIdleMs()
                && 20L * turnCount * producer.getReplicationNanos() > TimeUnit.MILLISECONDS.toNanos(idleMs)
                && 4 * newPartitions.size() < previousOffsets.size()) {
            scheduleBegin(offsets.timings());
        }
        return offsets;
    }

    private CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
        return BatchLookup.readBatches(requests, new BatchLookup.Query(partition, offset));
    }

    private synchronized void scheduleBegin(Timings commit) {
        if (!executor.isShutdown()) {
            readiness = new CompletableFuture<>();
            startTimer(pacer.computeBeginDelayMs(commit), () -> beginEarly(commit));
        }
    }

    private @Nullable Void beginEarly(Timings commit) throws ExecutionException, InterruptedException {
        waitForPreviousTransaction();
        if (Objects.requireNonNull(producer).begin(previousOffsets.keySet())) {
            scheduleEmptyCommit();
        }
        idleSinceNanos = System.nanoTime();
        long pauseMs = pacer.computePauseMs(commit, TimeUnit.NANOSECONDS.toMillis(idleSinceNanos - previousEndNanos));
        var unused = readiness.completeOnTimeout(true, pauseMs, TimeUnit.MILLISECONDS);
        return null;
    }

    /** Takes the handshakes and the registration of the partitions out of the first commit of acquired tasks. */
    private @Nullable Void beginExpectedTransaction() throws ExecutionException, InterruptedException {
        TransactionalProducer current = Objects.requireNonNull(producer);
        Set<TopicPartition> partitions = new HashSet<>();
        // The tasks of one failover arrive within a handshake, and share a request.
        while (takeExpectedPartitions(partitions)) {
            current.openConnections(List.copyOf(partitions), () -> isCommitRequested);
        }
        if (!partitions.isEmpty() && !isCommitRequested) {
            waitForPreviousTransaction();
            if (current.tryBegin(partitions)) {
                scheduleEmptyCommit();
            }
        }
        return null;
    }

    private boolean takeExpectedPartitions(Set<TopicPartition> partitions) {
        List<Integer> numbers = new ArrayList<>();
        expectedPartitions.drainTo(numbers);
        numbers.forEach(number -> topics.forEach(topic -> partitions.add(new TopicPartition(topic, number))));
        return !numbers.isEmpty();
    }

    private void scheduleEmptyCommit() {
        long nowMs = BrokerConnections.getNowMs();
        emptyCommitMs = Math.min(emptyCommitMs, nowMs + getMaxIdleMs());
        startTimer(
                emptyCommitMs - nowMs,
                () -> commitRecords(List.of(), List.of(), List.of(), Map.of(), BrokerConnections.getNowMs()));
    }

    /** Precedes every request of a transaction. */
    private void waitForPreviousTransaction() throws ExecutionException, InterruptedException {
        if (timer != null) {
            timer.cancel(false);
        }
        MarkerGuard guard = guardSource.get();
        if (guard != null && !hasConfirmedMarkers) {
            MarkerWait wait = Objects.requireNonNullElseGet(markerWait, guard::createWait);
            markerWait = wait;
            TransactionalProducer current = Objects.requireNonNull(producer);
            wait.waitForMarkers(current.getProducerId(), previousOffsets, current.getDeliveryTimeoutMs());
            hasConfirmedMarkers = true;
        }
    }

    private long getMaxIdleMs() {
        return Math.min(MAX_IDLE_MS, Objects.requireNonNull(producer).getTransactionTimeoutMs() / 4);
    }

    private synchronized void startTimer(long delayMs, Callable<?> call) {
        if (!executor.isShutdown()) {
            timer = executor.schedule(() -> execute(call), delayMs, TimeUnit.MILLISECONDS);
        }
    }

    private synchronized <T> CompletableFuture<T> submit(Callable<T> call) {
        return executor.isShutdown()
                ? CompletableFuture.failedFuture(getCloseCause())
                : CompletableFuture.supplyAsync(() -> execute(call), executor);
    }

    private <T> T execute(Callable<T> call) {
        thread = Thread.currentThread();
        if (executor.isShutdown()) {
            thread = null;
            throw new CompletionException(getCloseCause());
        }
        try {
            return call.call();
        } catch (Exception | Error e) {
            if (e instanceof Error) {
                supervisor.reportFatalError(e);
            }
            failure = e;
            close();
            throw new CompletionException(e);
        } finally {
            thread = null;
        }
    }

    /** A timer's call has no caller, so the next commit reports its failure. */
    private Throwable getCloseCause() {
        return Objects.requireNonNullElseGet(failure, () -> new IllegalStateException("the writer is closed"));
    }

    private void closeProducer() {
        Thread.interrupted();
        if (producer != null) {
            producer.close();
        }
    }
}
