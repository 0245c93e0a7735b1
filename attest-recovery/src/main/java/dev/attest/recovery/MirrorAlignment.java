package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Locates an operator's offset in a task's results by the content of the records, since a mirror has other offsets. */
final class MirrorAlignment {
    /** The input records before the offset that must have consecutive results. */
    private static final int CONTEXT_RECORD_COUNT = 32;

    /** Bounds the search, and so the lag of the input behind the results that it accepts. */
    private static final int MAX_LATER_RESULT_COUNT = 1_000_000;

    private static final int PAGE_RECORD_COUNT = 65_536;

    private final TaskResults task;
    private final long offset;
    private final boolean comparesTimestamps;
    private final SummaryReader.Tail earlierInputs;
    private final @Nullable RecordSummary nextInput;

    /** The number of results after that of the record before the offset, or -1 if it has none. */
    private final int laterResultCount;

    /**
     * Timestamps tell a payment from its retry. They are ignored only if no offset fits them, as for an output with {@code
     * LogAppendTime}, which a mirror's settings do not show.
     */
    static MirrorAlignment alignOffset(TaskResults task, long offset) {
        var timed = new MirrorAlignment(task, offset, true);
        if (timed.hasMatch()) {
            return timed;
        }
        var untimed = new MirrorAlignment(task, offset, false);
        return untimed.hasMatch() && !timed.matchesEarlierOffset(untimed.laterResultCount) ? untimed : timed;
    }

    private boolean hasMatch() {
        return laterResultCount >= (earlierInputs.findRecord(0) == null ? 1 : 0);
    }

    private boolean matchesEarlierOffset(int resultIndex) {
        for (int index = 1; index < MAX_LATER_RESULT_COUNT && earlierInputs.findRecord(index) != null; index++) {
            if (matchesEarlierInputs(index, resultIndex)) {
                return true;
            }
        }
        return false;
    }

    private MirrorAlignment(TaskResults task, long offset, boolean comparesTimestamps) {
        this.task = task;
        this.offset = offset;
        this.comparesTimestamps = comparesTimestamps;
        earlierInputs = task.inputs().openTail(offset);
        nextInput = task.inputs().readRecords(offset, Long.MAX_VALUE, 1).stream()
                .findFirst()
                .orElse(null);
        laterResultCount = countLaterResults();
    }

    private int countLaterResults() {
        boolean isAtStart = earlierInputs.findRecord(0) == null;
        for (int index = 0; index < MAX_LATER_RESULT_COUNT && task.results().findRecord(index) != null; index++) {
            if (isAtStart ? isResultOfNextInput(index) : matchesEarlierInputs(0, index)) {
                return isAtStart ? index + 1 : index;
            }
        }
        return isAtStart ? 0 : -1;
    }

    private boolean isResultOfNextInput(int resultIndex) {
        return nextInput != null && task.results().getRecord(resultIndex).isResultOf(nextInput, comparesTimestamps);
    }

    private boolean matchesEarlierInputs(int inputIndex, int resultIndex) {
        long laterOffset = Long.MAX_VALUE;
        for (int index = 0; index < CONTEXT_RECORD_COUNT; index++) {
            RecordSummary input = earlierInputs.findRecord(inputIndex + index);
            RecordSummary result = task.results().findRecord(resultIndex + index);
            if (input == null || result == null || result.inputOffset() >= laterOffset) {
                break;
            }
            if (!result.isResultOf(input, comparesTimestamps)) {
                return false;
            }
            laterOffset = result.inputOffset();
        }
        return true;
    }

    /** Returns whether the records just before the offset lack results. */
    boolean skipsInput() {
        return laterResultCount < 0;
    }

    /** Returns whether the record at the offset has a result that is not among the last {@code replayCount}. */
    boolean repeatsInput(int replayCount) {
        if (laterResultCount == 0 && earlierInputs.findRecord(0) == null) {
            // The output can retain less than the input.
            return hasLaterInputOfLastResults();
        }
        return laterResultCount > replayCount && isResultOfNextInput(laterResultCount - 1);
    }

    /** Searches the whole input from the offset on for consecutive IDs with results. A single one can be a duplicate. */
    private boolean hasLaterInputOfLastResults() {
        Set<Map.Entry<Integer, String>> ids = new HashSet<>();
        for (int index = 0; index < MAX_LATER_RESULT_COUNT && task.results().findRecord(index) != null; index++) {
            RecordSummary result = task.results().getRecord(index);
            if (result.id() != null) {
                ids.add(Map.entry(result.keyHash(), result.id()));
            }
        }
        int matchCount = 0;
        for (long pageOffset = offset; !ids.isEmpty(); ) {
            List<RecordSummary> page = task.inputs().readRecords(pageOffset, Long.MAX_VALUE, PAGE_RECORD_COUNT);
            if (page.isEmpty()) {
                break;
            }
            for (RecordSummary input : page) {
                if (input.id() != null) {
                    matchCount = ids.contains(Map.entry(input.keyHash(), input.id())) ? matchCount + 1 : 0;
                }
                if (matchCount >= Math.min(CONTEXT_RECORD_COUNT, ids.size())) {
                    return true;
                }
            }
            pageOffset = page.get(page.size() - 1).inputOffset() + 1;
        }
        return false;
    }

    /** Returns whether the results end at the offset. */
    boolean endsWithResults() {
        return laterResultCount == 0;
    }

    boolean hasNextInput() {
        return nextInput != null;
    }

    /** Returns whether the input before the offset ends before the results, so that it cannot show what has followed them. */
    boolean endsBeforeResults() {
        return laterResultCount > 0;
    }

    /** Returns the offsets of the inputs of the last {@code count} results, at least 1, or null if they cannot be replayed. */
    @Nullable
    OffsetRange findReplayRange(int count) {
        long startOffset = offset;
        if (count > laterResultCount) {
            RecordSummary first = earlierInputs.findRecord(count - laterResultCount - 1);
            if (first == null) {
                return null;
            }
            startOffset = first.inputOffset();
        }
        List<RecordSummary> records = task.inputs().readRecords(startOffset, Long.MAX_VALUE, count);
        return task.canReplay(records, count, comparesTimestamps)
                ? new OffsetRange(
                        startOffset, Math.max(offset, records.get(count - 1).inputOffset() + 1))
                : null;
    }
}
