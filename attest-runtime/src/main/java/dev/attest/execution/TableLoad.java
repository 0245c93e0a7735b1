package dev.attest.execution;

import dev.attest.log.InputGaps;
import dev.attest.program.ExecutionContext;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** The committed state of one table input before and after a {@link TableReload}. {@link TableGate} acts on it. */
public final class TableLoad {
    private static final String FIRST_LOAD_SUFFIX = "#first-load";
    private static final String INCOMPLETE_SUFFIX = "#incomplete";
    private static final String ACCEPTED_SUFFIX = "#accepted";
    private static final String VERSION_PREFIX = "1;";

    private final String topic;
    private final String valuePrefix;
    private final ExecutionContext context;

    /** The table has never caught up, and only its own records have accessed its store, so a reload changes no result. */
    private boolean isFirstLoad;

    private boolean isReloadDue;
    private boolean hasReachedEnd;
    private boolean hasCaughtUp;
    private boolean hasFailedAtGap;

    /** Below this position the store can lack a row whose record was compacted because of a later one. */
    private long completeOffset;

    /** The highest timestamp below {@link #completeOffset}. A {@link VersionedTable} lacks those rows at earlier times. */
    private long completeTimeMs;

    /** {@code valuePrefix} binds an offset to the ID of {@code topic}. */
    TableLoad(String topic, String valuePrefix, ExecutionContext context) {
        this.topic = topic;
        this.valuePrefix = valuePrefix;
        this.context = context;
        InputProgress progress = context.progress();
        if (progress.positions().containsKey(topic)) {
            isFirstLoad = isFirstLoad(progress, topic);
            String value = progress.attributes().getOrDefault(formatName(topic, INCOMPLETE_SUFFIX), "");
            if (value.startsWith(valuePrefix)) {
                String[] fields = value.substring(valuePrefix.length()).split(";", -1);
                completeOffset = Long.parseLong(fields[0]);
                completeTimeMs = Long.parseLong(fields[1]);
            }
        }
    }

    private static String formatName(String topic, String suffix) {
        return TableFreshness.ATTRIBUTE_PREFIX + topic + suffix;
    }

    /** An older release keeps the attribute while it processes other inputs, which then invalidates this value. */
    private static String formatFirstLoad(Map<String, InputPosition> positions) {
        return VERSION_PREFIX
                + positions.values().stream().mapToLong(InputPosition::offset).sum();
    }

    /** Returns whether the table of {@code topic} has stale or missing rows in the state of {@code progress}. */
    static boolean isIncomplete(InputProgress progress, String topic) {
        return TableReload.isPending(progress, topic)
                || progress.attributes().containsKey(formatName(topic, INCOMPLETE_SUFFIX));
    }

    /** Returns {@code progress} with the operator's statement whether calls may read the incomplete table of {@code topic}. */
    public static InputProgress setAccepted(InputProgress progress, String topic, boolean isAccepted) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(formatName(topic, ACCEPTED_SUFFIX), (name, value) -> isAccepted ? "1" : null);
        return progress.withAttributes(attributes);
    }

    boolean isAccepted() {
        return context.progress().attributes().containsKey(formatName(topic, ACCEPTED_SUFFIX));
    }

    static boolean isFirstLoad(InputProgress progress, String topic) {
        return formatFirstLoad(progress.positions())
                .equals(progress.attributes().get(formatName(topic, FIRST_LOAD_SUFFIX)));
    }

    boolean isFirstLoad() {
        return isFirstLoad;
    }

    void setFirstLoad(boolean value) {
        isFirstLoad = value;
    }

    /** Follows a gap that can hide a tombstone, and returns whether the task may pass it. */
    boolean tryScheduleReload() {
        isReloadDue = isFirstLoad;
        hasFailedAtGap = !isReloadDue;
        return isReloadDue;
    }

    /** Returns whether {@link #tryScheduleReload} has refused a gap. */
    boolean hasFailedAtGap() {
        return hasFailedAtGap;
    }

    /** Returns whether this execution has reached a recent end offset of the table. */
    boolean hasCaughtUp() {
        return hasCaughtUp;
    }

    boolean isReloadDue() {
        return isReloadDue;
    }

    /** Returns whether the due reload has no further record to wait for. */
    boolean hasReachedEnd() {
        return hasReachedEnd;
    }

    /** The task has reached an end offset of the table, which it has requested recently if {@code isRecent}. */
    void recordEnd(boolean isRecent) {
        hasReachedEnd = isReloadDue;
        hasCaughtUp |= isRecent;
        isFirstLoad &= isReloadDue || !isRecent;
    }

    /** Follows a reload that has seen the last stable offset {@code endOffset}, which compaction never passes. */
    void recordReload(long endOffset) {
        isReloadDue = false;
        hasReachedEnd = false;
        // The store of a first load now equals that of a load that began later.
        completeOffset = isFirstLoad ? 0 : endOffset;
    }

    /** A gap after {@code position} can be the record that restores a row, which is then anywhere below {@code endOffset}. */
    void recordGap(long position, long endOffset) {
        if (!isComplete(position)) {
            completeOffset = Math.max(completeOffset, endOffset);
        }
    }

    /** Precedes a record with {@code mergeTimeMs} at {@code position} of a {@link VersionedTable}. */
    void recordRow(long position, long mergeTimeMs) {
        if (!isComplete(position)) {
            completeTimeMs = Math.max(completeTimeMs, mergeTimeMs);
        }
    }

    /** Returns whether the table at {@code position} has all its rows as of {@code timeMs}. */
    boolean isComplete(long position, long timeMs) {
        return isComplete(position) && timeMs >= completeTimeMs;
    }

    private boolean isComplete(long position) {
        return Math.max(0, position) >= completeOffset;
    }

    /** Returns {@code progress}, which is about to be committed, with this state. */
    InputProgress saveAttributes(InputProgress progress, long minCallTimeMs) {
        InputPosition position = progress.positions().get(topic);
        long offset = position == null ? 0 : position.offset();
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(
                formatName(topic, FIRST_LOAD_SUFFIX),
                (name, value) -> isFirstLoad ? formatFirstLoad(progress.positions()) : null);
        attributes.compute(
                formatName(topic, INCOMPLETE_SUFFIX),
                (name, value) ->
                        isComplete(offset, minCallTimeMs) ? null : valuePrefix + completeOffset + ";" + completeTimeMs);
        InputProgress saved = progress.withAttributes(attributes);
        return isReloadDue ? InputGaps.acceptGaps(saved, topic, offset + 1) : saved;
    }
}
