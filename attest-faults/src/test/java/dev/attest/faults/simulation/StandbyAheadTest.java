package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.task.PhaseName;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class StandbyAheadTest extends LoadedFleetTestBase {
    /** After many lost commits, the standby's last one is beyond the end of the changelog. */
    @ParameterizedTest
    @ValueSource(ints = {1, 20})
    void standbyThatIsAheadOfAnIdleTaskHalts(int lostCommitCount) {
        startWorkers(2, 1, 1, 10_000);
        producer.stop();
        runFor(40_000);
        Machine owner = fleet.machines().get(0);
        Machine standby = fleet.machines().get(1);
        StateDisk earlierDisk = owner.getDisk().copy(1);
        var changelog = environment.getPartition(environment.getTopics().getChangelog(), 0);
        var output = environment.getPartition("totals", 0);
        long changelogEnd = changelog.getOffsets().end();
        long outputEnd = output.getOffsets().end();
        long groupEnd = environment.cluster().getOffsetLog().getEndOffset();
        var input = environment.getPartition("payments", 0);
        long inputEnd = input.getOffsets().end();
        for (int count = 0; count < lostCommitCount; count++) {
            producer.appendToAll();
            runFor(500);
        }
        runFor(40_000);
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        fleet.crashAll(false);
        changelog.truncateTo(changelogEnd);
        output.truncateTo(outputEnd);
        input.truncateTo(inputEnd);
        environment.cluster().getOffsetLog().truncateTo(groupEnd);
        owner.replaceDisk(earlierDisk);
        owner.setEnabled(true);
        runFor(20_000);

        standby.setEnabled(true);
        runFor(60_000);

        assertThat(fleet.countCopies(0, PhaseName.RESTORING))
                .as("copies in RESTORING")
                .isZero();
        assertThat(readLastHaltReason()).contains("has no commit there");
    }
}
