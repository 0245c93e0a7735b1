package dev.attest.commit;

import static dev.attest.commit.FakeThread.INTERVAL_MS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.commit.FakeThread.Seal;
import org.junit.jupiter.api.Test;

class CommitCycleTest {
    private final FakeThread thread = new FakeThread();
    private final CommitCycle cycle = thread.cycle;

    @Test
    void twoWritersInTurnHalveThePeriod() {
        thread.replicationMs = 60;
        thread.fetchLatencyMs = 40;
        thread.runSteps(10_000);
        assertThat(thread.runSteps(3_410)).hasSize(20).allSatisfy(seal -> {
            assertThat(seal.periodMs()).isBetween(161L, 180L);
            assertThat(seal).isEqualTo(new Seal(seal.periodMs(), 1, 1, false));
        });
    }

    @Test
    void writerWithQueuedMarkersLosesItsTurns() {
        runUntilDeferred();
        thread.lastWriter.markerQueueMs = 450;
        assertThat(thread.runSteps(2_000)).hasSize(20).containsOnly(new Seal(INTERVAL_MS, 1, 1, false));
    }

    @Test
    void markerQueuesLengthenThePeriodEvenlyUpToItsLimit() {
        runUntilDeferred();
        thread.writers.get(0).estimatedQueueDelayMs = 120;
        thread.writers.get(1).estimatedQueueDelayMs = 40;
        thread.runUntilSeal();
        assertThat(thread.runSteps(5_000)).isNotEmpty().allSatisfy(seal -> {
            assertThat(seal.periodMs() - 80 * CommitCycle.PERIOD_PER_QUEUE_DELAY)
                    .isBetween(0L, 5L);
            assertThat(seal).isEqualTo(new Seal(seal.periodMs(), 1, 1, false));
        });
        thread.writers.get(0).estimatedQueueDelayMs = 5_000;
        thread.runUntilSeal();
        assertThat(thread.runUntilSeal().periodMs() - CommitCycle.MAX_PACED_PERIOD_MS)
                .isBetween(0L, 5L);
        cycle.requestCommit();
        assertThat(thread.runUntilSeal().periodMs()).isLessThan(INTERVAL_MS);
    }

    @Test
    void saturatedQueuesGetOneTransactionOfTheSessionAtATime() {
        runUntilDeferred();
        for (FakeWriter writer : thread.writers) {
            writer.markerQueueMs = 900;
            writer.estimatedQueueDelayMs = 2 * CommitCycle.SATURATED_QUEUE_DELAY_MS;
        }
        thread.runSteps(3_000);
        assertThat(thread.runSteps(5_000)).isNotEmpty().allSatisfy(seal -> {
            assertThat(seal.periodMs()).isBetween(900L, 920L);
            assertThat(seal.inputAgeMs()).isEqualTo(1);
        });
    }

    @Test
    void commitsReturnToTheirIntervalWhenTheBrokersRecover() {
        thread.replicationMs = 60;
        thread.runSteps(10_000);
        thread.replicationMs = 2;
        thread.runSteps(300);
        assertThat(thread.runSteps(1_000)).hasSize(10).containsOnly(new Seal(INTERVAL_MS, 1, 1, false));
    }

    @Test
    void silentCoordinatorStopsNeitherFetchesNorSeals() {
        thread.runSteps(10_000);
        thread.isPreparationBlocked = true;
        assertThat(thread.runSteps(3_000)).hasSizeGreaterThanOrEqualTo(5).allSatisfy(seal -> {
            assertThat(seal.periodMs()).isLessThan(2 * INTERVAL_MS + CommitCycle.MAX_WRITER_WAIT_MS);
            assertThat(seal.fetchCount()).isEqualTo(1);
        });
    }

    @Test
    void inputIsProcessedAfterAnIdleStepThatStartedAfterTheResponse() {
        runUntilDeferred();
        assertThat(cycle.pollDeferredInput()).isFalse();
        assertThat(thread.fetchAtMs).isEqualTo(thread.nowMs);
        cycle.startStep();
        thread.fetch.complete(null);
        cycle.finishStep();
        assertThat(cycle.pollDeferredInput()).isFalse();
        cycle.startStep();
        cycle.recordProcessing();
        cycle.finishStep();
        assertThat(cycle.pollDeferredInput()).isFalse();
        cycle.startStep();
        cycle.finishStep();
        assertThat(cycle.pollDeferredInput()).isTrue();
        thread.runUntilSeal();
        assertThat(thread.runUntilSeal().fetchCount()).isZero();
    }

    @Test
    void waitForTheInputIsTracedAndDoesNotLengthenThePeriod() {
        runUntilDeferred();
        thread.processingMs = 8;
        thread.runUntilSeal();
        assertThat(thread.runSteps(2_000)).hasSize(20).containsOnly(new Seal(INTERVAL_MS, 9, 1, false));
        assertThat(thread.phasesMs)
                .containsEntry(CommitPhase.WAIT_FOR_FETCH, INTERVAL_MS)
                .containsEntry(CommitPhase.FETCH, 2L)
                .containsEntry(CommitPhase.PROCESS, 9L)
                .containsEntry(CommitPhase.WAIT_FOR_WRITER, 0L);
    }

    @Test
    void silentBrokerDelaysOneCommitByOneInterval() {
        runUntilDeferred();
        thread.fetchLatencyMs = 60_000;
        cycle.enlist(thread, 1);
        long fetchAtMs = thread.fetchAtMs;
        thread.runUntilSeal();
        assertThat(thread.nowMs - 1).isEqualTo(fetchAtMs + INTERVAL_MS);
        assertThat(thread.fetchAtMs).isEqualTo(fetchAtMs);
    }

    @Test
    void inputThatMissedItsCommitGetsAnEarlyOneButABacklogDoesNot() {
        runUntilDeferred();
        thread.runSteps(thread.fetchAtMs - thread.nowMs);
        thread.busyUntilMs = Long.MAX_VALUE;
        thread.processingMs = 1;
        thread.runUntilSeal();
        assertThat(thread.runUntilSeal().periodMs()).isLessThan(INTERVAL_MS / 2);
        assertThat(thread.runSteps(1_000)).isNotEmpty().allMatch(seal -> seal.periodMs() >= INTERVAL_MS);
    }

    @Test
    void acquisitionIsUrgentUntilItEndsOrTimesOut() {
        thread.isAcquiring = true;
        thread.runSteps(1_000);
        assertThat(cycle.computeUrgentMs()).isZero();
        cycle.expectTask(0);
        assertThat(cycle.computeUrgentMs()).isEqualTo(400);
        cycle.markCaughtUp(0, thread);
        assertThat(cycle.computeUrgentMs()).isZero();

        cycle.expectTask(1);
        thread.runSteps(400);
        assertThat(cycle.computeUrgentMs()).isZero();
    }

    @Test
    void busyThreadReturnsToPeriodicFetchesUntilItsLoadFalls() {
        runUntilDeferred();
        thread.processingMs = 30;
        thread.runSteps(2_000);
        assertThat(thread.runSteps(10_000)).isNotEmpty().allMatch(seal -> seal.fetchCount() == 0);
        thread.processingMs = 0;
        runUntilDeferred();
    }

    @Test
    void commitOfAFullBufferDoesNotPostponeTheFetch() {
        runUntilDeferred();
        long fetchAtMs = thread.fetchAtMs;
        while (thread.nowMs + 10 < fetchAtMs) {
            cycle.enlist(thread, 1 << 20);
            assertThat(thread.runSteps(10)).hasSize(1);
        }
        assertThat(thread.fetchAtMs).isEqualTo(fetchAtMs);
    }

    private void runUntilDeferred() {
        thread.runSteps(2_000);
        assertThat(thread.runUntilSeal().fetchCount()).isEqualTo(1);
    }
}
