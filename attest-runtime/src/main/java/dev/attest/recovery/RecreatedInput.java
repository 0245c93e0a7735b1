package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.store.InputPosition;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/**
 * Assigns a task's last results to the topics that have had its input's name, for a state with a position in a former
 * one. A result names an offset but no topic ID, and lost commits can have read a later topic than the state has.
 */
final class RecreatedInput {
    private final TaskResults task;
    private final long stateOffset;
    private final int resultCount;

    /**
     * @param position the state's position in its former topic. If the current topic can be a mirror of that one, no
     *     result is assigned to it
     */
    RecreatedInput(DamagedLog log, TaskResults task, InputPosition position) {
        this.task = task;
        stateOffset = FormerPositions.getOriginalOffset(position);
        resultCount = FormerPositions.isUndecided(position) ? 0 : countMatchingResults(log);
    }

    private int countMatchingResults(DamagedLog log) {
        if (task.results().findRecord(0) == null) {
            return 0;
        }
        boolean comparesTimestamps = !hasAppendTimes(log);
        SummaryReader.Tail inputs = task.inputs().openTail(task.getEndOffset());
        for (int count = 0; ; count++) {
            RecordSummary result = findResult(count);
            RecordSummary input = inputs.findRecord(count);
            if (result == null || input == null || !isResultAtOffset(result, input, comparesTimestamps)) {
                return count;
            }
        }
    }

    private static boolean isResultAtOffset(RecordSummary result, RecordSummary input, boolean comparesTimestamps) {
        return result.inputOffset() == input.inputOffset() && result.isResultOf(input, comparesTimestamps);
    }

    /** Returns whether the output's last record has the broker's timestamp. Otherwise timestamps tell a payment from its retry. */
    private boolean hasAppendTimes(DamagedLog log) {
        var timestampType = new AtomicReference<>(TimestampType.CREATE_TIME);
        var unused = new SummaryReader(log, task.output(), record -> {
                    timestampType.set(record.timestampType());
                    return new RecordSummary(record.offset(), 0, null, 0, false);
                })
                .openTail(Long.MAX_VALUE)
                .findRecord(0);
        return timestampType.get() == TimestampType.LOG_APPEND_TIME;
    }

    /** Returns null also for the last result before the state's topic, which precedes every result of interest. */
    private @Nullable RecordSummary findResult(int index) {
        RecordSummary result = task.results().findRecord(index);
        return result == null || task.former().isLastResult(result) ? null : result;
    }

    /** Returns how many of the last results match the record at their offset in the current topic. */
    int getResultCount() {
        return resultCount;
    }

    /** Returns whether the matching results prove lost commits. A copy of the former topic, or a rejected record, can match too. */
    boolean provesLostCommits() {
        return hasStateBoundary()
                && IntStream.range(0, resultCount)
                        .anyMatch(index -> task.results().getRecord(index).id() != null);
    }

    /** Returns whether the output retains the result before the matching ones, or the state has read no record. */
    boolean hasStateBoundary() {
        return stateOffset == 0 || findResult(resultCount) != null;
    }

    /**
     * Returns the offsets of the inputs of the matching results, at least 1. Returns null if the state lacks earlier
     * results too, or if a record between {@code targetOffset} and those inputs has no result.
     */
    @Nullable
    OffsetRange findReplayRange(long targetOffset) {
        long firstOffset = task.results().getRecord(resultCount - 1).inputOffset();
        RecordSummary earlier = findResult(resultCount);
        // Retention can have deleted the first inputs of the current topic that have results.
        if (earlier != null
                && (earlier.inputOffset() >= stateOffset
                        || earlier.inputOffset()
                                < Math.min(firstOffset, task.inputs().getStartOffset()))) {
            return null;
        }
        var range = new OffsetRange(Math.min(targetOffset, firstOffset), Math.max(targetOffset, task.getEndOffset()));
        List<RecordSummary> records = task.inputs().readRecords(range.start(), range.end(), resultCount + 1);
        return task.canReplay(records, resultCount, false) ? range : null;
    }

    /**
     * Returns the latest result before the matching ones at which the input offsets start again, or null. The state can
     * precede it. A result that a restarted mirror has repeated does not count.
     */
    @Nullable
    RecordSummary findOffsetRestart() {
        RecordSummary restart = null;
        RecordSummary later = null;
        for (int index = resultCount; index - resultCount < MirrorAlignment.MAX_LATER_RESULT_COUNT; index++) {
            RecordSummary result = findResult(index);
            if (result == null || (restart != null && result.inputOffset() < restart.inputOffset())) {
                break;
            }
            if (restart == null && later != null && result.inputOffset() >= later.inputOffset()) {
                restart = later;
            }
            if (result.equals(restart)) {
                restart = null;
            }
            later = result;
        }
        return restart;
    }
}
