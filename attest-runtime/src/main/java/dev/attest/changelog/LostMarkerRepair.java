package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Writes a commit marker again that one output partition has lost. It requires that the coordinator has completed the
 * transaction, and that a changelog has committed it. The task never waits for these requests.
 */
public final class LostMarkerRepair {
    private static final Logger LOGGER = LoggerFactory.getLogger(LostMarkerRepair.class);

    private record Sample(long stableOffset, Optional<BatchHeader> hangingBatch) {}

    private final ChangelogAccess changelog;
    private final TopicPartition output;
    private final Supplier<List<Integer>> writingTasks;
    private final Scheduling scheduling;
    private final long intervalMs;
    private @Nullable CompletableFuture<Sample> sample;
    private @Nullable CommitMarkerLookup lookup;
    private @Nullable CompletableFuture<Void> write;
    private boolean isRepairing;
    private long stableOffset = -1;
    private long nextRoundMs;

    /** {@code writingTasks} returns the tasks that can write to {@code output}. */
    public LostMarkerRepair(
            ChangelogAccess changelog, TopicPartition output, Supplier<List<Integer>> writingTasks, long intervalMs) {
        this.changelog = changelog;
        this.output = output;
        this.writingTasks = writingTasks;
        this.intervalMs = intervalMs;
        scheduling = changelog.scheduling();
        scheduleRound();
    }

    /** All tasks of a worker start their rounds at the same time, so that they share the requests. */
    private void scheduleRound() {
        nextRoundMs = Clock.computeNextTickMs(scheduling.getNowMs(), intervalMs);
    }

    /** Advances the current round, or starts one that is due. The next round repeats a failed one. */
    public void advanceRound() {
        if (sample == null && !isRepairing && scheduling.getNowMs() >= nextRoundMs) {
            scheduleRound();
            sample = scheduling.watch(requestSample(stableOffset));
        }
        if (sample != null && sample.isDone()) {
            if (!sample.isCompletedExceptionally()) {
                stableOffset = sample.join().stableOffset();
                sample.join().hangingBatch().ifPresent(this::startRepair);
            }
            sample = null;
        }
        if (isRepairing && lookup != null && lookup.poll()) {
            isRepairing = !pollWrite(lookup);
        }
    }

    /** Asks the coordinators only if the stable offset is still {@code previousOffset}. */
    private CompletableFuture<Sample> requestSample(long previousOffset) {
        return changelog
                .log()
                .getStableOffset(output)
                .thenCompose(offset -> offset == previousOffset
                        ? LostMarkerCheck.findHangingBatch(changelog.log(), output, offset)
                                .thenApply(batch -> new Sample(offset, batch))
                        : CompletableFuture.completedFuture(new Sample(offset, Optional.empty())));
    }

    private void startRepair(BatchHeader batch) {
        isRepairing = true;
        if (lookup == null || !lookup.getTransaction().equals(batch.getTransactionId())) {
            lookup = new CommitMarkerLookup(changelog, batch.getTransactionId(), writingTasks.get());
        }
    }

    /** Returns whether the round has ended. */
    private boolean pollWrite(CommitMarkerLookup ended) {
        String failure = "the end of the changelog does not have its commit";
        if (ended.isCommitted()) {
            if (write == null) {
                write = scheduling.watch(changelog.log().writeCommitMarker(output, ended.getTransaction()));
            }
            if (!write.isDone()) {
                return false;
            }
            failure = Scheduling.describeFailure(write);
            write = null;
        }
        if (failure == null) {
            LOGGER.warn(
                    "Wrote the commit marker that {} had lost, for the transaction at offset {}", output, stableOffset);
        } else {
            LOGGER.error(
                    "{} has no marker for the completed transaction at offset {}, and blocks read_committed readers. Aborting it can lose results. Cannot write its commit marker: {}",
                    output,
                    stableOffset,
                    failure);
        }
        return true;
    }
}
