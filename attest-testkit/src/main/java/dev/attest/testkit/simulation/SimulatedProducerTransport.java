package dev.attest.testkit.simulation;

import dev.attest.log.BatchPage;
import dev.attest.log.OffsetRange;
import dev.attest.log.PackedRecords;
import dev.attest.log.PublishedOffset;
import dev.attest.log.RecordSpan;
import dev.attest.log.SessionIds;
import dev.attest.log.TransactionId;
import dev.attest.log.transaction.CoordinatorConnection;
import dev.attest.log.transaction.EncodedBatch;
import dev.attest.log.transaction.EventLoop;
import dev.attest.log.transaction.ProducerSettings;
import dev.attest.log.transaction.ProducerTransport;
import dev.attest.log.transaction.WrittenRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ConcurrentTransactionsException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.DisconnectException;
import org.apache.kafka.common.errors.NotLeaderOrFollowerException;
import org.apache.kafka.common.errors.OffsetOutOfRangeException;

/**
 * The brokers' side of one producer's requests. Records are cut into batches at random, and each batch of a request has its own
 * delay and loss.
 */
final class SimulatedProducerTransport implements ProducerTransport {
    /** Epochs run low after 3 to 1,025 commits, so that rotations coincide with faults. */
    private static final int ROTATION_SCALE_COUNT = 10;

    /** Small enough that many transactions need a correction of their output indexes. */
    private static final long MAX_SEARCH_DISTANCE = 32;

    private static final long RETRY_BACKOFF_MS = 5;
    private static final long MAX_RETRY_BACKOFF_MS = 100;
    private static final int MAX_REQUEST_BYTES = 64 << 10;
    private static final double SPLIT_PROBABILITY = 0.3;

    private record Batch(TransactionId transaction, int baseSequence, List<ProducerRecord<byte[], byte[]>> records)
            implements EncodedBatch {
        @Override
        public int recordCount() {
            return records.size();
        }

        @Override
        public int sizeBytes() {
            long sizeBytes = 0;
            for (var record : records) {
                sizeBytes += PackedRecords.getLength(record.key()) + PackedRecords.getLength(record.value());
            }
            return Math.toIntExact(sizeBytes);
        }
    }

    private final SimulatedCluster cluster;
    private final SimulatedOffsetLog offsetLog;
    private final SimulatedProducerLoop loop;
    private final TransactionalId id;
    private final int rotationEpoch;
    private final Set<Integer> busyBrokerIds = new HashSet<>();

    /** Stands for the topic ID that each partition had at its first request. */
    private final Map<TopicPartition, SimulatedPartition> pinnedPartitions = new HashMap<>();

    SimulatedProducerTransport(
            SimulatedCluster cluster, SimulatedOffsetLog offsetLog, SimulatedProducerLoop loop, TransactionalId id) {
        this.cluster = cluster;
        this.offsetLog = offsetLog;
        this.loop = loop;
        this.id = id;
        rotationEpoch = 1 + (2 << Math.floorMod(id.getProducerId().hashCode(), ROTATION_SCALE_COUNT));
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public ProducerSettings open() {
        return new ProducerSettings(
                id.getProducerId().toString(),
                cluster.getDeliveryTimeoutMs(),
                cluster.getTransactionTimeoutMs(SessionIds.getSessionId(id.getProducerId())),
                SimulatedLog.DELIVERY_TIMEOUT_MS,
                RETRY_BACKOFF_MS,
                MAX_RETRY_BACKOFF_MS,
                MAX_REQUEST_BYTES,
                rotationEpoch,
                MAX_SEARCH_DISTANCE);
    }

    /** The metadata is always current. */
    @Override
    public void addTopic(String topic) {}

    @Override
    public void refreshMetadata() {}

    @Override
    public boolean hasPartition(TopicPartition partition) {
        return cluster.hasPartition(partition);
    }

    @Override
    public int findLeader(TopicPartition partition) {
        return hasPartition(partition) && cluster.getPartition(partition).isAvailable()
                ? Math.floorMod(partition.hashCode(), SimulatedCluster.BROKER_COUNT)
                : NO_LEADER;
    }

    @Override
    public int getLeaderEpoch(TopicPartition partition) {
        return cluster.getPartition(partition).getLeaderEpoch();
    }

    @Override
    public boolean connect(int brokerId) {
        return !busyBrokerIds.contains(brokerId);
    }

    @Override
    public List<? extends EncodedBatch> encodeBatches(
            List<RecordSpan> spans, TransactionId transaction, int firstSequence) {
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
        spans.forEach(span -> span.decodeRecords(records));
        Scheduler scheduler = cluster.getScheduler();
        List<Batch> batches = new ArrayList<>();
        for (int start = 0; start < records.size(); ) {
            int end = scheduler.drawChance(SPLIT_PROBABILITY)
                    ? scheduler.getRandom().nextInt(start, records.size()) + 1
                    : records.size();
            batches.add(new Batch(transaction, firstSequence + start, records.subList(start, end)));
            start = end;
        }
        return batches;
    }

    @Override
    public CompletableFuture<ProduceResult> sendBatches(int brokerId, Map<TopicPartition, EncodedBatch> batches) {
        for (TopicPartition name : batches.keySet()) {
            if (!cluster.getPartition(name).equals(pinnedPartitions.computeIfAbsent(name, cluster::getPartition))) {
                throw new KafkaException("topic " + name.topic() + " was created again");
            }
        }
        busyBrokerIds.add(brokerId);
        CompletableFuture<ProduceResult> response = new CompletableFuture<>();
        Map<TopicPartition, BatchResult> results = new HashMap<>();
        batches.forEach((name, batch) -> {
            var unused = loop.sendRequest(new Route(Route.Kind.PRODUCE, name), () -> appendBatch(name, (Batch) batch))
                    .whenComplete((offset, failure) -> {
                        results.put(
                                name,
                                failure == null
                                        ? new BatchResult(offset, null)
                                        : new BatchResult(-1, (RuntimeException) failure));
                        if (results.size() == batches.size()) {
                            busyBrokerIds.remove(brokerId);
                            completeResponse(response, results);
                            loop.endPolls();
                        }
                    });
        });
        return response;
    }

    /** The loss of any batch or of its result is the loss of the whole response. */
    private void completeResponse(CompletableFuture<ProduceResult> response, Map<TopicPartition, BatchResult> results) {
        if (results.values().stream().anyMatch(result -> result.error() instanceof DisconnectException)) {
            response.completeExceptionally(new DisconnectException("no response"));
        } else {
            response.complete(new ProduceResult(results, cluster.drawThrottleMs()));
        }
    }

    private long appendBatch(TopicPartition name, Batch batch) {
        SimulatedPartition leader = getLeader(name);
        if (!leader.equals(pinnedPartitions.get(name))) {
            throw new NotLeaderOrFollowerException("the topic ID of " + name + " is unknown");
        }
        batch.records().forEach(cluster::routeRecord);
        SimulatedTransaction transaction = joinTransaction(batch.transaction(), leader);
        long offset = leader.findRepeatedBatch(batch.transaction(), batch.baseSequence(), batch.recordCount());
        if (offset < 0) {
            leader.validateBatch(batch.transaction(), batch.baseSequence());
            offset = leader.getOffsets().end();
            batch.records().forEach(record -> transaction.append(leader, record));
        }
        return offset;
    }

    private SimulatedTransaction joinTransaction(TransactionId transaction, SimulatedPartition partition) {
        SimulatedTransaction joined = id.joinTransaction(transaction, partition);
        if (joined == null) {
            requireWritableLog();
            throw new ConcurrentTransactionsException("the previous transaction lacks markers");
        }
        return joined;
    }

    private void requireWritableLog() {
        if (cluster.getTransactionLog().isFollowerPaused()) {
            throw new CoordinatorNotAvailableException("the transaction log accepts no write");
        }
    }

    private SimulatedPartition getLeader(TopicPartition name) {
        if (findLeader(name) == NO_LEADER) {
            throw new NotLeaderOrFollowerException(name + " has no leader");
        }
        return cluster.getPartition(name);
    }

    @Override
    public CompletableFuture<CoordinatorConnection> findCoordinator() {
        return CompletableFuture.completedFuture(new Coordinator());
    }

    @Override
    public CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
        return loop.call(new Route(Route.Kind.ADMIN, partition), () -> {
            SimulatedPartition leader = cluster.getPartition(partition);
            return leader.isAvailable() ? leader.readBatches(offset) : null;
        });
    }

    @Override
    public CompletableFuture<BatchPage> fetchBatches(TopicPartition partition, long offset) {
        return loop.sendRequest(new Route(Route.Kind.ADMIN, partition), () -> {
            SimulatedPartition leader = getLeader(partition);
            OffsetRange range = leader.getOffsets();
            if (offset < range.start() || offset > range.end()) {
                throw new OffsetOutOfRangeException("offset " + offset + " is outside " + range + " of " + partition);
            }
            return leader.readBatches(offset);
        });
    }

    @Override
    public CompletableFuture<Long> fetchStableOffset(TopicPartition partition) {
        return loop.sendRequest(
                new Route(Route.Kind.ADMIN, partition),
                () -> getLeader(partition).getLastStableOffset());
    }

    @Override
    public CompletableFuture<Long> fetchHighWatermark(TopicPartition partition) {
        return loop.sendRequest(
                new Route(Route.Kind.ADMIN, partition),
                () -> getLeader(partition).getOffsets().end());
    }

    @Override
    public CompletableFuture<?> publishReceipts(Map<TopicPartition, PublishedOffset> receipts) {
        return loop.call(SimulatedLog.GROUP_ROUTE, () -> {
            offsetLog.commitOffsets(receipts);
            return true;
        });
    }

    @Override
    public boolean canSkipMarkers() {
        return cluster.isRequiringMarkerWait();
    }

    /** The simulation has no use for this metric. */
    @Override
    public CompletableFuture<Long> measureMarkerDelayMs(Map<TopicPartition, WrittenRange> ranges, long commitNanos) {
        return CompletableFuture.completedFuture(0L);
    }

    private final class Coordinator implements CoordinatorConnection {
        @Override
        public boolean connect() {
            return true;
        }

        @Override
        public CompletableFuture<TransactionId> initializeProducer() {
            return loop.sendRequest(id.getRoute(), () -> {
                requireWritableLog();
                return Objects.requireNonNull(id.initializeProducer());
            });
        }

        @Override
        public CompletableFuture<?> addPartitions(TransactionId transaction, List<TopicPartition> partitions) {
            return loop.sendRequest(id.getRoute(), () -> {
                partitions.forEach(partition -> joinTransaction(transaction, cluster.getPartition(partition)));
                return true;
            });
        }

        @Override
        public CompletableFuture<TransactionId> commitTransaction(TransactionId transaction) {
            return loop.sendRequest(id.getRoute(), () -> {
                if (!id.commit(transaction)) {
                    throw new CoordinatorNotAvailableException("the transaction log accepts no write");
                }
                TransactionId next = new TransactionId(transaction.producerId(), transaction.producerEpoch() + 1);
                if (next.producerEpoch() >= rotationEpoch) {
                    cluster.getTransactionLog().recordEpochLimit(id.getProducerId());
                }
                return next;
            });
        }

        @Override
        public CompletableFuture<?> appendProbe() {
            return loop.sendRequest(id.getRoute(), () -> {
                requireWritableLog();
                return true;
            });
        }

        @Override
        public CompletableFuture<Integer> readLeaderEpoch() {
            return loop.sendRequest(
                    id.getRoute(), () -> (int) cluster.getTransactionLog().getElectionCount());
        }
    }
}
