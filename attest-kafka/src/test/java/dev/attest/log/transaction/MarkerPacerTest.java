package dev.attest.log.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.TransactionWriter.Timings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MarkerPacerTest {
    private static final Timings COMMIT = new Timings(0, 0, 0, /* produceMs= */ 200, /* endTransactionMs= */ 100);
    private static final long REPLICATION_MS = 400;

    private final MarkerPacer pacer = new MarkerPacer();

    @Test
    void slowReplicationWithoutAQueueCausesNoPause() {
        assertThat(computePausesMs(20, 0)).containsOnly(0L);
    }

    @Test
    void pauseGrowsBeyondTheQueueDelayUpToItsLimit() {
        assertThat(computePausesMs(20, 60)).isSorted().last().matches(pauseMs -> pauseMs > 60);
        assertThat(computePausesMs(20, 1_000)).isSorted().endsWith(MarkerPacer.MAX_PAUSE_MS);
    }

    @Test
    void pausesEndSoonAfterAnOutage() {
        assertThat(computePausesMs(1, 30_000).get(0)).isBetween(1L, MarkerPacer.MAX_PAUSE_MS / 2);
        assertThat(computePausesMs(6, 0)).endsWith(0L);
    }

    @Test
    void marginVanishesWhileCommitsWaitForTheProducerAndThenReturns() {
        long idleDelayMs = pacer.computeBeginDelayMs(COMMIT, /* idleMs= */ 100);

        assertThat(Stream.generate(() -> pacer.computeBeginDelayMs(COMMIT, /* idleMs= */ 0))
                        .limit(5))
                .endsWith(COMMIT.produceMs());
        assertThat(pacer.computeBeginDelayMs(COMMIT, /* idleMs= */ 100))
                .isEqualTo(idleDelayMs)
                .isGreaterThan(COMMIT.produceMs());
    }

    private List<Long> computePausesMs(int commitCount, long queueDelayMs) {
        return Stream.generate(() -> pacer.computePauseMs(COMMIT, REPLICATION_MS + queueDelayMs))
                .limit(commitCount)
                .toList();
    }
}
