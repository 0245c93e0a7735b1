package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.task.PhaseName;
import org.junit.jupiter.api.Test;

class TruncationDelayTest extends LoadedFleetTestBase {
    private static final long RESTART_INTERVAL_MS = 20_000;
    private static final int RESTARTS_PER_DELAY = 6;

    @Override
    long getTruncationDelayMs() {
        return RESTARTS_PER_DELAY * RESTART_INTERVAL_MS;
    }

    @Override
    Workload createWorkload(int taskCount) {
        return new PaymentsWorkload(scheduler, taskCount).omitImplausibleTimestamps();
    }

    @Test
    void delayContinuesAcrossRestartsWithoutADisk() {
        startWorkers(1, 0, 1, RESTART_INTERVAL_MS);
        restartRepeatedly(RESTARTS_PER_DELAY - 1);
        assertThat(getLogStart()).isZero();

        restartRepeatedly(3);
        long firstStart = getLogStart();
        assertThat(firstStart).isPositive();

        restartRepeatedly(RESTARTS_PER_DELAY);
        assertThat(getLogStart()).isGreaterThan(firstStart);
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(1);
    }

    @Test
    void stepOfTheBrokerClocksDoesNotShortenTheDelay() {
        startWorkers(1, 0, 1, 0);
        correctWorkerClockPeriodically();
        runFor(RESTART_INTERVAL_MS);
        restartRepeatedly(1);

        environment.cluster().setBrokerClocks(broker -> scheduler.getEpochMs() + 2 * getTruncationDelayMs());
        restartRepeatedly(RESTARTS_PER_DELAY - 3);
        assertThat(getLogStart()).isZero();

        restartRepeatedly(RESTARTS_PER_DELAY);
        assertThat(getLogStart()).isPositive();
    }

    /** Each simulated process starts with a random offset of its wall clock. */
    private void correctWorkerClockPeriodically() {
        FaultSchedule.applyToProcess(
                fleet.machines().get(0), process -> process.getClock().setEpochOffsetMs(0));
        scheduler.schedule(10, this::correctWorkerClockPeriodically);
    }

    private void restartRepeatedly(int restartCount) {
        for (int count = 0; count < restartCount; count++) {
            fleet.machines().get(0).replaceDisk(StateDisk.createEmpty(count));
            runFor(RESTART_INTERVAL_MS);
        }
    }

    private long getLogStart() {
        return environment
                .getPartition(environment.getTopics().getChangelog(), 0)
                .getOffsets()
                .start();
    }
}
