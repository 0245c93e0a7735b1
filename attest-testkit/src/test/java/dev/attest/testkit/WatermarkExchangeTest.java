package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioner;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Topics;
import dev.attest.program.Program;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedConnection;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The reports and watermarks that simulated workers exchange through the heartbeat topic. */
class WatermarkExchangeTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final String HEARTBEAT_TOPIC =
            Deployment.INTERNAL_TOPICS.getHeartbeat().topic();
    private static final Application UNORDERED = createBuilder()
            .addRepartition(STAGE, Processors.forward(Fixtures.OUTPUT))
            .build();
    private static final Application ORDERED = createBuilder()
            .addRepartition(STAGE, Processors.forward(Fixtures.OUTPUT))
            .setMaxDelay(Duration.ZERO)
            .build();
    private static final Application CYCLIC = createBuilder()
            .addFeedback(STAGE, Duration.ZERO, Processors.forward(Fixtures.OUTPUT))
            .uses(STAGE)
            .build();

    @Test
    void jobWithoutAnOrderedStageSendsNoMessage() {
        Job job = new Job(UNORDERED, 4, 2, 1);
        job.sendRecords(20);
        job.scheduler.runFor(2_000);
        assertThat(job.readResultTimestamps()).hasSize(20);
        assertThat(job.sumMessageBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void idleJobCommitsNothing(boolean isCyclic) {
        Job job = new Job(isCyclic ? CYCLIC : ORDERED, 4, 2, 1);
        job.sendRecords(20);
        job.assertResultsInOrder();
        job.commitCount = 0;
        job.scheduler.runFor(60_000);
        assertThat(job.commitCount).isZero();
        assertThat(job.streamCopies()).allMatch(copy -> copy.stall() == null && copy.inputLag() == 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stallNamesTheAwaitedTask(boolean isHalted) {
        Job job = new Job(ORDERED, 4, 2, 1);
        int awaited = (job.resultPartition + 1) % 4;
        if (isHalted) {
            job.cluster.append(
                    new ProducerRecord<>(Deployment.INTERNAL_TOPICS.getChangelog(), awaited, null, new byte[9]));
            job.restartWorker(0);
            job.restartWorker(1);
        } else {
            job.cluster.beginTransaction().append(new ProducerRecord<>("input", awaited, null, new byte[0]));
        }
        job.sendRecords(20);
        job.scheduler.runFor(20_000);
        assertThat(job.streamCopies()
                        .filter(copy -> copy.partition() == job.resultPartition)
                        .map(CopyReport::stall))
                .anyMatch(stall -> stall != null
                        && stall.cause() == Stall.Cause.STAGE_PENDING
                        && stall.detail().contains("waits for task " + awaited));
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void exchangeContinuesInARecreatedHeartbeatTopic(int partitionCount) {
        Job job = new Job(ORDERED, 32, 2, 1);
        job.sendRecords(50);
        job.cluster.createTopic(HEARTBEAT_TOPIC, partitionCount, 1 << 20);
        job.sendRecords(50);
        job.assertResultsInOrder();
    }

    @ParameterizedTest
    @CsvSource({"1, false", "2, false", "3, false", "4, true", "5, true", "6, true"})
    void staleMessagesPausesAndCrashesChangeNoResult(long seed, boolean isCyclic) {
        Job job = new Job(isCyclic ? CYCLIC : ORDERED, 6, 3, seed);
        job.cluster.setMaxMarkerDelayMs(500);
        for (int round = 0; round < 12; round++) {
            int index = job.scheduler.getRandom().nextInt(3);
            SimulatedConnection connection = job.workers.get(index).getLog().getConnection();
            job.sendRecords(5);
            connection.setPaused(true);
            job.scheduler.runFor(job.scheduler.drawLogUniform(5_000));
            connection.setPaused(false);
            connection.setLossProbability(0.05);
            List<ConsumerRecord<byte[], byte[]>> messages = job.listMessages();
            for (int count = 0; count < 5; count++) {
                var stale = job.scheduler.drawElement(messages);
                job.cluster.append(new ProducerRecord<>(stale.topic(), stale.partition(), stale.key(), stale.value()));
                job.sendRecords(1);
            }
            if (round % 3 == 0) {
                job.restartWorker(index);
            }
        }
        job.workers.forEach(worker -> worker.getLog().getConnection().setLossProbability(0));
        job.assertResultsInOrder();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void watermarkWaitsForTheRepairOfATornTransaction(boolean isStageAborted) {
        Job job = new Job(ORDERED, 6, 3, 1);
        TopicPartition stage = new TopicPartition(STAGE.resolveName(TestDriver.APPLICATION_ID), job.resultPartition);
        Set<TopicPartition> tornPartitions = new HashSet<>();
        for (int round = 0; round < 8; round++) {
            job.sendRecords(100);
            job.cluster.getTransactionLog().tearTransaction(new SimulatedTransactionLog.Conflict(false, partition -> {
                tornPartitions.add(partition);
                return partition.equals(stage) == isStageAborted;
            }));
        }
        job.assertResultsInOrder();
        assertThat(tornPartitions).contains(stage);
    }

    @Test
    void trafficGrowsNoFasterThanTheTaskCount() {
        int taskCount = Integer.getInteger("attest.tasks", 128);

        assertThat(measureBytesPerSecond(taskCount)).isLessThan(5 * measureBytesPerSecond(taskCount / 4));
    }

    private static long measureBytesPerSecond(int taskCount) {
        Job job = new Job(ORDERED, taskCount, taskCount / 16, 1);
        long startBytes = job.sumMessageBytes();
        long startMs = job.scheduler.getMonotonicMs();
        job.sendRecords(100);
        long rate = (job.sumMessageBytes() - startBytes) * 1000 / (job.scheduler.getMonotonicMs() - startMs);
        System.out.println(taskCount + " tasks: " + rate + " bytes/s of reports and watermarks");
        return rate;
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(Fixtures.OUTPUT)
                .addInput(Fixtures.INPUT, InputMode.MERGED, Processors.forward(STAGE));
    }

    /** Sends records with rising timestamps and one key to random input partitions. */
    private static final class Job {
        private static final byte[] KEY = "key".getBytes(UTF_8);

        final Scheduler scheduler;
        final SimulatedCluster cluster;
        final List<DriverWorker> workers = new ArrayList<>();
        final int resultPartition;
        int commitCount;
        private final Program program;
        private final int taskCount;
        private long sentCount;

        Job(Application application, int taskCount, int workerCount, long seed) {
            this.taskCount = taskCount;
            resultPartition = Partitioner.MURMUR2.selectPartition(KEY, taskCount);
            scheduler = new Scheduler(seed);
            cluster = new SimulatedCluster(scheduler);
            program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
            cluster.createTopics(program.getTopics(), taskCount, 1 << 20);
            cluster.setListener((sessionId, records) -> commitCount += sessionId == null ? 0 : 1);
            IntStream.range(0, workerCount).forEach(index -> workers.add(startWorker()));
            scheduler.runFor(10_000);
        }

        private DriverWorker startWorker() {
            return new DriverWorker(
                    program,
                    scheduler,
                    scheduler,
                    cluster,
                    new SimulatedDisk(scheduler.getRandom().nextLong()));
        }

        void restartWorker(int index) {
            workers.set(index, startWorker()).kill();
        }

        void sendRecords(int count) {
            for (int index = 0; index < count; index++) {
                cluster.append(
                        new ProducerRecord<>("input", scheduler.getRandom().nextInt(taskCount), ++sentCount, KEY, KEY));
                scheduler.runFor(20);
            }
        }

        Stream<CopyReport> streamCopies() {
            return workers.stream().flatMap(worker -> worker.getStatus().report().copies().stream());
        }

        List<ConsumerRecord<byte[], byte[]>> listMessages() {
            return IntStream.range(0, Topics.countHeartbeatPartitions(taskCount))
                    .mapToObj(index -> cluster.getPartition(new TopicPartition(HEARTBEAT_TOPIC, index)))
                    .flatMap(partition -> partition.readCommitted(0).stream())
                    .filter(record -> record.key() != null)
                    .toList();
        }

        long sumMessageBytes() {
            return listMessages().stream()
                    .mapToLong(record -> record.value().length)
                    .sum();
        }

        List<Long> readResultTimestamps() {
            return cluster.getPartition(new TopicPartition("output", resultPartition)).readCommitted(0).stream()
                    .map(ConsumerRecord::timestamp)
                    .toList();
        }

        void assertResultsInOrder() {
            scheduler.runFor(90_000);
            assertThat(readResultTimestamps())
                    .isEqualTo(LongStream.rangeClosed(1, sentCount).boxed().toList());
        }
    }
}
