package dev.attest.faults.simulation;

import dev.attest.log.Log;
import dev.attest.log.OffsetRange;
import dev.attest.migration.Cluster;
import dev.attest.migration.TopicView;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedCrash;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.Callback;
import org.apache.kafka.clients.producer.MockProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** One run of a migration command on the simulated cluster. Each request and each wait is a step, at which it can be killed. */
final class MigrationProcess implements Cluster {
    private static final long MAX_STEP_MS = 20;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Predicate<Boolean> isKilledAtStep;
    private final BlockingScheduling scheduling;
    private final List<SimulatedLog> logs = new ArrayList<>();
    private boolean isKilled;
    private boolean hasDefaultGroup;

    /** The argument of {@code isKilledAtStep} tells whether the step is a write. */
    MigrationProcess(SimulatedCluster cluster, Scheduler scheduler, Predicate<Boolean> isKilledAtStep) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.isKilledAtStep = isKilledAtStep;
        scheduling = new BlockingScheduling(scheduler, () -> runStep(false));
    }

    /** Makes the process find the offsets of workers that connect without an application ID. */
    MigrationProcess useDefaultGroup() {
        hasDefaultGroup = true;
        return this;
    }

    void kill() {
        isKilled = true;
        logs.forEach(log -> log.getConnection().kill());
    }

    private void runStep(boolean isWrite) {
        if (isKilled || isKilledAtStep.test(isWrite)) {
            kill();
            throw new SimulatedCrash();
        }
        scheduler.runFor(1 + scheduler.drawLogUniform(MAX_STEP_MS));
    }

    @Override
    public Log openLog(String applicationId) {
        SimulatedLog log = hasDefaultGroup ? cluster.connect() : cluster.connect(applicationId);
        logs.add(log);
        runStep(false);
        return log;
    }

    @Override
    public Log openWritingLog(String applicationId) {
        return openLog(applicationId);
    }

    @Override
    public Producer<byte[], byte[]> openProducer(TopicView topic) {
        return new MockProducer<>(true, null, new ByteArraySerializer(), new ByteArraySerializer()) {
            @Override
            public synchronized Future<RecordMetadata> send(ProducerRecord<byte[], byte[]> record, Callback callback) {
                runStep(true);
                var metadata = new RecordMetadata(
                        new TopicPartition(record.topic(), record.partition()), cluster.append(record), 0, 0, 0, 0);
                callback.onCompletion(metadata, null);
                return CompletableFuture.completedFuture(metadata);
            }
        };
    }

    @Override
    public Map<String, Uuid> listTopics() {
        runStep(false);
        return cluster.listPartitions().stream()
                .map(partition -> partition.getName().topic())
                .distinct()
                .flatMap(name -> describeTopic(name).stream())
                .collect(Collectors.toMap(TopicView::name, TopicView::id));
    }

    @Override
    public Optional<TopicView> findTopic(String name) {
        runStep(false);
        return describeTopic(name);
    }

    private Optional<TopicView> describeTopic(String name) {
        return Optional.ofNullable(
                        cluster.describeTopics(List.of(name)).topics().get(name))
                .map(topic -> new TopicView(
                        this,
                        name,
                        new Uuid(topic.id().getMostSignificantBits(), topic.id().getLeastSignificantBits()),
                        topic.getPartitionCount()));
    }

    @Override
    public void deleteTopic(String name) {
        runStep(true);
        cluster.deleteTopic(name);
    }

    @Override
    public long[] fetchOffsets(List<TopicPartition> partitions, Bound bound) {
        runStep(false);
        return partitions.stream()
                .map(cluster::getPartition)
                .mapToLong(partition -> switch (bound) {
                    case LOG_START -> partition.getOffsets().start();
                    case STABLE_OFFSET -> partition.getLastStableOffset();
                    case HIGH_WATERMARK -> partition.getOffsets().end();
                })
                .toArray();
    }

    @Override
    public long[] fetchOffsetsAtTime(List<TopicPartition> partitions, long timestampMs) {
        runStep(false);
        return partitions.stream()
                .mapToLong(partition -> cluster.getPartition(partition).readUncommitted(0).stream()
                        .filter(record -> record.timestamp() >= timestampMs)
                        .mapToLong(ConsumerRecord::offset)
                        .findFirst()
                        .orElse(-1))
                .toArray();
    }

    @Override
    public boolean hasRecord(
            Map<TopicPartition, OffsetRange> ranges, Predicate<ConsumerRecord<byte[], byte[]>> condition) {
        runStep(false);
        return ranges.entrySet().stream().anyMatch(entry -> {
            SimulatedPartition partition = cluster.getPartition(entry.getKey());
            OffsetRange range = entry.getValue();
            scheduling.waitUntil("the end of " + entry, () -> partition.getLastStableOffset() >= range.end());
            return partition.readCommitted(range.start()).stream()
                    .filter(record -> record.offset() < range.end())
                    .anyMatch(condition);
        });
    }

    @Override
    public Map<TopicPartition, Long> fetchGroupOffsets(String groupId) {
        runStep(false);
        return (hasDefaultGroup ? cluster.getGroupOffsets() : cluster.getGroupOffsets(groupId))
                .entrySet().stream()
                        .collect(Collectors.toMap(
                                Map.Entry::getKey, entry -> entry.getValue().offset()));
    }

    /** The simulated cluster has no group membership. */
    @Override
    public List<String> listGroupMembers(String groupId) {
        return List.of();
    }

    @Override
    public void removeGroupMember(String groupId, String instanceId) {
        throw new IllegalStateException("group " + groupId + " has no member " + instanceId);
    }

    @Override
    public void deleteGroup(String groupId) {
        runStep(true);
        cluster.getGroupOffsets(groupId).clear();
    }

    /** Like a user without the ACL Describe on them, so only the claims name the sessions to fence. */
    @Override
    public List<String> listTransactionalIds() {
        return List.of();
    }

    @Override
    public Clock getClock() {
        return scheduler;
    }

    @Override
    public BlockingScheduling getScheduling() {
        return scheduling;
    }

    @Override
    public int getReaderCount() {
        return 1;
    }

    @Override
    public UUID createId() {
        return new UUID(scheduler.getRandom().nextLong(), scheduler.getRandom().nextLong());
    }
}
