package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.TimerSpec;
import dev.attest.execution.ApplicationProgram;
import dev.attest.runtime.Clock;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntBiFunction;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Wrong clocks and added partitions under a library job. Each result is the key's count and the stream time. */
class ClusterChangeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final int PARTITION_COUNT = 4;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private long workerOffsetMs;

    @ParameterizedTest
    @CsvSource({"-2,-1,0", "192,-1,0", "0,0,-2", "0,0,192", "0,1,192", "-2,0,192", "192,1,192", "192,2,-2"})
    void streamTimeFollowsTheMajorityOfBrokers(long workerOffsetHours, int wrongBroker, long brokerOffsetHours) {
        workerOffsetMs = workerOffsetHours * HOUR_MS;
        cluster.setBrokerClocks(
                broker -> scheduler.getEpochMs() + (broker == wrongBroker ? brokerOffsetHours * HOUR_MS : 0));
        startWorker(0);
        long nowMs = scheduler.getEpochMs();
        appendInput(0, "a", nowMs);
        appendInput(0, "a", nowMs + 192 * HOUR_MS);
        assertThat(readResults(0)).containsExactly("a=1@" + nowMs, "a=2@" + nowMs);
    }

    @Test
    void readingFromBeforeASuspensionDoesNotMakeATimestampInvalid() {
        startWorker(0);
        appendInput(0, "a", 1);
        readResults(0);
        // No clock of a suspended machine advances.
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + 5 * HOUR_MS);
        long nowMs = scheduler.getEpochMs() + 5 * HOUR_MS;
        appendInput(0, "a", nowMs);
        // The worker cannot tell this from a step of the brokers' clocks until its own is corrected.
        assertThat(readResults(0)).containsExactly("a=1@1");
        workerOffsetMs = 5 * HOUR_MS;
        assertThat(readResults(0)).containsExactly("a=1@1", "a=2@" + nowMs);
    }

    @ParameterizedTest
    @CsvSource({"2,false", "2,true", "3,false", "3,true"})
    void futureTimestampWaitsUntilAFastMajorityOfBrokersIsCorrected(int fastBrokerCount, boolean isFastAtStart) {
        Runnable setFastClocks = () -> cluster.setBrokerClocks(
                broker -> scheduler.getEpochMs() + (broker < fastBrokerCount ? 192 * HOUR_MS : 0));
        if (isFastAtStart) {
            setFastClocks.run();
        }
        DriverWorker worker = startWorker(0);
        long nowMs = scheduler.getEpochMs();
        appendInput(0, "a", nowMs);
        readResults(0);
        setFastClocks.run();
        appendInput(0, "a", nowMs + 192 * HOUR_MS);
        assertThat(readResults(0)).containsExactly("a=1@" + nowMs);
        assertThat(worker.getStatus().report().copies())
                .anyMatch(copy ->
                        copy.stall() != null && copy.stall().cause().name().equals("CLOCK_DISAGREEMENT"));

        cluster.setBrokerClocks(broker -> scheduler.getEpochMs());
        assertThat(readResults(0)).containsExactly("a=1@" + nowMs, "a=2@" + nowMs);
    }

    @Test
    void idleTimeDoesNotFollowFastBrokers() {
        TimerSpec<String> timers = TimerSpec.of("timers", Serdes.String());
        Application application = Application.builder()
                .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        Fixtures.INPUT,
                        task -> record -> task.getTimers(timers).schedule("a", record.getTimestampMs() + 24 * HOUR_MS))
                .addTimers(
                        timers,
                        task -> (key, timeMs) -> task.getOutput(Fixtures.OUTPUT).emit(key, "fired"))
                .advanceTimeWhenIdle(Duration.ofSeconds(1))
                .build();
        cluster.setBrokerClocks(broker -> scheduler.getEpochMs() + 192 * HOUR_MS);
        startWorker(new ApplicationProgram(application, TestDriver.APPLICATION_ID), 0);
        appendInput(0, "a", scheduler.getEpochMs());
        assertThat(readResults(0)).isEmpty();
        workerOffsetMs = 25 * HOUR_MS;
        assertThat(readResults(0)).containsExactly("fired");
    }

    @Test
    void slowWorkerProcessesInputWithoutLongGaps() {
        workerOffsetMs = -192 * HOUR_MS;
        startWorker(0);
        long nowMs = scheduler.getEpochMs();
        IntStream.rangeClosed(-9, 0).forEach(hour -> appendInput(0, "a", nowMs + hour * HOUR_MS));
        assertThat(readResults(0)).hasSize(10).endsWith("a=10@" + nowMs);
    }

    /** The task cannot tell an empty changelog from one that has lost the commits from which it reported a hash. */
    @Test
    void taskWithoutCommitsRevokesEachHashThatAKeyContradicts() {
        ApplicationProgram program = new ApplicationProgram(
                Application.builder()
                        .addStore(Fixtures.TABLE)
                        .checkPartitioning(Partitioner.LEARNED, Fixtures.TABLE, key -> key.getBytes(UTF_8))
                        .addInput(
                                Fixtures.INPUT,
                                task -> record -> task.getPartitionCheck()
                                        .addKey(record.requireKey().getBytes(UTF_8)))
                        .build(),
                TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), PARTITION_COUNT, 1 << 20);
        DriverWorker worker = new DriverWorker(program, scheduler, scheduler, cluster, new SimulatedDisk(0));
        scheduler.runUntil(() -> worker.isSettled(PARTITION_COUNT), 200_000);
        String key = IntStream.range(0, 1_000)
                .mapToObj(Integer::toString)
                .filter(candidate -> Partitioner.HASHES.stream()
                        .allMatch(hash -> (hash.selectPartition(candidate.getBytes(UTF_8), PARTITION_COUNT) == 0)
                                == (hash == Partitioner.CRC32)))
                .findFirst()
                .orElseThrow();
        appendInput(0, key, 1);
        scheduler.runFor(10_000);
        assertThat(cluster.getPartition(program.getTopics().getControl()).readCommitted(0))
                .map(record -> new String(record.key(), UTF_8))
                .filteredOn(name -> name.startsWith("partitioner/"))
                .containsExactlyInAnyOrder("partitioner/0/murmur2", "partitioner/0/fnv1a");
    }

    @ParameterizedTest
    @CsvSource({"true,400", "true,12", "false,400", "false,4000"})
    void addedInputPartitionsGiveNoWrongResult(boolean isKnownPartitioner, int keyCount) {
        ToIntBiFunction<String, Integer> partitioner = (key, count) -> isKnownPartitioner
                ? Utils.toPositive(Utils.murmur2(key.getBytes(UTF_8))) % count
                : Math.floorMod(key.hashCode(), count);
        DriverWorker worker = startWorker(0);
        List<String> keys =
                IntStream.range(0, keyCount).mapToObj(index -> "key" + index).toList();
        keys.forEach(key -> appendInput(partitioner.applyAsInt(key, PARTITION_COUNT), key, 0));
        assertThat(readAllResults()).hasSize(keyCount);
        cluster.addPartition(Fixtures.INPUT.name());
        keys.forEach(key -> appendInput(partitioner.applyAsInt(key, PARTITION_COUNT + 1), key, 0));
        assertThat(readAllResults()).doesNotHaveDuplicates();
        assertThat(worker.countCopies(PhaseName.HALTED)).isEqualTo(PARTITION_COUNT);
    }

    @Test
    void addedOutputPartitionsMoveNoKeyAndHaltNothing() {
        DriverWorker worker = startWorker(0);
        IntStream.range(0, 20).forEach(index -> appendInput(1, "key" + index, 0));
        assertThat(readResults(1)).hasSize(20);
        cluster.addPartition(Fixtures.OUTPUT.name());
        worker.kill();
        startWorker(1);
        IntStream.range(0, 20).forEach(index -> appendInput(1, "key" + index, 0));
        scheduler.runFor(200_000);
        assertThat(readResults(1)).hasSize(40).doesNotHaveDuplicates();
    }

    private DriverWorker startWorker(int index) {
        ApplicationProgram program = new ApplicationProgram(
                Application.builder()
                        .addStore(Fixtures.TABLE)
                        .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(Fixtures.INPUT, task -> record -> {
                            var counts = task.getKeyValueStore(Fixtures.TABLE);
                            int count = 1
                                    + Integer.parseInt(
                                            Objects.requireNonNullElse(counts.get(record.requireKey()), "0"));
                            counts.put(record.requireKey(), Integer.toString(count));
                            task.getOutput(Fixtures.OUTPUT)
                                    .emit(
                                            record.getKey(),
                                            record.getKey() + "=" + count + "@" + task.getStreamTimeMs());
                        })
                        .build(),
                TestDriver.APPLICATION_ID);
        return startWorker(program, index);
    }

    private DriverWorker startWorker(ApplicationProgram program, int index) {
        if (index == 0) {
            cluster.createTopics(program.getTopics(), PARTITION_COUNT, 1 << 20);
        }
        Clock clock = new Clock() {
            @Override
            public long getMonotonicMs() {
                return scheduler.getMonotonicMs();
            }

            @Override
            public long getEpochMs() {
                return scheduler.getEpochMs() + workerOffsetMs;
            }
        };
        DriverWorker worker = new DriverWorker(program, scheduler, clock, cluster, new SimulatedDisk(index));
        scheduler.runUntil(() -> worker.isSettled(PARTITION_COUNT), 200_000);
        return worker;
    }

    private void appendInput(int partition, String key, long timestampMs) {
        cluster.append(
                new ProducerRecord<>(Fixtures.INPUT.name(), partition, timestampMs, key.getBytes(UTF_8), new byte[0]));
    }

    private List<String> readAllResults() {
        return IntStream.range(0, PARTITION_COUNT)
                .mapToObj(this::readResults)
                .flatMap(List::stream)
                .toList();
    }

    private List<String> readResults(int partition) {
        scheduler.runFor(10_000);
        return cluster.getPartition(new TopicPartition(Fixtures.OUTPUT.name(), partition)).readCommitted(0).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
