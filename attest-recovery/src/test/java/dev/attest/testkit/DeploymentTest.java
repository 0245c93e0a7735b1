package dev.attest.testkit;

import static dev.attest.testkit.Deployment.TASK_COUNT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.UpgradeStatus;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Workers whose definitions differ: canaries, rolling deployments, rollbacks and mistakes. */
class DeploymentTest {
    private static final Topic<String, String> INPUT = defineTopic("input");
    private static final Topic<String, String> OUTPUT = defineTopic("output");
    private static final Topic<String, String> ADDED = defineTopic("added");
    private static final KeyValueSpec<String, String> STORE =
            KeyValueSpec.of("previous", Serdes.String(), Serdes.String());
    private static final long START_MS =
            Scheduler.START_EPOCH_MS - Duration.ofDays(1).toMillis();
    static final Application FORWARDING = defineForwarding().build();

    /** Appends the key's previous value to each result. */
    private static final Application WITH_STORE = Application.builder()
            .addStore(STORE)
            .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
            .addInput(INPUT, task -> {
                var store = task.getKeyValueStore(STORE);
                var output = task.getOutput(OUTPUT);
                return record -> {
                    output.emit(record.getKey(), record.getValue() + " after " + store.get(record.requireKey()));
                    store.put(record.requireKey(), record.getValue());
                };
            })
            .build();

    private Deployment deployment = new Deployment(1, "input", "output", "added");

    @ParameterizedTest
    @ValueSource(strings = {"store", "input", "output", "dead letters"})
    void canaryWithAnAdditionChangesNothingAndRollsBack(String addition) {
        checkCanary(defineAddition(addition));
    }

    private static Application definePartitioner(Partitioner partitioner) {
        return Application.builder()
                .addStore(STORE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, task -> record -> task.getOutput(OUTPUT).emit(record.getKey(), partitioner.toString()))
                .checkPartitioning(partitioner, STORE, key -> key.getBytes(StandardCharsets.UTF_8))
                .build();
    }

    private static Application defineAddition(String addition) {
        return switch (addition) {
            case "store" -> WITH_STORE;
            case "input" ->
                defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)).build();
            case "output" -> defineForwarding().addOutput(ADDED).build();
            default -> defineForwarding().setDeadLetterTopic("added").build();
        };
    }

    private void checkCanary(Application canary) {
        deployment.sendToAll("added", "not input", START_MS);
        deployment.deploy(FORWARDING, 0, 1);
        deployment.deploy(canary, 1);
        processValue("a");
        deployment.deploy(FORWARDING, 0);
        processValue("b");
        deployment.deploy(FORWARDING, 1);
        deployment.killWorker(0);
        processValue("c");
        assertResults("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(strings = {"output", "dead letters"})
    void workerWithAnAddedTopicRunsTasksAtOnce(String addition) {
        deployment.deploy(FORWARDING, 0, 1);
        deployment.deploy(defineAddition(addition), 1);
        deployment.sendToAll("added", "not input", START_MS);
        processValue("a");
        assertThat(deployment.countRunningTasks(1)).isEqualTo(TASK_COUNT / 2);
        assertThat(deployment.getWorker(1).isSettled(TASK_COUNT / 2)).isTrue();
        assertResults("a");
    }

    @Test
    void halfOfTheWorkersRunTasksWhileAStoreIsAdded() {
        deployment.deploy(FORWARDING, 0, 1, 2, 3);
        for (int workerIndex = 0; workerIndex < 4; workerIndex++) {
            deployment.deploy(WITH_STORE, workerIndex);
            processValue(Integer.toString(workerIndex));
            assertThat(IntStream.range(0, 4).filter(index -> deployment.countRunningTasks(index) > 0))
                    .hasSizeGreaterThan(1);
            assertThat(deployment.getWorker(workerIndex).getStatus().report().isLeaving())
                    .isFalse();
        }
        assertResults("0", "1", "2 after null", "3 after 2");
    }

    @Test
    void majorityOfWorkersWithoutAStoreDoesNotEmptyIt() {
        deployment.deploy(FORWARDING, 0);
        deployment.deploy(WITH_STORE, 0);
        processValue("a");
        deployment.deploy(FORWARDING, 1, 2, 3);
        processValue("b");
        assertResults("a after null", "b after a");
    }

    @Test
    void outageOfTheWorkersWithAStoreDoesNotEmptyIt() {
        deployment.deploy(FORWARDING, 0, 1, 2);
        deployOneByOne(WITH_STORE);
        processValue("a");
        deployment.deploy(FORWARDING, 3);

        deployment.killWorker(0);
        deployment.killWorker(1);
        deployment.scheduler.runFor(120_000);
        deployment.deploy(WITH_STORE, 0, 1, 2, 3);
        processValue("b");

        assertResults("a after null", "b after a");
    }

    @Test
    void outageDoesNotPinTheWindowOfACanary() {
        Application shortWindow = defineDeduplication(Duration.ofHours(1));
        deployment.deploy(shortWindow, 0, 1);
        deployment.deploy(defineDeduplication(Duration.ofDays(7)), 1);

        deployment.killWorker(0);
        deployment.scheduler.runFor(120_000);
        deployOneByOne(shortWindow);
        processValue("a", 0);
        processValue("a", 2);

        assertResults("a", "a");
    }

    @Test
    void restartWhileAWindowIsShortenedDoesNotPinItAgain() {
        Application shortWindow = defineDeduplication(Duration.ofHours(1));
        Application longWindow = defineDeduplication(Duration.ofDays(7));
        deployment.deploy(longWindow, 0, 1);
        new DeploymentRecovery(deployment).applyAction(log -> Repin.unpinWindows(log));
        deployment.deploy(shortWindow, 0);

        deployment.deploy(longWindow, 1);
        deployOneByOne(shortWindow);
        processValue("a", 0);
        processValue("a", 2);

        assertResults("a", "a");
    }

    @Test
    void unpinnedWindowOutlastsARestartAndIsPinnedByTheShorterOne() {
        Application longWindow = defineDeduplication(Duration.ofDays(7));
        deployment.deploy(longWindow, 0, 1);
        new DeploymentRecovery(deployment).applyAction(log -> Repin.unpinWindows(log));

        deployment.deploy(longWindow, 1);
        deployOneByOne(defineDeduplication(Duration.ofHours(1)));
        processValue("a", 0);
        processValue("a", 2);

        assertResults("a", "a");
        assertThatThrownBy(() -> deployment.deploy(defineDeduplication(Duration.ofMinutes(1)), 0))
                .hasMessageContaining("has had a window of 3600 s");
    }

    @Test
    void jobWithoutStoresProcessesNoKeyThatHasMoved() {
        deployment.deploy(FORWARDING, 0);
        deployment.scheduler.runFor(1_000);

        deployment.cluster.addPartition("input");
        processValue("a");

        assertResults();
    }

    @Test
    void partitionerOfACanaryDecidesNothingUntilItIsAgreed() {
        deployment.deploy(definePartitioner(Partitioner.MURMUR2), 0, 1);
        deployment.deploy(definePartitioner(Partitioner.ANY), 1);
        processValue("a");
        deployment.deploy(definePartitioner(Partitioner.ANY), 0);
        processValue("b");
        assertResults("murmur2", "any");
    }

    @Test
    void loneCanaryDoesNotReplaceSeveralAbsentWorkers() {
        deployment.deploy(FORWARDING, 0, 1);
        deployment.deploy(WITH_STORE, 2);
        deployment.killWorker(0);
        deployment.killWorker(1);
        processValue("a");
        deployment.scheduler.runFor(120_000);
        deployment.deploy(FORWARDING, 0);
        assertResults("a");
    }

    @Test
    void absentMajorityDelaysAPartitionerChangeForFiveMinutes() {
        deployment.deploy(definePartitioner(Partitioner.MURMUR2), 0, 1, 2, 3);
        processValue("a");
        IntStream.range(0, 4).forEach(deployment::killWorker);
        deployment.deploy(definePartitioner(Partitioner.ANY), 4, 5);
        processValue("b");
        var worker = deployment.getWorker(4).getStatus().id();

        deployment.scheduler.runFor(240_000);
        assertResults("murmur2");
        assertThat(UpgradeStatus.isAwaitingAgreement(deployment.readControl(), worker))
                .isTrue();

        deployment.scheduler.runFor(60_000);
        assertResults("murmur2", "any");
        assertThat(UpgradeStatus.isAwaitingAgreement(deployment.readControl(), worker))
                .isFalse();
    }

    @Test
    void absentMajorityDelaysAnUnprovenHashUntilItIsRemoved() {
        deployment.deploy(definePartitioner(Partitioner.ANY), 0, 1, 2, 3);
        processValue("a");
        var absentMembers = deployment.readControl().getRoster().listMembers();
        IntStream.range(0, 4).forEach(deployment::killWorker);
        deployment.deploy(definePartitioner(Partitioner.MURMUR2), 4, 5);

        deployment.scheduler.runFor(400_000);
        assertThat(deployment.readControl().getAgreement().getDefinition().partitioner())
                .isEqualTo(Partitioner.ANY);

        absentMembers.forEach(member -> {
            var unused = deployment.operator.appendTombstone(member);
        });
        deployment.settle();
        assertThat(deployment.readControl().getAgreement().getDefinition().partitioner())
                .isEqualTo(Partitioner.MURMUR2);
    }

    @Test
    void singleWorkerReplacesAnAbsentMajorityAfterAnHour() {
        deployment.deploy(FORWARDING, 0, 1);
        IntStream.range(0, 2).forEach(deployment::killWorker);
        deployment.deploy(WITH_STORE, 2);
        processValue("a");

        deployment.scheduler.runFor(3_540_000);
        assertResults();

        deployment.scheduler.runFor(60_000);
        assertResults("a after null");
    }

    @Test
    void timeoutOfAnAbsentMajorityRemovesNoStore() {
        deployment.deploy(FORWARDING, 0);
        deployment.deploy(WITH_STORE, 0, 1, 2);
        processValue("a");
        IntStream.range(0, 3).forEach(deployment::killWorker);
        deployment.deploy(FORWARDING, 3, 4);

        deployment.scheduler.runFor(330_000);
        deployment.deploy(WITH_STORE, 0);
        processValue("b");

        assertResults("a after null", "b after a");
    }

    @Test
    void deploymentAndRollbackOntoNewDisksTakeEffect() {
        deployment.deploy(FORWARDING, 0);
        processValue("a");
        deployment.killWorker(0);
        deployment.deploy(WITH_STORE, 1, 2);
        processValue("b");
        deployment.killWorker(1);
        deployment.killWorker(2);
        deployment.deploy(FORWARDING, 3, 4);
        processValue("c");
        deployment.settle();
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .anyMatch(change -> change.contains("attest upgrade remove --absent"));
        deployment.readControl().getRoster().listMembers().stream()
                .filter(member ->
                        !Objects.requireNonNull(member.definition()).stores().isEmpty())
                .forEach(member -> {
                    var unused = deployment.operator.appendTombstone(member);
                });
        deployment.settle();
        assertResults("a", "b after null", "c");
    }

    @Test
    void storeThatWasRolledBackStartsEmptyWhenItIsAddedAgain() {
        deployment.deploy(FORWARDING, 0, 1);
        deployOneByOne(WITH_STORE);
        processValue("a");
        processValue("b");
        deployOneByOne(FORWARDING);
        processValue("c");
        deployOneByOne(WITH_STORE);
        processValue("d");
        deployment.killWorker(0);
        deployment.killWorker(1);
        deployment.deploy(WITH_STORE, 2);
        processValue("e");
        assertResults("a after null", "b after a", "c", "d after null", "e after d");
    }

    @Test
    void topicThatWasRolledBackCanBeRecreatedAndAddedAgain() {
        Application withDeadLetters =
                defineForwarding().setDeadLetterTopic("added").build();
        deployment.deploy(FORWARDING, 0, 1);
        deployOneByOne(withDeadLetters);
        deployOneByOne(FORWARDING);
        deployment.cluster.createTopic("added", TASK_COUNT, 1 << 20);
        deployOneByOne(withDeadLetters);
        processValue("a");
        assertResults("a");
    }

    @Test
    void inputThatWasRolledBackContinuesAtItsPosition() {
        Application withInput =
                defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)).build();
        deployment.deploy(FORWARDING, 0, 1);
        deployment.sendToAll("added", "a", START_MS);
        deployOneByOne(withInput);
        deployOneByOne(FORWARDING);
        deployment.sendToAll("added", "b", START_MS);
        deployOneByOne(withInput);
        assertResults("a", "b");
    }

    @Test
    void tableThatWasRolledBackIsReadAgain() {
        deployment.deploy(addAndRollBackTable(), 0);
        processValue("a");
        assertResults("row");
    }

    @Test
    void tableThatWasRolledBackIsReadAgainAfterAnOperatorsCommit() {
        Application withTable = addAndRollBackTable();
        processValue("a");
        ControlRecord halt = new ControlRecord.Halt(0, "an input position is out of range");
        var unusedAppend = deployment.operator.append(halt);
        deployment.deploy(withTable, 0);
        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(
                        log, List.of(0), Map.of("input", 0L), false, new ResultPolicy(true, false, false)));
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
        deployment.settle();
        assertThat(deployment.readValues("output", 0)).containsExactly("a", "row");
    }

    @Test
    void tableThatWasRolledBackIsReadAgainAfterASnapshotAndACrash() {
        Application withTable = addAndRollBackTable();
        processValue("a");
        var table = deployment.cluster.getPartition(new TopicPartition("added", 0));
        var changelog =
                deployment.cluster.getPartition(new TopicPartition(Deployment.INTERNAL_TOPICS.getChangelog(), 0));
        table.beginOutage();
        deployment.deploy(withTable, 0);
        changelog.deleteBefore(changelog.getOffsets().end());
        deployment.scheduler.runFor(120_000);
        assertThat(changelog.readCommitted(changelog.getOffsets().start()))
                .anyMatch(record -> record.key() == null && record.value() != null);
        deployment.killWorker(0);
        table.endOutage();
        deployment.deploy(withTable, 0);
        processValue("b");
        assertResults("a", "row");
    }

    @Test
    void inputThatWasRolledBackAndRecreatedIsReadFromItsStart() {
        Application withInput = addAndRollBackInput();
        deployment.cluster.createTopic("added", TASK_COUNT, 1 << 20);
        deployment.sendToAll("added", "b", START_MS);
        deployment.deploy(withInput, 0);
        assertResults("a", "b");
    }

    @Test
    void recoveryNeedsNoTopicThatWasRolledBackAndDeleted() {
        addAndRollBackInput();
        processValue("b");
        deployment.cluster.deleteTopic("added");
        var unusedAppend = deployment.operator.append(new ControlRecord.Halt(0, "an input position is out of range"));
        deployment.settle();
        new DeploymentRecovery(deployment)
                .applyAction(log -> MoveInput.movePositions(log, List.of(0), Map.of(), false, ResultPolicy.EXACT));
        new DeploymentRecovery(deployment).applyAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT));
        loseControlTopicAndRepin(FORWARDING);
        processValue("c");
        assertResults("a", "b", "c");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repinRestoresTheGenerationOfAStore(boolean isLostWhileRemoved) {
        deployment.deploy(FORWARDING, 0);
        deployment.deploy(WITH_STORE, 0);
        processValue("a");
        deployment.deploy(FORWARDING, 0);
        processValue("b");
        if (isLostWhileRemoved) {
            loseControlTopicAndRepin(WITH_STORE);
        } else {
            deployment.deploy(WITH_STORE, 0);
        }
        processValue("c");
        loseControlTopicAndRepin(WITH_STORE);
        processValue("d");
        assertResults("a after null", "b", "c after null", "d after c");
    }

    @Test
    void tableThatWasRolledBackIsReadAgainAfterARepin() {
        Application withTable = addAndRollBackTable();
        processValue("a");
        loseControlTopicAndRepin(withTable);
        processValue("b");
        assertResults("a", "row");
    }

    private void loseControlTopicAndRepin(Application next) {
        deployment.killWorker(0);
        deployment.cluster.createTopic(Deployment.INTERNAL_TOPICS.getControl().topic(), 1, 1 << 20);
        new DeploymentRecovery(deployment).applyAction(log -> Repin.replaceIdentity(log));
        deployment.deploy(next, 0);
    }

    @Test
    void repinRestoresTheLatestLevelWithoutAHold() {
        deployment.deploy(FORWARDING, 0);
        processValue("a");
        loseControlTopicAndRepin(FORWARDING);
        assertThat(deployment.readControl().getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
        assertThat(deployment.readControl().isLevelHeld()).isFalse();
    }

    /** Returns the application that has the input, from which it has forwarded "a". */
    private Application addAndRollBackInput() {
        Application withInput =
                defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)).build();
        deployment.deploy(FORWARDING, 0);
        deployment.sendToAll("added", "a", START_MS);
        deployment.deploy(withInput, 0);
        deployment.deploy(FORWARDING, 0);
        return withInput;
    }

    /** Returns the application that has the table. */
    private Application addAndRollBackTable() {
        Application withTable = Application.builder()
                .addStore(STORE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(ADDED, Processors.materialize(STORE))
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        record.getKey(),
                                        task.getKeyValueStore(STORE).get(record.requireKey()) + ""))
                .build();
        deployment.deploy(FORWARDING, 0);
        deployment.sendToAll("added", "row", START_MS);
        deployment.deploy(withTable, 0);
        deployment.deploy(FORWARDING, 0);
        return withTable;
    }

    @Test
    void storeOfTheFirstDefinitionCannotBeRemoved() {
        deployment.deploy(WITH_STORE, 0);
        assertThatThrownBy(() -> deployment.deploy(FORWARDING, 0))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("store 'previous', which this worker does not define");
    }

    @Test
    void workerWithSwappedTopicsIsRefused() {
        deployment.deploy(FORWARDING, 0);
        Application swapped = Application.builder()
                .addOutput(INPUT)
                .addInput(OUTPUT, Processors.forward(INPUT))
                .build();
        assertThatThrownBy(() -> deployment.deploy(swapped, 1))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("topic input as input, which this worker uses as output");
    }

    @Test
    void everyWorkerAppliesTheLongestWindow() {
        deployment.deploy(defineDeduplication(Duration.ofHours(1)), 0, 1);
        deployment.deploy(defineDeduplication(Duration.ofDays(7)), 1);
        deployment.settle();
        assertThat(deployment.countRunningTasks(1)).isBetween(1L, TASK_COUNT - 1L);
        processValue("a", 0);
        processValue("a", 2);
        deployment.killWorker(1);
        processValue("a", 4);
        assertResults("a");
    }

    @Test
    void longerWindowRollsBackOnlyUntilAllWorkersHaveIt() {
        Application shortWindow = defineDeduplication(Duration.ofHours(1));
        Application longWindow = defineDeduplication(Duration.ofDays(7));
        deployment.deploy(shortWindow, 0, 1);
        deployment.deploy(longWindow, 1);
        deployment.deploy(shortWindow, 1);
        processValue("a", 0);
        processValue("a", 2);
        assertResults("a", "a");
        deployOneByOne(longWindow);
        assertThatThrownBy(() -> deployment.deploy(shortWindow, 1))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("unpin-windows");
    }

    @Test
    void grownOutputHaltsNothing() {
        deployment.deploy(FORWARDING, 0, 1);
        deployment.cluster.addPartition("output");
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.countRunningTasks(0) + deployment.countRunningTasks(1))
                .isEqualTo(TASK_COUNT);
        deployment.killWorker(1);
        deployment.deploy(FORWARDING, 0);
        deployment.settle();
        assertThat(deployment.countRunningTasks(0)).isEqualTo(TASK_COUNT);
    }

    /** A result may name no previous value, after a rollback, but never one other than its predecessor. */
    @Test
    void randomDeploymentsWithNetworkFaultsNeverShowAStaleStore() {
        int recordCount = 60;
        int emptyStoreCount = 0;
        for (long seed = 1; seed <= 20; seed++) {
            deployment = new Deployment(seed, "input", "output");
            Scheduler scheduler = deployment.scheduler;
            deployment.deploy(FORWARDING, 0, 1, 2);
            for (int index = 0; index < recordCount; index++) {
                int workerIndex = scheduler.getRandom().nextInt(3);
                if (scheduler.drawChance(0.7)) {
                    deployment.restartWorker(workerIndex, index / 10 % 2 == 0 ? WITH_STORE : FORWARDING);
                } else {
                    var connection = deployment.getWorker(workerIndex).getLog().getConnection();
                    boolean isTotal = scheduler.drawChance(0.5);
                    connection.setRoutesDown(route ->
                            isTotal || Objects.equals(route.target(), Deployment.INTERNAL_TOPICS.getControl()));
                    scheduler.schedule(
                            scheduler.drawLogUniform(60_000), () -> connection.setRoutesDown(route -> false));
                }
                deployment.sendToAll("input", Integer.toString(index), START_MS);
                scheduler.runFor(scheduler.getRandom().nextLong(6_000));
            }
            deployment.deploy(FORWARDING, 0, 1, 2);
            deployment.settle();
            for (int partition = 0; partition < TASK_COUNT; partition++) {
                List<String> results = deployment.readValues("output", partition);
                assertThat(results).as("seed %d", seed).hasSize(recordCount);
                for (int index = 0; index < recordCount; index++) {
                    assertThat(results.get(index))
                            .as("seed %d", seed)
                            .isIn("" + index, index + " after null", index + " after " + (index - 1));
                    emptyStoreCount += index >= 20 && results.get(index).endsWith("null") ? 1 : 0;
                }
            }
        }
        assertThat(emptyStoreCount).isPositive();
    }

    private void deployOneByOne(Application application) {
        deployment.deploy(application, 0);
        deployment.deploy(application, 1);
    }

    private void processValue(String value) {
        processValue(value, 0);
    }

    private void processValue(String value, int hour) {
        deployment.sendToAll("input", value, START_MS + Duration.ofHours(hour).toMillis());
        deployment.settle();
    }

    private void assertResults(String... expected) {
        IntStream.range(0, TASK_COUNT)
                .forEach(partition -> assertThat(deployment.readValues("output", partition))
                        .as("task %d", partition)
                        .containsExactly(expected));
    }

    private static Topic<String, String> defineTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    private static ApplicationBuilder defineForwarding() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.forward(OUTPUT));
    }

    static Application defineDeduplication(Duration window) {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), window);
        return Application.builder()
                .addStore(seen)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.deduplicate(seen, record -> record.getValue(), Processors.forward(OUTPUT)))
                .build();
    }
}
