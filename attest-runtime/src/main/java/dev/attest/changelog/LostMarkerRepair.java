package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.LogException;
import dev.attest.log.TransactionId;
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
 * transaction, that a changelog has committed it, and that the partition has all records that its output index counts.
 * The task never waits for these requests.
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
            lookup = new CommitMarkerLookup(changelog, batch.getTransactionId(), output, writingTasks.get());
        }
    }

    /** Returns whether the round has ended. */
    private boolean pollWrite(CommitMarkerLookup ended) {
        String failure;
        if (!ended.isCommitted()) {
            failure = "the end of the changelog does not have its commit";
        } else if (ended.getRecordCount().isEmpty()) {
            failure = "no output index proves that the partition has all of its records";
        } else {
            if (write == null) {
                write = scheduling.watch(writeMarkerIfComplete(
                        ended.getTransaction(), ended.getRecordCount().getAsLong()));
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

    private CompletableFuture<Void> writeMarkerIfComplete(TransactionId transaction, long expectedCount) {
        return countMissingRecords(transaction, stableOffset, expectedCount)
                .thenCompose(missingCount -> missingCount == 0
                        ? changelog.log().writeCommitMarker(output, transaction)
                        : CompletableFuture.failedFuture(new LogException(
                                "the partition has lost " + missingCount + " of its " + expectedCount + " records",
                                null)));
    }

    /** Returns {@code expectedCount} minus the number of records of {@code transaction} from {@code offset} on. */
    private CompletableFuture<Long> countMissingRecords(TransactionId transaction, long offset, long expectedCount) {
        return changelog.log().readBatches(output, offset).thenCompose(page -> {
            long missingCount = expectedCount
                    - page.batches().stream()
                            .filter(batch -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                                    && batch.getTransactionId().equals(transaction))
                            .mapToLong(batch -> batch.lastOffset() - batch.baseOffset() + 1)
                            .sum();
            return missingCount <= 0 || page.nextOffset() >= page.highWatermark()
                    ? CompletableFuture.completedFuture(missingCount)
                    : countMissingRecords(transaction, page.nextOffset(), missingCount);
        });
    }
}
