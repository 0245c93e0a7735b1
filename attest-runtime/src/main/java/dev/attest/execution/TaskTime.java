package dev.attest.execution;

import dev.attest.execution.ReplayExpectation.TimeBounds;
import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** One task's stream time, and the times that the current record gives to the entries that expire. */
public final class TaskTime {
    /** A timestamp that leads the brokers' clock by more is invalid, as is a negative one. */
    public static final long MAX_LEAD_MS = 3_600_000;

    /** The {@linkplain #getTieIndex tie index} of a call that follows the rows of its own time. */
    static final int AFTER_ALL_INPUTS = Integer.MAX_VALUE;

    private static final String TIE_ATTRIBUTE_NAME = "table-tie";
    private static final String ATTRIBUTE_PREFIX = "time:";
    private static final String PENDING_ATTRIBUTE_NAME = "pending-time";
    private static final String PENDING_VALUE_PREFIX = "1;";
    private static final long NONE = -1;

    private final SortedMap<String, StoreTime> storeTimes = new TreeMap<>();
    private final @Nullable RecordTransaction transaction;
    private final StreamClocks clocks;
    private final QueryTimes queryTimes;
    private boolean isRecordUntimed;
    private long untimedTimestampMs;
    private long minWriteTimeMs;
    private boolean isDeferred;
    private long maxStageTimestampMs = Long.MIN_VALUE;
    private int tieIndex = AFTER_ALL_INPUTS;
    private boolean isTieIndexSaved;

    /** The {@link StageOrigin#dueTimeMs} of the current call's records. */
    private long dueTimeMs;

    /** The largest valid timestamp so far, while stream time is deferred. */
    private long pendingTimeMs;

    /** Like {@link #pendingTimeMs}, with the current record; 0 in a handler. */
    private long minVisibleTimeMs;

    /** See {@link #setRevertTimeMs}. */
    private long revertTimeMs = NONE;

    private Runnable ownTimeCheck = () -> {};
    private @Nullable InputQueue replayedInput;

    /** {@code transaction} is null for a read of committed state, which has no time of its own. */
    TaskTime(InputProgress progress, @Nullable RecordTransaction transaction) {
        this.transaction = transaction;
        clocks = new StreamClocks(progress.streamTimeMs());
        queryTimes = new QueryTimes(progress);
        String pending = progress.attributes().getOrDefault(PENDING_ATTRIBUTE_NAME, "");
        if (pending.startsWith(PENDING_VALUE_PREFIX)) {
            pendingTimeMs = Long.parseLong(pending.substring(PENDING_VALUE_PREFIX.length()));
            minVisibleTimeMs = transaction == null ? pendingTimeMs : 0;
        }
        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                getStoreTime(name.substring(ATTRIBUTE_PREFIX.length())).ownTimeMs = Long.parseLong(value);
            }
        });
    }

    /** {@code check} runs before a store gets its own time, and can throw to prevent that. */
    void setOwnTimeCheck(Runnable check) {
        ownTimeCheck = check;
    }

    /** Applies the {@link TimeBounds} of the expectation of {@code input} until its replay ends. */
    void setReplayedInput(InputQueue input) {
        replayedInput = input;
    }

    StreamClocks getClocks() {
        return clocks;
    }

    /** Gives each depth of a {@link StageOrder} its own stream time. See {@link QueryTimes#setMaxDepth}. */
    void addDepths(int maxDepth, int maxSourceDepth, InputProgress progress) {
        clocks.addDepths(maxDepth, progress);
        queryTimes.setMaxDepth(maxDepth, maxSourceDepth);
        pendingTimeMs = 0;
    }

    /** Without a {@link StageOrder}, continues from the time of the sources that a previous version's one had at depth 1. */
    void removeDepths(InputProgress progress) {
        StreamClocks former = StreamClocks.readDepths(progress);
        clocks.retainHandlerTimes(former);
        if (StageDepths.hasWaitingSources(progress)
                && former.getMaxDepth() > 0
                && pendingTimeMs == former.getTimeMs(0)) {
            pendingTimeMs = former.getTimeMs(1);
        }
    }

    /** Returns the stream time of the current depth. */
    long getStreamTimeMs() {
        return clocks.getTimeMs(clocks.getDepth());
    }

    /** Returns the largest valid timestamp that has advanced any time of this task, or 0. */
    long getLatestTimeMs() {
        long timeMs = Math.max(clocks.getTimeMs(0), pendingTimeMs);
        for (StoreTime store : storeTimes.values()) {
            timeMs = Math.max(timeMs, store.ownTimeMs);
        }
        return timeMs;
    }

    void setStreamTimeMs(long timeMs) {
        clocks.setTimeMs(timeMs);
    }

    /** Sets the time to which {@link #revertStreamTime} returns. A negative {@code timeMs} forbids that. */
    void setRevertTimeMs(long timeMs) {
        revertTimeMs = timeMs;
    }

    /** Undoes the advance that made the current handler due, unless an earlier call has seen it. Returns whether it did. */
    boolean revertStreamTime() {
        if (revertTimeMs >= 0) {
            setStreamTimeMs(revertTimeMs);
        }
        return revertTimeMs >= 0;
    }

    long getWriteTimeMs() {
        return Math.max(getVisibleTimeMs(), minWriteTimeMs);
    }

    void raiseWriteTime(long timeMs) {
        minWriteTimeMs = Math.max(minWriteTimeMs, timeMs);
    }

    /** From now on, records advance only the time that processors see. {@link StageTime} advances stream time. */
    void deferStreamTime() {
        isDeferred = true;
    }

    /** Reads the tie index of {@code progress} and saves it from now on, because a commit can precede a due handler. */
    void restoreTieIndex(InputProgress progress) {
        String value = progress.attributes().get(TIE_ATTRIBUTE_NAME);
        tieIndex = value == null ? AFTER_ALL_INPUTS : Integer.parseInt(value);
        isTieIndexSaved = true;
    }

    /**
     * Returns the index of the first declared input whose rows of the write time follow the current call. A handler has the
     * index of the record that has scheduled it for a past time, and 0 if stream time has advanced to it.
     */
    int getTieIndex() {
        return tieIndex;
    }

    void setTieIndex(int index) {
        tieIndex = index;
    }

    long getPendingTimeMs() {
        return pendingTimeMs;
    }

    /** Returns the stream time as user code sees it. */
    long getVisibleTimeMs() {
        return Math.max(getStreamTimeMs(), minVisibleTimeMs);
    }

    void beginTimedRecord(long timestampMs) {
        if (isDeferred) {
            minVisibleTimeMs = Math.max(pendingTimeMs, timestampMs);
        } else {
            clocks.setTimeMs(Math.max(getStreamTimeMs(), Math.max(pendingTimeMs, timestampMs)));
        }
    }

    /** Follows a record that has left its queue. */
    void completeRecord() {
        if (isDeferred) {
            pendingTimeMs = minVisibleTimeMs;
        }
    }

    void beginUntimedRecord(long timestampMs) {
        isRecordUntimed = true;
        untimedTimestampMs = timestampMs;
        minWriteTimeMs = timestampMs;
        minVisibleTimeMs = pendingTimeMs;
    }

    /** Returns the current record's timestamp if that is valid and does not advance stream time, and else 0. */
    long getUntimedTimestampMs() {
        return isRecordUntimed ? untimedTimestampMs : 0;
    }

    void beginRecordWithInvalidTimestamp(boolean isUntimed, long brokerTimeMs) {
        isRecordUntimed = isUntimed;
        untimedTimestampMs = 0;
        minWriteTimeMs = brokerTimeMs;
        minVisibleTimeMs = pendingTimeMs;
    }

    long getDueTimeMs() {
        return dueTimeMs;
    }

    void setDueTimeMs(long timeMs) {
        dueTimeMs = timeMs;
    }

    void recordStageTimestamp(long timestampMs) {
        maxStageTimestampMs = Math.max(maxStageTimestampMs, timestampMs);
    }

    /** Returns the highest timestamp that the current step has written to a stage, or {@link Long#MIN_VALUE}. */
    long getMaxStageTimestampMs() {
        return maxStageTimestampMs;
    }

    void endRecord() {
        maxStageTimestampMs = Long.MIN_VALUE;
        dueTimeMs = 0;
        clocks.setDepth(clocks.getMaxDepth());
        isRecordUntimed = false;
        minWriteTimeMs = 0;
        minVisibleTimeMs = 0;
    }

    StoreTime getStoreTime(String storeName) {
        return storeTimes.computeIfAbsent(storeName, StoreTime::new);
    }

    void saveAttributes(Map<String, String> attributes) {
        clocks.saveAttribute(attributes);
        if (isTieIndexSaved && tieIndex != AFTER_ALL_INPUTS) {
            attributes.put(TIE_ATTRIBUTE_NAME, Integer.toString(tieIndex));
        } else {
            attributes.remove(TIE_ATTRIBUTE_NAME);
        }
        queryTimes.saveAttribute(clocks, attributes);
        long latestMs = Math.max(pendingTimeMs, clocks.getTimeMs(0));
        if (latestMs > getStreamTimeMs()) {
            attributes.put(PENDING_ATTRIBUTE_NAME, PENDING_VALUE_PREFIX + latestMs);
        } else {
            attributes.remove(PENDING_ATTRIBUTE_NAME);
        }
        storeTimes.forEach((name, time) -> {
            if (time.isOwn()) {
                attributes.put(ATTRIBUTE_PREFIX + name, Long.toString(time.ownTimeMs));
            }
        });
    }

    /**
     * The time by which one store's entries expire. It is the stream time until an untimed input writes the store. Other
     * inputs can move stream time any distance ahead of that input, so from then on only the calls that write the store
     * advance its time.
     */
    final class StoreTime extends RecordTransaction.Participant {
        private final String storeName;
        private long ownTimeMs = NONE;
        private long previousTimeMs;

        private StoreTime(String storeName) {
            this.storeName = storeName;
        }

        boolean isOwn() {
            return ownTimeMs != NONE;
        }

        long getTimeMs() {
            if (isOwn()) {
                return ownTimeMs;
            }
            return transaction == null && queryTimes.hasDepth(storeName)
                    ? Math.max(getStreamTimeMs(), queryTimes.getTimeMs(storeName))
                    : getVisibleTimeMs();
        }

        /** Returns the time by which an expired entry is invisible at every depth. */
        long getPurgeTimeMs() {
            return isOwn() ? ownTimeMs : clocks.getTimeMs(clocks.getMaxDepth());
        }

        /** Returns the time from which a new entry's window or time to live counts. */
        long getTimestampMs() {
            return Math.max(ownTimeMs, getWriteTimeMs());
        }

        /** Returns the time as of which the current call sees the entries. A read changes no later call's view. */
        long getReadTimeMs() {
            if (transaction != null && clocks.getMaxDepth() > 0) {
                queryTimes.recordRead(storeName, clocks.getDepth());
            }
            return isOwn() && transaction != null ? Math.max(ownTimeMs, getCallTimeMs()) : getTimeMs();
        }

        /** Like {@link #getReadTimeMs}, for a {@link VersionedTable}, which an untimed record reads as of its timestamp. */
        long getVersionReadTimeMs() {
            return Math.max(getReadTimeMs(), getUntimedTimestampMs());
        }

        TimeBounds getReplayBounds() {
            return replayedInput == null ? TimeBounds.NONE : replayedInput.getReplayBounds();
        }

        /** Returns whether a write of the current call gives the store its own time. */
        boolean startsOwnTime() {
            return isRecordUntimed && !isOwn();
        }

        /** Own time starts below stream time only if {@code isEmpty}, so that no expired entry returns. */
        void beginWrite(boolean isEmpty) {
            if (startsOwnTime()) {
                ownTimeCheck.run();
            }
            if (clocks.getMaxDepth() > 0) {
                queryTimes.recordWrite(storeName, clocks.getDepth());
            }
            if ((isRecordUntimed || isOwn()) && getCallTimeMs() > ownTimeMs) {
                Objects.requireNonNull(transaction, "committed state is read-only")
                        .enlist(this);
                previousTimeMs = ownTimeMs;
                ownTimeMs = Math.max(isEmpty ? 0 : getTimeMs(), getCallTimeMs());
            }
        }

        @Override
        void applyWrites() {}

        @Override
        void discardWrites() {
            ownTimeMs = previousTimeMs;
        }

        private long getCallTimeMs() {
            return isRecordUntimed ? untimedTimestampMs : getVisibleTimeMs();
        }
    }
}
