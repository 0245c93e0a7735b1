package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.Loss;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.Recovery;
import dev.attest.store.FeatureLevel;
import org.junit.jupiter.api.Test;

/** The plans at a feature level without audit checkpoints. */
class Level3PlanTest extends PlanTestBase {
    @Override
    FeatureLevel getMaxFeatureLevel() {
        return FeatureLevel.LEVEL_3;
    }

    @Test
    void moveOfAPositionKeepsTheFindingsOfTheAudit() {
        long inputOffset = environment.getPartition(input, 0).getOffsets().end();
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        output.truncateTo(outputOffset);
        environment.getPartition(input, 0).truncateTo(inputOffset);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.MISSING_RESULTS);
    }

    @Test
    void lostResultsWhoseSearchStartsBelowTheLogStartAreInThePrintedRange() {
        recreateTopic(output.getName().topic());
        output = environment.getPartition(output.getName().topic(), 0);
        acceptEveryPlan(Recovery::resumeTasks);
        processPayment("expired", 1);
        output.deleteBefore(output.getOffsets().end());
        processPayment("kept", 1);
        long inputOffset = environment.getPartition(input, 0).getOffsets().end();
        long outputOffset = output.getOffsets().end();
        machine.setEnabled(true);
        // The first transaction of each producer has the search offset 0.
        for (int index = 0; index < 6; index++) {
            runFor(5_000);
            appendPayment("lost-" + index, 1);
        }
        stopWorker();
        output.truncateTo(outputOffset);
        environment.getPartition(input, 0).truncateTo(inputOffset);

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .flatExtracting(Loss::inputs)
                .anyMatch(range -> range.startOffset() <= inputOffset && range.endOffset() >= inputOffset + 6);
    }

    @Test
    void reseedOfAnEmptiedChangelogIsNoFirstCommit() {
        deleteChangelogRecords();
        var unused = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Level(FeatureLevel.LEVEL_4));
        runFor(1_000);
        output.truncateTo(output.getOffsets().end() - 3);
        acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));

        acceptEveryPlan(Recovery::resumeTasks);

        try (ChangelogSource source = createProcess().openChangelog()) {
            assertThat(source.findLastCommit(0).record().getHeader().progress().positions())
                    .containsEntry(
                            input, readDiskCommit().progress().positions().get(input));
        }
    }

    @Test
    void newOwnerFindsALostResultBeforeTheLastCommit() {
        assertLossIsFound(/* importCount= */ 1);

        acceptEveryPlan(Recovery::resumeTasks);
        importTotal(600);
        runWorker();
        runWorker();
        assertThat(environment.readHalts()).as("halts after the recovery").isEmpty();
    }

    @Test
    @KnownBug("halts after the loss")
    void newOwnerFindsALostResultBeforeManyCommits() {
        assertLossIsFound(/* importCount= */ 100);
    }

    private void assertLossIsFound(int importCount) {
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        machine.setEnabled(true);
        runFor(20_000);
        for (int index = 0; index < importCount; index++) {
            importTotal(500 + index);
            runFor(500);
        }
        stopWorker();
        output.truncateTo(outputOffset);
        runWorker();

        assertThat(environment.readHalts()).as("halts after the loss").containsKey(0);
    }
}
