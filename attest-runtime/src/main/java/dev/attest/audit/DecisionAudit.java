package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * An election can lose the decision of a confirmed commit, and the next coordinator then aborts it in the partitions that
 * have no marker yet. So a last stable offset above a transaction proves its commit only if no coordinator was elected
 * from before that transaction until after the offset was read ({@code models/decision.pml}).
 *
 * @param electionCount a {@link PartitionMonitor#getElectionCount} from before every unaudited transaction
 */
record DecisionAudit(TaskHistory history, PartitionMonitor monitor, long electionCount, LateMarkerWait lateMarkerWait) {
    /** Gives false only if the last stable offsets that were read before the call prove commits. */
    CompletableFuture<Boolean> mayHaveLostDecision() {
        return electionCount < 0
                ? completedFuture(true)
                : history.reader
                        .waitForAttempt(monitor.fetchElectionCount())
                        .thenApply(current -> !current.equals(Optional.of(electionCount)));
    }

    /** Fails with a {@link LogDamageException} if the changelog has aborted a commit from {@code startOffset} on that {@code last} needs. */
    CompletableFuture<Void> checkChangelog(long startOffset, @Nullable CommitPoint last) {
        if (last == null || startOffset > last.offset()) {
            return completedFuture(null);
        }
        long firstOffset = Math.max(
                startOffset, SnapshotCatalog.findRetainedStart(last.header()).offset());
        return lateMarkerWait
                .repeatLookup(
                        history.reader.getNowMs(),
                        minRequestMs -> history.reader.sendRequest(
                                "find the last stable offset of " + history.changelog,
                                log -> log.getReportedStableOffset(history.changelog)),
                        stable -> stable < history.endOffset)
                .thenCompose(stable -> stable < history.endOffset ? completedFuture(true) : mayHaveLostDecision())
                .thenCompose(isSuspect -> !isSuspect
                        ? completedFuture(null)
                        : history.readTransactions(firstOffset)
                                .thenApply(ArrayDeque::new)
                                .thenCompose(remaining -> history.reader.repeatWhile(() -> remaining.isEmpty()
                                        ? completedFuture(false)
                                        : checkTransaction(remaining.removeLast(), last)
                                                .thenApply(done -> true))));
    }

    private CompletableFuture<Void> checkTransaction(LoggedTransaction transaction, CommitPoint last) {
        if (!transaction.hasCommitRecord()) {
            return completedFuture(null);
        }
        return history.waitForMarker(transaction).thenCompose(trace -> {
            if (trace.isOpen()) {
                throw new HangingTransaction(history.changelog, transaction.getFirstOffset(), transaction.id)
                        .createException(history.changelog);
            }
            boolean isLast = trace.batches().stream()
                    .anyMatch(batch -> batch.baseOffset() <= last.offset() && last.offset() <= batch.lastOffset());
            return history.findDescendant(transaction).thenAccept(descendant -> {
                if (descendant.isPresent() || (isLast && trace.isAborted())) {
                    throw new LogDamageException(
                            isLast ? new HaltCause.LostCommits() : new HaltCause.BrokenChain(),
                            history.changelog + " has aborted the confirmed commit at offset "
                                    + transaction.getFirstOffset()
                                    + ", because Kafka has lost its decision. The task has reached "
                                    + ChainCheck.describe(last));
                }
            });
        });
    }
}
