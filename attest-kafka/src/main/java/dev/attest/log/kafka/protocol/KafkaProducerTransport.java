package dev.attest.log.kafka.protocol;

import dev.attest.log.BatchPage;
import dev.attest.log.BatchSource;
import dev.attest.log.CoordinatorMap;
import dev.attest.log.PublishedOffset;
import dev.attest.log.RecordSpan;
import dev.attest.log.TransactionId;
import dev.attest.log.transaction.CoordinatorConnection;
import dev.attest.log.transaction.EncodedBatch;
import dev.attest.log.transaction.EventLoop;
import dev.attest.log.transaction.ProducerSettings;
import dev.attest.log.transaction.ProducerThrottle;
import dev.attest.log.transaction.ProducerTransport;
import dev.attest.log.transaction.WrittenRange;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.function.ToIntFunction;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ProduceRequestData.PartitionProduceData;
import org.apache.kafka.common.message.ProduceRequestData.TopicProduceData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.common.requests.ProduceResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** A producer's requests in the Kafka protocol. Batches and transactions have their own connections, and reads use those of the log. */
public final class KafkaProducerTransport implements ProducerTransport {
    /**
     * What the producers of one log share.
     *
     * @param fetcher fetches the batches from an offset on, and fails with the untranslated error of the broker
     * @param batchLimits returns the {@code max.message.bytes} of a topic
     */
    public record Context(
            RequestLoop requests,
            BatchSource batches,
            BatchSource fetcher,
            ReceiptSink receipts,
            ToIntFunction<String> batchLimits,
            BooleanSupplier canSkipMarkers) {}

    private record Client(
            ProducerConfig config, BatchEncoder encoder, BrokerConnections connections, ProducerConnections requests) {}

    /** The first version that names topics by ID. From version 12, the leader adds the partition to the transaction. */
    private static final short MIN_PRODUCE_VERSION = 13;

    /** Leaves over ten minutes at the default commit interval to replace the producer. */
    private static final int ROTATION_EPOCH = 28_000;

    private static final long MAX_SEARCH_DISTANCE = 1 << 18;

    private final ProducerLoop loop;
    private final Supplier<Map<String, Object>> settings;
    private final ProducerThrottle throttle;
    private final Context context;

    /** The node under which the metadata last named each leader. */
    private final Map<Integer, Node> leaders = new HashMap<>();

    private @Nullable Client client;
    private volatile @Nullable AbstractResponse lastEpochResponse;

    public KafkaProducerTransport(
            ProducerLoop loop, Supplier<Map<String, Object>> settings, ProducerThrottle throttle, Context context) {
        this.loop = loop;
        this.settings = settings;
        this.throttle = throttle;
        this.context = context;
    }

    @Override
    public EventLoop getLoop() {
        return loop;
    }

    @Override
    public ProducerSettings open() {
        Map<String, Object> complete = new HashMap<>(settings.get());
        complete.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        complete.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        ProducerConfig config = new ProducerConfig(complete);
        BatchEncoder encoder = new BatchEncoder(Compression.of(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG))
                .build());
        BrokerConnections connections = new BrokerConnections(config);
        loop.setConnections(connections);
        client = new Client(config, encoder, connections, new ProducerConnections(loop, connections));
        return new ProducerSettings(
                config.getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG),
                config.getInt(ProducerConfig.DELIVERY_TIMEOUT_MS_CONFIG),
                config.getInt(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG),
                config.getLong(ProducerConfig.MAX_BLOCK_MS_CONFIG),
                config.getLong(ProducerConfig.RETRY_BACKOFF_MS_CONFIG),
                config.getLong(ProducerConfig.RETRY_BACKOFF_MAX_MS_CONFIG),
                config.getInt(ProducerConfig.MAX_REQUEST_SIZE_CONFIG),
                ROTATION_EPOCH,
                MAX_SEARCH_DISTANCE);
    }

    @Override
    public void addTopic(String topic) {
        getConnections().addTopic(topic);
    }

    @Override
    public void refreshMetadata() {
        getConnections().refreshMetadata();
    }

    @Override
    public boolean hasPartition(TopicPartition partition) {
        return getConnections().getMetadata().fetch().partition(partition) != null;
    }

    @Override
    public int findLeader(TopicPartition partition) {
        Node leader = getConnections().findLeader(partition);
        if (leader == null) {
            return NO_LEADER;
        }
        leaders.put(leader.id(), leader);
        return leader.id();
    }

    @Override
    public int getLeaderEpoch(TopicPartition partition) {
        return getConnections().getMetadata().currentLeader(partition).epoch.orElse(-1);
    }

    @Override
    public boolean connect(int brokerId) {
        return getConnections().connect(Objects.requireNonNull(leaders.get(brokerId)));
    }

    @Override
    public List<? extends EncodedBatch> encodeBatches(
            List<RecordSpan> spans, TransactionId transaction, int firstSequence) {
        int maxBatchBytes = Math.min(
                getClient().config().getInt(ProducerConfig.BATCH_SIZE_CONFIG),
                context.batchLimits().applyAsInt(spans.get(0).getPartition().topic()));
        return getClient().encoder().encodeBatches(spans, transaction, maxBatchBytes, firstSequence);
    }

    @Override
    public CompletableFuture<ProduceResult> sendBatches(int brokerId, Map<TopicPartition, EncodedBatch> batches) {
        Node leader = Objects.requireNonNull(leaders.get(brokerId));
        getConnections().requireMarkerEpochCheck(leader);
        ProduceRequestData request = new ProduceRequestData()
                .setTransactionalId(getTransactionalId())
                .setAcks((short) -1)
                .setTimeoutMs(getConnections().getMaxRequestTimeoutMs());
        Map<TopicIndex, TopicPartition> partitions = new HashMap<>();
        batches.forEach((partition, batch) -> {
            Uuid topicId = getConnections().getTopicId(partition.topic());
            TopicProduceData topic = request.topicData().find(partition.topic(), topicId);
            if (topic == null) {
                topic = new TopicProduceData().setName(partition.topic()).setTopicId(topicId);
                request.topicData().add(topic);
            }
            topic.partitionData()
                    .add(new PartitionProduceData()
                            .setIndex(partition.partition())
                            .setRecords(((BatchEncoder.Batch) batch).records()));
            partitions.put(new TopicIndex(topicId, partition.partition()), partition);
        });
        return getClient()
                .requests()
                .sendRequest(
                        leader,
                        new ProduceRequest.Builder(MIN_PRODUCE_VERSION, ApiKeys.PRODUCE.latestVersion(), request))
                .thenApply(response -> readResults((ProduceResponse) response, partitions));
    }

    private static ProduceResult readResults(ProduceResponse response, Map<TopicIndex, TopicPartition> partitions) {
        Map<TopicPartition, BatchResult> results = new HashMap<>();
        for (var topic : response.data().responses()) {
            for (var result : topic.partitionResponses()) {
                TopicPartition partition =
                        Objects.requireNonNull(partitions.get(new TopicIndex(topic.topicId(), result.index())));
                Errors error = Errors.forCode(result.errorCode());
                results.put(
                        partition,
                        new BatchResult(
                                result.baseOffset(),
                                error == Errors.NONE
                                        ? null
                                        : error.exception(error + " for " + partition + ": "
                                                + Objects.requireNonNullElse(result.errorMessage(), error.message()))));
            }
        }
        return new ProduceResult(results, response.throttleTimeMs());
    }

    @Override
    public CompletableFuture<CoordinatorConnection> findCoordinator() {
        ProducerConnections requests = getClient().requests();
        return requests.call(
                        getConnections()::findIdleBroker,
                        CoordinatorRoute.createRequest(CoordinatorType.TRANSACTION, getTransactionalId()))
                .thenApply(response -> new KafkaCoordinatorConnection(
                        getConnections(),
                        requests,
                        CoordinatorRoute.readCoordinator(response),
                        throttle,
                        getClient().config(),
                        epochResponse -> lastEpochResponse = epochResponse));
    }

    @Override
    public @Nullable CoordinatorMap getCoordinatorMap() {
        AbstractResponse response = lastEpochResponse;
        return response == null ? null : ReplicationProbe.readCoordinatorMap(response);
    }

    @Override
    public CompletableFuture<BatchPage> readBatches(TopicPartition partition, long offset) {
        return loop.adoptFuture(context.batches().readBatches(partition, offset));
    }

    @Override
    public CompletableFuture<BatchPage> fetchBatches(TopicPartition partition, long offset) {
        return loop.adoptFuture(context.fetcher().readBatches(partition, offset));
    }

    @Override
    public CompletableFuture<Long> fetchStableOffset(TopicPartition partition) {
        return loop.adoptFuture(OffsetLookup.LAST_STABLE.getOffset(context.requests(), partition));
    }

    @Override
    public CompletableFuture<Long> fetchHighWatermark(TopicPartition partition) {
        return loop.adoptFuture(OffsetLookup.HIGH_WATERMARK.getOffset(context.requests(), partition));
    }

    @Override
    public CompletableFuture<?> publishReceipts(Map<TopicPartition, PublishedOffset> receipts) {
        return loop.adoptFuture(context.receipts().publishReceipts(receipts));
    }

    @Override
    public boolean canSkipMarkers() {
        return context.canSkipMarkers().getAsBoolean();
    }

    @Override
    public CompletableFuture<Long> measureMarkerDelayMs(Map<TopicPartition, WrittenRange> ranges, long commitNanos) {
        return MarkerDelay.measureDelayMs(context.requests(), ranges, commitNanos);
    }

    private String getTransactionalId() {
        return getClient().config().getString(ProducerConfig.TRANSACTIONAL_ID_CONFIG);
    }

    private BrokerConnections getConnections() {
        return getClient().connections();
    }

    private Client getClient() {
        return Objects.requireNonNull(client);
    }
}
