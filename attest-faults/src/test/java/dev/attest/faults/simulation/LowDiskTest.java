package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.Coverage;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.StoreOptions;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Copies that no running task needs give way before the disk is full. */
class LowDiskTest {
    private static final int TASK_COUNT = 12;

    private final Scheduler scheduler = new Scheduler(1);
    private final Recorder recorder = new Recorder(scheduler, new Coverage(), null);
    private final List<Event.Wiping> wipes = new ArrayList<>();
    private Fleet fleet;
    private InputProducer producer;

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

    /** Runs the workers under load for a minute. */
    private void startWorkers(int workerCount, int standbyCount) {
        WorkerSettings settings = new WorkerSettings(
                Workload.APPLICATION_ID, "", "", 1, standbyCount, 100, 1 << 20, 200, 1_000, 10_000, 3_600_000, 30_000);
        StoreOptions storeOptions = new StoreOptions(4 << 20, 20_000, 5_000, 64 << 20, 1, 0, 4, 512);
        Scenario scenario = new Scenario(
                TASK_COUNT,
                workerCount,
                0,
                settings,
                storeOptions,
                1 << 20,
                2,
                5,
                10_000,
                0,
                0,
                300,
                30,
                1,
                0,
                1,
                300,
                List.of(),
                null);
        Environment environment = new Environment(
                scheduler, scenario, new SimulatedCluster(scheduler), new PaymentsWorkload(scheduler), recorder);
        environment.cluster().createTopics(environment.getTopics(), TASK_COUNT, 1 << 20);
        recorder.addInvariant(event -> {
            if (event instanceof Event.Wiping wiping) {
                wipes.add(wiping);
            }
        });
        fleet = Fleet.start(environment);
        producer = new InputProducer(environment);
        producer.start(scenario.maxInputGapMs());
        runFor(60_000);
    }

    private SimulatedDisk limitFirstDisk(double capacityPerUsedByte) {
        SimulatedDisk disk = fleet.machines().get(0).getDisk().device();
        disk.setCapacityBytes((long) (disk.getUsedBytes() * capacityPerUsedByte));
        return disk;
    }

    private long countCopies(PhaseName phase) {
        return IntStream.range(0, TASK_COUNT)
                .mapToLong(partition -> fleet.countCopies(partition, phase))
                .sum();
    }

    private void runFor(long durationMs) {
        long deadlineMs = scheduler.getMonotonicMs() + durationMs;
        while (scheduler.runNextEvent(deadlineMs)) {
            recorder.throwIfViolated();
        }
    }
}
