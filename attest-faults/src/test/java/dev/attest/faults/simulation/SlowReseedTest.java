package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.junit.jupiter.api.Test;

/** A reseed whose transaction stays open for minutes, as that of a large task does on a slow link. */
class SlowReseedTest extends RecoveryTestBase {
    @Test
    void reseedCanUseARaisedTransactionTimeout() {
        requireReseed(900_000, 180_000);
    }

    @Test
    void reseedOutlastsTheDefaultTransactionTimeout() {
        requireReseed(60_000, 90_000);
    }

    @Test
    @KnownBug("reseed with a transaction of 1000000 ms")
    void reseedOutlastsTheBrokersLongestTransaction() {
        requireReseed(900_000, 1_000_000);
    }

    private void requireReseed(long transactionTimeoutMs, long durationMs) {
        deleteChangelogRecords();
        environment.cluster().setTransactionTimeoutMs(transactionTimeoutMs);
        // The test holds the transaction open by delaying one request.
        environment.cluster().setDeliveryTimeoutMs(2 * durationMs);
        long endMs = scheduler.getMonotonicMs() + durationMs;
        delayNextCommit(durationMs);

        assertThatCode(() -> runAction(RecoveryTestBase::reseedTask))
                .as("reseed with a transaction of %d ms", durationMs)
                .doesNotThrowAnyException();

        assertThat(scheduler.getMonotonicMs()).isGreaterThanOrEqualTo(endMs);
        runAction(RecoveryTestBase::resumeTask);
        assertThat(countResultsOfOneMoreInput()).isEqualTo(1);
    }

    private void delayNextCommit(long delayMs) {
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        if (changelog.getLastStableOffset() == changelog.getOffsets().end()) {
            // A transaction can open and commit between two polls.
            changelog.addWaiter(() -> delayNextCommit(delayMs));
            return;
        }
        var transactionLog = environment.cluster().getTransactionLog();
        transactionLog.pauseFollower();
        scheduler.schedule(delayMs, () -> transactionLog.resumeFollower(/* isElected= */ false));
    }
}
