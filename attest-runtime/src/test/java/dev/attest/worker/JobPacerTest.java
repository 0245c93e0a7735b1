package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobPacerTest {
    private long nowMs = -5_000;
    private long pauseEndMs = nowMs;
    private final JobPacer pacer = new JobPacer(durationMs -> pauseEndMs = nowMs + durationMs, nowMs);

    @Test
    void burstPausesJobsThroughout() {
        assertThat(countPausedMs(JobPacer.MAX_CREDIT_MS, /* requestedMs= */ 60)).isEqualTo(JobPacer.MAX_CREDIT_MS);
    }

    @Test
    void threadWithoutIdleTimeLeavesAThirdOfItToJobs() {
        countPausedMs(20_000, /* requestedMs= */ 60);
        assertThat(countPausedMs(10_000, /* requestedMs= */ 60)).isBetween(6_600L, 6_700L);
    }

    @Test
    void idleTimeRestoresALimitedCredit() {
        countPausedMs(10_000, /* requestedMs= */ 60);
        assertThat(countPausedMs(600_000, /* requestedMs= */ 0)).isZero();
        assertThat(countPausedMs(30_000, /* requestedMs= */ 60)).isBetween(24_900L, 25_100L);
    }

    private long countPausedMs(long durationMs, long requestedMs) {
        long pausedMs = 0;
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            pacer.pauseJobs(requestedMs, nowMs);
            pausedMs += nowMs < pauseEndMs ? 1 : 0;
        }
        return pausedMs;
    }
}
