package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Copies that no running task needs give way before the disk is full. */
class LowDiskTest extends LoadedFleetTestBase {
    @Test
    void deletesOnlyAsManyRetainedCopiesAsNecessary() {
        startWorkers(1, 0);
        fleet.machines().get(1).setEnabled(true);
        runFor(90_000);
        producer.stop();
        runFor(10_000);
        assertThat(wipes).isEmpty();

        SimulatedDisk disk = limitFirstDisk(1.2);
        long usedBytes = disk.getUsedBytes();
        runFor(20_000);

        assertThat(wipes).isNotEmpty().hasSizeLessThan(TASK_COUNT / 2);
        assertThat(disk.getUsedBytes()).isLessThan(usedBytes);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    @Test
    void newStandbysWaitForDiskSpace() {
        startWorkers(3, 1);
        producer.stop();
        runFor(10_000);
        SimulatedDisk disk = limitFirstDisk(1.1);
        fleet.machines().get(2).setEnabled(false);
        fleet.machines().get(2).crash(true);
        runFor(60_000);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
        assertThat(countCopies(PhaseName.RESTORING)).isPositive();
        assertThat(countCopies(PhaseName.HALTED)).isZero();

        disk.setCapacityBytes(Long.MAX_VALUE);
        runFor(30_000);
        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(TASK_COUNT);
        assertThat(wipes).isEmpty();
    }

    @Test
    void standbysAvoidWorkerWithoutDiskSpace() {
        startWorkers(4, 1);
        producer.stop();
        runFor(10_000);
        limitFirstDisk(1.1);

        fleet.machines().get(3).setEnabled(false);
        fleet.machines().get(3).crash(true);
        runFor(25_000);
        assertThat(countCopies(PhaseName.RESTORING)).isPositive();
        runFor(35_000);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
        assertThat(countCopies(PhaseName.STANDBY)).isEqualTo(TASK_COUNT);
        assertThat(countCopies(PhaseName.RESTORING)).isZero();
    }

    @Test
    void fullDisksKeepTheCopiesOfTasksThatRunNowhereElse() {
        startWorkers(3, 1);
        List<SimulatedDisk> disks = fleet.machines().stream()
                .map(machine -> machine.getDisk().device())
                .toList();

        disks.forEach(disk -> disk.setCapacityBytes(0));
        runFor(300_000);

        assertThat(wipes).isEmpty();
        disks.forEach(disk -> disk.setCapacityBytes(Long.MAX_VALUE));
        runFor(120_000);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    private SimulatedDisk limitFirstDisk(double capacityPerUsedByte) {
        SimulatedDisk disk = fleet.machines().get(0).getDisk().device();
        disk.setCapacityBytes((long) (disk.getUsedBytes() * capacityPerUsedByte));
        return disk;
    }
}
