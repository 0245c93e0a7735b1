package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class InputDeferralTest {
    private static final long INTERVAL_MS = 100;

    private final FakeHost host = new FakeHost();
    private final InputDeferral deferral = new InputDeferral(host, host, INTERVAL_MS);
    private long nextCommitMs;

    @Test
    void commitWaitsForAnIdleStepThatStartedAfterTheResponse() {
        host.nowMs = commitUntilDeferred();
        deferral.startStep();
        host.fetch.complete(null);
        deferral.finishStep();
        assertThat(deferral.pollInput()).isFalse();

        runStep(30);
        assertThat(deferral.pollInput()).isFalse();

        runStep(0);
        assertThat(deferral.pollInput()).isTrue();
    }

    @Test
    void waitForTheInputDoesNotLengthenThePeriod() {
        long firstFetchMs = commitUntilDeferred();
        for (int count = 1; count <= 20; count++) {
            assertThat(runInterval(8)).isTrue();
            assertThat(host.fetchAtMs).isEqualTo(firstFetchMs + count * INTERVAL_MS);
        }
    }

    @Test
    void silentBrokerDelaysOneCommitByOneInterval() {
        host.nowMs = commitUntilDeferred() + INTERVAL_MS - 1;
        runStep(0);
        assertThat(deferral.pollInput()).isFalse();

        host.nowMs++;
        assertThat(deferral.pollInput()).isTrue();
        assertThat(commit()).isFalse();
    }

    @Test
    void busyThreadReturnsToPeriodicFetchesUntilItsLoadFalls() {
        commitUntilDeferred();
        runInterval(30);
        for (int count = 0; count < 100; count++) {
            assertThat(runInterval(30)).isFalse();
        }
        commitUntilDeferred();
    }

    @Test
    void suspensionFetchesAtOnceAndCoversTheNextCommit() {
        host.nowMs = commitUntilDeferred() - 60;
        deferral.suspend();
        assertThat(host.fetchAtMs).isEqualTo(host.nowMs);
        runStep(0);
        assertThat(deferral.pollInput()).isFalse();

        host.fetch.complete(null);
        runStep(0);
        assertThat(deferral.pollInput()).isTrue();
        assertThat(commit()).isFalse();
    }

    @Test
    void commitOfAFullBufferDoesNotPostponeTheFetch() {
        long fetchAtMs = commitUntilDeferred();
        for (host.nowMs += 10; host.nowMs < fetchAtMs; host.nowMs += 10) {
            commit();
        }
        assertThat(host.fetchAtMs).isEqualTo(fetchAtMs);
    }

    /** Returns the time of the deferred fetch. */
    private long commitUntilDeferred() {
        for (int count = 0; !runInterval(1); count++) {
            assertThat(count).isLessThan(20);
        }
        return host.fetchAtMs;
    }

    /** Returns whether the next interval's input is deferred. */
    private boolean runInterval(long processingMs) {
        host.nowMs = nextCommitMs;
        host.fetch.complete(null);
        runStep(processingMs);
        runStep(0);
        assertThat(deferral.pollInput()).isTrue();
        return commit();
    }

    private boolean commit() {
        nextCommitMs = deferral.scheduleNextCommit();
        return host.fetchAtMs == nextCommitMs;
    }

    private void runStep(long processingMs) {
        deferral.startStep();
        if (processingMs > 0) {
            deferral.recordProcessing();
            host.nowMs += processingMs;
        }
        deferral.finishStep();
    }
}
