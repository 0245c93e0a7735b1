package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Log;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommittedRecord;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class CommitterTest {
    private static final long INTERVAL_MS = 100;

    private record Seal(long periodMs, long inputAgeMs, int fetchCount, boolean usedPeriodicFetches) {}

    private final FakeThread thread = new FakeThread();

    @Test
    void slowBrokersGetOneFetchPerCommitWhenTheWriterIsReady() {
        thread.writerDelayMs = 300;
        thread.fetchLatencyMs = 40;
        thread.runSteps(10_000);
        assertThat(thread.runSteps(3_400)).hasSize(10).containsOnly(new Seal(341, 1, 1, false));
    }

    @Test
    void commitsReturnToTheirIntervalWhenTheBrokersRecover() {
        thread.writerDelayMs = 300;
        thread.runSteps(10_000);
        thread.writerDelayMs = 10;
        thread.runSteps(300);
        assertThat(thread.runSteps(1_000)).hasSize(10).containsOnly(new Seal(INTERVAL_MS, 1, 1, false));
    }

    @Test
    void silentCoordinatorStopsNeitherFetchesNorSeals() {
        thread.runSteps(10_000);
        thread.writerDelayMs = Long.MAX_VALUE;
        assertThat(thread.runSteps(3_000)).hasSizeGreaterThanOrEqualTo(5).allSatisfy(seal -> {
            assertThat(seal.periodMs()).isLessThan(2 * INTERVAL_MS + Committer.MAX_WRITER_WAIT_MS);
            assertThat(seal.fetchCount()).isEqualTo(1);
        });
    }

    @Test
    void acknowledgedBatchesOfALongTransactionAreProgress() {
        thread.hasShare = true;
        thread.runSteps(5_000);
        assertThat(thread.committer.getStalledSinceMs()).isLessThan(INTERVAL_MS);
        thread.acknowledgeBatch();
        thread.runSteps(5_000);
        assertThat(thread.committer.getStalledSinceMs()).isEqualTo(5_000);
    }

    @Test
    void acknowledgedBatchesOfARetryAreNoProgress() {
        thread.hasShare = true;
        thread.runSteps(1_000);
        thread.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.runSteps(1_000);
        assertThat(thread.commit).isNotDone();
        thread.acknowledgeBatch();
        thread.runSteps(1_000);
        assertThat(thread.committer.getStalledSinceMs()).isLessThan(INTERVAL_MS);
    }

    @Test
    void retryAfterALongAcquisitionStallsFromItsStart() {
        thread.hasShare = true;
        thread.runSteps(1_000);
        thread.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.isAcquiring = true;
        thread.runSteps(6_000);
        thread.runSteps(1);
        assertThat(thread.committer.getStalledSinceMs()).isEqualTo(Long.MAX_VALUE);
        thread.isAcquiring = false;
        thread.runSteps(1_000);
        thread.acknowledgeBatch();
        thread.runSteps(1_000);
        assertThat(thread.committer.getStalledSinceMs()).isBetween(7_000L, 7_000 + INTERVAL_MS);
    }

    @Test
    void stallNamesTheWaitAndThePreviousFailure() {
        thread.runSteps(1_000);
        assertThat(thread.committer.getStall(thread.nowMs)).isNull();
        thread.hasShare = true;
        thread.runSteps(1_000);
        thread.commit.completeExceptionally(new IllegalStateException("refused"));
        thread.runSteps(1_000);
        Stall stall = thread.committer.getStall(thread.nowMs);
        assertThat(stall.cause()).isEqualTo(Stall.Cause.COMMIT_PENDING);
        assertThat(stall.detail()).contains("writing to output-0", "refused");
        thread.isThrottled = true;
        assertThat(thread.committer.getStall(thread.nowMs).cause()).isEqualTo(Stall.Cause.THROTTLED);
    }

    /** A thread with one task, which steps only when it was scheduled or woken. Each fetch takes 1 ms to process. */
    private static final class FakeThread extends FakeHost implements TransactionWriter, Participant {
        private static final long PERIODIC_FETCH_INTERVAL_MS = 25;

        private final InputDeferral deferral = new InputDeferral(this, this, INTERVAL_MS);
        private final Log log = (Log) Proxy.newProxyInstance(
                Log.class.getClassLoader(),
                new Class<?>[] {Log.class},
                (proxy, openWriter, arguments) -> CompletableFuture.completedFuture(this));
        private final Committer committer = new Committer(
                log,
                new WorkerSettings("app", "", "", 1, 0, INTERVAL_MS, 1 << 20, 200, 1_000, 10_000, 0, 30_000),
                this,
                deferral,
                new SplittableRandom(1),
                new CommitListener() {});
        private final List<Seal> seals = new ArrayList<>();
        long writerDelayMs = 10;
        long fetchLatencyMs = 2;
        boolean hasShare;
        boolean isThrottled;
        boolean isAcquiring;
        CompletableFuture<long[]> commit;
        private long acknowledgedBatchCount;
        private CompletableFuture<?> preparation = CompletableFuture.completedFuture(null);
        private long responseMs;
        private long sealMs;
        private int fetchCount;
        private boolean usedPeriodicFetches;

        List<Seal> runSteps(long durationMs) {
            seals.clear();
            wake();
            for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
                if (nowMs - sealMs >= writerDelayMs) {
                    preparation.complete(null);
                }
                boolean hasInput = !isAcquiring && committer.getReadySession() != null && receiveInput();
                if (hasInput || nowMs >= nextStepMs) {
                    nextStepMs = Long.MAX_VALUE;
                    deferral.startStep();
                    if (hasInput) {
                        responseMs = nowMs;
                        deferral.recordProcessing();
                        committer.enlist(this, 1);
                        scheduleStep(0);
                    }
                    deferral.finishStep();
                    if (committer.poll()) {
                        scheduleStep(0);
                    }
                }
            }
            return seals;
        }

        private boolean receiveInput() {
            if (nowMs >= fetchAtMs + fetchLatencyMs && fetch.complete(null)) {
                fetchCount++;
                return true;
            }
            boolean isDue = fetch.isDone() && nowMs >= responseMs + PERIODIC_FETCH_INTERVAL_MS;
            usedPeriodicFetches |= isDue;
            return isDue;
        }

        @Override
        public Share seal() {
            seals.add(new Seal(nowMs - sealMs, nowMs - responseMs, fetchCount, usedPeriodicFetches));
            sealMs = nowMs;
            fetchCount = 0;
            usedPeriodicFetches = false;
            return hasShare ? new Share(List.of(), null, List.of()) : null;
        }

        @Override
        public CompletableFuture<?> prepareCommit() {
            preparation = nowMs - sealMs >= writerDelayMs
                    ? CompletableFuture.completedFuture(null)
                    : new CompletableFuture<>();
            return preparation;
        }

        @Override
        public CompletableFuture<long[]> commit(
                Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> parts) {
            commit = new CompletableFuture<>();
            return commit;
        }

        @Override
        public long getAcknowledgedBatchCount() {
            return acknowledgedBatchCount;
        }

        @Override
        public String getWaitReason() {
            return "writing to output-0";
        }

        @Override
        public boolean isThrottled() {
            return isThrottled;
        }

        void acknowledgeBatch() {
            acknowledgedBatchCount++;
            wake();
        }

        @Override
        public void onCommitted(CommittedRecord record) {
            throw new UnsupportedOperationException();
        }
    }
}
