package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TaskSchedulerTest implements Scheduling {
    private static final long BACKLOG = Cursor.MIN_BACKLOG_OFFSETS;

    private enum Work {
        INPUT,
        OWNER_CHANGELOG,
        STANDBY_CHANGELOG
    }

    private long nowMs;
    private boolean isBufferFull;
    private boolean isStepScheduled;
    private final TaskScheduler scheduler = new TaskScheduler(this, () -> nowMs, () -> isBufferFull);
    private FakeTask lastBacklog;
    private int backlogSwitchCount;

    @Test
    void backlogsRunInLongTurnsAndOtherTasksInEveryRound() {
        List<FakeTask> backlogs = addRunningTasks(BACKLOG, BACKLOG, BACKLOG, BACKLOG);
        FakeTask other = new FakeTask(Work.INPUT, BACKLOG - 1, 1);
        for (int round = 0; round < 40 * 16; round++) {
            other.remainingSliceCount = 1;
            runRounds(1);
            assertThat(other.remainingSliceCount).isZero();
        }
        assertThat(backlogs).allMatch(task -> task.workedMs == 10 * 128);
        assertThat(backlogSwitchCount).isEqualTo(40);
    }

    @Test
    void taskWithoutFetchedInputLosesItsTurn() {
        List<FakeTask> tasks = addRunningTasks(BACKLOG, BACKLOG, BACKLOG);
        runRounds(1);
        tasks.get(0).remainingSliceCount = 0;
        tasks.get(1).remainingSliceCount = 0;
        runRounds(1);
        assertThat(tasks.get(2).workedMs).isEqualTo(8);
    }

    @Test
    void taskWhoseBacklogEndsNoLongerWaitsForTheOthers() {
        FakeTask second = addRunningTasks(BACKLOG, BACKLOG).get(1);
        runRounds(1);
        assertThat(second.workedMs).isZero();
        second.lag = 1;
        runRounds(1);
        assertThat(second.workedMs).isPositive();
    }

    @Test
    void largerLagsGetMoreTimeUpToALimit() {
        List<FakeTask> tasks = addRunningTasks(1, 500, 8_000, 30_000);
        runRounds(1_000);
        assertThat(tasks)
                .extracting(task -> Math.round((double) task.workedMs / tasks.get(0).workedMs))
                .containsExactly(1L, 1L, 3L, 13L);
    }

    @Test
    void slowStandbyPaysForItsOverruns() {
        addRunningTasks(BACKLOG);
        FakeTask standby = new FakeTask(Work.STANDBY_CHANGELOG, 0, 10);
        runRounds(1_000);
        assertThat(standby.workedMs).isEqualTo(nowMs / 5);
    }

    @Test
    void standbyGetsAllTimeWhileOwnersAreIdle() {
        addRunningTasks(0).get(0).remainingSliceCount = 0;
        FakeTask standby = new FakeTask(Work.STANDBY_CHANGELOG, 0, 10);
        for (int round = 0; round < 20; round++) {
            runRounds(1);
            assertThat(isStepScheduled).isTrue();
        }
        assertThat(standby.workedMs).isEqualTo(nowMs).isEqualTo(40);
    }

    @Test
    void restoringOwnerGetsTwiceTheTimeOfAllStandbys() {
        new FakeTask(Work.STANDBY_CHANGELOG, 0, 1);
        new FakeTask(Work.STANDBY_CHANGELOG, 0, 1);
        FakeTask owner = new FakeTask(Work.OWNER_CHANGELOG, 0, 1);
        owner.chargeBytes(1 << 20);
        scheduler.runRound(false, /* hasRunningTask= */ false);
        assertThat(owner.workedMs).isEqualTo(64).isEqualTo(2 * nowMs / 3);
    }

    @Test
    void slowSlicesAreAlsoDividedByLag() {
        FakeTask light = new FakeTask(Work.INPUT, 200, 20);
        FakeTask heavy = new FakeTask(Work.INPUT, 1_000, 20);
        runRounds(1_000);
        assertThat((double) heavy.workedMs / light.workedMs).isBetween(4.5, 5.5);
    }

    @Test
    void onlyTheFirstMebibyteOfAnOwnersReplayOutranksRunningTasks() {
        FakeTask running = new FakeTask(Work.INPUT, 1, 1);
        FakeTask owner = new FakeTask(Work.OWNER_CHANGELOG, 0, 1);
        runRounds(10);
        assertThat(owner.workedMs).isEqualTo(4 * running.workedMs);
        runRounds(10);
        owner.workedMs = 0;
        running.workedMs = 0;
        runRounds(10);
        assertThat(running.workedMs).isEqualTo(4 * owner.workedMs).isPositive();
    }

    @Test
    void arrivingTaskPrecedesTheOthersForItsFirstRecords() {
        List<FakeTask> tasks = addRunningTasks(1, 1, 1, 1);
        FakeTask arriving = tasks.get(3);
        arriving.setArriving(true);
        runRounds(1);
        assertThat(arriving.workedMs).isGreaterThanOrEqualTo(9);
        tasks.forEach(task -> task.workedMs = 0);
        runRounds(100);
        assertThat(arriving.workedMs).isBetween(390L, 410L);
    }

    @Test
    void arrivingTaskWithoutAResultHasTheNextTurn() {
        List<FakeTask> earlier =
                Stream.generate(() -> new FakeTask(Work.INPUT, 1, 100)).limit(6).toList();
        earlier.forEach(task -> task.setArriving(true));
        runRounds(12);
        assertThat(earlier).allMatch(task -> task.workedMs > 0);
        FakeTask late = new FakeTask(Work.INPUT, 1, 100);
        late.setArriving(true);
        long startMs = nowMs;

        while (late.workedMs == 0) {
            runRounds(1);
        }

        assertThat(nowMs - startMs).isLessThanOrEqualTo(300);
    }

    @Test
    void ownersReplayOutranksTheInputOfArrivingTasks() {
        FakeTask arriving = new FakeTask(Work.INPUT, 1, 10);
        FakeTask replaying = new FakeTask(Work.OWNER_CHANGELOG, 0, 10);
        runRounds(1);
        arriving.setArriving(true);
        arriving.workedMs = 0;
        replaying.workedMs = 0;

        runRounds(4);

        assertThat(replaying.workedMs).isGreaterThanOrEqualTo(3 * arriving.workedMs);
    }

    @Test
    void wakeupOfAnArrivingTaskDoesNotWaitForTheEndOfTheRound() {
        FakeTask arriving = new FakeTask(Work.INPUT, 0, 0);
        arriving.remainingSliceCount = 0;
        arriving.setArriving(true);
        addRunningTasks(1, 1).forEach(task -> task.onStep = arriving::wake);
        runRounds(1);
        assertThat(arriving.stepCount).isGreaterThanOrEqualTo(8);
    }

    @Test
    void arrivingTaskThatWakesItselfDoesNotBlockTheRound() {
        FakeTask arriving = new FakeTask(Work.INPUT, 0, 0);
        arriving.remainingSliceCount = 0;
        arriving.setArriving(true);
        arriving.onStep = arriving::wake;
        FakeTask running = new FakeTask(Work.INPUT, 1, 1);
        runRounds(1);
        assertThat(running.workedMs).isEqualTo(16);
    }

    @Test
    void fullBufferKeepsTheOrderAndSchedulesNoStep() {
        List<FakeTask> tasks = addRunningTasks(BACKLOG, BACKLOG);
        runRounds(16);
        isBufferFull = true;
        runRounds(3);
        assertThat(isStepScheduled).isFalse();
        isBufferFull = false;
        runRounds(1);
        assertThat(tasks).extracting(task -> task.workedMs).containsExactly(128L, 8L);
    }

    @Test
    void roundEndsWhileTheClockStandsStill() {
        FakeTask task = new FakeTask(Work.INPUT, 1, 0);
        task.remainingSliceCount = 100;
        runRounds(1);
        assertThat(task.remainingSliceCount).isEqualTo(84);
    }

    @Test
    void manyWaitingTasksAreSteppedOnlyInTheirTurn() {
        List<FakeTask> tasks = addRunningTasks(new long[2_048]);
        runRounds(10);
        assertThat(tasks.get(2_047).stepCount).isEqualTo(1);
        tasks.get(2_047).wake();
        runRounds(1);
        assertThat(tasks.get(2_047).stepCount).isEqualTo(2);
        runRounds(128);
        assertThat(tasks).allMatch(task -> task.workedMs > 0);
    }

    private List<FakeTask> addRunningTasks(long... lags) {
        return LongStream.of(lags)
                .mapToObj(lag -> new FakeTask(Work.INPUT, lag, 1))
                .toList();
    }

    private void runRounds(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            isStepScheduled = false;
            scheduler.runRound(false, /* hasRunningTask= */ true);
        }
    }

    @Override
    public long getNowMs() {
        return nowMs;
    }

    @Override
    public void scheduleStep(long delayMs) {
        isStepScheduled = true;
    }

    @Override
    public void wake() {}

    private final class FakeTask extends TaskScheduler.Entry {
        private final Work work;
        private final long sliceMs;
        long lag;
        long remainingSliceCount = Long.MAX_VALUE;
        long workedMs;
        int stepCount;
        Runnable onStep = () -> {};

        FakeTask(Work work, long lag, long sliceMs) {
            super(scheduler);
            this.work = work;
            this.lag = lag;
            this.sliceMs = sliceMs;
            scheduler.addEntry(this);
        }

        @Override
        void stepTask() {
            stepCount++;
            onStep.run();
            while ((work == Work.INPUT ? requestProcessing(lag) : requestRestore(work == Work.OWNER_CHANGELOG))
                    && remainingSliceCount > 0) {
                remainingSliceCount--;
                nowMs += sliceMs;
                workedMs += sliceMs;
                if (work == Work.INPUT) {
                    chargeRecords(500);
                } else {
                    chargeBytes(1_000);
                }
                if (lag >= BACKLOG && !equals(lastBacklog)) {
                    lastBacklog = this;
                    backlogSwitchCount++;
                }
            }
        }
    }
}
