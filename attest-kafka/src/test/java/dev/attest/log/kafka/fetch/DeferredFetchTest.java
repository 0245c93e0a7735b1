package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class DeferredFetchTest {
    private static final long PERIOD_MS = 200;

    private final DeferredFetch first = new DeferredFetch();
    private final DeferredFetch second = new DeferredFetch();
    private long nowMs;

    @Test
    void commitWaitsForASlowBrokerOnlyAtFirstAndAfterItsRecovery() {
        assertThat(runDeferrals(30, 10, 30)).isEqualTo(30);
        assertThat(runDeferrals(30, 10, 150)).isBetween(1, 3);
        runDeferrals(15, 10, 30);
        assertThat(runDeferrals(30, 10, 30)).isEqualTo(30);
    }

    @Test
    void commitWaitsForBrokersThatAreAllSlow() {
        assertThat(runDeferrals(30, 100, 150)).isEqualTo(30);
    }

    @Test
    void silentBrokerDelaysOnlyOneCommit() {
        runDeferrals(30, 10, 10);
        second.recordRequest(nowMs);
        assertThat(DeferredFetch.isAnyAwaited(List.of(first, second), nowMs + 50))
                .isTrue();
        assertThat(DeferredFetch.isAnyAwaited(List.of(first, second), nowMs + 2 * PERIOD_MS))
                .isFalse();
    }

    /** Returns how many commits have waited for the second broker after the first one's response. */
    private int runDeferrals(int deferralCount, long firstLatencyMs, long secondLatencyMs) {
        int waitCount = 0;
        for (int index = 0; index < deferralCount; index++, nowMs += PERIOD_MS) {
            first.recordRequest(nowMs);
            second.recordRequest(nowMs);
            first.recordResponse(nowMs + firstLatencyMs);
            waitCount += DeferredFetch.isAnyAwaited(List.of(first, second), nowMs + firstLatencyMs) ? 1 : 0;
            second.recordResponse(nowMs + secondLatencyMs);
        }
        return waitCount;
    }
}
