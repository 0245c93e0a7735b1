package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.log.FetchedRecords;
import dev.attest.log.InputGaps;
import dev.attest.log.PositionLostException;
import dev.attest.program.EventTimeState;
import dev.attest.program.OrderKey;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Halts the task at a call that reads a row which a record in a compaction gap of one table input can have replaced
 * ({@code journal/compacted-rows.md}).
 */
final class GapCheck {
    /** Beyond this count of keys, a further row counts as outdated until the range ends. */
    private static final int MAX_CURRENT_ROWS = 1 << 16;

    private final InputRunner<?, ?> input;
    private final InputQueue queue;
    private final TableGaps gaps;
    private final TaskScope scope;
    private final String node;

    /** By stored key, the highest offset in the lookahead. Null if a Serde has failed for one of its records. */
    private @Nullable Map<ByteBuffer, Long> lastOffsets;

    /** By stored key, the time of the row's first record after the latest gap. */
    private final Map<ByteBuffer, Long> currentSinceMs = new HashMap<>();

    private long nextRowOffset = -1;

    /** Both are set if the table can run ahead of its readers. */
    private @Nullable VersionedTable versions;

    private @Nullable SourceCaller source;

    /** For a {@code declareTable} source of a job with ordered stages, the key of the current call. */
    private @Nullable Supplier<OrderKey> callKey;

    GapCheck(InputRunner<?, ?> input, TaskScope scope) {
        this.input = input;
        this.scope = scope;
        queue = input.getQueue();
        gaps = queue.getFreshness().getGaps();
        node = EventTimeState.nameTopic(input.getTopic());
    }

    InputRunner<?, ?> getInput() {
        return input;
    }

    TableGaps getGaps() {
        return gaps;
    }

    String getNode() {
        return node;
    }

    void setVersions(VersionedTable table, SourceCaller tableSource) {
        versions = table;
        source = tableSource;
    }

    void setCallKey(Supplier<OrderKey> value) {
        callKey = value;
    }

    /** Precedes each call of a job, because the Serdes cannot run inside one. */
    void indexLookahead() {
        List<FetchedRecords> batches = gaps.findLookahead();
        if (batches == null) {
            return;
        }
        gaps.releaseLookahead();
        lastOffsets = null;
        if (input.getBinding().findMaterializedStore() == null) {
            return;
        }

        Map<ByteBuffer, Long> offsets = new HashMap<>();
        for (FetchedRecords records : batches) {
            for (int index = 0; index < records.size(); index++) {
                byte[] key = new TableRecord(scope, records, index).tryReadStoredKey(input.getBinding());
                if (key == null) {
                    return;
                }
                offsets.put(ByteBuffer.wrap(key), records.getOffset(index));
            }
        }
        lastOffsets = offsets;
    }

    /** Precedes the call of the table's first record. */
    void beginRow() {
        if (!gaps.hasRange()) {
            currentSinceMs.clear();
            lastOffsets = null;
        } else if (source != null) {
            gaps.recordOrderedRow(queue.getFirstOffset(), getPartitionTimeMs(source), getCallTimeMs());
        }
    }

    /** The table's first record writes the row {@code key}. */
    void recordWrite(byte[] key) {
        if (!gaps.hasRange()) {
            return;
        }
        if (queue.getFirstOffset() != nextRowOffset) {
            currentSinceMs.clear();
        }
        nextRowOffset = queue.getFirstOffset() + 1;
        if (currentSinceMs.size() < MAX_CURRENT_ROWS) {
            currentSinceMs.putIfAbsent(ByteBuffer.wrap(key), getCallTimeMs());
        }
    }

    /** Returns whether the order of {@code reader}, or of a handler if that is null, and the table's records is defined by time. */
    boolean ordersByTime(@Nullable InputRunner<?, ?> reader, boolean hasOrderedStages) {
        return hasOrderedStages
                ? input.getMode() != InputMode.PRIORITY
                : input.getMode() == InputMode.MERGED && (reader == null || reader.getMode() == InputMode.MERGED);
    }

    /** Returns whether the current call can see the row {@code key}, or any row if that is null, without a removed record. */
    boolean mayBeOutdated(byte @Nullable [] key) {
        long position = queue.getPosition().offset();
        if (!gaps.hasRange()
                || position < gaps.getStartOffset()
                || (source != null && getCallTimeMs() < gaps.getStartTimeMs(getPartitionTimeMs(source)))) {
            return false;
        }
        boolean isUnprocessed = position < gaps.getEndOffset();
        if (!isUnprocessed && callKey != null) {
            // Only a version that has materialized the table has recorded these times.
            long timeMs = callKey.get().time().ms();
            return gaps.getEndTimeMs() > 0 && timeMs >= gaps.getStartTimeMs(0) && timeMs <= gaps.getEndTimeMs();
        }
        boolean isBehind = versions != null && versions.isCallBehind();
        if (!isUnprocessed && !(isBehind && getCallTimeMs() <= gaps.getEndTimeMs())) {
            return false;
        }
        if (key == null) {
            return true;
        }

        Long sinceMs = currentSinceMs.get(ByteBuffer.wrap(key));
        long nextOffset = queue.isEmpty() ? position : queue.getFirstOffset();
        if (sinceMs != null && nextOffset == nextRowOffset && (!isBehind || sinceMs < getCallTimeMs())) {
            return false;
        }
        return (isUnprocessed && mayHaveUnprocessedRecord(key, position))
                || (versions != null && versions.hasLaterRecord(key));
    }

    private boolean mayHaveUnprocessedRecord(byte[] key, long position) {
        return lastOffsets == null
                || !gaps.isLookaheadComplete()
                || gaps.findLookahead() != null
                || lastOffsets.getOrDefault(ByteBuffer.wrap(key), -1L) >= position;
    }

    /** The time of a source with several partitions says nothing about the records that one of them has lost. */
    private static long getPartitionTimeMs(SourceCaller tableSource) {
        return tableSource.listRunners().size() == 1 ? tableSource.getMaxTimestampMs() : 0;
    }

    private long getCallTimeMs() {
        return versions == null ? 0 : versions.getCallTimeMs();
    }

    /** {@code call} names the reader. */
    PositionLostException createHalt(String call) {
        return new PositionLostException(InputGaps.describeGap(queue.getPartition()) + "at or after offset "
                        + gaps.getStartOffset() + ", and " + call + " reads a row that one of them can have replaced. "
                        + TableFreshness.INCOMPLETE_ADVICE + ". " + TableFreshness.LAG_ADVICE)
                .setInputTopic(input.getName());
    }
}
