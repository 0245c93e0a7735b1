package dev.attest.log.kafka;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.Topics;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.marker.MarkerGuard;
import dev.attest.log.kafka.protocol.TransactionalProducer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.jspecify.annotations.Nullable;

/** The {@link Log} of one application on a Kafka cluster. */
public final class KafkaLog implements Log {
    private final Topics topics;
    private final ClientSettings settings;

    /** An admin client has one request in flight per broker, so fences and offset lookups have their own. */
    private final Admin failoverAdmin;

    private final Admin backgroundAdmin;
    private final SessionFencer fencer;
    private final OffsetLookup offsetLookup;
    private final OffsetPublisher offsetPublisher;
    private final Map<String, Appender> appenders = new ConcurrentHashMap<>();

    private final Map<String, Integer> maxMessageBytes = new ConcurrentHashMap<>();
    private final Set<Client> children = ConcurrentHashMap.newKeySet();
    private boolean isClosed;

    /** Set once a check finds a broker that can skip markers. */
    private volatile @Nullable MarkerGuard markerGuard;

    private KafkaLog(AttestConfig config, Topics topics) {
        this.topics = topics;
        settings = new ClientSettings(config);
        try {
            failoverAdmin = Admin.create(settings.createAdminSettings("failover"));
            backgroundAdmin = Admin.create(settings.createAdminSettings("background"));
        } catch (KafkaException e) {
            throw new ConfigurationException("Cannot create a Kafka client: " + Futures.describeError(e), e);
        }
        fencer = new SessionFencer(failoverAdmin, settings.createAdminSettings("fence"));
        children.add(fencer);
        offsetLookup = new OffsetLookup(failoverAdmin);
        offsetPublisher = new OffsetPublisher(backgroundAdmin, topics.applicationId());
    }

    /**
     * Checks the cluster and the topics, and creates the missing internal topics. Blocks.
     *
     * @throws ConfigurationException if the cluster is unreachable or unsafe, or an input or output topic is missing
     */
    public static KafkaLog open(AttestConfig config, Topics topics) {
        KafkaLog log = new KafkaLog(config, topics);
        try {
            // The producers are created on their own threads during the checks.
            List<Appender> appenders = Stream.of(
                            topics.getControl().topic(), topics.getHeartbeat().topic(), topics.getChangelog())
                    .map(log::getAppender)
                    .toList();
            log.acceptCluster(new Provisioner(log.backgroundAdmin, config, topics).prepareCluster());
            appenders.forEach(Appender::loadMetadata);
            return log;
        } catch (RuntimeException e) {
            log.close();
            throw e;
        }
    }

    /** Returns a log on which a tool may fence and commit. It creates nothing and refuses nothing. Blocks. */
    public static KafkaLog connectForWriting(AttestConfig config, Topics topics) {
        KafkaLog log = new KafkaLog(config, topics);
        log.acceptCluster(new ClusterInspector(log.backgroundAdmin)
                .describeCluster(topics.listAll())
                .join());
        return log;
    }

    /** Returns a log for tools, without checking or creating anything. */
    public static KafkaLog connect(AttestConfig config, String applicationId) {
        return new KafkaLog(config, Topics.createInternal(applicationId));
    }

    @Override
    public CompletableFuture<Long> append(TopicPartition partition, byte @Nullable [] key, byte @Nullable [] value) {
        return Futures.translateFailure(
                "append to " + partition,
                () -> getAppender(partition.topic()).append(partition.partition(), key, value));
    }

    @Override
    public LogReader openReader(LogReader.Purpose purpose) {
        return addChild(() -> new KafkaLogReader(purpose, settings, children::remove));
    }

    @Override
    public CompletableFuture<TransactionWriter> openWriter(UUID sessionId) {

        return Futures.translateFailure(
                "start session " + sessionId,
                () -> addChild(() -> new KafkaTransactionWriter(() -> markerGuard, children::remove))
                        .initialize(
                                () -> new TransactionalProducer(
                                        settings.createWriterSettings(topics.getTransactionalId(sessionId)),
                                        topic -> maxMessageBytes.getOrDefault(topic, Integer.MAX_VALUE)),
                                listTransactionalTopics()));
    }

    @Override
    public CompletableFuture<Void> fence(UUID sessionId) {
        return Futures.translateFailure(
                "fence session " + sessionId, () -> fencer.fence(topics.getTransactionalId(sessionId)));
    }

    @Override
    public CompletableFuture<OffsetRange> getOffsets(TopicPartition partition) {
        return Futures.translateFailure("list the offsets of " + partition, () -> offsetLookup.getOffsets(partition));
    }

    @Override
    public CompletableFuture<Void> deleteRecords(TopicPartition partition, long offset) {
        return Futures.translateFailure("delete the records of " + partition + " before offset " + offset, () -> {
            // The admin client reads -1 as the high watermark.
            if (offset < 0) {
                throw new IllegalArgumentException("offset is negative");
            }
            return Futures.toCompletableFuture(backgroundAdmin
                    .deleteRecords(Map.of(partition, RecordsToDelete.beforeOffset(offset)))
                    .all());
        });
    }

    @Override
    public CompletableFuture<LogDescription> describeTopics(List<String> names) {
        ClusterInspector inspector = new ClusterInspector(backgroundAdmin);
        return Futures.translateFailure(
                "describe topics " + names,
                () -> inspector
                        .getClusterId()
                        .thenCombine(
                                inspector.describeTopics(names, ClusterInspector.ABSENCE_RETRY_COUNT),
                                this::createDescription));
    }

    @Override
    public CompletableFuture<List<String>> findUnsafeSettings() {
        return Futures.translateFailure(
                "check the Kafka cluster",
                () -> new ClusterInspector(backgroundAdmin)
                        .describeCluster(topics.listAll())
                        .thenApply(cluster -> {
                            acceptCluster(cluster);
                            return new SafetyRules(cluster, topics).findViolations();
                        }));
    }

    @Override
    public void publishOffsets(Map<TopicPartition, Long> offsets) {
        offsetPublisher.publishOffsets(offsets);
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
        }
        children.forEach(Client::close);
        failoverAdmin.close(Duration.ZERO);
        // Lets the last offsets reach the consumer group.
        backgroundAdmin.close(Duration.ofMillis(500));
    }

    private synchronized void acceptCluster(ClusterState cluster) {
        cluster.topics().values().forEach(this::recordMaxMessageBytes);
        if (cluster.canSkipMarkers() && markerGuard == null && !isClosed) {
            List<TopicPartition> partitions = cluster.selectTopics(listTransactionalTopics()).stream()
                    .flatMap(topic -> IntStream.range(0, topic.getPartitionCount())
                            .mapToObj(index -> new TopicPartition(topic.getName(), index)))
                    .toList();

            MarkerGuard guard = new MarkerGuard(
                    failoverAdmin,
                    settings.createAdminSettings("marker"),
                    partitions,
                    id -> topics.findSessionId(id).isPresent(),
                    task -> Futures.createThread("marker", task));
            children.add(guard::close);
            markerGuard = guard;
        }
    }

    private int recordMaxMessageBytes(TopicState topic) {
        int limitBytes = (int) topic.getNumber("max.message.bytes");
        maxMessageBytes.put(topic.getName(), limitBytes);
        return limitBytes;
    }

    private List<String> listTransactionalTopics() {
        return Stream.concat(Stream.of(topics.getChangelog()), topics.outputs().stream())
                .toList();
    }

    private Appender getAppender(String topic) {
        return appenders.computeIfAbsent(topic, unused -> addChild(() -> new Appender(topic, settings)));
    }

    private synchronized <T extends Client> T addChild(Supplier<T> factory) {
        if (isClosed) {
            throw new LogException("The log is closed", null);
        }
        T child = factory.get();
        children.add(child);
        return child;
    }

    private LogDescription createDescription(String clusterId, NavigableMap<String, TopicState> states) {
        NavigableMap<String, LogDescription.Topic> described = new TreeMap<>();
        states.forEach((name, state) -> {
            Uuid id = state.description().topicId();
            described.put(
                    name,
                    new LogDescription.Topic(
                            new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits()),
                            state.description().partitions().stream()
                                    .map(partition -> partition.leader() == null
                                            ? -1
                                            : partition.leader().id())
                                    .toList(),
                            settings.computeMaxRecordBytes(recordMaxMessageBytes(state)),
                            state.getSetting("cleanup.policy").contains("compact"),
                            state.usesAppendTime()
                                    ? Long.MAX_VALUE
                                    : state.getNumber("message.timestamp.after.max.ms")));
        });
        return new LogDescription(clusterId, described);
    }
}
