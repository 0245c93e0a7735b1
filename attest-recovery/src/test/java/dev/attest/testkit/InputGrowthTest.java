package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.execution.ApplicationProgram;
import dev.attest.program.RecordId;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.runtime.Stall;
import dev.attest.task.PhaseName;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToIntBiFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A job that counts each key's records, whose input gains partitions. */
class InputGrowthTest {
    private static final int TASK_COUNT = Deployment.TASK_COUNT;
    private static final int KEY_COUNT = 200;
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());

    private final Deployment deployment = new Deployment(1, "input", "output", "dead-letters");

    @Test
    void runningTasksReadAddedPartitionsWithinASecond() {
        deployment.deploy(defineCounter(InputMode.MERGED).build(), 0, 1);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT);
        deployment.settle();

        growInput(3 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByMurmur2, 3 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT);
        deployment.scheduler.runFor(1_000);

        assertRoundCount(3);
        deployment.settle();
        for (int partition = 0; partition < 3 * TASK_COUNT; partition++) {
            TopicPartition input = new TopicPartition("input", partition);
            assertThat(deployment.cluster.getGroupOffsets().get(input).offset())
                    .isEqualTo(
                            deployment.cluster.getPartition(input).getOffsets().end());
        }
    }

    @ParameterizedTest
    @EnumSource(names = {"MERGED", "UNMERGED", "UNTIMED", "PRIORITY"})
    void backlogsOfOneInputAreMergedByTimestamp(InputMode mode) {
        Application application = defineCounter(mode).build();
        deployment.deploy(application, 0);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT);
        deployment.settle();
        deployment.killWorker(0);
        growInput(2 * TASK_COUNT);
        for (int round = 0; round < 6; round++) {
            sendRound(InputGrowthTest::selectByMurmur2, round % 2 == 0 ? 2 * TASK_COUNT : TASK_COUNT);
        }

        deployment.deploy(application, 0);

        assertRoundCount(7);
        for (int task = 0; task < TASK_COUNT; task++) {
            assertThat(readOutput(task).stream().map(ConsumerRecord::timestamp)).isSorted();
        }
    }

    @Test
    void recordFarAheadWaitsForAPartitionThatTheTaskDoesNotKnow() {
        deployment.deploy(defineCounter(InputMode.MERGED).build(), 0);
        long startMs = deployment.scheduler.getEpochMs() - 3_600_000;
        IntStream.range(0, KEY_COUNT)
                .forEach(index -> sendRecord("key-" + index, selectByMurmur2("key-" + index, TASK_COUNT), startMs));
        deployment.settle();
        String key = findKey(TASK_COUNT, 2 * TASK_COUNT);

        growInput(2 * TASK_COUNT);
        sendRecord(key, TASK_COUNT, startMs + 1);
        sendRecord(key, 0, startMs + 60_000);
        deployment.settle();

        assertThat(readOutput(0).stream().map(ConsumerRecord::timestamp)).endsWith(startMs + 1, startMs + 60_000);
    }

    @Test
    void deletedRecordsOfAnAddedPartitionHaltItsTask() {
        Application application = defineCounter(InputMode.MERGED).build();
        deployment.deploy(application, 0);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT);
        deployment.settle();
        deployment.killWorker(0);
        growInput(2 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);
        deployment
                .cluster
                .getPartition(new TopicPartition("input", TASK_COUNT + 1))
                .deleteBefore(1);

        deployment.deploy(application, 0);

        assertThat(deployment.readControl().getTask(1).halt().reason()).contains("input-" + (TASK_COUNT + 1));
        assertThat(deployment.countRunningTasks(0)).isEqualTo(TASK_COUNT - 1);

        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(log, List.of(1), Map.of(), false, ResultPolicy.EXACT));
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(1), ResultPolicy.EXACT));
        deployment.settle();

        assertThat(IntStream.range(0, TASK_COUNT)
                        .map(task -> readOutput(task).size())
                        .sum())
                .isEqualTo(2 * KEY_COUNT - 1);
    }

    @Test
    void firstStartReadsAllPartitionsFromTheirLogStarts() {
        growInput(2 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);
        for (int partition = 0; partition < 2 * TASK_COUNT; partition++) {
            var input = deployment.cluster.getPartition(new TopicPartition("input", partition));
            input.deleteBefore(input.getOffsets().end());
        }
        // Its task commits a position in the other partition first.
        var unavailable = deployment.cluster.getPartition(new TopicPartition("input", TASK_COUNT));
        unavailable.beginOutage();
        Application application = defineCounter(InputMode.MERGED).build();
        deployment.deploy(application, 0);
        unavailable.endOutage();
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);

        deployment.deploy(application, 0);

        assertRoundCount(1);
    }

    @Test
    void customPartitionerHaltsEveryTask() {
        deployment.deploy(defineCounter(InputMode.MERGED).build(), 0);
        // Only task 0 has keys, so the others learn of its partitioner from the control topic.
        sendRound((key, count) -> 0, TASK_COUNT);
        deployment.settle();

        growInput(2 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByHashCode, 2 * TASK_COUNT);
        deployment.settle();

        assertHalted("none of the partitioners");
        assertRoundCount(1);
    }

    @Test
    void acceptedGrowthContinuesWithACustomPartitionerUntilTheNextOne() {
        Application application = defineCounter(InputMode.MERGED).build();
        deployment.deploy(application, 0);
        sendRound(InputGrowthTest::selectByHashCode, TASK_COUNT);
        deployment.settle();
        growInput(2 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByHashCode, 2 * TASK_COUNT);
        deployment.settle();
        assertHalted("accept-growth");

        acceptGrowth(application);

        assertRoundCount(2);
        growInput(4 * TASK_COUNT);
        deployment.settle();
        assertHalted("none of the partitioners");
    }

    private void acceptGrowth(Application application) {
        deployment.killWorker(0);
        new DeploymentRecovery(deployment).applyAction(Repin::acceptGrowth);
        deployment.deploy(application, 0);
    }

    @Test
    void addedPartitionsWaitForFeatureLevel4() {
        var hold = new ControlRecord.LevelHold();
        var unusedAppend = deployment.operator.append(hold);
        deployment.settle();
        deployment.deploy(defineCounter(InputMode.MERGED).build(), 0);
        growInput(2 * TASK_COUNT);
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);
        deployment.settle();
        assertThat(deployment.getWorker(0).getStatus().report().copies())
                .hasSize(TASK_COUNT)
                .allMatch(copy -> copy.stall().cause() == Stall.Cause.UPGRADE_PENDING);

        var unusedTombstone = deployment.operator.appendTombstone(hold);
        deployment.settle();

        assertRoundCount(1);
    }

    @Test
    void compactedInputHaltsEveryTaskUntilItsGrowthIsAccepted() {
        deployment.cluster.setCompacted("input", true);
        deployment.deploy(defineCounter(InputMode.MERGED).build(), 0);

        growInput(2 * TASK_COUNT);
        deployment.settle();

        assertHalted("it is compacted");
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);
        acceptGrowth(defineCounter(InputMode.MERGED).build());
        assertRoundCount(1);
    }

    /** The rows are those of the manual's procedure for a compacted input. */
    @Test
    void reloadOfAGrownTableKeepsAMovedRowAndDropsADeletedOne() {
        KeyValueSpec<String, String> table = KeyValueSpec.of("table", Serdes.String(), Serdes.String());
        Application application = Application.builder()
                .addStore(table)
                .addInput(INPUT, Processors.materialize(table))
                .build();
        deployment.cluster.setCompacted("input", true);
        deployment.cluster.setTombstoneRetentionMs(120_000);
        sendRecord("moved", 0, 10);
        deployment.deploy(application, 0);
        growInput(2 * TASK_COUNT);
        deployment.cluster.append(new ProducerRecord<>("input", 0, 20L, "moved".getBytes(UTF_8), (byte[]) null));
        sendRecord("moved", TASK_COUNT, 30);
        sendRecord("deleted", TASK_COUNT, 31);
        acceptGrowth(application);
        deployment.killWorker(0);
        deployment.cluster.append(
                new ProducerRecord<>("input", TASK_COUNT, 40L, "deleted".getBytes(UTF_8), (byte[]) null));
        var added = deployment.cluster.getPartition(new TopicPartition("input", TASK_COUNT));
        for (int pass = 0; pass < 2; pass++) {
            sendRecord("kept", TASK_COUNT, 50);
            deployment.scheduler.runFor(240_000);
            added.compact(added.getOffsets().end(), 120_000);
        }
        deployment.deploy(application, 0);
        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("delete.retention.ms");

        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, ResultPolicy.EXACT));
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
        deployment.settle();

        ApplicationProgram program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        CompletableFuture<List<String>> rows = deployment
                .getWorker(0)
                .readCommitted(
                        0,
                        (reader, commit) -> program.readCommittedState(
                                reader,
                                commit,
                                state -> state.getKeyValueStore(table)
                                        .scan(null, null)
                                        .map(Object::toString)
                                        .toList()));
        deployment.settle();
        assertThat(rows).isCompletedWithValue(List.of("kept=partition " + TASK_COUNT, "moved=partition " + TASK_COUNT));
    }

    @Test
    void deterministicJobHaltsUntilItsGrowthIsAccepted() {
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        deployment.cluster.createTopic(stage.resolveName(TestDriver.APPLICATION_ID), TASK_COUNT, 1 << 20);
        Application application = Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.forward(stage))
                .uses(stage)
                .addRepartition(stage, task -> record -> task.getOutput(OUTPUT).emit(record.getKey(), "1"))
                .uses()
                .requireDeterminism(Duration.ofSeconds(40))
                .build();
        deployment.deploy(application, 0);
        growInput(2 * TASK_COUNT);
        deployment.settle();
        assertHalted("requires determinism");

        acceptGrowth(application);
        sendRound(InputGrowthTest::selectByMurmur2, 2 * TASK_COUNT);
        deployment.scheduler.runFor(60_000);
        assertRoundCount(1);
    }

    @Test
    void recordsOfAnUnevenCountAreDeadLetteredAfterGrowthToAMultiple() {
        deployment.deploy(
                defineCounter(InputMode.MERGED)
                        .setDeadLetterTopic("dead-letters")
                        .build(),
                0);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT);
        deployment.settle();
        growInput(TASK_COUNT + 2);
        sendRound(InputGrowthTest::selectByMurmur2, TASK_COUNT + 2);
        deployment.settle();
        assertHalted("Increase its partition count to " + 2 * TASK_COUNT);

        growInput(2 * TASK_COUNT);
        deployment.scheduler.runFor(60_000);
        List<String> misrouted = IntStream.range(0, TASK_COUNT)
                .mapToObj(task -> deployment.cluster.getPartition(new TopicPartition("dead-letters", task)))
                .flatMap(partition -> partition.readCommitted(0).stream())
                .map(record -> new String(record.key(), UTF_8))
                .toList();
        misrouted.forEach(
                key -> sendRecord(key, selectByMurmur2(key, 2 * TASK_COUNT), deployment.scheduler.getEpochMs()));
        deployment.settle();

        assertThat(misrouted).isNotEmpty();
        assertRoundCount(2);
    }

    @Test
    void failedRecordNamesItsAddedPartition() {
        RecordId record = new RecordId("input@5", 1, 7);

        assertThat(record).hasToString("topic input, partition 5 of task 1, offset 7");
        assertThat(RecordId.findInMessage(record + " has failed")).contains(record);
    }

    private static ApplicationBuilder defineCounter(InputMode mode) {
        return Application.builder()
                .addStore(COUNTS)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, mode, task -> record -> {
                    KeyValueStore<String, Long> counts = task.getKeyValueStore(COUNTS);
                    long count = Objects.requireNonNullElse(counts.get(record.requireKey()), 0L) + 1;
                    counts.put(record.requireKey(), count);
                    assertThat(record.getValue()).isEqualTo("partition " + record.getPartition());
                    task.getOutput(OUTPUT).emit(record.getKey(), Long.toString(count));
                });
    }

    private static int selectByMurmur2(String key, int partitionCount) {
        return Partitioner.MURMUR2.selectPartition(key.getBytes(UTF_8), partitionCount);
    }

    private static int selectByHashCode(String key, int partitionCount) {
        return Math.floorMod(key.hashCode(), partitionCount);
    }

    private void growInput(int partitionCount) {
        while (deployment
                        .cluster
                        .describeTopics(List.of("input"))
                        .topics()
                        .get("input")
                        .getPartitionCount()
                < partitionCount) {
            deployment.cluster.addPartition("input");
        }
    }

    private static String findKey(int partition, int partitionCount) {
        return IntStream.range(0, KEY_COUNT)
                .mapToObj(index -> "key-" + index)
                .filter(key -> selectByMurmur2(key, partitionCount) == partition)
                .findFirst()
                .orElseThrow();
    }

    /** Sends each key once, with a timestamp above those of the earlier rounds. */
    private void sendRound(ToIntBiFunction<String, Integer> partitioner, int partitionCount) {
        deployment.scheduler.runFor(1);
        for (int index = 0; index < KEY_COUNT; index++) {
            sendRecord(
                    "key-" + index,
                    partitioner.applyAsInt("key-" + index, partitionCount),
                    deployment.scheduler.getEpochMs());
        }
    }

    private void sendRecord(String key, int partition, long timestampMs) {
        deployment.cluster.append(new ProducerRecord<>(
                "input", partition, timestampMs, key.getBytes(UTF_8), ("partition " + partition).getBytes(UTF_8)));
    }

    private List<ConsumerRecord<byte[], byte[]>> readOutput(int task) {
        return deployment
                .cluster
                .getPartition(new TopicPartition("output", task))
                .readCommitted(0);
    }

    /** Each key must have exactly the counts from 1 to {@code roundCount}, which a key with two states cannot have. */
    private void assertRoundCount(int roundCount) {
        Map<String, List<String>> counts = IntStream.range(0, TASK_COUNT)
                .mapToObj(this::readOutput)
                .flatMap(List::stream)
                .collect(Collectors.groupingBy(
                        record -> new String(record.key(), UTF_8),
                        Collectors.mapping(record -> new String(record.value(), UTF_8), Collectors.toList())));
        assertThat(counts).hasSize(KEY_COUNT);
        assertThat(Set.copyOf(counts.values()))
                .containsExactly(IntStream.rangeClosed(1, roundCount)
                        .mapToObj(Integer::toString)
                        .toList());
    }

    private void assertHalted(String reason) {
        assertThat(deployment.getWorker(0).getStatus().fault()).contains(reason);
        assertThat(deployment.getWorker(0).countCopies(PhaseName.HALTED)).isEqualTo(TASK_COUNT);
    }
}
