package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AdaptiveTimeoutTest {
    @Test
    void staysAboveALatencyThatGrowsGradually() {
        AdaptiveTimeout timeout = new AdaptiveTimeout(2_000);
        long nowMs = 0;
        for (int latencyMs = 100; latencyMs < 30_000; latencyMs += latencyMs / 2) {
            assertThat(timeout.startRequest(nowMs)).isGreaterThan(latencyMs);
            nowMs += latencyMs;
            timeout.finishRequest(false, latencyMs, nowMs);
        }
    }

    @Test
    void survivesQuickResponsesAndResetsOnceNoRequestIsSlow() {
        AdaptiveTimeout timeout = new AdaptiveTimeout(2_000);
        long nowMs = 0;
        for (int expectedMs : new int[] {2_000, 4_000, 8_000, 16_000, 32_000, 32_000}) {
            assertThat(timeout.startRequest(nowMs)).isEqualTo(expectedMs);
            timeout.finishRequest(false, 0, nowMs);
            assertThat(timeout.startRequest(nowMs)).isEqualTo(expectedMs);
            nowMs += expectedMs;
            timeout.finishRequest(true, expectedMs, nowMs);
        }
        nowMs += 5_000;
        timeout.finishRequest(false, 5_000, nowMs);
        assertThat(timeout.startRequest(nowMs + AdaptiveTimeout.RESET_DELAY_MS - 1))
                .isEqualTo(32_000);
        assertThat(timeout.startRequest(nowMs + AdaptiveTimeout.RESET_DELAY_MS)).isEqualTo(2_000);
    }
}
