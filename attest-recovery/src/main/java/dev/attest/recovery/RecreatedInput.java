package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import java.util.Iterator;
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
    private static final long PROGRESS_RESULT_COUNT = 10_000_000;

    private final TaskResults task;
    private final boolean mayBeMirror;
    private final long stateOffset;
    private final int resultCount;

    /**
     * @param position the state's position in its former topic. If the current topic can be a mirror of that one, no
     *     result is assigned to it
     */
    RecreatedInput(DamagedLog log, TaskResults task, InputPosition position) {
        this.task = task;
        stateOffset = FormerPositions.getOriginalOffset(position);
        mayBeMirror = FormerPositions.isUndecided(position);
        resultCount = mayBeMirror ? 0 : countMatchingResults(log);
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
     * Describes why the input offsets can start again between the state and the matching results, or returns null. Reads
     * every retained result back to the state's topic. A result that a restarted mirror has repeated does not count.
     *
     * @param last the state's commit
     */
    @Nullable
    String describeOffsetRestart(DamagedLog log, CommitHeader last) {
        long streamTimeMs = last.progress().streamTimeMs();
        RecordSummary lastAcceptedBeforeState = null;
        RecordSummary restart = null;
        RecordSummary later = null;
        boolean isComplete = !task.hasExpiredResults();
        boolean reachesStreamTime = false;
        Iterator<RecordSummary> results = task.results().iterateRecords(resultCount);
        for (long readCount = 1; results.hasNext(); readCount++) {
            RecordSummary result = results.next();
            if (task.former().isLastResult(result)
                    || (restart != null && result.inputOffset() < restart.inputOffset())) {
                isComplete = true;
                break;
            }
            if (restart == null && later != null && result.inputOffset() >= later.inputOffset()) {
                restart = later;
            }
            if (result.equals(restart)) {
                restart = null;
            }
            later = result;
            if (lastAcceptedBeforeState == null && result.isAccepted() && result.inputOffset() < stateOffset) {
                lastAcceptedBeforeState = result;
            }
            reachesStreamTime |= result.isAccepted() && result.timestampMs() <= streamTimeMs;
            if (readCount % PROGRESS_RESULT_COUNT == 0) {
                log.printLine(
                        "Searched " + readCount + " results in " + task.output() + " for a recreation of the input.");
            }
        }
        String topic = task.getName();
        if (restart != null) {
            return "its results start again at offset " + restart.inputOffset() + " of " + topic
                    + ", as after a recreation or in an output that another application shares";
        }
        // Nearly every mirror has expired results, and --results-match would disable its other comparisons.
        boolean isAlignedAsMirror =
                mayBeMirror && (reachesStreamTime || later == null || later.inputOffset() >= stateOffset);
        if (!isComplete && !isAlignedAsMirror) {
            return task.output() + " has deleted earlier results, which can belong to another recreation of " + topic;
        }
        // An output that was recreated, or mirrored after its retention, shows no deletion. A later topic's counts
        // continue the state's.
        return lastAcceptedBeforeState == null || task.isCountedInState(log, last, lastAcceptedBeforeState)
                ? null
                : "it has a lower count than the result for offset " + lastAcceptedBeforeState.inputOffset()
                        + ", as after a recreation of " + topic;
    }
}
