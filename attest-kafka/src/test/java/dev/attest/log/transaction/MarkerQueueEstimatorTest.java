package dev.attest.log.transaction;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.TransactionWriter.Timings;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class MarkerQueueEstimatorTest {
    private static final Timings COMMIT = new Timings(0, 0, 0, /* produceMs= */ 200, /* endTransactionMs= */ 100);
    private static final long REPLICATION_MS = 400;

    private final MarkerQueueEstimator estimator = new MarkerQueueEstimator();

    @Test
    void slowReplicationIsNoQueue() {
        assertThat(computeEstimatesMs(20, 0)).allMatch(delayMs -> delayMs <= 0);
    }

    @Test
    void estimateApproachesTheQueueDelayUpToItsLimit() {
        assertThat(computeEstimatesMs(30, 100)).isSorted().last().matches(delayMs -> delayMs > 75 && delayMs <= 100);
        assertThat(computeEstimatesMs(60, 1_000)).isSorted().endsWith(MarkerQueueEstimator.MAX_SAMPLE_MS);
    }

    @Test
    void estimateVanishesSoonAfterAnOutage() {
        assertThat(computeEstimatesMs(1, 30_000).get(0)).isBetween(1L, MarkerQueueEstimator.MAX_SAMPLE_MS / 4);
        assertThat(computeEstimatesMs(9, 0)).last().matches(delayMs -> delayMs <= 0);
    }

    @Test
    void estimateVanishesWhileTheMarkersAreNotObserved() {
        computeEstimatesMs(20, 200);
        for (int count = 0; count < 50; count++) {
            estimator.recordUnobservedCommit();
        }
        assertThat(estimator.getQueueDelayMs()).isZero();
    }

    @Test
    void marginVanishesWhileCommitsWaitForTheProducerAndThenReturns() {
        long idleDelayMs = estimator.computeBeginDelayMs(COMMIT, /* idleMs= */ 100);

        assertThat(Stream.generate(() -> estimator.computeBeginDelayMs(COMMIT, /* idleMs= */ 0))
                        .limit(5))
                .endsWith(COMMIT.produceMs());
        assertThat(estimator.computeBeginDelayMs(COMMIT, /* idleMs= */ 100))
                .isEqualTo(idleDelayMs)
                .isGreaterThan(COMMIT.produceMs());
    }

    private List<Long> computeEstimatesMs(int commitCount, long queueDelayMs) {
        return Stream.generate(() -> {
                    estimator.recordBegin(COMMIT, REPLICATION_MS + queueDelayMs);
                    return estimator.getQueueDelayMs();
                })
                .limit(commitCount)
                .toList();
    }
}
