package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputWaitTest {
    @Test
    void followsTheOldestUncommittedOffsetOfATaskThatCommitsHalfOfItsInput() {
        InputWait wait = new InputWait();
        for (long nowMs = 200; nowMs <= 600_000; nowMs += 200) {
            // One offset arrives each millisecond.
            long expectedMs = nowMs / 2;
            assertThat(wait.measureWaitMs(nowMs / 2, nowMs, nowMs)).isBetween(expectedMs * 9 / 10 - 200, expectedMs);
        }
    }

    @Test
    void constantLagOfABusyTaskIsNoWait() {
        InputWait wait = new InputWait();
        for (long nowMs = 0; nowMs <= 10_000; nowMs += 200) {
            assertThat(wait.measureWaitMs(1_000 * nowMs, 1_000 * nowMs + 100_000, nowMs))
                    .isZero();
        }
    }
}
