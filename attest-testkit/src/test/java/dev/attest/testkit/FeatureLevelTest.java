package dev.attest.testkit;

import static dev.attest.store.FeatureLevel.LEVEL_1;
import static dev.attest.store.FeatureLevel.LEVEL_2;
import static dev.attest.store.FeatureLevel.LEVEL_4;
import static dev.attest.testkit.DeploymentTest.defineDeduplication;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.control.ControlRecord;
import dev.attest.control.Identities;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Topics;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The records of format version 1 are written by hand here; {@code RollingUpgradeIT} runs that release. */
class FeatureLevelTest {
    private static final Application SHORT_WINDOW = defineDeduplication(Duration.ofHours(1));
    private static final Application LONG_WINDOW = defineDeduplication(Duration.ofDays(7));
    private static final WorkerId VERSION_1_WORKER = new WorkerId(new UUID(0xabcdef01L << 32, 1), new UUID(2, 2));

    private final Deployment deployment = new Deployment(1, "input", "output");

    @Test
    void newApplicationStartsAtLevel4WhichNoLaterRecordLowers() {
        deployment.deploy(SHORT_WINDOW, 0);
        assertLevel(LEVEL_4);
        appendRecord(new ControlRecord.Level(LEVEL_1));
        appendRecord(new ControlRecord.LevelHold());
        assertLevel(LEVEL_4);
    }

    @Test
    void absentVersion1WorkerCountsUntilItIsRemoved() {
        startVersion1Worker(SHORT_WINDOW);
        deployment.deploy(SHORT_WINDOW, 0);
        deployment.scheduler.runFor(120_000);
        assertLevel(LEVEL_1);
        deployment.deploy(SHORT_WINDOW, 0);
        assertLevel(LEVEL_1);
        assertThat(deployment.countRunningTasks(0)).isEqualTo(Deployment.TASK_COUNT);
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .containsExactly("Feature level 4 waits for [abcdef01]");
        appendTombstone(ControlRecord.Member.createVersion1(VERSION_1_WORKER));
        assertLevel(LEVEL_4);
    }

    @Test
    void placementOfAVersion1CoordinatorIsIgnoredAboveLevel1() {
        deployment.deploy(SHORT_WINDOW, 0);
        var placement = deployment.readControl().getTask(0).placement();
        startVersion1Worker(SHORT_WINDOW);
        assertLevel(LEVEL_4);
        assertThat(deployment.readControl().getTask(0).placement()).isEqualTo(placement);
    }

    @Test
    void levelRisesOnlyAsFarAsEveryWorkerSupports() {
        var level2Worker = new ControlRecord.Member(new WorkerId(new UUID(3, 3), new UUID(4, 4)), "old", 2, null);
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(SHORT_WINDOW, 0);
        appendRecord(level2Worker);
        appendTombstone(new ControlRecord.LevelHold());
        assertLevel(LEVEL_2);
        appendTombstone(level2Worker);
        assertLevel(LEVEL_4);
    }

    @Test
    void heldLevelRisesWhenItIsReleased() {
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(SHORT_WINDOW, 0, 1);
        assertLevel(LEVEL_1);
        appendTombstone(new ControlRecord.LevelHold());
        assertLevel(LEVEL_4);
    }

    @Test
    void runningWorkerAppliesTheLongerWindowThatAVersion1WorkerPins() {
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(SHORT_WINDOW, 0);
        startVersion1Worker(LONG_WINDOW);
        assertThat(processRetryAfterThreeHours()).containsExactly("a");
    }

    @Test
    void longerWindowWaitsForAVersion1WorkerThatCannotApplyIt() {
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(SHORT_WINDOW, 0);
        startVersion1Worker(SHORT_WINDOW);
        deployment.deploy(LONG_WINDOW, 0);
        assertThat(processRetryAfterThreeHours()).containsExactly("a", "a");
    }

    private List<String> processRetryAfterThreeHours() {
        deployment.sendToAll(
                "input", "a", Scheduler.START_EPOCH_MS - Duration.ofHours(3).toMillis());
        deployment.sendToAll("input", "a", Scheduler.START_EPOCH_MS);
        deployment.settle();
        return deployment.readValues("output", 1);
    }

    private void startVersion1Worker(Application application) {
        ApplicationProgram program = new ApplicationProgram(application, TestDriver.APPLICATION_ID);
        Topics topics = program.getTopics();
        appendRecord(Identities.createIdentity(
                topics, deployment.cluster.describeTopics(topics.listAll()), program.getStores()));
        appendRecord(new ControlRecord.Placement(0, VERSION_1_WORKER, List.of(), List.of()));
    }

    private void appendRecord(ControlRecord record) {
        var unused = deployment.operator.append(record);
        deployment.settle();
    }

    private void appendTombstone(ControlRecord record) {
        var unused = deployment.operator.appendTombstone(record);
        deployment.settle();
    }

    /** Compacts the control topic first. */
    private void assertLevel(FeatureLevel expected) {
        SimulatedPartition control = deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getControl());
        control.compact(control.getOffsets().end(), Duration.ofHours(1).toMillis());
        assertThat(deployment.readControl().getFeatureLevel()).isEqualTo(expected);
    }
}
