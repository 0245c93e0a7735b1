package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.control.OutputOffsets;
import dev.attest.log.BatchHeader;
import dev.attest.log.OutputIndex;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds a task's torn transaction after a barrier. A task starts a transaction only once the previous one is known to be
 * whole, and a repair repeats all that is missing. So only the last transaction that has committed anywhere can need one
 * ({@code models/tear.pml}).
 */
public final class TearCheck {
    private final TaskHistory history;
    private final OutputTopics outputs;

    /** The findings for transactions whose first markers do not disagree, from the last one on. */
    private final List<Tear> otherFindings = new ArrayList<>();

    private @Nullable Tear tear;

    private TearCheck(TaskHistory history, OutputTopics outputs) {
        this.history = history;
        this.outputs = outputs;
    }

    /** {@code startOffset} is that of the last commit, or 0. A transaction without an index is looked up in {@code outputs}. */
    public static CompletableFuture<Optional<Tear>> findTear(
            TaskHistory history, long startOffset, OutputTopics outputs) {
        TearCheck check = new TearCheck(history, outputs);
        return history.readTransactions(startOffset)
                .thenApply(ArrayDeque::new)
                .thenCompose(remaining -> history.reader.repeatWhile(() ->
                        remaining.isEmpty() ? completedFuture(false) : check.checkTransaction(remaining.removeLast())))
                // The repair of a conflict alone commits no record, and would hide the tear of an earlier transaction.
                .thenApply(done -> Stream.concat(Stream.ofNullable(check.tear), check.otherFindings.stream())
                        .reduce(Tear::addLosses));
    }

    /** Gives whether an earlier transaction can need a repair. */
    private CompletableFuture<Boolean> checkTransaction(LoggedTransaction transaction) {
        return history.waitForMarker(transaction).thenCompose(trace -> {
            BatchHeader marker = trace.marker();
            OutputIndex index = transaction.getLastIndex();
            if (marker == null
                    || (index == null && !isUnindexedCommit(transaction, trace) && !hasLostIndex(transaction, trace))) {
                return completedFuture(!trace.isCommitted());
            }
            boolean hasConflict = history.hasOppositeMarker(marker);
            // A coordinator that was elected before the transaction began writes markers only for a replicated
            // decision.
            // A worker's repair of a skipped marker does not raise the producer epoch, and repeats an old coordinator
            // epoch.
            boolean isSuspect = hasConflict
                    || index == null
                    || marker.coordinatorEpoch() != index.coordinatorEpoch()
                    || marker.producerEpoch() != transaction.id.producerEpoch() + 1;
            if (!isSuspect) {
                return completedFuture(!trace.isCommitted());
            }
            MarkerComparison comparison = new MarkerComparison(history, transaction, trace);
            return comparison.compareMarkers(outputs).thenApply(done -> {
                tear = comparison.findTear();
                if (tear == null) {
                    comparison.findUnknownOutcome(hasConflict).ifPresent(otherFindings::add);
                }
                return tear == null && !trace.isCommitted();
            });
        });
    }

    /** If the changelog has aborted such a transaction, its committed results are orphans, which have their own searches. */
    private static boolean hasLostIndex(LoggedTransaction transaction, Trace trace) {
        return transaction.lacksIndex() && trace.isCommitted();
    }

    /** The writer of an output header requests no commit before its index is acknowledged. */
    private boolean isUnindexedCommit(LoggedTransaction transaction, Trace trace) {
        return !outputs.exclusive().isEmpty()
                && transaction.predatesCheckpoints()
                && (trace.isCommitted() || transaction.getOutputOffsets().equals(OutputOffsets.EMPTY));
    }
}
