package dev.attest.commit;

import static dev.attest.commit.FakeThread.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Stall;
import org.junit.jupiter.api.Test;

class CommitterTest {
    private final FakeThread thread = new FakeThread();

    @Test
    void acknowledgedBatchesOfALongTransactionAreProgress() {
        thread.replicationMs = 60_000;
        thread.runSteps(5_000);
        assertThat(thread.cycle.getStalledSinceMs()).isLessThan(INTERVAL_MS);
        thread.lastWriter.acknowledgedBatchCount++;
        thread.runSteps(5_000);
        assertThat(thread.cycle.getStalledSinceMs()).isEqualTo(5_000);
    }

    @Test
    void acknowledgedBatchesOfARetryAreNoProgress() {
        thread.replicationMs = 60_000;
        thread.runSteps(1_000);
        thread.lastWriter.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.runSteps(1_000);
        assertThat(thread.lastWriter.commit).isNotDone();
        thread.lastWriter.acknowledgedBatchCount++;
        thread.runSteps(1_000);
        assertThat(thread.cycle.getStalledSinceMs()).isLessThan(INTERVAL_MS);
    }

    @Test
    void retryAfterALongAcquisitionStallsFromItsStart() {
        thread.replicationMs = 60_000;
        thread.runSteps(1_000);
        thread.lastWriter.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.isAcquiring = true;
        thread.runSteps(6_000);
        thread.runSteps(1);
        assertThat(thread.cycle.getStalledSinceMs()).isEqualTo(Long.MAX_VALUE);
        thread.isAcquiring = false;
        thread.runSteps(1_000);
        thread.lastWriter.acknowledgedBatchCount++;
        thread.runSteps(1_000);
        assertThat(thread.cycle.getStalledSinceMs()).isBetween(7_000L, 7_000 + INTERVAL_MS);
    }

    @Test
    void stallNamesTheWaitAndThePreviousFailure() {
        thread.runSteps(1_000);
        assertThat(thread.cycle.getStall(thread.nowMs)).isNull();
        thread.replicationMs = 60_000;
        thread.runSteps(1_000);
        thread.lastWriter.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.runSteps(1_000);
        Stall stall = thread.cycle.getStall(thread.nowMs);
        assertThat(stall.cause()).isEqualTo(Stall.Cause.COMMIT_PENDING);
        assertThat(stall.detail()).contains("writing to output-0", "refused");
        thread.lastWriter.isThrottled = true;
        assertThat(thread.cycle.getStall(thread.nowMs).cause()).isEqualTo(Stall.Cause.THROTTLED);
    }
}
