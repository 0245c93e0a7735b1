package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MergePacerTest {
    private static final long NANOS_PER_MS = 1_000_000;

    private long nowNanos;

    @Test
    void slowsMergeOnlyDuringRecovery() {
        assertThat(simulateMerge(100, 0)).isEqualTo(100);
        assertThat(simulateMerge(100, 500)).isBetween(560L, 600L);
        assertThat(simulateMerge(100, 1_000_000)).as("it never stops").isBetween(1_900L, 2_200L);
    }

    /** Returns the merge's duration in milliseconds. */
    private long simulateMerge(int workMs, long recoveryMs) {
        nowNanos = 0;
        MergePacer pacer =
                new MergePacer(() -> nowNanos < recoveryMs * NANOS_PER_MS, () -> nowNanos, nanos -> nowNanos += nanos);
        for (int count = 0; count < workMs; count++) {
            nowNanos += NANOS_PER_MS;
            pacer.pauseIfDue();
        }
        return nowNanos / NANOS_PER_MS;
    }
}
