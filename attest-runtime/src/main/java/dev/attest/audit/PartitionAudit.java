package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.execution.OutputPartitionCounts;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** What one task has written to one output partition, and how much of that is audited ({@code models/audit.pml}). */
final class PartitionAudit {
    /** An open transaction is reported after twice the default {@code transaction.timeout.ms} of a session. */
    static final long MIN_BLOCK_MS = 20_000;

    /** Transactions below the changelog offset {@code changelogEnd}, appended in or after {@code leaderEpoch} and below {@code endOffset}. */
    private record Write(int leaderEpoch, long endOffset, long changelogEnd) {}

    private final TopicPartition partition;
    private final List<Write> unaudited = new ArrayList<>();
    private Anchor anchor;
    private PartitionMonitor.@Nullable State lastState;
    private long stableSinceMs;
    private long blockedMs;
    private long acknowledgedEnd;
    private int epochAtSeal;

    PartitionAudit(TopicPartition partition, Anchor anchor) {
        this.partition = partition;
        this.anchor = anchor;
    }

    Anchor getAnchor() {
        return anchor;
    }

    void setAnchor(Anchor value) {
        anchor = value;
    }

    /** Adds the transactions of earlier owners, whose offsets are unknown. No election up to {@code auditedEpoch} has lost them. */
    void inheritWrites(long changelogEnd, int auditedEpoch) {
        unaudited.add(0, new Write(Math.max(anchor.leaderEpoch(), auditedEpoch), Long.MAX_VALUE, changelogEnd));
    }

    void observeEnd(long endOffset) {
        acknowledgedEnd = endOffset;
    }

    /** Returns whether a transaction after the audited ones can precede the anchor's epoch, as its next owner would not know. */
    boolean hasOlderWrite() {
        return unaudited.stream().anyMatch(write -> write.leaderEpoch() < anchor.leaderEpoch());
    }

    /** Precedes a transaction, and returns the lowest offset that it may get. */
    long beginWrite(int knownEpoch) {
        epochAtSeal = Math.max(epochAtSeal, Math.max(knownEpoch, anchor.leaderEpoch()));
        return acknowledgedEnd;
    }

    /** Adds a confirmed transaction, and returns whether it shows an election that is not audited. */
    boolean addWrite(int leaderEpoch, long endOffset, long changelogEnd) {
        int epoch = Math.max(epochAtSeal, leaderEpoch);
        unaudited.removeIf(earlier -> earlier.leaderEpoch() == epoch && earlier.endOffset() == acknowledgedEnd);
        unaudited.add(new Write(epoch, endOffset, changelogEnd));
        acknowledgedEnd = endOffset;
        boolean isNewEpoch = epoch > epochAtSeal;
        epochAtSeal = epoch;
        return isNewEpoch;
    }

    /** Audits the transactions so far. Gives true once the anchor covers them, and false if they are lost or unavailable. */
    CompletableFuture<Boolean> auditWrites(OutputAudit.Round round) {
        List<Write> writes = new ArrayList<>(unaudited);
        CompletableFuture<?> bound = writes.isEmpty()
                        || writes.get(0).endOffset() < Long.MAX_VALUE
                        || round.markerWait().isDone()
                ? completedFuture(null)
                : fetchState(round, round.markerDeadlineMs() - 3 * TaskAudit.TICK_MS / 2)
                        .thenAccept(found -> found.filter(state ->
                                        state.leaderEpoch() == writes.get(0).leaderEpoch())
                                .ifPresent(state -> writes.set(
                                        0,
                                        new Write(
                                                state.leaderEpoch(),
                                                state.highWatermark(),
                                                writes.get(0).changelogEnd()))));
        return bound.thenCompose(done -> round.markerWait())
                .thenCompose(done -> round.lateMarkerWait()
                        .repeatLookup(
                                round.markerDeadlineMs(),
                                minRequestMs -> fetchState(round, minRequestMs),
                                state -> state.isPresent() && hasLateMarker(writes, state.get())))
                .thenCompose(
                        state -> state.isEmpty() ? completedFuture(false) : compareWrites(round, writes, state.get()));
    }

    /** A transaction that was already open in the previous round is not merely late. */
    private boolean hasLateMarker(List<Write> writes, PartitionMonitor.State state) {
        return hasStableOffsetMoved(state)
                && writes.stream()
                        .allMatch(write ->
                                write.leaderEpoch() == state.leaderEpoch() && write.endOffset() < Long.MAX_VALUE)
                && writes.stream().anyMatch(write -> isSuspect(write, state));
    }

    private CompletableFuture<Optional<PartitionMonitor.State>> fetchState(OutputAudit.Round round, long minRequestMs) {
        return round.history().reader.waitForAttempt(round.monitor().fetchState(partition, minRequestMs));
    }

    private CompletableFuture<Boolean> compareWrites(
            OutputAudit.Round round, List<Write> writes, PartitionMonitor.State state) {
        recordState(state);
        CompletableFuture<Boolean> mayBeAborted = writes.stream().allMatch(write -> isSuspect(write, state))
                ? completedFuture(true)
                : round.decisions().mayHaveLostDecision();
        return mayBeAborted
                .thenCompose(isDecisionSuspect -> listSuspectSpans(round, writes, state, isDecisionSuspect))
                .thenCompose(spans -> spans.isEmpty()
                        ? completedFuture(advanceAnchor(writes, state, state.highWatermark()))
                        : searchLoss(round, spans)
                                .thenCompose(foundEnd -> foundEnd.isEmpty()
                                        ? completedFuture(false)
                                        : fetchState(round, Long.MAX_VALUE)
                                                .thenApply(after -> after.isPresent()
                                                        && after.get().leaderEpoch() == state.leaderEpoch()
                                                        // A deposed leader reports an end below the results.
                                                        && after.get().highWatermark() >= foundEnd.get()
                                                        && advanceAnchor(
                                                                writes,
                                                                state,
                                                                after.get().highWatermark()))));
    }

    /** Returns whether the partition's election can have affected the unaudited {@code write}, or it can lack its markers. */
    private static boolean isSuspect(Write write, PartitionMonitor.State state) {
        return write.leaderEpoch() != state.leaderEpoch() || write.endOffset() > state.stableOffset();
    }

    /** Gives the transactions whose offsets do not prove that they are present and committed. */
    private CompletableFuture<List<LossSearch.Span>> listSuspectSpans(
            OutputAudit.Round round, List<Write> writes, PartitionMonitor.State state, boolean isDecisionSuspect) {
        List<CompletableFuture<LossSearch.Span>> spans = new ArrayList<>();
        Write audited = new Write(anchor.leaderEpoch(), anchor.endOffset(), anchor.changelogEnd());
        long changelogStart = 0;
        for (Write write : Stream.concat(Stream.of(audited), writes.stream()).toList()) {
            long start = changelogStart;
            boolean isAudited = write.equals(audited);
            changelogStart = isAudited ? Math.max(round.auditedPosition(), write.changelogEnd()) : write.changelogEnd();
            if (write.endOffset() > 0
                    && (isAudited
                            ? write.leaderEpoch() != state.leaderEpoch()
                            : isDecisionSuspect || isSuspect(write, state))) {
                spans.add(round.history()
                        .reader
                        .sendRequest(
                                "find the leader epochs of " + partition,
                                log -> round.monitor().findEpochEnd(partition, write.leaderEpoch(), state.timeMs()))
                        .thenApply(epochEnd -> new LossSearch.Span(
                                start, write.changelogEnd(), write.endOffset(), epochEnd, isAudited)));
            }
        }
        CompletableFuture<Boolean> lacksWriteEpoch = anchor.writeEpoch() == 0
                        || anchor.leaderEpoch() == state.leaderEpoch()
                ? completedFuture(false)
                : round.history()
                        .reader
                        .sendRequest(
                                "find the leader epochs of " + partition,
                                log -> round.monitor().findElections(partition, anchor.leaderEpoch(), state.timeMs()))
                        .thenApply(changes -> changes.floorEpoch() < anchor.writeEpoch());
        return CompletableFuture.allOf(spans.toArray(CompletableFuture<?>[]::new))
                .thenCombine(
                        lacksWriteEpoch,
                        (done, isStaleReplica) -> spans.stream()
                                .map(CompletableFuture::join)
                                .filter(span ->
                                        !span.isAudited() || span.epochEnd() < span.endOffset() || isStaleReplica)
                                .toList());
    }

    /** Gives an offset above the results that it has read, or nothing after it has added a loss to {@code round}. */
    private CompletableFuture<Optional<Long>> searchLoss(OutputAudit.Round round, List<LossSearch.Span> spans) {
        UUID topicId = Objects.requireNonNull(round.description().topics().get(partition.topic()))
                .id();
        boolean requiresProof = round.requiresProof() && !anchor.equals(Anchor.NONE);
        return round.history()
                .reader
                .sendRequest("list the offsets of " + partition, log -> log.getOffsets(partition))
                .thenApply(offsets -> new LossSearch(
                        round.history(),
                        partition,
                        topicId,
                        offsets.start(),
                        anchor.highWatermark(),
                        requiresProof,
                        round.restoresMarkers()))
                .thenCompose(search -> search.findLoss(spans).thenApply(found -> {
                    // The recreation of an output has a halt of its own, whose recovery has printed those results.
                    Optional<LostResults> loss = found.filter(
                            any -> !OutputPartitionCounts.hasUsedFormerTopic(any.end(), partition.topic(), topicId));
                    loss.ifPresent(round.losses()::add);
                    return loss.isPresent() ? Optional.empty() : Optional.of(search.getFoundEndOffset());
                }));
    }

    private boolean advanceAnchor(List<Write> writes, PartitionMonitor.State state, long markerEnd) {
        long changelogEnd = writes.isEmpty()
                ? anchor.changelogEnd()
                : writes.get(writes.size() - 1).changelogEnd();
        anchor = new Anchor(
                state.leaderEpoch(),
                writes.isEmpty() ? Math.min(anchor.endOffset(), markerEnd) : markerEnd,
                changelogEnd,
                state.highWatermark(),
                writes.stream().mapToInt(Write::leaderEpoch).reduce(anchor.writeEpoch(), Math::max));
        unaudited.removeIf(write -> write.changelogEnd() <= changelogEnd);
        return true;
    }

    /** Returns false if the same transaction holds the last stable offset in {@code state} and in the previous round. */
    private boolean hasStableOffsetMoved(PartitionMonitor.State state) {
        return lastState == null
                || lastState.stableOffset() != state.stableOffset()
                || lastState.stableOffset() == lastState.highWatermark();
    }

    private void recordState(PartitionMonitor.State state) {
        if (hasStableOffsetMoved(state)) {
            stableSinceMs = state.timeMs();
        }
        blockedMs = state.timeMs() - stableSinceMs;
        lastState = state;
    }

    /** Describes an open transaction that holds the last stable offset. */
    Optional<String> describeBlock() {
        return Optional.ofNullable(blockedMs >= MIN_BLOCK_MS ? lastState : null)
                .map(state -> "an open transaction blocks the readers of " + partition
                        + ". 'attest recover apply' ends it if it is this application's. Otherwise, if 'kafka-transactions find-hanging' lists it, end it with "
                        + HangingTransaction.formatAbortCommand(partition, state.stableOffset()));
    }
}
