package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.log.FetchedRecords;
import dev.attest.program.EventTimeState;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputPosition;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Sorts the records of one partition of an ordered stage. They wait in memory, and the task commits the position of the oldest,
 * so a short wait writes no state. Beyond a limit the oldest ones are spilled to the {@link StageBuffer}.
 */
final class StageInput {
    private static final int RECORDS_PER_STEP = 16;

    private final InputRunner<?, ?> fetched;
    private final InputQueue queue;
    private final InputRunner<?, ?> runner;
    private final UUID topicId;
    private final WaitingRecords memory;
    private final StageBuffer buffer;
    private final MergeTimes mergeTimes;

    /** An earlier execution has read the records below this offset. */
    private long rereadEndOffset;

    private final int rereadEndEpoch;

    private StageKey processedKey;

    /** Whether any buffered records are those of a topic that was deleted to remove the stage. */
    private boolean isBufferAbandoned;

    StageInput(InputRunner<?, ?> fetched, Application application, EventTimeState state, ExecutionContext context) {
        this.fetched = fetched;
        queue = fetched.getQueue();
        queue.retainBatches();
        memory = new WaitingRecords(queue::recycleBatch);
        runner = fetched.createBufferedRunner(application, context);
        topicId = Destination.describeTopic(context, fetched.getTopic()).id();
        buffer = new StageBuffer(context.state().getKeyValueStore(BufferKeys.STORE.name()), queue.getPartition());
        mergeTimes = new MergeTimes(
                context.state().getKeyValueStore(BufferKeys.STORE.name()),
                fetched.getTopic(),
                fetched.getBinding().topic().isManaged(),
                application);
        if (Level3Times.isUnordered(context.progress())
                && context.progress().positions().containsKey(fetched.getTopic())
                && application.hasOrderedStages()) {
            mergeTimes.beginTransition();
        }
        isBufferAbandoned = !StageOffsets.hasUnprocessedRecords(context.progress(), fetched.getTopic());
        EventTimeState.Stage committed = state.stages().get(fetched.getTopic());
        // An operator can have rewound the position, or replaced the topic.
        EventTimeState.ReadRange range = committed != null
                        && committed.readRange().topicId().equals(topicId)
                        && committed.readRange().startOffset()
                                <= queue.getPosition().offset()
                ? committed.readRange()
                : EventTimeState.ReadRange.EMPTY;
        rereadEndOffset = range.endOffset();
        rereadEndEpoch = range.endEpoch();
        processedKey = range.processedKey();
    }

    /** Returns the runner for {@link #presentFirst}. */
    InputRunner<?, ?> getRunner() {
        return runner;
    }

    StageBuffer getBuffer() {
        return buffer;
    }

    /**
     * Takes some fetched records, and returns the units of work.
     *
     * @param maySpill whether to continue once the records in memory exceed {@code maxBytes}
     * @throws PendingAnswerException if the timestamp of a record without a header needs the brokers' clock
     */
    long readRecords(long maxBytes, boolean maySpill) {
        StageKey abandoned = isBufferAbandoned ? buffer.findFirstKey() : null;
        if (abandoned != null) {
            buffer.removeRecord(abandoned);
            return 1;
        }
        isBufferAbandoned = false;
        int count = 0;
        for (; count < RECORDS_PER_STEP && queue.fill(); count++) {
            if (rereadEndEpoch >= 0 && queue.getRecords().getLeaderEpoch(queue.getFirstIndex()) > rereadEndEpoch) {
                rereadEndOffset = Math.min(rereadEndOffset, queue.getFirstOffset());
            }
            StageKey sentKey = StageHeader.findKey(queue.getRecords(), queue.getFirstIndex());
            StageKey key = sentKey == null ? null : mergeTimes.raiseKey(sentKey);
            StageKey laterKey =
                    key == null || key.offset() < rereadEndOffset ? null : mergeTimes.findKeyAfterUnordered(key);
            if (laterKey != null) {
                // An earlier release would read it again with another key, so the committed position must pass it.
                return memory.findOldest() != null ? spillOldest() : spillFetched(laterKey);
            } else if (key != null && processedKey.isBefore(key)) {
                if (memory.getRetainedBytes() > maxBytes) {
                    return maySpill ? spillOldest() : Math.min(count, 1);
                }
                memory.addRecord(key, queue);
            } else if (key == null || key.offset() >= rereadEndOffset) {
                // The next execution could not tell whether it is processed, so the committed position must pass it.
                return memory.findOldest() != null ? spillOldest() : spillFetched(key == null ? assignMergeKey() : key);
            }
            queue.removeFirst();
        }
        return Math.min(count, 1);
    }

    private StageKey assignMergeKey() {
        long timestampMs = Math.max(0, fetched.getChecks().getUndisputedMergeTimeMs());
        return mergeTimes.assignKey(queue.getRecords(), queue.getFirstIndex(), timestampMs, buffer);
    }

    MergeTimes getMergeTimes() {
        return mergeTimes;
    }

    private long spillOldest() {
        WaitingRecords.Run oldest = Objects.requireNonNull(memory.findOldest());
        long units = spillRecord(oldest.getHeadKey(), oldest.batch, oldest.getHeadIndex());
        memory.removeHead(oldest);
        return units;
    }

    private long spillFetched(StageKey key) {
        long units = spillRecord(key, queue.getRecords(), queue.getFirstIndex());
        queue.removeFirst();
        return units;
    }

    private long spillRecord(StageKey key, FetchedRecords batch, int index) {
        buffer.addRecord(key, StageBuffer.encodeRecord(batch, index));
        return Slices.computeUnits(batch.getValueLength(index));
    }

    /** Returns {@link LogicalTime#MAX} if no record waits. */
    LogicalTime getFirstTime() {
        StageKey spilled = findSpilledFirstKey();
        WaitingRecords.Run first = memory.findFirst();
        return spilled != null
                ? spilled.time()
                : first == null ? LogicalTime.MAX : first.getHeadKey().time();
    }

    boolean isEmpty() {
        return getFirstTime().equals(LogicalTime.MAX);
    }

    /** Makes the record with the lowest key the first of the runner's queue. */
    void presentFirst() {
        StageKey spilled = findSpilledFirstKey();
        if (spilled != null) {
            runner.setRecords(buffer.readRecord(spilled), 0, 1);
            return;
        }
        WaitingRecords.Run first = Objects.requireNonNull(memory.findFirst());
        if (!runner.hasPreparedRecord(first.batch, first.getHeadIndex())) {
            runner.setRecords(
                    first.batch,
                    first.getHeadIndex(),
                    memory.countLeadingRecords(
                            isBufferAbandoned ? null : buffer.findFirstKey(), InputRunner.MAX_GROUP_RECORDS));
        }
    }

    void removeFirst() {
        StageKey key = findSpilledFirstKey();
        if (key != null) {
            buffer.removeRecord(key);
        } else {
            WaitingRecords.Run first = Objects.requireNonNull(memory.findFirst());
            key = first.getHeadKey();
            memory.removeHead(first);
        }
        processedKey = processedKey.isBefore(key) ? key : processedKey;
        mergeTimes.purgeTimes(processedKey.time());
    }

    /** Returns the lowest key if its record is in the buffer, and otherwise null. */
    private @Nullable StageKey findSpilledFirstKey() {
        StageKey key = isBufferAbandoned ? null : buffer.findFirstKey();
        WaitingRecords.Run first = memory.findFirst();
        return key != null && first != null && first.getHeadKey().isBefore(key) ? null : key;
    }

    long getReadOffset() {
        return Math.max(0, queue.getPosition().offset());
    }

    /** Returns whether an unread record can be one that an earlier execution has processed. */
    boolean isRereading() {
        return getReadOffset() < rereadEndOffset && !queue.isCaughtUp();
    }

    /** Returns the position to commit. */
    InputPosition getPosition() {
        WaitingRecords.Run oldest = memory.findOldest();
        return oldest == null ? queue.getPosition() : oldest.getPosition();
    }

    EventTimeState.ReadRange getReadRange() {
        InputPosition end = getReadOffset() > rereadEndOffset
                ? queue.getPosition()
                : new InputPosition(rereadEndOffset, rereadEndEpoch);
        return new EventTimeState.ReadRange(
                topicId, getPosition().offset(), end.offset(), end.leaderEpoch(), processedKey);
    }

    boolean hasProcessed(long offset) {
        return offset < getReadOffset() && !memory.containsOffset(offset) && !buffer.containsOffset(offset);
    }

    /** Returns an upper bound of the number of waiting records. */
    long getLag() {
        return getReadOffset() - Math.min(Math.max(0, getPosition().offset()), getMinBufferedOffset());
    }

    void saveAttribute(Map<String, String> attributes) {
        StageOffsets.saveAttribute(fetched.getTopic(), getMinBufferedOffset(), attributes);
    }

    private long getMinBufferedOffset() {
        return isBufferAbandoned ? Long.MAX_VALUE : buffer.getMinOffset();
    }
}
