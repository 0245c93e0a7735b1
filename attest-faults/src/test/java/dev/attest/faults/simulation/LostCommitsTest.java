package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.PublishedOffset;
import dev.attest.recovery.Repin;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** The changelog loses commits that no checkpoint has. */
class LostCommitsTest extends RecoveryTestBase {
    private static final String GROUP_REASON = "which the consumer group names";
    private static final String OUTPUT_REASON = "whose results are in";

    @Test
    void groupThatIsAheadHaltsTheTaskUntilItIsResumed() {
        long outputEnd = getOutput().getOffsets().end();
        commitAndLoseTail();
        getOutput().loseTail(outputEnd);

        assertThat(predictHalt()).contains(GROUP_REASON);
        assertHalts(GROUP_REASON);
        stopWorker();
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, true)));

        assertThat(predictHalt()).isNull();
        assertThat(countResultsOfOneMoreInput()).isEqualTo(3);
    }

    @Test
    void outputThatIsAheadHaltsTheTaskWhileTheGroupLags() {
        var earlierOffsets = Map.copyOf(environment.cluster().getGroupOffsets());
        commitAndLoseTail();
        environment.cluster().getGroupOffsets().putAll(earlierOffsets);

        assertThat(predictHalt()).contains(OUTPUT_REASON);
        assertHalts(OUTPUT_REASON);
        stopWorker();
        runAction(RecoveryTestBase::resumeTask);

        assertThat(countResultsOfOneMoreInput())
                .as("results of the two inputs since the loss")
                .isEqualTo(2);
    }

    @Test
    void outputIsEvidenceAfterManyRecordsOfAnotherProducer() {
        ProducerRecord<byte[], byte[]> foreign =
                new ProducerRecord<>(getOutput().getName().topic(), 0, null, null);
        for (int index = 0; index < 140_000; index++) {
            environment.cluster().append(foreign);
        }
        commitAndLoseTail();
        environment.cluster().getGroupOffsets().clear();

        assertThat(predictHalt()).contains(OUTPUT_REASON);
        assertHalts(OUTPUT_REASON);
    }

    @Test
    void outputIsEvidenceAfterKafkaForgetsTheTransactionalId() {
        commitAndLoseTail();
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();

        assertThat(predictHalt()).contains(OUTPUT_REASON);
        assertHalts(OUTPUT_REASON);
    }

    @Test
    void noResultRepeatsAfterKafkaLosesEveryRecordOfTheProducer() {
        commitAndLoseTail();
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        environment.getTopics().getControl().topic(),
                        0,
                        ControlCodec.encodeKey(new ControlRecord.TaskProducers(0, new UUID(0, 0), List.of())),
                        null));
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();

        assertHalts(OUTPUT_REASON);
    }

    @Test
    void repairOfATornTransactionKeepsTheEvidenceOfLaterCommits() {
        var earlierOffsets = Map.copyOf(environment.cluster().getGroupOffsets());
        crashAfterAbortInChangelog();
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        long controlEnd = control.getOffsets().end();
        commitAndLoseTail();
        environment.cluster().getGroupOffsets().putAll(earlierOffsets);
        control.loseTail(controlEnd);

        assertHalts(OUTPUT_REASON);
    }

    @Test
    void committedResultsOfAnAbortedTransactionWithoutAnOutputIndexHaltTheTask() {
        environment.cluster().setOmittingOutputIndexes(true);
        crashAfterAbortInChangelog();

        assertThat(predictHalt()).contains(OUTPUT_REASON);
        assertHalts(OUTPUT_REASON);
    }

    @Test
    void hangingTransactionInTheChangelogHaltsTheTask() {
        StateDisk earlierDisk = machine.getDisk().copy(2);
        assertThat(countResultsOfOneMoreInput()).isOne();
        stopWorker();
        Runnable abortTransaction = getChangelog().loseLastMarker();
        machine.replaceDisk(earlierDisk);

        assertHalts("has lost the marker");

        stopWorker();
        abortTransaction.run();

        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput())
                .as("results of the two inputs since the loss")
                .isEqualTo(2);
    }

    @Test
    void outputShowsTheLossOfEveryCommit() {
        getChangelog().loseTail(0);
        machine.replaceDisk(StateDisk.createEmpty(1));
        environment.cluster().getGroupOffsets().clear();

        assertHalts(OUTPUT_REASON);
    }

    @Test
    void lossAfterAResumeHaltsAgain() {
        commitAndLoseTail();
        assertHalts(OUTPUT_REASON);
        stopWorker();
        runAction(log -> Resume.clearHalts(log, PARTITIONS, REPEAT));

        commitAndLoseTail();
        getOutput().deleteBefore(getOutput().getOffsets().end());

        assertHalts(GROUP_REASON);
    }

    /** Each cluster assigns producer IDs from 0. */
    @Test
    void producerIdOfTheFormerClusterIsNoEvidenceOnAMirror() {
        var page = environment
                .cluster()
                .connect()
                .readBatches(getOutput().getName(), getOutput().getOffsets().end() - 1);
        assertThat(scheduler.runUntil(page::isDone, 1_000)).isTrue();
        long formerProducerId = page.join().batches().get(0).producerId();
        environment.cluster().setClusterId("mirror");
        environment.cluster().forgetTransactionalIds();
        recreateTopic(environment.getTopics().getChangelog());
        runAction(Repin::replaceIdentity);
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput()).isOne();
        stopWorker();

        var foreign = environment.cluster().beginTransaction(formerProducerId);
        foreign.append(new ProducerRecord<>(getOutput().getName().topic(), 0, null, null));
        foreign.commit();

        assertThat(predictHalt()).isNull();
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void resetOffsetsAndOtherProducersHaltNothing() {
        environment
                .cluster()
                .getGroupOffsets()
                .replaceAll((partition, published) -> new PublishedOffset(published.offset() + 1_000, "attest:?"));
        ProducerRecord<byte[], byte[]> foreign =
                new ProducerRecord<>(getOutput().getName().topic(), 0, null, null);
        environment.cluster().append(foreign);
        var committed = environment.cluster().beginTransaction();
        committed.append(foreign);
        committed.commit();
        environment.cluster().beginTransaction().append(foreign);

        assertThat(predictHalt()).isNull();
        machine.setEnabled(true);
        runFor(10_000);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @Test
    void missingEvidenceHaltsNothing() {
        environment.cluster().getGroupOffsets().clear();
        getOutput().deleteBefore(getOutput().getOffsets().end());

        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void auditPredictsTheHaltForTrimmedInput() {
        producer.appendToAll();
        assertThat(predictHalt()).isNull();
        SimulatedPartition partition = environment.getPartition(input, 0);
        partition.deleteBefore(partition.getOffsets().end());

        assertThat(predictHalt()).contains("is outside the range");
        assertHalts("is outside the range");
    }

    private void crashAfterAbortInChangelog() {
        AtomicBoolean isTorn = new AtomicBoolean();
        environment
                .cluster()
                .getTransactionLog()
                .tearTransaction(new SimulatedTransactionLog.Conflict(false, partition -> {
                    isTorn.set(true);
                    return partition.equals(getChangelog().getName());
                }));
        producer.appendToAll();
        machine.setEnabled(true);
        assertThat(scheduler.runUntil(isTorn::get, 60_000)).isTrue();
        machine.setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
    }

    /** Processes one input, and then restores the earlier changelog and disk. */
    private void commitAndLoseTail() {
        StateDisk earlierDisk = machine.getDisk().copy(2);
        long changelogEnd = getChangelog().getOffsets().end();
        assertThat(countResultsOfOneMoreInput()).isPositive();
        stopWorker();
        getChangelog().loseTail(changelogEnd);
        machine.replaceDisk(earlierDisk);
    }

    private void assertHalts(String expectedReason) {
        assertThat(countResultsOfOneMoreInput()).as("results after the loss").isZero();
        assertThat(fleet.listCopies(0)).singleElement().satisfies(copy -> {
            assertThat(copy.phase()).isEqualTo(PhaseName.HALTED);
            assertThat(copy.verdict().reason()).contains(expectedReason);
        });
    }

    private String predictHalt() {
        return HaltPrediction.predictHalt(environment.cluster(), scheduler, environment.getTopics());
    }

    private SimulatedPartition getChangelog() {
        return environment.getPartition(environment.getTopics().getChangelog(), 0);
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(environment.getTopics().outputs().get(0), 0);
    }
}
