package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PollPacerTest {
    private final PollPacer pacer = new PollPacer(20, 1_000);

    @Test
    void onlyASmallResponseDelaysTheNextFetch() {
        assertThat(pacer.computeDelayMs(1_000)).isZero();
        pacer.recordResponse(999, 1_000);
        assertThat(pacer.computeDelayMs(1_003)).isEqualTo(17);
        for (long fetchedBytes : new long[] {0, 1_000}) {
            pacer.recordResponse(fetchedBytes, 1_000);
            assertThat(pacer.computeDelayMs(1_003)).isZero();
        }
    }

    @Test
    void shorterIntervalEndsALongDelay() {
        pacer.setIntervalMs(100);
        pacer.recordResponse(1, 1_000);
        assertThat(pacer.computeDelayMs(1_030)).isEqualTo(70);

        pacer.setIntervalMs(20);
        assertThat(pacer.computeDelayMs(1_030)).isZero();
    }

    @Test
    void clockThatIsSetBackEndsTheDelay() {
        pacer.recordResponse(1, 1_000);
        assertThat(pacer.computeDelayMs(500)).isZero();
    }
}
