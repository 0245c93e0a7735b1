package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BrokerLatenciesTest {
    private final BrokerLatencies latencies = new BrokerLatencies();

    @Test
    void waitIsOverdueOnlyBeyondTwiceTheRecentLatency() {
        assertThat(latencies.recordWait(1, 500, 0)).isTrue();
        latencies.recordResponse(1, 700, 200);
        latencies.recordResponse(1, 0, 300);

        assertThat(latencies.recordWait(1, 1_399, 2_000)).isFalse();
        assertThat(latencies.getStatuses(2_000).get(1)).isEqualTo(new BrokerStatus(1_399, false, true, 1_700));
        assertThat(latencies.recordWait(1, 1_400, 2_001)).isTrue();
    }

    @Test
    void brokerWithoutAResponseCountsAsTheFastest() {
        latencies.recordResponse(-1, 4_000, 0);
        assertThat(latencies.getExpectedWaitMs(1)).isEqualTo(8_000);

        latencies.recordResponse(2, 0, 1);
        assertThat(latencies.getExpectedWaitMs(1)).isZero();
        assertThat(latencies.getExpectedWaitMs(-1)).isEqualTo(8_000);
    }

    @Test
    void promptResponsesRestoreTheShortTimeout() {
        latencies.recordResponse(1, 4_000, 0);
        latencies.recordResponse(1, 0, 7_999);
        assertThat(latencies.getExpectedWaitMs(1)).isEqualTo(8_000);

        latencies.recordResponse(1, 0, 8_000);
        assertThat(latencies.getExpectedWaitMs(1)).isZero();
    }

    @Test
    void failedConnectionIsOverdueAtAnyLatencyUntilItsReportsEnd() {
        latencies.recordResponse(1, 4_000, 0);
        latencies.recordFailure(1, 100);

        assertThat(latencies.isOverdue(1, 599)).isTrue();
        assertThat(latencies.isOverdue(1, 600)).isFalse();
    }
}
