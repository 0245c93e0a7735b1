package dev.attest.testkit;

import dev.attest.api.Application;
import dev.attest.api.CommittedState;
import dev.attest.api.InputRecord;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.ProducerRecords;
import dev.attest.runtime.Clock;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/**
 * Runs an application on the production runtime and store, with Kafka, the disk and time simulated on the calling
 * thread. The same calls always give the same results.
 */
public final class TestDriver {
    /** The application ID, which prefixes the names of managed topics. */
    public static final String APPLICATION_ID = "test";

    /** The brokers' wall-clock time until {@link #setWallClock} changes it. */
    public static final Instant START_TIME = Instant.parse("2100-01-01T00:00:00Z");

    private static final int MAX_RECORD_BYTES = 1 << 20;
    /** Longer than a fetch, a commit and its markers together. */
    private static final long QUIET_PERIOD_MS = 3 * DriverWorker.COMMIT_INTERVAL_MS;

    /** Also covers the two periodic steps in which an idle task can ask for the time and advance. */
    private static final long IDLE_QUIET_PERIOD_MS = 2_500;

    /** Time behind a repartition stage waits for a floor and a watermark. */
    private static final long STAGE_QUIET_PERIOD_MS = 2_000;

    private static final long TIMEOUT_MS = 600_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final Map<TopicPartition, Long> readOffsets = new HashMap<>();
    private final int partitionCount;
    private SimulatedDisk disk = new SimulatedDisk(1);
    private long wallClockMs = START_TIME.toEpochMilli();
    private ApplicationProgram program;
    private long quietPeriodMs;
    private DriverWorker worker;

    /** Starts {@code application} with one task. */
    public TestDriver(Application application) {
        this(application, 1);
    }

    /** Starts {@code application} with {@code partitionCount} tasks. */
    public TestDriver(Application application, int partitionCount) {
        this(application, partitionCount, Map.of());
    }

    /** Gives the inputs in {@code inputCounts}, by name, another partition count than that of the tasks. */
    public TestDriver(Application application, int partitionCount, Map<String, Integer> inputCounts) {
        if (partitionCount < 1) {
            throw new IllegalArgumentException("partitionCount is " + partitionCount + "; expected 1 or more");
        }
        this.partitionCount = partitionCount;
        program = new ApplicationProgram(application, APPLICATION_ID);
        quietPeriodMs = selectQuietPeriodMs(application);
        cluster.setBrokerClocks(broker -> wallClockMs);
        cluster.createTopics(program.getTopics(), partitionCount, MAX_RECORD_BYTES);
        inputCounts.forEach((topic, count) -> {
            boolean fits = program.getTopics().unkeyed().contains(topic)
                    || (program.getTopics().listSourceInputs().contains(topic) && count % partitionCount == 0);
            if (count < 1 || !fits) {
                throw new IllegalArgumentException("inputCounts gives " + count + " partitions to " + topic
                        + "; expected an input with a multiple of " + partitionCount + ", or withAnyPartitionCount()");
            }
            cluster.createTopic(topic, count, MAX_RECORD_BYTES);
        });
        worker = startWorker();
    }

    /** Appends a record to the partition of its key's hash, without processing it. */
    public <K, V> void send(
            Topic<K, V> topic, @Nullable K key, @Nullable V value, long timestampMs, Header... headers) {
        sendToPartition(topic, null, key, value, timestampMs, headers);
    }

    /** Appends a record to {@code partition}, or to that of its key's hash if that is null, without processing it. */
    public <K, V> void sendToPartition(
            Topic<K, V> topic,
            @Nullable Integer partition,
            @Nullable K key,
            @Nullable V value,
            long timestampMs,
            Header... headers) {
        String name = topic.resolveName(APPLICATION_ID);
        Headers allHeaders = new RecordHeaders(headers);
        byte[] keyBytes = topic.keySerde().serializer().serialize(name, allHeaders, key);
        // The two serializers can share an array.
        keyBytes = keyBytes == null ? null : keyBytes.clone();
        byte[] valueBytes = topic.valueSerde().serializer().serialize(name, allHeaders, value);
        cluster.append(ProducerRecords.createRecord(name, partition, timestampMs, keyBytes, valueBytes, allHeaders));
    }

    /**
     * Processes and commits all input.
     *
     * @throws TaskHaltedException once for each task that has halted; the other tasks carry on
     * @throws ConfigurationException if the worker refuses an upgraded application
     */
    public void processInput() {
        long deadlineMs = scheduler.getMonotonicMs() + TIMEOUT_MS;
        boolean wasSettled;
        long changelogLength;
        do {
            if (scheduler.getMonotonicMs() > deadlineMs) {
                throw new IllegalStateException(
                        "the tasks are still busy after " + TIMEOUT_MS + " ms of simulated time");
            }
            wasSettled = worker.isSettled(partitionCount);
            changelogLength = getChangelogLength();
            scheduler.runFor(quietPeriodMs);
        } while (!wasSettled || changelogLength != getChangelogLength() || !worker.isSettled(partitionCount));
        worker.throwNextHalt();
    }

    /** {@linkplain #processInput Processes} all input, and returns the topic's new committed records, by partition. */
    public <K, V> List<InputRecord<K, V>> readOutput(Topic<K, V> topic) {
        processInput();
        String name = topic.resolveName(APPLICATION_ID);
        List<InputRecord<K, V>> records = new ArrayList<>();
        for (int index = 0; index < partitionCount; index++) {
            TopicPartition partition = new TopicPartition(name, index);
            for (var record : cluster.getPartition(partition).readCommitted(readOffsets.getOrDefault(partition, 0L))) {
                records.add(InputRecord.deserialize(
                        record,
                        topic.keySerde().deserializer(),
                        topic.valueSerde().deserializer()));
                readOffsets.put(partition, record.offset() + 1);
            }
        }
        return records;
    }

    /** {@linkplain #processInput Processes} all input, and calls {@code function} with one task's committed state. */
    public <T> T readCommitted(int partition, Function<CommittedState, T> function) {
        processInput();
        CompletableFuture<T> result = worker.readCommitted(
                partition, (reader, commit) -> program.readCommittedState(reader, commit, function));
        if (!scheduler.runUntil(result::isDone, TIMEOUT_MS)) {
            throw new IllegalStateException(
                    "task " + partition + " did not answer within " + TIMEOUT_MS + " ms of simulated time");
        }
        return result.join();
    }

    /** Runs {@link dev.attest.RunningWorker#eraseSubject} to its end, and returns the tasks that had entries. */
    public Set<Integer> eraseSubject(byte[] subject) {
        processInput();
        CompletableFuture<Set<Integer>> result = worker.eraseSubject(subject);
        if (!scheduler.runUntil(result::isDone, TIMEOUT_MS)) {
            worker.throwNextHalt();
            throw new IllegalStateException("the erasure did not end within " + TIMEOUT_MS + " ms of simulated time");
        }
        return result.join();
    }

    /**
     * Sets the wall clock of the brokers and the worker. A record that is more than one hour ahead of it does not advance
     * stream time. With {@link dev.attest.api.ApplicationBuilder#advanceTimeWhenIdle}, it also fires timers and closes windows.
     */
    public void setWallClock(Instant time) {
        wallClockMs = time.toEpochMilli();
    }

    /**
     * Lets the worker get partway through the input that was sent, cuts its power, and starts it again on the same disk.
     * Uncommitted work and unsynced writes are lost.
     */
    public void crashAndRecover() {
        crashWorker();
        worker = startWorker();
    }

    /** Like {@link #crashAndRecover}, but on an empty disk, so that all state is rebuilt from the changelog. */
    public void crashAndRebuild() {
        crashWorker();
        disk = new SimulatedDisk(scheduler.getRandom().nextLong());
        removeWorkers();
        worker = startWorker();
    }

    /** Like {@link #crashAndRecover}, but starts a new version of the application on the existing state. */
    public void crashAndUpgrade(Application application) {
        crashWorker();
        program = new ApplicationProgram(application, APPLICATION_ID);
        quietPeriodMs = selectQuietPeriodMs(application);
        List<String> topics = program.getTopics().listAll();
        Set<String> existing = cluster.describeTopics(topics).topics().keySet();
        topics.stream()
                .filter(topic -> !existing.contains(topic))
                .forEach(topic -> cluster.createTopic(topic, partitionCount, MAX_RECORD_BYTES));
        worker = startWorker();
    }

    private static long selectQuietPeriodMs(Application application) {
        long stageCount =
                application.inputs().stream().filter(application::isStage).count();
        if (application.maxIdleDelay() != null) {
            return IDLE_QUIET_PERIOD_MS + stageCount * STAGE_QUIET_PERIOD_MS;
        }
        return QUIET_PERIOD_MS + stageCount * STAGE_QUIET_PERIOD_MS;
    }

    /** Does what {@code attest upgrade remove --absent} does. The former disk would otherwise hold back every drop and rollback. */
    private void removeWorkers() {
        TopicPartition control = program.getTopics().getControl();
        for (var record : cluster.getPartition(control).readCommitted(0)) {
            if (record.value() != null && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Member) {
                cluster.append(new ProducerRecord<>(control.topic(), control.partition(), record.key(), null));
            }
        }
    }

    private void crashWorker() {
        scheduler.runFor(scheduler.getRandom().nextLong(2 * DriverWorker.COMMIT_INTERVAL_MS));
        worker.kill();
        disk.losePower();
    }

    private DriverWorker startWorker() {
        Clock clock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }

            @Override
            public long getEpochMs() {
                return wallClockMs;
            }
        };
        return new DriverWorker(program, scheduler, clock, cluster, disk);
    }

    private long getChangelogLength() {
        String changelog = program.getTopics().getChangelog();
        return IntStream.range(0, partitionCount)
                .mapToLong(index -> cluster.getPartition(new TopicPartition(changelog, index))
                        .getOffsets()
                        .end())
                .sum();
    }
}
