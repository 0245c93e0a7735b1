package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Compares a task's transactions with one output partition, from the last one back to one that precedes the election.
 * Only the identity, the record count and the first marker of its batches prove that a transaction is present.
 */
final class LossSearch {
    private static final Logger LOGGER = LoggerFactory.getLogger(LossSearch.class);
    private static final long MARKER_TIMEOUT_MS = 10_000;

    /** Without a checkpoint, this many offsets count as unaudited. That is over three rounds of a task at 40,000 results/s. */
    private static final long MAX_UNANCHORED_DISTANCE = 1 << 22;

    /** The first batch of a transaction without an index, and the coordinator epoch of its producer's previous commit marker, or 0. */
    private record Suspect(BatchHeader batch, int coordinatorEpoch) {
        /** An abort follows a confirmed commit only after an election of the partition's leader or of the coordinator. */
        boolean mayBeLost(Trace trace, Span span) {
            BatchHeader marker = trace.marker();
            return !trace.isCommitted()
                    && (marker == null
                            || marker.baseOffset() >= span.epochEnd()
                            || marker.coordinatorEpoch() != coordinatorEpoch);
        }
    }

    /**
     * The transactions from the changelog offset {@code changelogStart} up to {@code changelogEnd}.
     *
     * @param endOffset above their records. If they are audited, also above their markers
     * @param epochEnd where the partition ends the leader epoch that had them, or {@link Long#MAX_VALUE}
     */
    record Span(long changelogStart, long changelogEnd, long endOffset, long epochEnd, boolean isAudited) {}

    private final TaskHistory history;
    private final TopicPartition partition;
    private final UUID topicId;
    private final Map<Long, BatchIndex> outputsByProducerId = new HashMap<>();
    private final long logStart;
    private final long auditedOffset;
    private final boolean requiresProof;
    private final boolean restoresMarkers;

    /** Torn transactions whose records in this partition a repair has repeated. */
    private final Set<TransactionId> superseded = new HashSet<>();

    /** For a transaction that the changelog has aborted, the offset of its repair or of a later commit that includes its input. */
    private final Map<TransactionId, Long> repairOffsets = new HashMap<>();

    /** Torn transactions that a repair has completed without repeating their records in this partition. */
    private final Set<TransactionId> completed = new HashSet<>();

    /**
     * By producer ID, the coordinator epoch of its earliest intact transaction's marker. Within a span, its earlier transactions
     * precede that one, and so do their markers. These are commit markers if that coordinator had begun them.
     */
    private final Map<Long, Integer> intactProducers = new HashMap<>();

    private long position;
    private long stopOffset;
    private long lossStart = Long.MAX_VALUE;
    private long lossEnd = -1;
    private long outputOffset = Long.MAX_VALUE;
    private long foundEndOffset;
    private boolean isProven;

    /** Whether the earliest lost transaction only repeats the results of earlier commits. */
    private boolean lacksLostCommit;

    /** Whether the earliest compared transaction is lost, and no checkpoint covers its predecessors. */
    private boolean isLossUnbounded;

    /** Unless {@code requiresProof}, no checkpoint says which topics and elections concern the transactions, so only a contradiction after an election counts. {@code auditedOffset} is at or below every unaudited result, or -1. */
    LossSearch(
            TaskHistory history,
            TopicPartition partition,
            UUID topicId,
            long logStart,
            long auditedOffset,
            boolean requiresProof,
            boolean restoresMarkers) {
        this.restoresMarkers = restoresMarkers;
        this.history = history;
        this.partition = partition;
        this.topicId = topicId;
        this.logStart = logStart;
        this.auditedOffset = auditedOffset;
        this.requiresProof = requiresProof;
    }

    /** {@code spans} are in changelog order. It restores the lost marker of a transaction that has all its records. */
    CompletableFuture<Optional<LostResults>> findLoss(List<Span> spans) {
        Deque<Span> remaining = new ArrayDeque<>(spans);
        return history.reader
                .repeatWhile(() -> remaining.isEmpty()
                        ? completedFuture(false)
                        : checkSpan(remaining.removeLast()).thenApply(done -> true))
                .thenCompose(done -> lossEnd < 0
                        ? completedFuture(Optional.empty())
                        : history.findProgress(lossStart)
                                .thenCombine(
                                        history.findProgress(lossEnd),
                                        (start, end) -> Optional.of(new LostResults(
                                                partition, outputOffset, lossStart, start, end, isProven))));
    }

    /** Returns an offset above each committed record that {@link #findLoss} has read. */
    long getFoundEndOffset() {
        return foundEndOffset;
    }

    private CompletableFuture<Void> checkSpan(Span span) {
        intactProducers.clear();
        position = span.changelogEnd();
        stopOffset = span.changelogStart();
        return history.reader.repeatWhile(() -> position <= stopOffset && !needsPredecessor()
                ? completedFuture(false)
                : history.findPrevious(position).thenCompose(previous -> {
                    if (previous.isEmpty()) {
                        boolean lacksAuditedResults = span.isAudited() && intactProducers.isEmpty();
                        // A deleted predecessor only widens the loss of its successor, and proves nothing.
                        if (needsPredecessor() || lacksAuditedResults) {
                            addLoss(
                                    0,
                                    lossEnd < 0 ? history.endOffset : lossEnd,
                                    span.epochEnd(),
                                    /* isContradicted= */ lacksAuditedResults && !isLossUnbounded);
                        }
                        return checkDeletedTransactions(span).thenApply(done -> false);
                    }
                    position = previous.get().getFirstOffset();
                    return position < stopOffset && !needsPredecessor()
                            ? completedFuture(false)
                            : history.waitForMarker(previous.get())
                                    .thenCompose(trace -> history.findDescendant(previous.get())
                                            .thenCompose(descendant -> {
                                                descendant.ifPresent(commit ->
                                                        repairOffsets.put(previous.get().id, commit.getFirstOffset()));
                                                return checkTransaction(previous.get(), trace, span);
                                            }))
                                    .thenApply(done -> true);
                }));
    }

    /** Without their indexes, nothing shows that the unaudited transactions of {@code span} have survived an election, or that an aborted one is not theirs. */
    private CompletableFuture<Void> checkDeletedTransactions(Span span) {
        return span.isAudited()
                ? completedFuture(null)
                : history.hasUnauditedGap(span.changelogStart())
                        .thenCompose(isUnaudited -> !isUnaudited
                                ? completedFuture(Optional.<Long>empty())
                                : span.endOffset() > span.epochEnd()
                                        ? completedFuture(Optional.of(span.epochEnd()))
                                        : history.reader
                                                .findEndOffset(partition)
                                                .thenCompose(end ->
                                                        findUncommittedOffset(span, Math.min(end, span.endOffset()))))
                        .thenAccept(offset -> offset.ifPresent(
                                found -> addLoss(0, history.endOffset, found, /* isContradicted= */ false)));
    }

    /** Gives the offset of a transaction among the unaudited results of {@code span} that can have lost its commit marker or its decision. */
    private CompletableFuture<Optional<Long>> findUncommittedOffset(Span span, long endOffset) {
        Deque<Suspect> suspects = new ArrayDeque<>();
        Map<Long, Integer> coordinatorEpochs = new HashMap<>();
        long startOffset = Math.max(logStart, auditedOffset >= 0 ? auditedOffset : endOffset - MAX_UNANCHORED_DISTANCE);
        return OrphanResultSearch.scanTransactions(
                        history.reader,
                        partition,
                        new OffsetRange(Math.min(startOffset, endOffset), endOffset),
                        (page, batch) -> {},
                        trace -> {
                            BatchHeader first = trace.batches().get(0);
                            Suspect suspect = new Suspect(first, coordinatorEpochs.getOrDefault(first.producerId(), 0));
                            if (suspect.mayBeLost(trace, span)) {
                                suspects.add(suspect);
                            }
                            if (trace.isCommitted()) {
                                coordinatorEpochs.put(
                                        first.producerId(),
                                        Objects.requireNonNull(trace.marker()).coordinatorEpoch());
                            }
                        })
                // The marker can follow the range.
                .thenCompose(done -> history.reader.repeatWhile(() -> {
                    Suspect suspect = suspects.peekFirst();
                    return suspect == null
                            ? completedFuture(false)
                            : new BatchIndex(
                                            history.reader,
                                            partition,
                                            suspect.batch().producerId())
                                    .waitForMarker(
                                            suspect.batch().getTransactionId(),
                                            suspect.batch().baseOffset(),
                                            history.reader.getNowMs() + MARKER_TIMEOUT_MS)
                                    .thenApply(trace -> !suspect.mayBeLost(trace, span) && suspects.remove(suspect));
                }))
                .thenApply(done -> suspects.stream()
                        .findFirst()
                        .map(suspect -> suspect.batch().baseOffset()));
    }

    private boolean needsPredecessor() {
        return lacksLostCommit || isLossUnbounded;
    }

    private CompletableFuture<Void> checkTransaction(LoggedTransaction transaction, Trace changelogTrace, Span span) {
        OutputIndex.Range range = transaction.getRanges().get(partition);
        if (span.isAudited() && changelogTrace.isCommitted() && coversLostOffsets(transaction, span)) {
            addLoss(position, position + 1, span.epochEnd(), /* isContradicted= */ false);
            isLossUnbounded = true;
        }
        if (superseded.contains(transaction.id)) {
            if (lacksLostCommit && transaction.hasCommitRecord()) {
                lossStart = position;
                lacksLostCommit = false;
            }
        } else if (changelogTrace.isCommitted()
                || (transaction.hasCommitRecord() ? repairOffsets.keySet() : completed).contains(transaction.id)) {
            long commitOffset = repairOffsets.getOrDefault(transaction.id, position);
            if (range == null) {
                // The marker follows the last record, so an epoch that ends at that offset can have lost it.
                if (transaction.lacksIndex()
                        && span.epochEnd() < Long.MAX_VALUE
                        && span.endOffset() >= span.epochEnd()
                        && intactProducers.isEmpty()) {
                    addLoss(position, commitOffset + 1, span.epochEnd(), /* isContradicted= */ false);
                }
                completed.addAll(transaction.listRepairedTransactions());
                if (transaction.hasCommitRecord()) {
                    transaction.listRepairedTransactions().forEach(id -> repairOffsets.putIfAbsent(id, commitOffset));
                }
            } else {
                superseded.addAll(transaction.listRepairedTransactions());
                if (needsPredecessor() || !precedesIntactTransaction(transaction)) {
                    return findDecidedTrace(transaction.id, range)
                            .thenCompose(trace -> lacksOnlyMarker(trace, range)
                                    ? completedFuture(null)
                                    : judgeTrace(transaction, commitOffset, range, trace, span));
                }
            }
        }
        return completedFuture(null);
    }

    /** The state of an operator's commit can include lost commits, whose results no index locates. They are below the output's end at that time. */
    private boolean coversLostOffsets(LoggedTransaction transaction, Span span) {
        Long endOffset = transaction.getOutputOffsets().findOffset(topicId);
        return transaction.getLastIndex() == null
                && AuditedEpochs.NONE.equals(transaction.getAuditedEpochs())
                && partition.partition() == history.changelog.partition()
                && endOffset != null
                && endOffset > span.epochEnd();
    }

    private boolean precedesIntactTransaction(LoggedTransaction transaction) {
        int coordinatorEpoch =
                Objects.requireNonNull(transaction.getLastIndex()).coordinatorEpoch();
        return coordinatorEpoch >= 0
                && coordinatorEpoch == intactProducers.getOrDefault(transaction.id.producerId(), -1);
    }

    /** Returns whether the changelog shows that a coordinator has aborted the confirmed {@code transaction}, which neither a repair nor the {@link TearCheck} covers. */
    private boolean hasLostDecision(LoggedTransaction transaction) {
        Trace trace = history.getTrace(transaction);
        return !completed.contains(transaction.id)
                && trace.marker() != null
                && (trace.isAborted() || history.hasOppositeMarker(trace.marker()))
                && history.hasCommitAfter(transaction);
    }

    private CompletableFuture<Void> judgeTrace(
            LoggedTransaction transaction, long commitOffset, OutputIndex.Range range, Trace trace, Span span) {
        isLossUnbounded = false;
        if (trace.isCommitted() && !trace.batches().isEmpty()) {
            foundEndOffset = Math.max(foundEndOffset, trace.getRecordEndOffset());
        }
        if (trace.isCommitted()
                && Objects.requireNonNull(trace.marker()).baseOffset() < span.epochEnd()
                && (trace.gapEndOffset() >= 0 || trace.hasRecords(range.firstSequence(), range.recordCount()))) {
            return addIntactProducer(transaction, span);
        }
        // An abort marker without its records can be the second of two opposite markers.
        boolean isDeleted = trace.gapEndOffset() >= 0
                && (trace.isCommitted() || trace.batches().isEmpty());
        // Once the search has found a loss, an election at the log start can also have lost what looks deleted.
        if (isDeleted
                && !hasLostDecision(transaction)
                && (lossEnd < 0 || span.epochEnd() > logStart)
                && ((!requiresProof && lossEnd < 0 && transaction.getAuditedEpochs() == null)
                        || !intactProducers.isEmpty()
                        || (span.endOffset() <= span.epochEnd() && span.epochEnd() > logStart))) {
            return addIntactProducer(transaction, span);
        }
        // The transaction can have followed the election, if its writer's metadata was stale.
        boolean isPresent = trace.isCommitted()
                && (trace.hasRecords(range.firstSequence(), range.recordCount())
                        || (trace.gapEndOffset() > span.epochEnd()
                                && !span.isAudited()
                                && span.endOffset() < Long.MAX_VALUE));
        if (!isPresent
                && (requiresProof
                        || span.epochEnd() < Long.MAX_VALUE
                        || (trace.isAborted() && !trace.batches().isEmpty()))) {
            addLoss(
                    position,
                    commitOffset + 1,
                    trace.batches().isEmpty()
                            ? Math.min(span.epochEnd(), span.endOffset())
                            : trace.batches().get(0).baseOffset(),
                    !isDeleted || span.isAudited());
            lacksLostCommit = !transaction.hasCommitRecord();
            isLossUnbounded = !requiresProof;
        }
        return completedFuture(null);
    }

    /** The markers of other producers can be later, unless a checkpoint before the intact transaction covers them. */
    private CompletableFuture<Void> addIntactProducer(LoggedTransaction transaction, Span span) {
        if (lacksLostCommit) {
            return completedFuture(null);
        }
        BatchHeader marker = history.getTrace(transaction).marker();
        // A marker that a worker has written does not raise the producer epoch, and proves nothing about a coordinator.
        intactProducers.put(
                transaction.id.producerId(),
                marker != null && marker.producerEpoch() > transaction.id.producerEpoch()
                        ? marker.coordinatorEpoch()
                        : -1);
        TaskHistory earlier = new TaskHistory(history.reader, history.changelog, history.changelogId, position);
        return !span.isAudited() || stopOffset > 0
                ? completedFuture(null)
                : earlier.findCheckpoint()
                        .thenAccept(checkpoint -> stopOffset = checkpoint
                                .map(AuditCheckpoint::position)
                                .or(earlier::findOldCommitOffset)
                                .orElse(0L));
    }

    private void addLoss(long changelogStart, long changelogEnd, long firstOffset, boolean isContradicted) {
        lossStart = Math.min(lossStart, changelogStart);
        lossEnd = Math.max(lossEnd, changelogEnd);
        outputOffset = Math.min(outputOffset, firstOffset);
        isProven |= isContradicted;
    }

    private static boolean lacksOnlyMarker(Trace trace, OutputIndex.Range range) {
        return trace.isOpen() && trace.hasRecords(0, range.getTotalRecordCount());
    }

    /** If it restores markers, it gives an open trace only if the partition lacks some of the transaction's records, of any task. */
    private CompletableFuture<Trace> findDecidedTrace(TransactionId id, OutputIndex.Range range) {
        EvidenceReader reader = history.reader;
        return outputsByProducerId
                .computeIfAbsent(id.producerId(), producerId -> new BatchIndex(reader, partition, producerId))
                .waitForMarker(id, range.searchOffset(), reader.getNowMs() + MARKER_TIMEOUT_MS)
                .thenCompose(trace -> {
                    if (!restoresMarkers || !lacksOnlyMarker(trace, range)) {
                        return completedFuture(trace);
                    }
                    long offset = trace.batches().get(0).baseOffset();
                    return reader.sendRequest(
                                    "write a commit marker to " + partition,
                                    log -> log.writeCommitMarker(partition, id).handle((done, failure) -> {
                                        if (failure == null) {
                                            LOGGER.warn(
                                                    "Wrote the commit marker that {} lacked, for the transaction at offset {}",
                                                    partition,
                                                    offset);
                                        } else {
                                            LOGGER.error(
                                                    "{} has no marker for the committed transaction at offset {}. Aborting it loses results. Cannot write its commit marker: {}",
                                                    partition,
                                                    offset,
                                                    failure.getMessage());
                                        }
                                        return failure == null ? 0 : MARKER_TIMEOUT_MS;
                                    }))
                            .thenCompose(delayMs -> reader.waitUntilMs(reader.getNowMs() + delayMs))
                            .thenCompose(done -> findDecidedTrace(id, range));
                });
    }
}
