package dev.attest.testkit;

import static dev.attest.api.Partitioner.ANY;
import static dev.attest.api.Partitioner.CRC32;
import static dev.attest.api.Partitioner.LEARNED;
import static dev.attest.api.Partitioner.MURMUR2;
import static dev.attest.testkit.Deployment.TASK_COUNT;
import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.QuerySpec;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.UpgradeStatus;
import dev.attest.execution.ApplicationProgram;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import dev.attest.task.CopyReport;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** No key gets state in two tasks. Each result is a key that has state in the result's partition. */
class CandidateSetTest {
    /** Belongs to partition 0 by murmur2, 1 by CRC-32 and 2 by FNV-1a. */
    private static final String KEY = findKey(0, 1, 2);

    private Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());

    @Test
    void oneOfConcurrentFirstRecordsGetsStateDespiteLostResponsesAndCompaction() {
        for (long seed = 0; seed < 20; seed++) {
            deployment = new Deployment(seed, INPUT.name(), OUTPUT.name());
            deployment.deploy(defineChecked(LEARNED), 0, 1, 2);
            IntStream.range(0, 3)
                    .forEach(index ->
                            deployment.getWorker(index).getLog().getConnection().setLossProbability(0.1));
            IntStream.range(0, TASK_COUNT).forEach(partition -> sendKey(KEY, partition));
            deployment.scheduler.runFor(deployment.scheduler.drawLogUniform(2_000));
            SimulatedPartition control = deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl());
            control.compact(control.getOffsets().end(), 3_600_000);
            deployment.deploy(defineChecked(LEARNED), 0, 1, 2);
            deployment.settle();
            assertThat(listPartitionsWithState(KEY))
                    .as("seed %d", seed)
                    .hasSize(1)
                    .doesNotContain(3);
        }
    }

    @Test
    void newApplicationWaitsForNoOtherTask() {
        deployment.restartWorker(0, defineChecked(LEARNED));
        deployment.scheduler.runUntil(() -> deployment.readControl().getAgreement() != null, 10_000);
        getChangelog(3).beginOutage();
        sendKey(KEY, 0);
        deployment.settle();
        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(strings = {"unchecked", "any", "lost control topic"})
    void newKeyWaitsUntilEveryTaskHasSeededTheSet(String history) {
        if (history.equals("any")) {
            deployment.deploy(defineChecked(LEARNED), 0);
        }
        deployment.deploy(
                history.equals("unchecked") ? defineUnchecked() : defineChecked(history.equals("any") ? ANY : LEARNED),
                0);
        processKey(KEY, 0);
        if (history.equals("lost control topic")) {
            recreateControlTopic();
        }
        deployment.restartWorker(0, defineChecked(LEARNED));
        deployment.scheduler.runUntil(() -> deployment.readControl().getAgreement() != null, 10_000);
        getChangelog(0).beginOutage();
        String unambiguousKey = findKey(2, 2, 2);
        sendKey(unambiguousKey, 2);
        processKey(KEY, 1);
        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
        assertThat(listPartitionsWithState(unambiguousKey)).containsExactly(2);
        assertThat(deployment.getWorker(0).getStatus().report().copies())
                .map(CopyReport::stall)
                .filteredOn(Objects::nonNull)
                .anyMatch(stall -> stall.cause() == Stall.Cause.PARTITIONER_PENDING
                        && !stall.isMovable()
                        && stall.detail().contains("task 0"));

        getChangelog(0).endOutage();
        deployment.settle();
        assertThatThrownBy(deployment.getWorker(0)::throwNextHalt).hasMessageContainingAll("misrouted", "murmur2");
        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void stateThatFitsNoCandidateKeepsRunningAndIsReported(boolean isLevelHeld) {
        if (isLevelHeld) {
            appendControlRecord(new ControlRecord.LevelHold());
        }
        deployment.deploy(defineUnchecked(), 0);
        sendKey(KEY, 0);
        processKey(findKey(3, 1, 3), 1);
        deployment.killWorker(0);
        String customKey = findKey(0, 0, 0);
        sendKey(customKey, 3);
        deployment.deploy(defineChecked(LEARNED), 0);
        deployment.getWorker(0).throwNextHalt();
        assertThat(listPartitionsWithState(customKey)).containsExactly(3);
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .anyMatch(line -> line.contains("--partitioner any"));
    }

    @Test
    void workerRestoresARemovalThatTheControlTopicHasLost() {
        deployment.deploy(defineChecked(LEARNED), 0);
        SimulatedPartition control = deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl());
        long endOffset = control.getOffsets().end();
        processKey(KEY, 0);
        control.loseTail(endOffset);
        deployment.settle();

        deployment.restartWorker(0, defineChecked(LEARNED));
        getChangelog(0).beginOutage();
        String unambiguousKey = findKey(1, 1, 1);
        processKey(unambiguousKey, 1);
        processKey(KEY, 1);
        assertThat(listPartitionsWithState(unambiguousKey)).containsExactly(1);
        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
    }

    @Test
    void keyGetsStateAfterAnElectionThatLosesNothing() {
        deployment.deploy(defineChecked(LEARNED), 0);
        SimulatedPartition control = deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl());
        control.beginOutage();
        control.endOutage();

        processKey(KEY, 0);

        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
    }

    @Test
    void heldFeatureLevelProtectsToo() {
        appendControlRecord(new ControlRecord.LevelHold());
        deployment.deploy(defineChecked(LEARNED), 0);
        processKey(KEY, 0);
        processKey(KEY, 1);
        assertThat(deployment.readControl().getFeatureLevel()).isEqualTo(FeatureLevel.MINIMUM);
        assertThat(listPartitionsWithState(KEY)).containsExactly(0);
    }

    @ParameterizedTest
    @EnumSource(names = {"LEARNED", "MURMUR2", "ANY"})
    void workerThatNamesAContradictedPartitionerIsRefused(Partitioner previous) {
        deployment.deploy(defineChecked(previous), 0);
        processKey(KEY, 0);
        assertThatThrownBy(() -> deployment.deploy(defineChecked(CRC32), 0))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("crc32", "--partitioner murmur2");
    }

    @Test
    void newNameOnAStateThatFitsNoCandidateRejectsNothingAfterALostControlTopic() {
        deployment.deploy(defineChecked(Partitioner.ANY), 0);
        processKey(findKey(0, 0, 0), 1);
        processKey(KEY, 3);
        recreateControlTopic();
        String customKey = findKey(2, 3, 3);
        sendKey(customKey, 3);
        deployment.deploy(defineChecked(MURMUR2), 0);

        assertThat(deployment.readValues(OUTPUT.name(), 3)).containsExactly(KEY);
        assertThatThrownBy(deployment.getWorker(0)::throwNextHalt)
                .hasMessageContainingAll("murmur2 is refused", "--partitioner any");

        deployment.deploy(defineChecked(Partitioner.ANY), 0);
        assertThat(deployment.readValues(OUTPUT.name(), 3)).containsExactly(KEY, customKey);
    }

    @Test
    void formerNameOnAStateThatFitsNoCandidateKeepsRunningAfterALostControlTopic() {
        deployment.deploy(defineUnchecked(), 0);
        processKey(findKey(0, 0, 0), 1);
        recreateControlTopic();
        deployment.deploy(defineChecked(MURMUR2), 0);
        processKey(findKey(3, 0, 0), 3);
        recreateControlTopic();
        sendKey(KEY, 3);
        deployment.deploy(defineChecked(MURMUR2), 0);

        assertThat(deployment.readValues(OUTPUT.name(), 3)).endsWith("rejected");

        recreateControlTopic();
        sendKey(findKey(3, 2, 2), 3);
        deployment.deploy(defineChecked(CRC32), 0);
        assertThatThrownBy(deployment.getWorker(0)::throwNextHalt)
                .hasMessageContainingAll("crc32 is refused", "--partitioner murmur2");
    }

    @Test
    void contradictedNameAfterALostControlTopicNeitherAcceptsNorRejects() {
        deployment.deploy(defineChecked(LEARNED), 0);
        processKey(KEY, 0);
        recreateControlTopic();
        String newKey = findKey(2, 3, 3);
        sendKey(KEY, 1);
        sendKey(newKey, 2);
        deployment.deploy(defineChecked(CRC32), 0);
        assertThatThrownBy(deployment.getWorker(0)::throwNextHalt).hasMessageContaining("crc32 is refused");

        deployment.deploy(defineChecked(MURMUR2), 0);
        assertThat(deployment.readValues(OUTPUT.name(), 1)).containsExactly("rejected");
        assertThat(deployment.readValues(OUTPUT.name(), 2)).containsExactly(newKey);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void repartitionedKeysAreNeitherMisroutedNorHiddenFromQueries(boolean doesStageCallCheck) {
        var stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        var stageStore = KeyValueSpec.of("staged", Serdes.String(), Serdes.String());
        Application application = createBuilder()
                .addStore(stageStore)
                .checkPartitioning(LEARNED, TABLE, key -> key.getBytes(UTF_8))
                .addQuery(new QuerySpec<>(
                        "staged",
                        Serdes.String(),
                        Serdes.String(),
                        (state, key) -> state.getKeyValueStore(stageStore).get(key)))
                .addInput(INPUT, task -> record -> {
                    task.getPartitionCheck().addKey(record.requireKey().getBytes(UTF_8));
                    task.getOutput(stage).emit(record.getKey(), "state");
                })
                .addRepartition(stage, task -> record -> {
                    if (doesStageCallCheck) {
                        byte[] key = record.requireKey().getBytes(UTF_8);
                        assertThat(task.getPartitionCheck().findExpectedPartition(key, unused -> false))
                                .isEmpty();
                        task.getPartitionCheck().addKey(key);
                    }
                    task.getKeyValueStore(stageStore).put(record.requireKey(), record.getValue());
                })
                .build();
        deployment.cluster.createTopic(stage.resolveName(TestDriver.APPLICATION_ID), TASK_COUNT, 1 << 20);
        Stream.concat(Stream.of(KEY), IntStream.range(0, 200).mapToObj(Integer::toString))
                .forEach(key -> sendKey(key, CRC32.selectPartition(key.getBytes(UTF_8), TASK_COUNT)));
        deployment.deploy(application, 0);

        var program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        var answer = deployment
                .getWorker(0)
                .readCommitted(
                        0,
                        (state, commit) ->
                                program.answerQuery("staged", KEY.getBytes(UTF_8), 0, TASK_COUNT, state, commit));
        deployment.settle();
        assertThat(answer.join().value()).asString(UTF_8).isEqualTo("state");
        assertThat(answer.join().partitioner())
                .as("the hash by which later queries skip this task")
                .isEqualTo(ANY);
    }

    /** Leaves what 'attest recover repin' writes to an empty control topic. */
    private void recreateControlTopic() {
        deployment.killWorker(0);
        List<ControlRecord.Identity> identities = deployment.readControl().getIdentities();
        deployment.settle();
        deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl()).loseTail(0);
        appendControlRecord(new ControlRecord.Level(FeatureLevel.LATEST));
        identities.forEach(this::appendControlRecord);
    }

    private void appendControlRecord(ControlRecord record) {
        deployment.scheduler.runUntil(deployment.operator.append(record)::isDone, 10_000);
    }

    private SimulatedPartition getChangelog(int partition) {
        return deployment.cluster.getPartition(
                new TopicPartition(Deployment.INTERNAL_TOPICS.getChangelog(), partition));
    }

    private void sendKey(String key, int partition) {
        deployment.cluster.append(new ProducerRecord<>(INPUT.name(), partition, 0L, key.getBytes(UTF_8), new byte[0]));
    }

    private void processKey(String key, int partition) {
        sendKey(key, partition);
        deployment.settle();
    }

    private List<Integer> listPartitionsWithState(String key) {
        return IntStream.range(0, TASK_COUNT)
                .filter(partition ->
                        deployment.readValues(OUTPUT.name(), partition).contains(key))
                .boxed()
                .toList();
    }

    /** Returns a key that has {@code partitions} under the hashes, in their order. */
    private static String findKey(Integer... partitions) {
        return Stream.iterate(0, index -> index + 1)
                .map(index -> "key-" + index)
                .filter(key -> Partitioner.HASHES.stream()
                        .map(hash -> hash.selectPartition(key.getBytes(UTF_8), TASK_COUNT))
                        .toList()
                        .equals(List.of(partitions)))
                .findFirst()
                .orElseThrow();
    }

    private static Application defineUnchecked() {
        return createBuilder()
                .addInput(INPUT, task -> record -> storeKey(task, record.requireKey()))
                .build();
    }

    private static Application defineChecked(Partitioner partitioner) {
        return createBuilder()
                .checkPartitioning(partitioner, TABLE, key -> key.getBytes(UTF_8))
                .addInput(INPUT, task -> record -> {
                    String key = record.requireKey();
                    boolean hasState = task.getKeyValueStore(TABLE).get(key) != null;
                    PartitionCheck check = task.getPartitionCheck();
                    if (check.findExpectedPartition(key.getBytes(UTF_8), unused -> hasState)
                            .isPresent()) {
                        task.getOutput(OUTPUT).emit(key, "rejected");
                    } else {
                        check.addKey(key.getBytes(UTF_8));
                        storeKey(task, key);
                    }
                })
                .build();
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder().addStore(TABLE).addOutput(OUTPUT, Partitioning.SAME_AS_INPUT);
    }

    private static void storeKey(TaskContext task, String key) {
        task.getKeyValueStore(TABLE).put(key, "state");
        task.getOutput(OUTPUT).emit(key, key);
    }
}
