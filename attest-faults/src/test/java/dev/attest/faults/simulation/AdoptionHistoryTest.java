package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.history.Step;
import java.util.Set;
import org.junit.jupiter.api.Test;

class AdoptionHistoryTest extends SnapshotTestBase {
    /** The adoption's parent is the last commit, but its state is the snapshot's. */
    @Test
    void adoptionContinuesTheStepOfItsSnapshot() {
        startUntilTruncated(1);
        waitForNextSnapshot();
        runFor(2_000);
        waitForAllResults();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(20_000);
        Step last = history.getLastStep(0);
        getChangelog().deleteBefore(last.getCommit().offset());

        assertThat(new RecoverProcess(environment, fleet, history, StateDisk.createEmpty(0))
                        .runCommand(
                                Set.of(),
                                recovery -> recovery.restoreTasks(bucket.createSource(), StateDisk.DIRECTORY)))
                .isTrue();

        assertThat(history.listLineage(0)).isNotEmpty().doesNotContain(last);
    }
}
