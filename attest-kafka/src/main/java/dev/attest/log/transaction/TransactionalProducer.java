package dev.attest.log.transaction;

import dev.attest.log.Futures;
import dev.attest.log.GapCheck;
import dev.attest.log.OutputIndexer;
import dev.attest.log.PackedRecords;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter.Replication;
import dev.attest.log.TransactionWriter.Timings;
import dev.attest.log.WriteReceipt;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.jspecify.annotations.Nullable;

/**
 * One transactional ID, initialized once, with one call in flight. It never aborts: after any failure the outcome is unknown, and
 * the caller discards it. A call can also throw instead of returning a failed future.
 */
final class TransactionalProducer {
    /** Where a committed transaction is. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record Offsets(
            TransactionId transaction,
            long[] changelogOffsets,
            Map<TopicPartition, WrittenRange> partitionOffsets,
            Timings timings,
            Replication replication) {}

    /** The arguments of {@link dev.attest.log.TransactionWriter#commit}. {@code requestedAtMs} is the start of its {@link Timings}. */
    record CommitRequest(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts,
            long requestedAtMs,
            long lateThresholdMs) {}

    /**
     * At epoch 32,767 the coordinator replaces the producer ID. It then forgets the outcome that the repair of a marker
     * needs, and Kafka 4.2 leaves the transactional ID unusable if the coordinator moves meanwhile.
     */
    private static final int MAX_EPOCH = 32_000;

    private static final long CONNECT_TIMEOUT_MS = 500;
    private static final long CONNECT_POLL_INTERVAL_MS = 2;

    private final ProducerTransport transport;
    private final EventLoop loop;
    private final ProducerSettings settings;
    private final CoordinatorClient coordinator;
    private final ProducerThrottle throttle;
    private final BatchSender sender;
    private final OutputIndexer indexer;
    private final Set<TopicPartition> addedPartitions = new HashSet<>();
    /** The last write of {@link #appendRecords} to each partition in the open transaction. */
    private final Map<TopicPartition, PartitionWrite> appendedWrites = new HashMap<>();

    /** The open transaction, or else the next one. */
    private TransactionId transaction = new TransactionId(-1, -1);

    private long replicationNanos;
    private volatile @Nullable String waitReason;
    private volatile @Nullable CommitConfirmation confirmation;

    /** A leader epoch of the transaction log from before the next transaction's records, or -1. */
    private int coordinatorEpoch = -1;

    TransactionalProducer(ProducerTransport transport, ProducerSettings settings, ProducerThrottle throttle) {
        this.transport = transport;
        this.settings = settings;
        this.throttle = throttle;
        loop = transport.getLoop();
        coordinator = new CoordinatorClient(transport, settings);
        sender = new BatchSender(transport, settings, throttle);
        indexer = new OutputIndexer(settings.maxSearchDistance());
    }

    /** Also loads the metadata of {@code topics}, so that the first commit does not wait for it. */
    CompletableFuture<?> initialize(List<String> topics) {
        topics.forEach(transport::addTopic);
        return coordinator
                .initialize()
                .thenCompose(first -> {
                    transaction = first;
                    return coordinator.findLeaderEpoch();
                })
                .thenAccept(epoch -> coordinatorEpoch = epoch);
    }

    /** Connects to the coordinator and to the leaders of {@code partitions}, briefly and until {@code isCancelled}. */
    CompletableFuture<?> openConnections(List<TopicPartition> partitions, BooleanSupplier isCancelled) {
        long deadlineMs = loop.getNowMs() + CONNECT_TIMEOUT_MS;
        // The first poll notices the connections that a broker has closed while they were idle.
        return pollUntil(
                0, () -> isCancelled.getAsBoolean() || loop.getNowMs() >= deadlineMs || connectAll(partitions));
    }

    private CompletableFuture<Void> pollUntil(long timeoutMs, BooleanSupplier isDone) {
        return loop.pollNetwork(timeoutMs)
                .thenCompose(unused -> isDone.getAsBoolean()
                        ? CompletableFuture.completedFuture(null)
                        : pollUntil(CONNECT_POLL_INTERVAL_MS, isDone));
    }

    private boolean connectAll(List<TopicPartition> partitions) {
        boolean isConnected = coordinator.connect();
        for (TopicPartition partition : partitions) {
            int leader =
                    transport.hasPartition(partition) ? transport.findLeader(partition) : ProducerTransport.NO_LEADER;
            isConnected &= leader == ProducerTransport.NO_LEADER || transport.connect(leader);
        }
        return isConnected;
    }

    boolean isNearLastEpoch() {
        return transaction.producerEpoch() >= settings.rotationEpoch();
    }

    ProducerSettings getSettings() {
        return settings;
    }

    /** Returns how long the coordinator took to replicate the last commit, which is also what {@link #begin} takes. */
    long getReplicationNanos() {
        return replicationNanos;
    }

    /** Thread-safe. */
    long getAcknowledgedBatchCount() {
        return sender.getAcknowledgedBatchCount();
    }

    long getProducerId() {
        return transaction.producerId();
    }

    /** Returns what the current call waits for, or null. Thread-safe. */
    @Nullable
    String getWaitReason() {
        if (throttle.getRemainingMs() > 0) {
            return "throttled by a Kafka quota (producer_byte_rate or request_percentage)";
        }
        String reason = waitReason;
        if (reason == null) {
            reason = coordinator.getWaitReason();
        }
        CommitConfirmation markers = confirmation;
        if (reason == null && markers != null) {
            reason = markers.getWaitReason();
        }
        return reason != null ? reason : sender.getWaitReason();
    }

    /** Begins the next transaction on {@code partitions}, for {@link #commit} to end. Gives false if none has a leader. */
    CompletableFuture<Boolean> begin(Set<TopicPartition> partitions) {
        return prepareTransaction()
                .thenCompose(unused -> addPartitions(partitions.stream()
                        .filter(partition -> transport.findLeader(partition) != ProducerTransport.NO_LEADER)
                        .toList()))
                .thenApply(unused -> !addedPartitions.isEmpty());
    }

    /** Like {@link #begin}, for partitions that the transaction may not need, so that a missing ACL is no failure. */
    CompletableFuture<Boolean> tryBegin(Set<TopicPartition> partitions) {
        return Futures.ignoreError(begin(partitions), TopicAuthorizationException.class)
                .thenApply(unused -> !addedPartitions.isEmpty());
    }

    /** Writes {@code records} in the transaction. The next {@link #commit} has a record in each of their partitions. */
    CompletableFuture<?> appendRecords(List<ProducerRecord<byte[], byte[]>> records) {
        return prepareTransaction().thenCompose(unused -> {
            Map<TopicPartition, PartitionWrite> writes = encodeWrites(List.of(records), appendedWrites);
            appendedWrites.putAll(writes);
            return sendWrites(writes);
        });
    }

    /** Commits the transaction, which has begun or has at least one record. Each record names its partition. */
    CompletableFuture<Offsets> commit(CommitRequest request) {
        return prepareTransaction().thenCompose(unused -> new Commit(request).run());
    }

    /** The steps of one commit. */
    private final class Commit {
        private final CommitRequest request;
        private final TransactionId id = transaction;
        private final long startMs = loop.getNowMs();
        private final List<ProducerRecord<byte[], byte[]>> indexes;
        private final Map<TopicPartition, PartitionWrite> writes;
        private final Map<TopicPartition, WrittenRange> ranges = new HashMap<>();
        private final long encodedMs;
        private Replication replication = Replication.ZERO;
        private long addedMs;
        private long sentMs;

        Commit(CommitRequest request) {
            this.request = request;
            indexes = indexer.createIndexes(request.tasks(), coordinatorEpoch);
            writes = encodeWrites(List.of(request.outputs(), request.changelogRecords(), indexes), appendedWrites);
            appendedWrites.clear();
            encodedMs = loop.getNowMs();
        }

        CompletableFuture<Offsets> run() {
            return sendRecords()
                    .thenCompose(unused -> sendCorrections())
                    .thenCompose(unused -> checkGaps())
                    .thenCompose(unused -> publishReceipts())
                    .thenCompose(unused -> endTransaction())
                    .thenApply(this::finish);
        }

        /** A partition that the metadata lacks delays only its own write. */
        private CompletableFuture<Void> sendRecords() {
            Map<TopicPartition, PartitionWrite> known = new LinkedHashMap<>();
            Map<TopicPartition, PartitionWrite> unknown = new LinkedHashMap<>();
            writes.forEach(
                    (partition, write) -> (transport.hasPartition(partition) ? known : unknown).put(partition, write));
            return addPartitions(known.keySet())
                    .thenCompose(unused -> {
                        addedMs = loop.getNowMs();
                        ReplicationSample sample =
                                new ReplicationSample(transport, known.values(), request.lateThresholdMs());
                        return sender.sendAll(known.values())
                                .thenRun(() -> replication = sample.finish(sender.getFirstAcknowledgementMs()));
                    })
                    .thenCompose(unused -> sendWrites(unknown));
        }

        /** Sends the output indexes that the offsets of {@link #writes} call for, and sets {@link #ranges}. */
        private CompletableFuture<Void> sendCorrections() {
            Map<TopicPartition, Long> firstOffsets = new HashMap<>(2 * writes.size());
            writes.forEach((partition, write) -> firstOffsets.put(partition, write.getOffset(0)));
            Map<TopicPartition, PartitionWrite> corrections = encodeWrites(
                    List.of(indexer.createCorrections(request.tasks(), coordinatorEpoch, firstOffsets)), writes);
            return sender.sendAll(corrections.values())
                    .thenRun(() -> writes.forEach((partition, first) -> {
                        PartitionWrite last = corrections.getOrDefault(partition, first);
                        ranges.put(
                                partition,
                                new WrittenRange(
                                        first.getOffset(0), last.getOffset(last.recordCount - 1), first.leaderEpoch));
                    }));
        }

        private CompletableFuture<Void> checkGaps() {
            return waitFor(
                    "reading the changelog since a task's previous record",
                    GapCheck.checkGaps(
                            transport::readBatches,
                            request.gapStarts(),
                            partition -> ranges.containsKey(partition)
                                    ? getRange(partition).firstOffset()
                                    : -1));
        }

        private CompletableFuture<Void> publishReceipts() {
            var receipts = WriteReceipt.createOffsets(
                    request.tasks(),
                    id,
                    changelog -> getRange(changelog).firstOffset(),
                    changelog -> getRange(changelog).lastOffset());
            return receipts.isEmpty()
                    ? CompletableFuture.completedFuture(null)
                    : waitFor(
                            "waiting for the consumer group's coordinator to store a write receipt",
                            transport.publishReceipts(receipts));
        }

        /** Gives the next transaction once this one is certain to commit in all of {@link #ranges}. */
        private CompletableFuture<TransactionId> endTransaction() {
            sentMs = loop.getNowMs();
            CommitConfirmation markers = new CommitConfirmation(transport, id, ranges);
            confirmation = markers;
            long startNanos = loop.getNowNanos();
            return coordinator
                    .commit(id, markers::requireNoAbort)
                    .thenCompose(next -> {
                        replicationNanos = loop.getNowNanos() - startNanos;
                        return coordinator
                                .findLeaderEpoch()
                                .thenCompose(epoch -> confirmCommit(epoch, markers))
                                .thenApply(unused -> next);
                    })
                    .whenComplete((next, failure) -> markers.close());
        }

        /** Without an election since the first record, no coordinator has written markers for another decision ({@code models/tear.pml}). */
        private CompletableFuture<?> confirmCommit(int epoch, CommitConfirmation markers) {
            boolean mayBeElected = epoch < 0 || epoch != coordinatorEpoch;
            coordinatorEpoch = epoch;
            return mayBeElected
                    ? markers.requireCommit(settings.deliveryTimeoutMs())
                    : CompletableFuture.completedFuture(null);
        }

        private Offsets finish(TransactionId next) {
            transaction = next;
            addedPartitions.clear();
            Timings timings = new Timings(
                    startMs - request.requestedAtMs(),
                    encodedMs - startMs,
                    addedMs - encodedMs,
                    sentMs - addedMs,
                    loop.getNowMs() - sentMs);
            long[] offsets = findLastOffsets(
                    Stream.concat(request.changelogRecords().stream(), indexes.stream())
                            .toList(),
                    writes);
            return new Offsets(
                    id, Arrays.copyOf(offsets, request.changelogRecords().size()), ranges, timings, replication);
        }

        private WrittenRange getRange(TopicPartition partition) {
            return Objects.requireNonNull(ranges.get(partition));
        }
    }

    private CompletableFuture<Void> waitFor(String reason, CompletableFuture<?> step) {
        waitReason = step.isDone() ? null : reason;
        return step.thenRun(() -> waitReason = null);
    }

    /** Waits for the quotas before a transaction begins, so that the delay for its predecessor does not count towards its timeout. */
    private CompletableFuture<Void> prepareTransaction() {
        if (!addedPartitions.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        } else if (transaction.producerEpoch() >= MAX_EPOCH) {
            throw new KafkaException("the session has used up its producer epochs");
        }
        return waitForThrottle(loop.getNowMs() + settings.deliveryTimeoutMs());
    }

    private CompletableFuture<Void> waitForThrottle(long deadlineMs) {
        long throttleMs = throttle.getRemainingMs();
        if (throttleMs == 0) {
            return CompletableFuture.completedFuture(null);
        }
        long remainingMs = deadlineMs - loop.getNowMs();
        if (remainingMs <= 0) {
            throw new TimeoutException("delivery.timeout.ms elapsed while " + getWaitReason());
        }
        return loop.pollNetwork(Math.min(remainingMs, throttleMs)).thenCompose(unused -> waitForThrottle(deadlineMs));
    }

    private CompletableFuture<Void> sendWrites(Map<TopicPartition, PartitionWrite> writes) {
        return addPartitions(writes.keySet()).thenCompose(unused -> sender.sendAll(writes.values()));
    }

    /**
     * Registers {@code partitions} durably. A leader would add its own, but accepts an answer from a coordinator's
     * unreplicated state. If that is lost, the records never get a marker.
     */
    private CompletableFuture<Void> addPartitions(Collection<TopicPartition> partitions) {
        List<TopicPartition> missing = partitions.stream()
                .filter(partition -> !addedPartitions.contains(partition))
                .toList();
        if (missing.isEmpty()) {
            return CompletableFuture.completedFuture(null);
        }
        return sender.waitForMetadata(missing)
                .thenCompose(unused -> coordinator.addPartitions(transaction, missing))
                .thenRun(() -> addedPartitions.addAll(missing));
    }

    private Map<TopicPartition, PartitionWrite> encodeWrites(
            List<? extends Iterable<ProducerRecord<byte[], byte[]>>> sources,
            Map<TopicPartition, PartitionWrite> earlierWrites) {
        Map<TopicPartition, PartitionWrite> writes = new LinkedHashMap<>();
        PackedRecords.concatenate(sources).groupByPartition().forEach((partition, spans) -> {
            transport.addTopic(partition.topic());
            PartitionWrite earlier = earlierWrites.get(partition);
            int firstSequence = earlier == null ? 0 : earlier.recordCount;
            PartitionWrite write =
                    new PartitionWrite(partition, transport.encodeBatches(spans, transaction, firstSequence));
            if (earlier != null) {
                write.inheritFirstOffset(earlier);
            }
            writes.put(partition, write);
        });
        return writes;
    }

    /** Returns the offsets of {@code records}, which are the last of their partitions in {@code writes}. */
    private static long[] findLastOffsets(
            List<ProducerRecord<byte[], byte[]>> records, Map<TopicPartition, PartitionWrite> writes) {
        long[] offsets = new long[records.size()];
        Map<TopicPartition, Integer> distancesFromEnd = new HashMap<>();
        for (int index = offsets.length - 1; index >= 0; index--) {
            TopicPartition partition = new TopicPartition(
                    records.get(index).topic(), records.get(index).partition());
            PartitionWrite write = Objects.requireNonNull(writes.get(partition));
            offsets[index] = write.getOffset(write.recordCount - distancesFromEnd.merge(partition, 1, Integer::sum));
        }
        return offsets;
    }
}
