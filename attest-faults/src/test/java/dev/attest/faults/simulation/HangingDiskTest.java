package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The background jobs of one of two workers never end, as when fsync hangs. */
class HangingDiskTest extends LoadedFleetTestBase {
    @Test
    void standbyThatWaitsForItsDiskIsNotCaughtUp() {
        fillMemoryOfFirstWorker();

        assertThat(listCopies(0)).isNotEmpty().noneMatch(CopyReport::isCaughtUpStandby);
    }

    @Test
    void acquisitionThatWaitsForItsDiskReportsItAndMoves() {
        fillMemoryOfFirstWorker();
        Machine healthy = fleet.machines().get(1);
        healthy.setEnabled(false);
        healthy.crash(false);
        runFor(8_000);
        List<CopyReport> stalledCopies = listCopies(0);
        healthy.setEnabled(true);
        runFor(30_000);

        assertThat(listCopies(1)).hasSize(TASK_COUNT).allMatch(copy -> copy.phase() == PhaseName.RUNNING);
        assertThat(stalledCopies)
                .hasSize(TASK_COUNT)
                .allMatch(copy ->
                        copy.phase() == PhaseName.ACQUIRING && copy.stall().cause() == Stall.Cause.DISK);
    }

    private void fillMemoryOfFirstWorker() {
        startWorkers(2, 1);
        producer.stop();
        fleet.machines().get(0).getProcess().getThreads().get(0).pause();
        for (int index = 0; index < 3_000; index++) {
            producer.appendToAll();
            runFor(1);
        }
        runFor(20_000);
    }

    private List<CopyReport> listCopies(int machineIndex) {
        return fleet.machines()
                .get(machineIndex)
                .getProcess()
                .getStatus()
                .report()
                .copies();
    }
}
