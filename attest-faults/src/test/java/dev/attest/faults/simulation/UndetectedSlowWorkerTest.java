package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Speed;
import org.junit.jupiter.api.Test;

/** One of three workers falls behind for a cause that its speed probe does not show. The others have room for its tasks. */
class UndetectedSlowWorkerTest extends EvenLoadTestBase {
    private static final String LONGEST_WAIT = "the longest wait on the slow worker, in ms";
    private static final long MAX_WAIT_MS = 10_000;
    private static final long FAULT_DURATION_MS = 60_000;

    private long memtableBytes = super.getMemtableBytes();

    @Override
    long getMemtableBytes() {
        return memtableBytes;
    }

    @Test
    void tasksLeaveAWorkerWithASlowProcessor() {
        startHealthyLoad();

        getProcess(0).getHardware().setRecordCost(/* cpuMicros= */ 100_000, /* readCount= */ 0);
        runFor(FAULT_DURATION_MS);

        assertWaitsAreBounded();
    }

    @Test
    void tasksLeaveAWorkerThatIsLessThanThreeTimesSlower() {
        inputIntervalMs = 75;
        startHealthyLoad();

        getProcess(0).getHardware().setSpeed(new Speed(40, 100));
        runFor(FAULT_DURATION_MS);

        assertWaitsAreBounded();
    }

    @Test
    void tasksLeaveAWorkerWithSlowWrites() {
        memtableBytes = 200;
        startHealthyLoad();

        SimulatedThread flushThread = getProcess(0).getJobThread();
        for (long elapsedMs = 0; elapsedMs < FAULT_DURATION_MS; elapsedMs += 4_000) {
            flushThread.pause();
            runFor(3_999);
            flushThread.resume();
            runFor(1);
        }

        assertWaitsAreBounded();
    }

    /** A trial would leave it without tasks for two minutes. */
    @Test
    void restartedWorkerKeepsItsTasksWhileItsCodeIsCompiled() {
        startHealthyLoad();
        fleet.machines().get(0).setOnNextStart(this::prepareProcess);
        getProcess(0).requestStop();
        runFor(10_000);
        assertThat(countTasks(0)).isEqualTo(TASK_COUNT / 3);

        getProcess(0).getHardware().setRecordCost(/* cpuMicros= */ 100_000, /* readCount= */ 0);
        runFor(15_000);

        assertThat(waits.getLongestWaitMs()).as(LONGEST_WAIT).isGreaterThan(4_000);
        assertThat(countTasks(0)).isEqualTo(TASK_COUNT / 3);
    }

    private void startHealthyLoad() {
        startLoad(3, 1);
        waits.setLimitMs(Long.MAX_VALUE);
        runFor(10_000);
        assertThat(waits.getLongestWaitMs()).isLessThan(1_000);
    }

    private void assertWaitsAreBounded() {
        assertThat(waits.getLongestWaitMs()).as(LONGEST_WAIT).isLessThan(MAX_WAIT_MS);
    }
}
