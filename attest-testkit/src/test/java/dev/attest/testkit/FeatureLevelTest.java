package dev.attest.testkit;

import static dev.attest.store.FeatureLevel.LEVEL_1;
import static dev.attest.store.FeatureLevel.LEVEL_3;
import static dev.attest.store.FeatureLevel.LEVEL_5;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.StartPosition;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.UpgradeStatus;
import dev.attest.control.WireWriter;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import dev.attest.membership.Heartbeat;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The rules of the feature level. {@code RollingUpgradeIT} and {@code StoredDataUpgradeIT} run the older releases. */
class FeatureLevelTest {
    private static final Application APPLICATION = Application.builder()
            .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
            .addInput(Fixtures.INPUT, Processors.forward(Fixtures.OUTPUT))
            .build();
    private static final WorkerId OLDER_WORKER = new WorkerId(new UUID(0xabcdef01L << 32, 1), new UUID(2, 2));

    private static final UUID OLDER_SESSION_ID = new UUID(3, 3);

    private final Deployment deployment = new Deployment(1, "input", "output", "added");

    @Test
    void newApplicationStartsAtLevel5WhichNoLaterRecordLowers() {
        deployment.deploy(APPLICATION, 0);
        assertLevel(LEVEL_5);
        appendRecord(new ControlRecord.Level(LEVEL_1));
        appendRecord(new ControlRecord.LevelHold());
        assertLevel(LEVEL_5);
    }

    @Test
    void heldLevelRisesOnceItIsReleasedAndEveryWorkerSupportsTheNextOne() {
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(APPLICATION, 0, 1);
        assertLevel(LEVEL_3);
        var absent = new ControlRecord.Member(
                OLDER_WORKER, "", 3, deployment.readControl().getAgreement().getDefinition());
        appendRecord(absent);
        appendTombstone(new ControlRecord.LevelHold());
        deployment.scheduler.runFor(120_000);
        assertLevel(LEVEL_3);
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .containsExactly("Feature level 5 waits for [abcdef01]");
        appendTombstone(absent);
        assertLevel(LEVEL_5);
    }

    /** Leaves the application at level 3, with a stopped worker that supports no more. */
    private ControlRecord.Member addStoppedOlderWorker() {
        appendRecord(new ControlRecord.LevelHold());
        deployment.deploy(APPLICATION, 0);
        deployment.killWorker(0);
        var absent = new ControlRecord.Member(
                OLDER_WORKER, "", 3, deployment.readControl().getAgreement().getDefinition());
        appendRecord(absent);
        appendTombstone(new ControlRecord.LevelHold());
        return absent;
    }

    @Test
    void canaryThatNeedsLevel4WaitsForAStoppedOlderWorker() {
        var absent = addStoppedOlderWorker();

        deployment.deploy(
                Application.builder()
                        .addOutput(Fixtures.OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(Fixtures.INPUT, Processors.forward(Fixtures.OUTPUT))
                        .startAt(StartPosition.END)
                        .build(),
                0);
        deployment.scheduler.runFor(120_000);
        assertLevel(LEVEL_3);

        appendTombstone(absent);
        deployment.scheduler.runFor(120_000);
        assertLevel(LEVEL_5);
        assertThat(deployment.countRunningTasks(0)).isEqualTo(Deployment.TASK_COUNT);
    }

    @Test
    void stoppedOlderWorkerKeepsTheLevelForOverAnHour() {
        addStoppedOlderWorker();

        deployment.deploy(APPLICATION, 0);
        deployment.scheduler.runFor(3_700_000);

        assertLevel(LEVEL_3);
    }

    @Test
    void workersRaiseLevel1AfterTheSilenceOfAKilledWorkerAndIgnoreIt() {
        deployment.loadLevel1Fixture("rolled-back-input");
        var control = deployment.readControl();
        control.getRoster().listMembers().forEach(this::appendTombstone);
        appendRecord(new ControlRecord.Member(
                OLDER_WORKER, "", 2, control.getAgreement().getDefinition()));
        appendOlderHeartbeat();
        long controlEnd = getControlEnd();

        deployment.restartWorker(0, APPLICATION);
        deployment.scheduler.runFor(8_000);
        assertThat(getControlEnd()).isEqualTo(controlEnd);
        // This worker's probe finds the heartbeats of worker 0.
        deployment.deploy(APPLICATION, 1);

        assertLevel(LEVEL_5);
        assertProcessingContinues();
    }

    /** An election can have lost the session's claim, and its barrier does not name it. */
    @Test
    void sessionOfAPausedOlderOwnerIsFencedAlthoughNoRecordNamesIt() {
        deployment.loadLevel1Fixture("rolled-back-input");
        TransactionWriter writer = openOlderSession(deployment.cluster.connect());
        deployment.deploy(APPLICATION, 0);
        assertFenced(writer);
        assertProcessingContinues();
    }

    @Test
    void sessionThatAResumedOlderWorkerStartsBeforeTheRaiseIsFenced() {
        deployment.loadLevel1Fixture("rolled-back-input");
        // No acquisition fences the claims of a halted task.
        appendRecord(new ControlRecord.Halt(1, "a finding"));
        // The other application ID hides the session from the list, as a later start would.
        TransactionWriter writer = openOlderSession(deployment.cluster.connect("unlisted"));
        appendRecord(new ControlRecord.Claim(1, new UUID(4, 4), OLDER_SESSION_ID, OLDER_WORKER, 0));
        deployment.restartWorker(0, APPLICATION);
        assertThat(deployment.scheduler.runUntil(
                        () -> deployment.getWorker(0).getStatus().hasJoined(), 120_000))
                .isTrue();
        deployment.killWorker(0);
        assertFenced(writer);
    }

    private TransactionWriter openOlderSession(Log log) {
        var writer = log.openWriters(OLDER_SESSION_ID).get(0);
        deployment.settle();
        return writer.join();
    }

    private void assertFenced(TransactionWriter writer) {
        var commit = writer.commit(
                List.of(),
                List.of(new ProducerRecord<>(Deployment.INTERNAL_TOPICS.getChangelog(), 0, null, new byte[1])));
        deployment.settle();
        assertThat(commit).isCompletedExceptionally();
    }

    @Test
    void runningOlderWorkerCausesARefusalThatWritesNothing() {
        deployment.loadLevel1Fixture("rolled-back-input");
        appendOlderHeartbeatsPeriodically();
        assertRefusal("of an older release is running");
    }

    @Test
    void holdOfLevel1CausesARefusalUntilItIsReleased() {
        deployment.loadLevel1Fixture("rolled-back-input");
        appendRecord(new ControlRecord.LevelHold());
        assertRefusal("attest upgrade release");
        appendTombstone(new ControlRecord.LevelHold());
        deployment.deploy(APPLICATION, 0);
        assertProcessingContinues();
    }

    @Test
    void unavailableHeartbeatTopicDoesNotCountAsSilence() {
        deployment.loadLevel1Fixture("rolled-back-input");
        SimulatedPartition heartbeats = deployment.cluster.getPartition(Deployment.INTERNAL_TOPICS.getHeartbeat());
        heartbeats.beginOutage();
        deployment.deploy(APPLICATION, 0);
        deployment.scheduler.runFor(60_000);
        assertLevel(LEVEL_1);
        heartbeats.endOutage();
        deployment.settle();
        assertProcessingContinues();
    }

    @Test
    void workerWithAFailedCheckWritesNothingAtLevel1() {
        deployment.loadLevel1Fixture("rolled-back-input");
        deployment.cluster.createTopic("input", Deployment.TASK_COUNT, 1 << 20);
        long controlEnd = getControlEnd();
        deployment.deploy(APPLICATION, 0);
        assertThat(getControlEnd()).isEqualTo(controlEnd);
        assertThat(deployment.getWorker(0).getStatus().fault()).contains("input");
    }

    @Test
    void workerWithAnotherDefinitionDoesNotRaiseLevel1() {
        deployment.loadLevel1Fixture("rolled-back-input");
        Application swapped = Application.builder()
                .addOutput(Fixtures.INPUT)
                .addInput(Fixtures.OUTPUT, Processors.forward(Fixtures.INPUT))
                .build();
        assertThatThrownBy(() -> deployment.deploy(swapped, 0)).isInstanceOf(ConfigurationException.class);
        assertLevel(LEVEL_1);
    }

    private void assertRefusal(String expectedCause) {
        long controlEnd = getControlEnd();
        assertThatThrownBy(() -> deployment.deploy(APPLICATION, 0))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContainingAll("feature level 1", expectedCause);
        deployment.killWorker(0);
        assertThat(getControlEnd()).isEqualTo(controlEnd);
    }

    private void assertProcessingContinues() {
        deployment.sendToAll("input", "b", deployment.scheduler.getEpochMs());
        deployment.settle();
        for (int partition = 0; partition < Deployment.TASK_COUNT; partition++) {
            assertThat(deployment.readValues("output", partition)).containsExactly("a", "b");
        }
    }

    private long getControlEnd() {
        return deployment.readControl().getPosition();
    }

    private void appendOlderHeartbeatsPeriodically() {
        appendOlderHeartbeat();
        deployment.scheduler.schedule(5_000, this::appendOlderHeartbeatsPeriodically);
    }

    /** The fields of format version 1 are the worker, its uptime, its state, its stall and no details. */
    private void appendOlderHeartbeat() {
        byte[] value = new WireWriter(1)
                .writeWorker(OLDER_WORKER)
                .writeLong(1)
                .writeEnum(Heartbeat.State.ACTIVE)
                .writeLong(0)
                .writeLong(0)
                .toByteArray();
        deployment.cluster.append(
                new ProducerRecord<>(Deployment.INTERNAL_TOPICS.getHeartbeat().topic(), 0, null, value));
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
