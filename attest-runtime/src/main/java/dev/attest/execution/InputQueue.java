package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.Handover;
import dev.attest.api.InputMode;
import dev.attest.log.CoalescingCursor;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.InputGaps;
import dev.attest.log.InputNames;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The fetched, unprocessed records of one input partition, and the position of the first of them. */
final class InputQueue implements Handover, AutoCloseable {
    private static final int NO_EPOCH = -1;

    private final TopicPartition partition;
    private final String name;
    private final ExecutionContext context;
    private final @Nullable TableFreshness freshness;
    private final boolean isMerged;

    /** The topic has fewer partitions than there are tasks, and none for this one. The queue then stays empty. */
    private final boolean isAbsent;

    private final OffsetRange lookback;
    private final KeyPredictor predictor = new KeyPredictor(this);
    private Cursor cursor;
    private HandoverState handover;
    private boolean hasHandoverChanged;
    private AccessScope access = new AccessScope();
    private boolean retainsBatches;
    private @Nullable ReplayedResults replayedResults;
    private @Nullable PlannedReplay plannedReplay;
    private FetchedRecords records = FetchedRecords.EMPTY;
    private int index;
    /** The position before {@link #records}; {@link LogReader#EARLIEST} until the first batch of a new input. */
    private InputPosition batchStart;

    private InputPosition batchEnd;
    private long skippedEndOffset;
    private long markedOffset;
    private long blockedOffset = -1;
    private long blockedSinceMs;

    InputQueue(
            TopicPartition partition,
            Application.InputBinding<?, ?> binding,
            int partitionCount,
            boolean isMerged,
            ExecutionContext context) {
        this.partition = partition;
        this.isMerged = isMerged;
        this.context = context;
        name = InputNames.formatName(partition, context.partition());
        InputProgress progress = context.progress();
        lookback = Lookback.getOffsets(context, name);
        handover = AddedPartitions.getHandover(progress, name);
        if (binding.mode() == InputMode.HELD
                && handover.equals(HandoverState.NONE)
                && !progress.positions().containsKey(name)
                && !progress.positions().containsKey(partition.topic())) {
            handover = HandoverState.HELD;
        }
        skippedEndOffset = SkippedInput.findEndOffset(progress, name);
        hasHandoverChanged = !handover.equals(HandoverState.fromProgress(progress, name));
        batchStart = progress.positions()
                .getOrDefault(
                        name,
                        new InputPosition(
                                AddedPartitions.startsAtZero(progress, name) ? 0 : LogReader.EARLIEST, NO_EPOCH));
        batchEnd = batchStart;
        markedOffset = batchStart.offset();
        isAbsent = binding.topic().hasAnyPartitionCount()
                && !progress.positions().containsKey(name)
                && partition.partition() >= partitionCount;
        freshness = binding.isTable() && !isAbsent
                ? new TableFreshness(partition, context, binding.findMaterializedStore() != null)
                : null;
        cursor = isAbsent || handover.equals(HandoverState.HELD) ? new HeldCursor(() -> 0) : openCursor();
    }

    /** Creates a queue for records that were taken from {@code fetched} earlier. See {@link #setRecords}. */
    InputQueue(InputQueue fetched) {
        partition = fetched.partition;
        name = fetched.name;
        context = fetched.context;
        freshness = null;
        isMerged = false;
        isAbsent = false;
        lookback = new OffsetRange(0, 0);
        handover = HandoverState.NONE;
        batchStart = fetched.batchStart;
        batchEnd = batchStart;
        cursor = new HeldCursor(fetched::getEndOffset);
    }

    /** Replaces the content of a queue that fetches nothing. */
    void setRecords(FetchedRecords buffered, int firstIndex) {
        records = buffered;
        index = firstIndex;
        batchEnd = new InputPosition(buffered.getOffset(buffered.size() - 1) + 1, NO_EPOCH);
    }

    /** Lets the caller keep each batch after its records have left the queue, until it calls {@link #recycleBatch}. */
    void retainBatches() {
        retainsBatches = true;
    }

    TopicPartition getPartition() {
        return partition;
    }

    /** Returns the partition's name in the task's commits; see {@link InputNames}. */
    String getName() {
        return name;
    }

    /** Returns whether the record at {@code offset} precedes the start of the input. */
    boolean isLookback(long offset) {
        return offset < lookback.end();
    }

    boolean hasUnreadLookback() {
        return isLookback(Math.max(0, getNextOffset()));
    }

    boolean isLookbackExtension(long offset) {
        return offset < lookback.start();
    }

    private Cursor openCursor() {
        Cursor fetched = freshness != null
                ? new TableCursor(partition, batchStart, freshness, context)
                : batchEnd.offset() == LogReader.EARLIEST
                        ? context.reader().openCursor(partition, batchStart, context.wakeup())
                        : context.reader()
                                .openGaplessCursor(
                                        partition,
                                        batchEnd,
                                        InputGaps.getFirstRequiredOffset(context.progress(), name),
                                        context.wakeup());
        if (isMerged) {
            fetched.markMerged();
        }
        // A table's cursor takes each poll to mean that the earlier batches are processed.
        return freshness != null
                ? fetched
                : new CoalescingCursor(SkippedInput.filterCursor(fetched, context.progress(), name));
    }

    boolean isAbsent() {
        return isAbsent;
    }

    TableFreshness getFreshness() {
        return Objects.requireNonNull(freshness, "the input is no table");
    }

    /** Closes the cursor, and discards the unprocessed records, whose tombstones can expire meanwhile. */
    void suspendFetches() {
        batchStart = getPosition();
        batchEnd = batchStart;
        records = FetchedRecords.EMPTY;
        index = 0;
        cursor.close();
        cursor = new HeldCursor(() -> 0);
    }

    void resumeFetches() {
        cursor = openCursor();
    }

    boolean isEmpty() {
        return index == records.size();
    }

    @Override
    public void replayRecords(long startOffset, long endOffset) {
        advanceHandover(new HandoverState(startOffset, endOffset, false));
    }

    @Override
    public void takeOver(long startOffset, long endOffset) {
        advanceHandover(new HandoverState(startOffset, endOffset, true));
    }

    @Override
    public void setPlan(String planId, long replayEndOffset) {
        getPlannedReplay().proposePlan(planId, replayEndOffset);
    }

    void setPlannedReplay(PlannedReplay replay) {
        plannedReplay = replay;
    }

    PlannedReplay getPlannedReplay() {
        return Objects.requireNonNull(plannedReplay, "the queue fetches no input");
    }

    @Override
    public boolean isReplayed(long offset) {
        access.beginContextUse();
        return offset < handover.endOffset();
    }

    @Override
    public void reportReplayedResult(long offset, byte[] decision, byte[] value) {
        Objects.requireNonNull(replayedResults).addResult(offset, decision, value);
    }

    void setReplayedResults(ReplayedResults results) {
        replayedResults = results;
    }

    @Nullable
    ReplayExpectation getExpectation() {
        return replayedResults == null ? null : replayedResults.getExpectation();
    }

    /** Returns whether the next offset is among those that {@link #getExpectation} covers. */
    boolean isReplayingExpectation() {
        ReplayExpectation expectation = getExpectation();
        return expectation != null && isReplayingBelow(expectation.endOffset());
    }

    ReplayOrder readReplayOrder() {
        return ReplayOrder.fromProgress(context.progress());
    }

    void removeExpectation() {
        Objects.requireNonNull(replayedResults).removeExpectation();
        hasHandoverChanged = true;
        context.wakeup().run();
    }

    /** Returns whether a {@link PlannedReplay} is in progress, or can begin. */
    boolean mayHavePlannedReplay() {
        return plannedReplay != null && (!handover.isFinal() || plannedReplay.isReplaying());
    }

    /** Returns whether the next offset is replayed and below {@code endOffset}. */
    boolean isReplayingBelow(long endOffset) {
        return getNextOffset() < Math.min(endOffset, handover.endOffset());
    }

    /** Must precede the use of this queue as a {@link Handover}. */
    void setAccess(AccessScope scope) {
        access = scope;
    }

    private void advanceHandover(HandoverState update) {
        access.beginContextUse();
        if (!handover.isFinal()) {
            access.checkAccess();
        }
        HandoverState previous = handover;
        handover = previous.advanceTo(update);
        hasHandoverChanged |= !handover.equals(previous);
        if (!previous.isFinal()) {
            getPlannedReplay().adoptPlan();
        }
        if (previous.equals(HandoverState.HELD)) {
            batchStart = new InputPosition(handover.startOffset(), NO_EPOCH);
            batchEnd = batchStart;
            cursor = openCursor();
        }
        context.wakeup().run();
    }

    void saveAttributes(Map<String, String> attributes) {
        if (skippedEndOffset > handover.endOffset() && getPosition().offset() >= skippedEndOffset) {
            // This tells a recovery that some input before that offset has no result of this task.
            handover = new HandoverState(handover.startOffset(), skippedEndOffset, handover.isFinal());
        }
        handover.saveAttribute(name, attributes);
        if (partition.partition() != context.partition()) {
            AddedPartitions.saveAttribute(name, getPosition().offset() == LogReader.EARLIEST, attributes);
        }
        if (replayedResults != null) {
            replayedResults.saveAttributes(handover, attributes);
        }
        if (freshness != null) {
            freshness.saveAttribute(attributes);
        }
    }

    /** Returns whether the next offset is one that the other system has not committed. */
    private boolean isWaitingForHandover() {
        return !handover.isFinal() && Math.max(0, getNextOffset()) >= handover.endOffset();
    }

    private long getNextOffset() {
        return index < records.size() ? records.getOffset(index) : batchEnd.offset();
    }

    /** Takes batches from the cursor until one has a record, and returns whether the first one is admitted. */
    boolean fill() {
        while (index == records.size()) {
            if (!pollBatch()) {
                return false;
            }
        }
        return !isWaitingForHandover();
    }

    /** See {@link Cursor#readAhead}. Records beyond a pending handover may never be processed here. */
    Cursor.@Nullable Batch readAhead(long maxBytes) {
        return handover.isFinal() ? cursor.readAhead(maxBytes) : null;
    }

    /** Polls a cursor of this input, and names the input if its position is lost. */
    Cursor.@Nullable Batch pollCursor(Cursor inputCursor) {
        try {
            return inputCursor.poll();
        } catch (PositionLostException e) {
            throw e.setInputTopic(name);
        }
    }

    /** Lets a later fetch overwrite {@code batch}, whose records have all left the queue. */
    void recycleBatch(FetchedRecords batch) {
        // The array of a single large record might first have to be decompressed again.
        if (batch.size() > 1) {
            cursor.recycleBatch(new Cursor.Batch(batch, batchEnd));
        }
    }

    private boolean pollBatch() {
        if (!retainsBatches) {
            recycleBatch(records);
        }
        records = FetchedRecords.EMPTY;
        index = 0;
        batchStart = batchEnd;
        Cursor.Batch batch;
        try {
            batch = pollCursor(cursor);
        } catch (PositionLostException e) {
            if (e.getDivergence() != null || batchEnd.offset() < 0 || !isLookbackExtension(batchEnd.offset())) {
                throw e;
            }
            skipHalfOfExtension();
            return false;
        }
        if (batch != null) {
            records = batch.records();
            batchEnd = batch.next();
            if (freshness == null && batchStart.offset() == LogReader.EARLIEST) {
                // From its first position on, the input may have no gap.
                cursor.close();
                cursor = openCursor();
            }
        }
        return batch != null;
    }

    /** No result needs the lookback's extension, so a deletion in it halts no task. The skipped offsets are a margin against the next. */
    private void skipHalfOfExtension() {
        batchStart = new InputPosition((batchEnd.offset() + lookback.start() + 1) / 2, NO_EPOCH);
        batchEnd = batchStart;
        cursor.close();
        cursor = openCursor();
        context.wakeup().run();
    }

    /** Returns the batch whose records from {@link #getFirstIndex} on are the queue. */
    FetchedRecords getRecords() {
        return records;
    }

    LookupGate createLookupGate() {
        return new LookupGate(context);
    }

    KeyPredictor getPredictor() {
        return predictor;
    }

    int getFirstIndex() {
        return index;
    }

    long getFirstOffset() {
        return records.getOffset(index);
    }

    /** Returns the end of the partition as of the latest fetch, which is after every record of the queue. */
    long getEndOffset() {
        return Math.max(batchEnd.offset(), cursor.getEndOffset());
    }

    Request<Long> requestEndOffset(byte @Nullable [] barrierValue) {
        return isAbsent
                ? context.queries().createAnswer(0L)
                : context.queries().requestEndOffset(partition, barrierValue);
    }

    long getFirstTimestampMs() {
        return records.getTimestamp(index);
    }

    void removeFirst() {
        index++;
    }

    InputPosition getPosition() {
        if (index == records.size()) {
            return batchEnd;
        }
        if (index == 0) {
            return batchStart.offset() == LogReader.EARLIEST
                    ? new InputPosition(getFirstOffset(), NO_EPOCH)
                    : batchStart;
        }
        return new InputPosition(records.getOffset(index - 1) + 1, records.getLeaderEpoch(index - 1));
    }

    void markPosition() {
        markedOffset = getPosition().offset();
        hasHandoverChanged = false;
    }

    boolean hasMovedSinceMark() {
        return getPosition().offset() != markedOffset
                || hasHandoverChanged
                || (plannedReplay != null && plannedReplay.hasChanged())
                || (freshness != null && freshness.hasChanged());
    }

    long getLag() {
        return isWaitingForHandover() ? 0 : Math.max(0, getEndOffset() - Math.max(0, getNextOffset()));
    }

    /** Returns whether the partition is known to have no further record. */
    boolean isCaughtUp() {
        return cursor.getEndOffset() >= 0 && getLag() == 0;
    }

    /** Returns whether the next record is one of an open transaction, or follows one. */
    boolean isBlockedByTransaction() {
        return cursor.getHighWatermark() > cursor.getEndOffset() && isCaughtUp();
    }

    /** Returns whether the task owns the partition, and has processed all its records below {@code offset}. */
    boolean hasReached(long offset) {
        return handover.isFinal() && Math.max(0, getNextOffset()) >= offset;
    }

    /** Returns whether a cut-over's replay has begun, and has processed all records below {@code offset}. */
    boolean hasReplayed(long offset) {
        return handover.startOffset() >= 0 && getNextOffset() >= offset;
    }

    boolean hasFailingFetch() {
        return Cursor.Stall.mayBeLocal(cursor.getStall());
    }

    /** Returns why the partition delivers no records, or null. */
    @Nullable
    Stall findStall(long nowMs) {
        Cursor.Stall failure = cursor.getStall();
        if (failure != null) {
            String broker = failure.brokerId() == Cursor.Stall.NO_BROKER ? "" : " from broker " + failure.brokerId();
            return new Stall(
                    Stall.Cause.INPUT_UNREACHABLE,
                    "cannot fetch " + partition + broker + ": " + failure.cause(),
                    failure.durationMs());
        }
        boolean isWaiting = isWaitingForHandover();
        long stableOffset = isWaiting ? handover.endOffset() : cursor.getEndOffset();
        boolean isBlocked = isWaiting || isBlockedByTransaction();
        if (!isBlocked || blockedOffset != stableOffset) {
            blockedOffset = isBlocked ? stableOffset : -1;
            blockedSinceMs = nowMs;
            return null;
        }
        if (isWaiting) {
            return new Stall(
                    Stall.Cause.HANDOVER,
                    partition + " waits until it is taken over from another system",
                    nowMs - blockedSinceMs);
        }
        return new Stall(
                Stall.Cause.OPEN_INPUT_TRANSACTION,
                "a producer's transaction is open at offset " + stableOffset + " of " + partition,
                nowMs - blockedSinceMs);
    }

    @Override
    public void close() {
        cursor.close();
    }
}
