package dev.attest.log.kafka.protocol;

import dev.attest.log.BatchSource;
import dev.attest.log.GapCheck;
import dev.attest.log.OutputIndexer;
import dev.attest.log.PackedRecords;
import dev.attest.log.TaskOutputs;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter.Timings;
import dev.attest.log.WriteReceipt;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.function.BooleanSupplier;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * One transactional ID, initialized once, on the caller's thread. It never aborts: after any exception the outcome is
 * unknown, and the caller closes it.
 */
public final class TransactionalProducer implements AutoCloseable {
    /** Where a committed transaction is. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Offsets(
            TransactionId transaction,
            long[] changelogOffsets,
            Map<TopicPartition, WrittenRange> partitionOffsets,
            Timings timings) {}

    /** The offsets of a transaction's first and last record in one partition, and a lower bound of their leader epoch. */
    public record WrittenRange(long firstOffset, long lastOffset, int leaderEpoch) {}

    /**
     * At epoch 32,767 the coordinator replaces the producer ID. It then forgets the outcome that the repair of a marker
     * needs, and Kafka 4.2 leaves the transactional ID unusable if the coordinator moves meanwhile.
     */
    public static final int MAX_EPOCH = 32_000;

    /** Leaves over ten minutes at the default commit interval to replace the producer. */
    public static final int ROTATION_EPOCH = 28_000;

    private static final long CONNECT_POLL_INTERVAL_MS = 2;
    private static final long MAX_SEARCH_DISTANCE = 1 << 18;

    private final ProducerConfig config;
    private final BatchEncoder encoder;
    private final ToIntFunction<String> batchLimits;
    private final BrokerConnections connections;
    private final CoordinatorClient coordinator;
    private final ProducerThrottle throttle;
    private final BatchSender sender;
    private final ReceiptSink receiptSink;
    private final OutputIndexer indexer = new OutputIndexer(MAX_SEARCH_DISTANCE);
    private final Set<TopicPartition> addedPartitions = new HashSet<>();
    /** The last write of {@link #appendRecords} to each partition in the open transaction. */
    private final Map<TopicPartition, PartitionWrite> appendedWrites = new HashMap<>();

    private @Nullable ProducerEpoch epoch;
    private long replicationNanos;
    private volatile boolean isCheckingGaps;
    private volatile boolean isPublishingReceipts;
    private volatile @Nullable CommitConfirmation confirmation;

    /** A leader epoch of the transaction log from before the next transaction's records, or -1. */
    private int coordinatorEpoch = -1;

    /** {@code batchLimits} returns the {@code max.message.bytes} of a topic. */
    public TransactionalProducer(
            Map<String, Object> settings,
            ProducerThrottle throttle,
            ToIntFunction<String> batchLimits,
            ReceiptSink receiptSink) {
        this.receiptSink = receiptSink;
        this.throttle = throttle;
        Map<String, Object> complete = new HashMap<>(settings);
        complete.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        complete.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        config = new ProducerConfig(complete);
        encoder = new BatchEncoder(Compression.of(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG))
                .build());
        this.batchLimits = batchLimits;
        connections = new BrokerConnections(config, BrokerConnections.CONNECT_TIMEOUT_MS);
        coordinator = new CoordinatorClient(connections, config, throttle);
        sender = new BatchSender(connections, config, throttle);
    }

    /** Also loads the metadata of {@code topics} , so that the first commit does not wait for it. */
    public void initialize(List<String> topics) throws InterruptedException {
        topics.forEach(connections::addTopic);
        epoch = coordinator.initialize();
        coordinatorEpoch = coordinator.findLeaderEpoch();
    }

    /** Connects to the coordinator and to the leaders of {@code partitions}, briefly and until {@code isCancelled}. */
    public void openConnections(List<TopicPartition> partitions, BooleanSupplier isCancelled)
            throws InterruptedException {
        long deadlineMs = BrokerConnections.getNowMs() + BrokerConnections.CONNECT_TIMEOUT_MS;
        // Notices the connections that a broker has closed while they were idle.
        connections.poll(0);
        while (!isCancelled.getAsBoolean() && BrokerConnections.getNowMs() < deadlineMs) {
            Node broker = coordinator.getBroker();
            boolean isConnected = broker == null || connections.connect(broker);
            for (TopicPartition partition : partitions) {
                Node leader = connections.getMetadata().fetch().leaderFor(partition);
                isConnected &= leader == null || connections.connect(leader);
            }
            if (isConnected) {
                return;
            }
            connections.poll(CONNECT_POLL_INTERVAL_MS);
        }
    }

    /** Requires a producer that is between transactions. */
    public boolean isNearLastEpoch() {
        return Objects.requireNonNull(epoch).epoch() >= ROTATION_EPOCH;
    }

    /** Returns the time after which the coordinator aborts a transaction. */
    public int getTransactionTimeoutMs() {
        return config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG);
    }

    /** Returns how long the coordinator took to replicate the last commit, which is also what {@link #begin} takes. */
    public long getReplicationNanos() {
        return replicationNanos;
    }

    /** Thread-safe. */
    public long getAcknowledgedBatchCount() {
        return sender.getAcknowledgedBatchCount();
    }

    /** Returns the limit for each wait of a transaction. */
    public int getDeliveryTimeoutMs() {
        return config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG);
    }

    /** Requires a producer that is between transactions. */
    public long getProducerId() {
        return Objects.requireNonNull(epoch).producerId();
    }

    /** Returns what the current call waits for, or null. Thread-safe. */
    public @Nullable String getWaitReason() {
        if (isThrottled()) {
            return "throttled by a Kafka quota (producer_byte_rate or request_percentage)";
        }
        if (isCheckingGaps) {
            return "reading the changelog before the session's first commit of a task";
        }
        if (isPublishingReceipts) {
            return "waiting for the consumer group's coordinator to store a write receipt";
        }
        String reason = coordinator.getWaitReason();
        CommitConfirmation markers = confirmation;
        if (reason == null && markers != null) {
            reason = markers.getWaitReason();
        }
        return reason != null ? reason : sender.getWaitReason();
    }

    /** Thread-safe. */
    public boolean isThrottled() {
        return throttle.getRemainingMs() > 0;
    }

    /** Thread-safe. */
    public long getThrottledMs() {
        return throttle.getTotalMs();
    }

    /** Begins the next transaction on {@code partitions}, for {@link #commit} to end. Returns false if none has a leader. */
    public boolean begin(Set<TopicPartition> partitions) throws InterruptedException {
        ProducerEpoch current = takeEpoch();
        addPartitions(
                current,
                partitions.stream()
                        .filter(partition -> connections.findLeader(partition) != null)
                        .toList());
        epoch = current;
        return !addedPartitions.isEmpty();
    }

    /** Like {@link #begin}, for partitions that the transaction may not need, so that a missing ACL is no failure. */
    public boolean tryBegin(Set<TopicPartition> partitions) throws InterruptedException {
        ProducerEpoch current = epoch;
        try {
            return begin(partitions);
        } catch (TopicAuthorizationException e) {
            epoch = current;
            return !addedPartitions.isEmpty();
        }
    }

    /** Blocks until {@code records} are in the transaction. The next {@link #commit} has a record in each of their partitions. */
    public void appendRecords(List<ProducerRecord<byte[], byte[]>> records) throws InterruptedException {
        ProducerEpoch current = takeEpoch();
        Map<TopicPartition, PartitionWrite> writes =
                encodeWrites(PackedRecords.concatenate(List.of(records)), current, appendedWrites);
        addPartitions(current, writes.keySet());
        sender.sendAll(writes.values());
        appendedWrites.putAll(writes);
        epoch = current;
    }

    /**
     * Blocks until the transaction is committed. It has begun or has at least one record. Each record names its
     * partition. {@code requestedAtMs} is the start of its {@link Timings}.
     */
    public Offsets commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs,
            List<ProducerRecord<byte[], byte[]>> changelogRecords,
            List<TaskOutputs> tasks,
            Map<TopicPartition, GapCheck.Start> gapStarts,
            BatchSource gapBatches,
            BatchSource batches,
            long requestedAtMs)
            throws InterruptedException {
        ProducerEpoch current = takeEpoch();
        long startMs = BrokerConnections.getNowMs();
        List<ProducerRecord<byte[], byte[]>> indexes = indexer.createIndexes(tasks, coordinatorEpoch);
        Map<TopicPartition, PartitionWrite> writes = encodeWrites(
                PackedRecords.concatenate(List.of(outputs, changelogRecords, indexes)), current, appendedWrites);
        appendedWrites.clear();
        long encodedMs = BrokerConnections.getNowMs();
        Map<TopicPartition, PartitionWrite> knownWrites = new LinkedHashMap<>(writes);
        knownWrites
                .keySet()
                .removeIf(partition -> connections.getMetadata().fetch().partition(partition) == null);
        addPartitions(current, knownWrites.keySet());
        long addedMs = BrokerConnections.getNowMs();
        sender.sendAll(knownWrites.values());
        if (knownWrites.size() < writes.size()) {
            // A partition that the metadata lacks delays only its own write.
            addPartitions(current, writes.keySet());
            sender.sendAll(writes.values().stream()
                    .filter(write -> !knownWrites.containsKey(write.partition))
                    .toList());
        }
        Map<TopicPartition, WrittenRange> ranges = sendCorrections(tasks, writes, current);
        var transaction = new TransactionId(current.producerId(), current.epoch());
        checkGaps(gapStarts, ranges, gapBatches);
        publishReceipts(tasks, ranges, transaction);
        long sentMs = BrokerConnections.getNowMs();
        epoch = endTransaction(current, ranges, batches);
        Timings timings = new Timings(
                startMs - requestedAtMs,
                encodedMs - startMs,
                addedMs - encodedMs,
                sentMs - addedMs,
                BrokerConnections.getNowMs() - sentMs);
        addedPartitions.clear();
        long[] changelogOffsets = findLastOffsets(
                Stream.concat(changelogRecords.stream(), indexes.stream()).toList(), writes);
        return new Offsets(transaction, Arrays.copyOf(changelogOffsets, changelogRecords.size()), ranges, timings);
    }

    private void checkGaps(
            Map<TopicPartition, GapCheck.Start> starts, Map<TopicPartition, WrittenRange> ranges, BatchSource batches)
            throws InterruptedException {
        if (starts.isEmpty()) {
            return;
        }
        isCheckingGaps = true;
        try {
            GapCheck.checkGaps(
                            batches,
                            starts,
                            changelog -> Objects.requireNonNull(ranges.get(changelog))
                                    .firstOffset())
                    .get();
        } catch (ExecutionException e) {
            throw new CompletionException(e);
        } finally {
            isCheckingGaps = false;
        }
    }

    private void publishReceipts(
            List<TaskOutputs> tasks, Map<TopicPartition, WrittenRange> ranges, TransactionId transaction)
            throws InterruptedException {
        var receipts = WriteReceipt.createOffsets(
                tasks,
                transaction,
                changelog -> Objects.requireNonNull(ranges.get(changelog)).firstOffset(),
                changelog -> Objects.requireNonNull(ranges.get(changelog)).lastOffset());
        if (receipts.isEmpty()) {
            return;
        }
        isPublishingReceipts = true;
        try {
            receiptSink.publishReceipts(receipts).get();
        } catch (ExecutionException e) {
            throw new CompletionException(e);
        } finally {
            isPublishingReceipts = false;
        }
    }

    /** Sends the output indexes that the offsets of {@code writes} call for, and returns the ranges of all records. */
    private Map<TopicPartition, WrittenRange> sendCorrections(
            List<TaskOutputs> tasks, Map<TopicPartition, PartitionWrite> writes, ProducerEpoch transaction)
            throws InterruptedException {
        Map<TopicPartition, Long> firstOffsets = new HashMap<>(2 * writes.size());
        writes.forEach((partition, write) -> firstOffsets.put(partition, write.getOffset(0)));
        Map<TopicPartition, PartitionWrite> corrections = encodeWrites(
                PackedRecords.concatenate(List.of(indexer.createCorrections(tasks, coordinatorEpoch, firstOffsets))),
                transaction,
                writes);
        sender.sendAll(corrections.values());
        Map<TopicPartition, WrittenRange> ranges = new HashMap<>(2 * writes.size());
        writes.forEach((partition, first) -> {
            PartitionWrite last = corrections.getOrDefault(partition, first);
            ranges.put(
                    partition,
                    new WrittenRange(first.getOffset(0), last.getOffset(last.recordCount - 1), first.leaderEpoch));
        });
        return ranges;
    }

    /**
     * Returns the next epoch once the transaction is certain to commit in all of {@code ranges}. Without an election since
     * its first record, no coordinator has written markers for another decision ({@code models/tear.pml}).
     */
    private ProducerEpoch endTransaction(
            ProducerEpoch transaction, Map<TopicPartition, WrittenRange> ranges, BatchSource batches)
            throws InterruptedException {
        try (CommitConfirmation markers = new CommitConfirmation(batches, transaction, ranges)) {
            confirmation = markers;
            long startNanos = System.nanoTime();
            ProducerEpoch next = coordinator.commit(transaction, markers::requireNoAbort);
            replicationNanos = System.nanoTime() - startNanos;
            int previousEpoch = coordinatorEpoch;
            coordinatorEpoch = coordinator.findLeaderEpoch();
            if (coordinatorEpoch < 0 || coordinatorEpoch != previousEpoch) {
                markers.requireCommit(getDeliveryTimeoutMs());
            }
            return next;
        }
    }

    @Override
    public void close() {
        connections.close();
    }

    private ProducerEpoch takeEpoch() throws InterruptedException {
        ProducerEpoch current = Objects.requireNonNull(epoch, "the producer is not initialized, or has failed");
        epoch = null;
        if (addedPartitions.isEmpty()) {
            if (current.epoch() >= MAX_EPOCH) {
                throw new KafkaException("the session has used up its producer epochs");
            }
            waitForThrottle();
        }
        return current;
    }

    /** Precedes a transaction, so that the delay for its predecessor does not count towards its timeout. */
    private void waitForThrottle() throws InterruptedException {
        long deadlineMs = BrokerConnections.getNowMs() + getDeliveryTimeoutMs();
        while (isThrottled()) {
            long remainingMs = deadlineMs - BrokerConnections.getNowMs();
            if (remainingMs <= 0) {
                throw new TimeoutException("delivery.timeout.ms elapsed while " + getWaitReason());
            }
            connections.poll(Math.min(remainingMs, throttle.getRemainingMs()));
        }
    }

    /**
     * Registers {@code partitions} durably. A leader would add its own, but accepts an answer from a coordinator's
     * unreplicated state. If that is lost, the records never get a marker.
     */
    private void addPartitions(ProducerEpoch transaction, Collection<TopicPartition> partitions)
            throws InterruptedException {
        List<TopicPartition> missing = new ArrayList<>();
        for (TopicPartition partition : partitions) {
            if (!addedPartitions.contains(partition)) {
                missing.add(partition);
            }
        }
        if (!missing.isEmpty()) {
            sender.waitForMetadata(missing);
            coordinator.addPartitions(transaction, missing);
            addedPartitions.addAll(missing);
        }
    }

    private Map<TopicPartition, PartitionWrite> encodeWrites(
            PackedRecords records, ProducerEpoch transaction, Map<TopicPartition, PartitionWrite> earlierWrites) {
        Map<TopicPartition, PartitionWrite> writes = new LinkedHashMap<>();
        records.groupByPartition().forEach((partition, spans) -> {
            connections.addTopic(partition.topic());
            int maxBatchBytes = Math.min(
                    config.getInt(ProducerConfig.BATCH_SIZE_CONFIG), batchLimits.applyAsInt(partition.topic()));
            PartitionWrite earlier = earlierWrites.get(partition);
            int firstSequence = earlier == null ? 0 : earlier.recordCount;
            PartitionWrite write = new PartitionWrite(
                    partition, encoder.encodeBatches(spans, transaction, maxBatchBytes, firstSequence));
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
