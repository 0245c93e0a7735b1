package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RestoreBudgetTest {
    private static final int RECORD_BYTES = 1_000;
    private static final int SLICE_MS = 2;

    private final RestoreBudget budget = new RestoreBudget();
    private long nowMs;

    @Test
    void slowStandbyLeavesTwoThirdsOfTheTimeToABusyOwner() {
        long standbyMs = 0;
        while (nowMs < 3_000) {
            budget.startStep(true, nowMs);
            budget.startTask(true, nowMs);
            budget.recordProcessing();
            nowMs += SLICE_MS;
            budget.finishTask(nowMs);
            standbyMs += applyRecords(false, 10);
        }
        assertThat(standbyMs).isBetween(900L, 1_010L);
    }

    @Test
    void standbyAppliesInEveryStepWhileOwnersAreIdle() {
        for (int step = 0; step < 3; step++) {
            budget.startStep(true, nowMs);
            assertThat(applyRecords(false, 10)).isEqualTo(10);
        }
    }

    @Test
    void replayOfAnOwnerIsLimitedByBytesOnlyAndPrecedesStandbys() {
        budget.startStep(false, nowMs);
        assertThat(applyRecords(false, 10)).isEqualTo(30);
        assertThat(applyRecords(true, 1)).isGreaterThan(4_000);

        budget.startStep(false, nowMs);
        assertThat(applyRecords(false, 1_000)).isEqualTo(1_000);
        applyRecords(true, 0);
        budget.startStep(false, nowMs);
        assertThat(applyRecords(false, 10)).isZero();
    }

    /** Steps a task with an endless changelog, and returns the time that it took. */
    private long applyRecords(boolean holdsLease, long recordMs) {
        long startMs = nowMs;
        budget.startTask(holdsLease, nowMs);
        while (budget.isAvailable(nowMs)) {
            budget.charge(RECORD_BYTES);
            nowMs += recordMs;
        }
        budget.finishTask(nowMs);
        return nowMs - startMs;
    }
}
