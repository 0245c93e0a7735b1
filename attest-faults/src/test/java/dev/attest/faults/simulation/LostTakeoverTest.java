package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.execution.HandoverState;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The ACLs hide other transactional IDs, and the last surviving commit precedes the end of a cut-over. */
class LostTakeoverTest extends PaymentRecoveryTestBase {
    @Override
    Workload createWorkload(int taskCount) {
        return new PaymentsWorkload(scheduler, taskCount).enableResultFormat();
    }

    @Override
    void prepareEnvironment() {
        super.prepareEnvironment();
        environment.cluster().hideOtherTransactionalIds();
    }

    @Test
    void resultAfterTheUnreadTakeoverIsReplayedWithoutARepeat() {
        writeResultAndLoseItsCommit();
        assertThat(runWorker()).isEmpty();
        assertThat(readLastHaltReason()).contains("whose results are in");

        runAction(RecoveryTestBase::resumeTask);

        assertNextTotal(107);
    }

    @Test
    void groupOfTheOldSystemStandsForALostTakeoverRecord() {
        SimulatedPartition imports = environment.getPartition(getImportTopic(), 0);
        long importEnd = imports.getOffsets().end();
        long offset = writeResultAndLoseItsCommit();
        imports.truncateTo(importEnd);
        ((PaymentsWorkload) environment.workload()).enableResultFormat(partition -> offset);

        assertThat(runWorker()).isEmpty();
        assertThat(readLastHaltReason()).contains("whose results are in");
    }

    /** The lost session's result stands for one of the old system. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void resultOfTheOldSystemHaltsNothing(boolean hasTakeover) {
        SimulatedPartition imports = environment.getPartition(getImportTopic(), 0);
        long importEnd = imports.getOffsets().end();
        long offset = writeResultAndLoseItsCommit();
        imports.truncateTo(importEnd);
        if (hasTakeover) {
            appendFinalHandover(0, offset + 1);
        }

        assertThat(runWorker()).isEmpty();
        assertThat(readLastHaltReason()).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void takeoverThatPrecedesAFirstStartHaltsEveryTask(boolean hasTakeover) {
        importTotal(5);
        if (hasTakeover) {
            appendFinalHandover(0, 0);
        }
        loseAllButManagedTopics();

        assertThat(runWorker().isEmpty()).isEqualTo(hasTakeover);
        assertThat(readLastHaltReason().contains("has the takeover of an earlier run"))
                .isEqualTo(hasTakeover);
    }

    /** Workers delete the records of the import topic that they have processed. */
    @Test
    void deletedTakeoverHaltsEveryTaskOfAFirstStart() {
        importTotal(5);
        appendFinalHandover(0, 0);
        SimulatedPartition imports = environment.getPartition(getImportTopic(), 0);
        imports.deleteBefore(imports.getOffsets().end());
        loseAllButManagedTopics();

        assertThat(runWorker()).isEmpty();
        assertThat(readLastHaltReason()).contains("has deleted records");
    }

    private void loseAllButManagedTopics() {
        recreateTopic(environment.getTopics().getChangelog());
        recreateTopic(environment.getTopics().getControl().topic());
        // Empty outputs pass the admission of a first start, as do all outputs before a cut-over.
        output.deleteBefore(output.getOffsets().end());
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();
        environment.cluster().setStateFlag(false);
        machine.replaceDisk(StateDisk.createEmpty(1));
    }

    /** Returns the input offset of the takeover and of that result. */
    private long writeResultAndLoseItsCommit() {
        long offset = readDiskCommit().progress().positions().get(input).offset();
        commitHandover(new HandoverState(0, offset, false));
        assertThat(runWorker()).isEmpty();
        SimulatedPartition control =
                environment.cluster().getPartition(environment.getTopics().getControl());
        long changelogEnd = changelog.getOffsets().end();
        long controlEnd = control.getOffsets().end();
        appendFinalHandover(0, offset);
        appendPayment("first", 7);
        assertThat(runWorker()).hasSize(1);

        changelog.truncateTo(changelogEnd);
        control.truncateTo(controlEnd);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().forgetTransactionalIds();
        machine.replaceDisk(StateDisk.createEmpty(1));
        return offset;
    }
}
