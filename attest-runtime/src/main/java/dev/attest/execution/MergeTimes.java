package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.log.FetchedRecords;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.store.KeyValueBuffer;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Orders the records of one stage that have no logical time, because an earlier release, a version without ordered stages or another
 * producer wrote them. A record's
 * <em>merge time</em> is the largest timestamp among it and the earlier ones of its sender, whose order is thus kept.
 */
final class MergeTimes {
    private static final byte HEADER_VERSION = 1;
    private static final int HEADER_BYTES = 2 + Long.BYTES + Integer.BYTES;

    /** If a stage merges a record at a higher depth, the first byte of its source ID is this value less its own depth. */
    private static final int RAISED_DEPTH_BASE = 64;

    /** {@code depth} is 1 for the records of a source, and 0 for those without a header. */
    private record Sender(int task, int depth) {}

    private static final Sender UNORDERED = new Sender(0, 0);

    /** Has an entry from the start of the first version that orders the stage until a record of that version is processed. */
    private static final Sender TRANSITION = new Sender(0, -1);

    private final KeyValueBuffer store;
    private final long topicId;
    private final Application application;
    private final boolean isManaged;
    private @Nullable Map<Sender, LogicalTime> times;
    private LogicalTime maxTime = LogicalTime.MIN;

    MergeTimes(KeyValueBuffer store, String topic, boolean isManaged, Application application) {
        this.isManaged = isManaged;
        this.store = store;
        this.application = application;
        topicId = BufferKeys.computeId(topic);
    }

    /** Returns the highest time that this execution has assigned or loaded. No source reports it. */
    LogicalTime getMaxTime() {
        return maxTime;
    }

    /** Notes that the previous version of the application has written the stage without ordering it. */
    void beginTransition() {
        var unused = recordTime(TRANSITION, LogicalTime.MIN, 0);
    }

    /**
     * Returns whether a record without a header can be from any task, so that its offset orders it with the records of all. Otherwise
     * it is from another producer, whose timestamps must not delay the tasks' records.
     */
    private boolean mayBeFromTask() {
        return isManaged || !application.hasOrderedStages() || loadTimes().containsKey(TRANSITION);
    }

    /**
     * Returns the key of the record at {@code index}, whose valid timestamp is {@code timestampMs}.
     *
     * @param earlierRecords has all waiting records with lower offsets
     */
    StageKey assignKey(FetchedRecords records, int index, long timestampMs, StageBuffer earlierRecords) {
        LogicalTime time = LogicalTime.fromTimestamp(timestampMs);
        ByteBuffer header = StageHeader.findValue(records, index);
        if (header == null || header.remaining() < HEADER_BYTES || header.get() != HEADER_VERSION) {
            StageKey last = mayBeFromTask() ? earlierRecords.findMaxKey() : StageKey.MIN;
            // The new key has task 0 and caller 0, and so loses a tie with any other.
            LogicalTime minTime = last.task() == 0 && last.callerIndex() == 0
                    ? last.time()
                    : last.time().toNextRound();
            return recordTime(UNORDERED, LogicalTime.max(time, minTime), records.getOffset(index));
        }
        int depth = header.get();
        long sourceId = header.getLong();
        int unusedLayoutId = header.getInt();
        long dueTimeMs = header.remaining() == Long.BYTES ? header.getLong() : 0;
        return assignKey(
                LogicalTime.max(time, new LogicalTime(dueTimeMs, -1, 0)), depth, sourceId, records.getOffset(index));
    }

    StageKey assignKey(LogicalTime time, int depth, long sourceId, long offset) {
        int firstByte = (int) (sourceId >>> 56);
        int task = Math.max(0, (int) ((sourceId >>> Integer.SIZE) & 0xFF_FFFF) - 1);
        return recordTime(new Sender(task, firstByte == 0 ? depth : RAISED_DEPTH_BASE - firstByte), time, offset);
    }

    private StageKey recordTime(Sender sender, LogicalTime time, long offset) {
        LogicalTime mergeTime = loadTimes().merge(sender, time, LogicalTime::max);
        maxTime = LogicalTime.max(maxTime, mergeTime);
        store.put(
                encodeKey(sender),
                BufferKeys.finishKey(BufferKeys.putTime(ByteBuffer.allocate(BufferKeys.TIME_BYTES), mergeTime)));
        return new StageKey(mergeTime, sender.task(), 0, offset);
    }

    /** Keeps a source's record after those that it sent before the upgrade, whose timestamps the sender has not stored. */
    StageKey raiseKey(StageKey key) {
        LogicalTime mergeTime = loadTimes().isEmpty() ? null : loadTimes().get(new Sender(key.task(), 1));
        return mergeTime != null && key.time().isBefore(mergeTime) && hadDepth0(key.callerIndex())
                ? new StageKey(mergeTime, key.task(), 0, key.offset())
                : key;
    }

    /** Returns the key that keeps a record after those that its task has sent without a header, or null if {@code key} does. */
    @Nullable
    StageKey findKeyAfterUnordered(StageKey key) {
        LogicalTime mergeTime = loadTimes().isEmpty() ? null : loadTimes().get(UNORDERED);
        return mergeTime != null && key.time().isBefore(mergeTime) && mayBeFromTask()
                ? new StageKey(mergeTime, key.task(), 0, key.offset())
                : null;
    }

    /** Beside an {@code UNTIMED} or {@code UNMERGED} source, a {@code MERGED} one had depth 1. */
    private boolean hadDepth0(int callerIndex) {
        var inputs = application.inputs();
        return callerIndex < inputs.size()
                && !application.isStage(inputs.get(callerIndex))
                && (inputs.get(callerIndex).mode() != InputMode.MERGED
                        || inputs.stream()
                                .filter(input -> !application.isStage(input))
                                .noneMatch(source ->
                                        source.mode() == InputMode.UNTIMED || source.mode() == InputMode.UNMERGED));
    }

    /** Deletes the times once a record after them is processed. A key below them is then passed, whether raised or not. */
    void purgeTimes(LogicalTime processedTime) {
        if (times != null && !times.isEmpty() && maxTime.isBefore(processedTime)) {
            times.keySet().forEach(sender -> store.delete(encodeKey(sender)));
            times.clear();
        }
    }

    private Map<Sender, LogicalTime> loadTimes() {
        if (times == null) {
            Map<Sender, LogicalTime> loaded = new HashMap<>();
            byte[] prefix = BufferKeys.encodePrefix(topicId, BufferKeys.MERGE_TIME);
            for (Map.Entry<byte[], byte[]> entry : store.scan(prefix, Scans.getPrefixEnd(prefix), Integer.MAX_VALUE)) {
                ByteBuffer fields = BufferKeys.wrapFields(entry.getKey());
                loaded.put(
                        new Sender(fields.getInt(), fields.getInt()),
                        BufferKeys.getTime(ByteBuffer.wrap(entry.getValue())));
            }
            maxTime = loaded.values().stream().reduce(LogicalTime.MIN, LogicalTime::max);
            times = loaded;
        }
        return times;
    }

    private byte[] encodeKey(Sender sender) {
        return BufferKeys.finishKey(BufferKeys.allocateKey(topicId, BufferKeys.MERGE_TIME, 2 * Integer.BYTES)
                .putInt(sender.task())
                .putInt(sender.depth()));
    }
}
