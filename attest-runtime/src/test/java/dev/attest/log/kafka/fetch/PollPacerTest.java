package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPacerTest {
    private final PollPacer pacer = new PollPacer(20, 1_000);

    @Test
    void onlyASmallResponseDelaysTheNextFetch() {
        assertThat(pacer.computeDelayMs(5_000, 1_000)).isZero();
        pacer.recordResponse(999, 0, 1_000);
        assertThat(pacer.computeDelayMs(0, 1_000)).isEqualTo(20);
        for (long fetchedBytes : new long[] {0, 1_000}) {
            pacer.recordResponse(fetchedBytes, 0, 1_000);
            assertThat(pacer.computeDelayMs(5_000, 1_000)).isZero();
        }
    }

    @Test
    void deferredFetchLeavesAnIntervalAndTheResponseTimeBeforeItsRecordsAreNeeded() {
        pacer.recordResponse(1, 7, 1_000);
        assertThat(pacer.computeDelayMs(1_090, 1_000)).isEqualTo(90 - 20 - 7);
        pacer.recordResponse(1, 7, 1_070);
        assertThat(pacer.computeDelayMs(1_090, 1_070)).isEqualTo(20 + 20);
    }

    @Test
    void delayIsBoundedForAnyDeadlineAndClock() {
        pacer.recordResponse(1, 0, 1_000);
        assertThat(pacer.computeDelayMs(60_000, 1_000)).isEqualTo(80);
        assertThat(pacer.computeDelayMs(0, 500)).isZero();
    }
}
