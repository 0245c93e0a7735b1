package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import dev.attest.log.InputGaps;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The committed range of a table in which compaction has removed unread records. Each of them has a later record of its key
 * below the range's end, so a row can be outdated only within the range ({@code journal/compacted-rows.md}).
 */
final class TableGaps {
    private static final String RANGE_SUFFIX = "#gaps";
    private static final String IGNORED_SUFFIX = "#ignored-gaps";
    private static final String STORES_SUFFIX = "#stores";
    private static final long UNKNOWN = -1;

    private final String attributePrefix;
    private final String valuePrefix;

    /** The gaps below this offset precede the table's first load, or an operator has accepted them. */
    private long ignoredEndOffset;

    private long startOffset;

    /** 0 if there is no range. */
    private long endOffset;

    /** With ordered stages, the time of the partition before the first gap, once a later record has run. */
    private long startTimeMs = UNKNOWN;

    /** With ordered stages, the time of the last record that has run within the range. */
    private long endTimeMs;

    /** The nodes of the stores that a processor of {@code declareTable} has used. */
    private final SortedSet<String> storeNodes = new TreeSet<>();

    /** The records up to {@link #endOffset}, until their keys are indexed. */
    private @Nullable List<FetchedRecords> lookahead;

    private boolean isLookaheadComplete;
    private @Nullable String refusal;

    /** {@code valuePrefix} binds an offset to the ID of {@code topic}. */
    TableGaps(String topic, String valuePrefix, InputProgress progress, boolean isAccepted) {
        attributePrefix = TableFreshness.ATTRIBUTE_PREFIX + topic;
        this.valuePrefix = valuePrefix;
        if (!progress.positions().containsKey(topic)) {
            ignoredEndOffset = AddedPartitions.startsAtZero(progress, topic) ? 0 : UNKNOWN;
            return;
        }

        List<String> ignored = readFields(progress, IGNORED_SUFFIX);
        ignoredEndOffset = !ignored.isEmpty()
                ? Long.parseLong(ignored.get(0))
                : TableLoad.isFirstLoad(progress, topic) ? UNKNOWN : 0;
        boolean isPending = TableReload.isPending(progress, topic);
        if (isPending) {
            ignoredEndOffset = Math.max(ignoredEndOffset, InputGaps.getFirstRequiredOffset(progress, topic));
        }
        storeNodes.addAll(readFields(progress, STORES_SUFFIX));
        List<String> range = readFields(progress, RANGE_SUFFIX);
        if (!range.isEmpty() && !isAccepted && !isPending) {
            startOffset = Long.parseLong(range.get(0));
            endOffset = Long.parseLong(range.get(1));
            startTimeMs = Long.parseLong(range.get(2));
            endTimeMs = Long.parseLong(range.get(3));
        }
    }

    private List<String> readFields(InputProgress progress, String suffix) {
        String value = progress.attributes().getOrDefault(attributePrefix + suffix, "");
        return value.startsWith(valuePrefix)
                ? List.of(value.substring(valuePrefix.length()).split(";", -1))
                : List.of();
    }

    /** Returns the offset from which a gap counts, or {@link Long#MAX_VALUE} until {@link #recordFirstEnd}. */
    long getFirstRequiredOffset() {
        return ignoredEndOffset == UNKNOWN ? Long.MAX_VALUE : ignoredEndOffset;
    }

    /** The first fetch of a first load, or its reload, has seen the last stable offset {@code offset}. */
    void recordFirstEnd(long offset) {
        ignoredEndOffset = offset;
        endRange();
    }

    /** The record at {@code offset} can have been removed by a compaction that has not passed {@code stableOffset}. */
    void recordGap(long offset, long stableOffset) {
        startOffset = hasRange() ? Math.min(startOffset, offset) : offset;
        endOffset = Math.max(endOffset, stableOffset);
        isLookaheadComplete = false;
        lookahead = null;
    }

    /** {@code batches} have all unprocessed records of the range. */
    void setLookahead(List<FetchedRecords> batches) {
        lookahead = new ArrayList<>(batches);
        isLookaheadComplete = true;
    }

    /** Returns the latest lookahead, or null after {@link #releaseLookahead}. */
    @Nullable
    List<FetchedRecords> findLookahead() {
        return lookahead;
    }

    void releaseLookahead() {
        lookahead = null;
    }

    boolean isLookaheadComplete() {
        return isLookaheadComplete;
    }

    boolean hasRange() {
        return endOffset > 0;
    }

    long getStartOffset() {
        return startOffset;
    }

    long getEndOffset() {
        return endOffset;
    }

    /** Precedes the call at {@code callTimeMs} of the record at {@code offset}, whose predecessors reach {@code partitionTimeMs}. */
    void recordOrderedRow(long offset, long partitionTimeMs, long callTimeMs) {
        if (offset >= startOffset && startTimeMs == UNKNOWN) {
            startTimeMs = partitionTimeMs;
        }
        if (offset < endOffset) {
            endTimeMs = Math.max(endTimeMs, callTimeMs);
        }
    }

    /** Returns the lowest time that a removed record can have had, in a partition whose time is now {@code partitionTimeMs}. */
    long getStartTimeMs(long partitionTimeMs) {
        return startTimeMs == UNKNOWN ? partitionTimeMs : startTimeMs;
    }

    long getEndTimeMs() {
        return endTimeMs;
    }

    /** Ends the range if the table is at {@code position}, and no further call is below {@code minCallTimeMs}. */
    void endPassedRange(long position, long minCallTimeMs) {
        if (position >= endOffset && (endTimeMs == 0 || minCallTimeMs > endTimeMs)) {
            endRange();
        }
    }

    private void endRange() {
        endOffset = 0;
        startTimeMs = UNKNOWN;
        endTimeMs = 0;
        lookahead = null;
    }

    void addStore(String node) {
        storeNodes.add(node);
    }

    /** Returns whether the table's processor has used the store {@code node}, or no store is known. */
    boolean mayWriteStore(String node) {
        return storeNodes.isEmpty() || storeNodes.contains(node);
    }

    /** Makes every gap halt the task. {@code reason} ends with the way on. */
    void refuseGaps(String reason) {
        refusal = reason;
    }

    @Nullable
    String findRefusal() {
        return refusal;
    }

    void saveAttributes(long position, Map<String, String> attributes) {
        saveFields(
                IGNORED_SUFFIX,
                ignoredEndOffset == UNKNOWN || position < ignoredEndOffset ? List.of(ignoredEndOffset) : List.of(),
                attributes);
        saveFields(
                RANGE_SUFFIX,
                hasRange() ? List.of(startOffset, endOffset, startTimeMs, endTimeMs) : List.of(),
                attributes);
        saveFields(STORES_SUFFIX, List.copyOf(storeNodes), attributes);
    }

    private void saveFields(String suffix, List<?> fields, Map<String, String> attributes) {
        attributes.compute(
                attributePrefix + suffix,
                (name, previous) -> fields.isEmpty()
                        ? null
                        : valuePrefix
                                + String.join(
                                        ";",
                                        fields.stream().map(String::valueOf).toList()));
    }
}
