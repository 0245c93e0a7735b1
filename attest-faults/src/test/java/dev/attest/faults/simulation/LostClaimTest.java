package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An election of the control topic's leader loses the claims of a paused owner, or loses nothing. */
class LostClaimTest extends LoadedFleetTestBase {
    private boolean hasTombstone;
    private long barrierCount;
    private boolean hasSharedOutput;

    @Override
    void prepareEnvironment() {
        if (hasSharedOutput) {
            environment.cluster().createTopic(environment.getTopics().outputs().get(0), 1, 1 << 20);
        }
    }

    @Override
    void addObservers() {
        environment.cluster().setListener((producerId, records) -> {
            barrierCount += records.stream()
                    .filter(record -> Arrays.equals(record.key(), "barrier".getBytes(StandardCharsets.UTF_8)))
                    .count();
            hasTombstone |= records.stream()
                    .anyMatch(record -> record.value() == null
                            && record.topic()
                                    .equals(environment.getTopics().getControl().topic()));
        });
    }

    @Test
    void successorFencesTheWriterOfTheLastCommit() {
        long claimOffset = restartIdleWorker();
        commitInput(0);

        assertSingleResultAfterLoss(claimOffset);
    }

    @Test
    void successorFencesAnOwnerThatHasOnlyABarrier() {
        assertSingleResultAfterLoss(restartIdleWorker());
    }

    @Test
    void successorFencesAnOwnerWhoseClaimHasSurvivedAnEarlierElection() {
        long claimOffset = restartIdleWorker();
        electLeaderWithoutLoss();
        commitInput(0);

        assertSingleResultAfterLoss(claimOffset);
    }

    @Test
    void ownerWhoseBarrierIsLostTooCommitsNoFork() {
        assertSingleResultAfterLostBarrier();
    }

    /** With some of these counts, the successor's commit ends exactly where the owner's barrier did. */
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3, 4, 5, 6, 7, 8})
    void ownerWhoseLostBarrierIsRefilledCommitsNoFork(int restartCount) {
        long claimOffset = restartIdleWorker();
        long[] changelogEnds = IntStream.range(0, 2)
                .mapToLong(partition -> getChangelog(partition).getOffsets().end())
                .toArray();
        for (int count = 0; count < restartCount; count++) {
            claimOffset = restartWorker();
        }
        Runnable resumeOwner = pauseOwnerAndLoseTail(claimOffset);
        IntStream.range(0, 2).forEach(partition -> getChangelog(partition).truncateTo(changelogEnds[partition]));
        assertSingleResultAfterTakeover(resumeOwner);
    }

    @Test
    void rotatedSessionThatHasNotCommittedTheTaskCommitsNoFork() {
        restartIdleWorker();
        long renewalOffset = getControl().getOffsets().end();
        hasTombstone = false;
        for (int index = 0; index < 5_000 && !hasTombstone; index++) {
            producer.appendTo(1);
            runFor(500);
        }
        assertThat(hasTombstone).as("a rotation has removed the old claims").isTrue();

        assertSingleResultAfterLoss(renewalOffset);
    }

    @Test
    void ownerWhoseFenceIsLostCommitsNoFork() {
        assertSingleResultAfterLostFence(/* losesChangelogTail= */ false);
    }

    @Test
    void ownerWhoseFenceIsLostWithTheCommitOfItsSuccessorRepeatsNoResult() {
        assertSingleResultAfterLostFence(/* losesChangelogTail= */ true);
    }

    @Test
    @KnownBug("results of one input")
    void ownerWhoseFenceIsLostWithTheCommitOfItsSuccessorRepeatsNoResultInASharedOutput() {
        hasSharedOutput = true;
        assertSingleResultAfterLostFence(/* losesChangelogTail= */ true);
    }

    /** Another application's transaction and an election look like a lost commit, until a new acquisition attributes it. */
    @Test
    void foreignTransactionBeforeAnElectionHaltsNoTask() {
        restartIdleWorker();
        commitInput(0);
        var foreign = environment.cluster().beginTransaction();
        foreign.append(new ProducerRecord<>(getOutput().getName().topic(), 0, null, new byte[1]));
        foreign.commit();
        getChangelog(0).electLeader();
        long outputEnd = getOutput().getOffsets().end();

        commitInput(0);
        runFor(10_000);

        assertThat(getOutput().readCommitted(outputEnd)).hasSize(1);
        assertThat(environment.readHalts()).isEmpty();
    }

    private void assertSingleResultAfterLostFence(boolean losesChangelogTail) {
        restartIdleWorker();
        commitInput(0);
        WorkerProcess owner = getFirstProcess();
        UUID sessionId = getControl().readCommitted(0).stream()
                .filter(record -> record.value() != null)
                .map(record -> ControlCodec.decodeValue(record.value()))
                .filter(record -> record instanceof ControlRecord.Claim claim && claim.partition() == 0)
                .map(record -> ((ControlRecord.Claim) record).sessionId())
                .reduce((earlier, later) -> later)
                .orElseThrow();
        owner.getConnection()
                .setRoutesDown(
                        route -> route.target().equals(environment.getTopics().getControl()));
        Runnable resumeOwner = owner.pause();
        runFor(1_000);
        var transactionLog = environment.cluster().getTransactionLog();
        long fenceOffset = transactionLog.getEndOffset();
        long changelogEnd = getChangelog(0).getOffsets().end();

        assertSingleResultAfterTakeover(
                () -> {
                    if (losesChangelogTail) {
                        getChangelog(0).truncateTo(changelogEnd);
                    }
                    transactionLog.truncateTo(
                            fenceOffset, id -> id.getMostSignificantBits() == sessionId.getMostSignificantBits());
                    resumeOwner.run();
                },
                losesChangelogTail);
    }

    @Test
    void operatorFencesTheOwnerOfALostClaim() {
        long claimOffset = restartIdleWorker();
        commitInput(0);
        Runnable resumeOwner = pauseOwnerAndLoseTail(claimOffset);
        long outputEnd = getOutput().getOffsets().end();
        var halt = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "a worker's finding"));
        assertThat(scheduler.runUntil(halt::isDone, 1_000)).isTrue();

        new RecoverProcess(environment, fleet, new History(environment.workload(), 2), StateDisk.createEmpty(1))
                .runAction(log -> CompleteTransaction.commitRemainders(log, List.of(0)));
        resumeOwner.run();
        commitInput(0);

        assertThat(getOutput().readCommitted(outputEnd)).isEmpty();
    }

    @Test
    void plannedMoveAfterAnElectionFencesNobody() {
        startWorkers(1, 0, 2, 20_000);
        barrierCount = 0;
        electLeaderWithoutLoss();

        fleet.machines().get(1).setEnabled(true);
        runFor(120_000);

        assertThat(fleet.listStatuses())
                .hasSize(2)
                .allMatch(status ->
                        status.report().copies().stream().anyMatch(copy -> copy.phase() == PhaseName.RUNNING));
        assertThat(barrierCount).as("barriers, of which a fence would add more").isOne();
    }

    @Test
    void idleTasksMoveAfterAnElectionWithoutAHalt() {
        restartIdleWorker();
        electLeaderWithoutLoss();
        fleet.machines().get(1).setEnabled(true);
        runFor(120_000);
        long outputEnd = getOutput().getOffsets().end();

        commitInput(0);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(2);
        assertThat(getOutput().readCommitted(outputEnd)).hasSize(1);
    }

    /** Returns an offset of the control topic between the first process's tombstones and the second one's claims. */
    private long restartIdleWorker() {
        startWorkers(1, 0, 2, 20_000);
        producer.stop();
        runFor(10_000);
        return restartWorker();
    }

    private long restartWorker() {
        WorkerProcess first = getFirstProcess();
        first.requestStop();
        assertThat(scheduler.runUntil(() -> !first.isAlive(), 90_000)).isTrue();
        long controlEnd = getControl().getOffsets().end();
        runFor(20_000);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(2);
        return controlEnd;
    }

    /** The old owner cannot reach the control topic after its pause, so its commit precedes its detection of the loss. */
    private Runnable pauseOwnerAndLoseTail(long lostOffset) {
        WorkerProcess owner = getFirstProcess();
        owner.getConnection()
                .setRoutesDown(
                        route -> route.target().equals(environment.getTopics().getControl()));
        Runnable resumeOwner = owner.pause();
        runFor(1_000);
        getControl().loseTail(lostOffset);
        return resumeOwner;
    }

    private void assertSingleResultAfterLoss(long lostOffset) {
        assertSingleResultAfterTakeover(pauseOwnerAndLoseTail(lostOffset));
    }

    private void assertSingleResultAfterLostBarrier() {
        Runnable resumeOwner = pauseOwnerAndLoseTail(restartIdleWorker());
        for (int partition = 0; partition < 2; partition++) {
            SimulatedPartition changelog = getChangelog(partition);
            changelog.loseTail(changelog.getOffsets().end() - 1);
        }

        assertSingleResultAfterTakeover(resumeOwner);
    }

    private void assertSingleResultAfterTakeover(Runnable resumeOwner) {
        assertSingleResultAfterTakeover(resumeOwner, /* losesCommit= */ false);
    }

    private void assertSingleResultAfterTakeover(Runnable resumeOwner, boolean losesCommit) {
        long outputEnd = getOutput().getOffsets().end();
        fleet.machines().get(1).setEnabled(true);
        producer.appendTo(0);
        assertThat(scheduler.runUntil(
                        () -> !getOutput().readCommitted(outputEnd).isEmpty(), 90_000))
                .isTrue();

        resumeOwner.run();
        runFor(10_000);

        assertThat(getOutput().readCommitted(outputEnd))
                .as("results of one input")
                .hasSize(1);
        getFirstProcess().getConnection().setRoutesDown(route -> false);
        runFor(60_000);
        if (losesCommit) {
            assertThat(environment.readHalts()).containsKey(0);
            assertThat(getOutput().readCommitted(outputEnd))
                    .as("results after the halt")
                    .hasSize(1);
            return;
        }
        commitInput(0);
        assertThat(getOutput().readCommitted(outputEnd))
                .as("results of two inputs")
                .hasSize(2);
    }

    private void electLeaderWithoutLoss() {
        getControl().loseTail(getControl().getOffsets().end());
        runFor(20_000);
    }

    private void commitInput(int partition) {
        producer.appendTo(partition);
        runFor(2_000);
    }

    private WorkerProcess getFirstProcess() {
        return fleet.machines().get(0).getProcess();
    }

    private SimulatedPartition getControl() {
        return environment.cluster().getPartition(environment.getTopics().getControl());
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(environment.getTopics().outputs().get(0), 0);
    }

    private SimulatedPartition getChangelog(int partition) {
        return environment.getPartition(environment.getTopics().getChangelog(), partition);
    }
}
