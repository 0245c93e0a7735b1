package dev.attest.execution;

import dev.attest.execution.ReplayExpectation.TimeBounds;
import dev.attest.program.EventTimeState;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.WindowedSetReader;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One task's stream time, and the times that the current record gives to the entries that expire. */
public final class TaskTime {
    /** A timestamp that leads the brokers' clock by more is invalid, as is a negative one. */
    public static final long MAX_LEAD_MS = 3_600_000;

    private static final String ATTRIBUTE_PREFIX = "time:";
    private static final String PENDING_ATTRIBUTE_NAME = "pending-time";
    private static final String PENDING_VALUE_PREFIX = "1;";
    private static final long NONE = -1;

    private final SortedMap<String, StoreTime> storeTimes = new TreeMap<>();
    private final @Nullable RecordTransaction transaction;
    private final SortedMap<String, EpochCorrection> corrections;

    private final HandlerDelays handlerDelays;
    private final ClockLead clockLead;
    private long streamTimeMs;
    private boolean isClockDisputed;

    /** False once no store's time can still need an {@link EpochCorrection}. */
    private boolean hasPendingCorrection;

    /** The stream time of the current call in a job with ordered stages, whose operators each have their own. */
    private long orderedTimeMs = NONE;

    /** The time of the current ordered call in its input. It is below {@link #orderedTimeMs} if a new version has added that input. */
    private long inputTimeMs = NONE;

    /** A time that an earlier release has deferred. It applies from the next timed record on. */
    private final long pendingTimeMs;

    /** The time of the current record, if it has a valid one. */
    private long recordTimeMs = NONE;

    private boolean isRecordUntimed;
    private long untimedTimestampMs;
    private long minWriteTimeMs;
    private final List<InputQueue> replayedInputs = new ArrayList<>(0);

    /** {@code transaction} is null for a read of committed state, which has no time of its own. */
    TaskTime(InputProgress progress, @Nullable RecordTransaction transaction) {
        this.transaction = transaction;
        streamTimeMs = progress.streamTimeMs();
        corrections = new TreeMap<>(EpochCorrection.readField(progress));

        handlerDelays = new HandlerDelays(progress);
        isClockDisputed = ClockDispute.isOpenIn(progress);
        pendingTimeMs = parsePendingTimeMs(progress);

        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                getStoreTime(name.substring(ATTRIBUTE_PREFIX.length())).ownTimeMs = Long.parseLong(value);
            }
        });
        clockLead = new ClockLead(progress, getLatestTimeMs());
    }

    static long parsePendingTimeMs(InputProgress progress) {
        String pending = progress.attributes().getOrDefault(PENDING_ATTRIBUTE_NAME, "");
        return pending.startsWith(PENDING_VALUE_PREFIX)
                ? Long.parseLong(pending.substring(PENDING_VALUE_PREFIX.length()))
                : 0;
    }

    /** Returns a text that changes whenever the time of {@code storeName} does. */
    static String formatTimes(InputProgress progress, String storeName) {
        return progress.streamTimeMs() + ";" + progress.attributes().getOrDefault(ATTRIBUTE_PREFIX + storeName, "");
    }

    /** Returns {@code progress} with the times of a task that has processed nothing. */
    static InputProgress removeTimes(InputProgress progress) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.keySet().removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX) || name.equals(PENDING_ATTRIBUTE_NAME));
        attributes.remove(ClockLead.ATTRIBUTE_NAME);
        return EpochCorrection.removeField(
                new InputProgress(progress.positions(), 0, progress.topicIds(), attributes, progress.fields()));
    }

    /** Returns the times of a query, which reads each store as of the last call of its operator. */
    static TaskTime readCommitted(InputProgress progress) {
        TaskTime time = new TaskTime(progress, null);
        EventTimeState state = EventTimeState.findInProgress(progress);
        if (state != null) {
            time.orderedTimeMs = 0;
            state.getStoreKeys().forEach((name, key) -> time.getStoreTime(name).followOperator(key::getStreamTimeMs));
        }
        return time;
    }

    /** Applies the {@link TimeBounds} of the expectation of {@code input} until its replay ends. */
    void addReplayedInput(InputQueue input) {
        replayedInputs.add(input);
    }

    /** With ordered stages, this is the largest stream time of any operator. */
    long getStreamTimeMs() {
        return streamTimeMs;
    }

    /** Returns the largest valid timestamp that has advanced any time of this task, or 0. */
    long getLatestTimeMs() {
        long timeMs = Math.max(streamTimeMs, pendingTimeMs);
        for (StoreTime store : storeTimes.values()) {
            timeMs = Math.max(timeMs, store.ownTimeMs);
        }
        return timeMs;
    }

    void setStreamTimeMs(long timeMs) {
        streamTimeMs = timeMs;
    }

    void raiseStreamTime(long timeMs) {
        streamTimeMs = Math.max(streamTimeMs, timeMs);
    }

    /** Returns the time of the current record in its input, or -1 if it has no valid one. */
    long getRecordTimeMs() {
        return orderedTimeMs == NONE ? recordTimeMs : Math.min(recordTimeMs, inputTimeMs);
    }

    long getWriteTimeMs() {
        return Math.max(getVisibleTimeMs(), minWriteTimeMs);
    }

    void raiseWriteTime(long timeMs) {
        minWriteTimeMs = Math.max(minWriteTimeMs, timeMs);
    }

    /** Returns the stream time as user code sees it. */
    long getVisibleTimeMs() {
        return orderedTimeMs == NONE ? streamTimeMs : orderedTimeMs;
    }

    /** Gives the current call the stream time {@code timeMs}, whatever its record's timestamp and its input's mode are. */
    void beginOrderedCall(long timeMs, long inputTimeMs, boolean isUntimed) {
        this.inputTimeMs = inputTimeMs;
        orderedTimeMs = timeMs;
        isRecordUntimed = isUntimed;
    }

    void beginTimedRecord(long timestampMs) {
        recordTimeMs = orderedTimeMs == NONE ? timestampMs : orderedTimeMs;
        if (orderedTimeMs == NONE) {
            raiseStreamTime(Math.max(pendingTimeMs, timestampMs));
        }
    }

    void beginUntimedRecord(long timestampMs) {
        recordTimeMs = orderedTimeMs == NONE ? timestampMs : orderedTimeMs;
        isRecordUntimed |= orderedTimeMs == NONE;
        untimedTimestampMs = timestampMs;
        minWriteTimeMs = timestampMs;
    }

    void beginRecordWithInvalidTimestamp(boolean isUntimed, long brokerTimeMs) {
        isRecordUntimed |= isUntimed && orderedTimeMs == NONE;
        untimedTimestampMs = 0;
        minWriteTimeMs = brokerTimeMs;
    }

    void endRecord() {
        orderedTimeMs = NONE;
        isRecordUntimed = false;
        minWriteTimeMs = 0;
        updateCorrections();
        recordTimeMs = NONE;
    }

    /** Notes each store's time between two steps. */
    void updateCorrections() {
        if (hasPendingCorrection) {
            hasPendingCorrection = false;
            storeTimes.values().forEach(StoreTime::updateCorrection);
        }
    }

    boolean isClockDisputed() {
        return isClockDisputed;
    }

    ClockLead getClockLead() {
        return clockLead;
    }

    /** Returns {@code progress} with the clock's dispute and lead, and the corrections, in the form that {@code level} permits. */
    InputProgress saveFields(InputProgress progress, FeatureLevel level, long workerTimeMs, long brokerTimeMs) {
        InputProgress saved = ClockDispute.updateField(progress, level, getLatestTimeMs(), workerTimeMs, brokerTimeMs);
        clockLead.update(workerTimeMs, getLatestTimeMs());
        isClockDisputed = ClockDispute.isOpenIn(saved);
        return EpochCorrection.saveField(clockLead.saveAttribute(saved), corrections, level);
    }

    /** Forgets the own times of all other stores, because one that returns starts empty. */
    void retainStores(List<String> names) {
        storeTimes.keySet().retainAll(names);
    }

    HandlerDelays getHandlerDelays() {
        return handlerDelays;
    }

    StoreTime getStoreTime(String storeName) {
        return storeTimes.computeIfAbsent(storeName, StoreTime::new);
    }

    void saveAttributes(Map<String, String> attributes) {

        handlerDelays.saveAttributes(attributes);
        attributes.keySet().removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX));
        if (pendingTimeMs <= streamTimeMs) {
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
        private long ownTimeMs = NONE;
        private long previousTimeMs;
        private @Nullable LongSupplier operatorTimeMs;
        private boolean isVersioned;
        private final String storeName;
        private @Nullable EpochCorrection correction;

        private StoreTime(String storeName) {
            this.storeName = storeName;
            correction = corrections.get(storeName);
        }

        /** Precedes the first step, for a store whose entries expire. Earlier releases recorded no pending correction. */
        void startCorrection() {
            if (getPurgeTimeMs() > 0) {
                expectCorrection(getPurgeTimeMs(), getPurgeTimeMs());
            }
            updateCorrection();
        }

        private void expectCorrection(long timestampMs, long beforeMs) {
            if (correction == null && timestampMs < EpochCorrection.LIMIT_MS && !isVersioned) {
                setCorrection(new EpochCorrection(beforeMs, 0));
                hasPendingCorrection = true;
            }
        }

        private void updateCorrection() {
            if (correction != null && correction.isPending()) {
                long timeMs = getPurgeTimeMs();
                if (timeMs >= EpochCorrection.LIMIT_MS) {
                    setCorrection(new EpochCorrection(correction.beforeMs(), timeMs));
                    return;
                }
                if (timeMs == recordTimeMs) {
                    setCorrection(new EpochCorrection(timeMs, 0));
                }
                hasPendingCorrection = true;
            }
        }

        private void setCorrection(EpochCorrection value) {
            correction = value;
            corrections.put(storeName, value);
        }

        /** Returns the correction that applies to a read as of {@code timeMs}, which can be the one that causes it. */
        @Nullable
        EpochCorrection findCorrection(long timeMs) {
            if (correction == null || timeMs < EpochCorrection.LIMIT_MS) {
                return null;
            }
            return correction.isPending() ? new EpochCorrection(correction.beforeMs(), timeMs) : correction;
        }

        /** Returns the time by which entries with a window or time to live of {@code lifetimeMs} may be deleted. */
        long getDeletionTimeMs(long lifetimeMs) {
            long timeMs = getPurgeTimeMs();
            EpochCorrection current = correction;
            // A set's window ends with a whole second.
            return current != null && (current.isPending() || timeMs - current.afterMs() - 1000 < lifetimeMs)
                    ? Math.min(timeMs, current.beforeMs())
                    : timeMs;
        }

        boolean hasCorrection() {
            return correction != null;
        }

        /** Returns whether the set {@code pairs} has the pair at {@code timeSeconds}. */
        boolean containsPair(WindowedSetReader pairs, byte[] key, byte[] member, long windowSeconds, long timeSeconds) {
            if (pairs.contains(key, member, timeSeconds)) {
                return true;
            }
            EpochCorrection current = correction == null ? null : findCorrection(getReadTimeMs());
            return current != null && current.retainsPair(pairs, key, member, windowSeconds, timeSeconds);
        }

        /** In a job with ordered stages, {@code timeMs} gives the stream time of the store's operator. */
        void followOperator(LongSupplier timeMs) {
            operatorTimeMs = timeMs;
        }

        /** Each call reads a {@link VersionedTable} as of its own time. {@code timeMs} gives that of the slowest reader. */
        void followReaders(LongSupplier timeMs) {
            operatorTimeMs = timeMs;
            isVersioned = true;
        }

        boolean isOwn() {
            return ownTimeMs != NONE && !isVersioned;
        }

        long getTimeMs() {
            if (isOwn()) {
                return ownTimeMs;
            }
            return operatorTimeMs == null
                    ? getVisibleTimeMs()
                    : Math.max(getVisibleTimeMs(), operatorTimeMs.getAsLong());
        }

        /** See {@link HandlerDelays#toHandlerTimeMs}. */
        long getHandlerTimeMs() {
            return handlerDelays.toHandlerTimeMs(storeName, getTimeMs());
        }

        /** Returns a time that no further call is below. */
        long getPurgeTimeMs() {
            if (isOwn()) {
                return ownTimeMs;
            }
            return operatorTimeMs == null ? streamTimeMs : operatorTimeMs.getAsLong();
        }

        /** Returns the time from which a new entry's window or time to live counts. */
        long getTimestampMs() {
            return Math.max(ownTimeMs, getWriteTimeMs());
        }

        /** Returns the time as of which the current call sees the entries. A read changes no later call's view. */
        long getReadTimeMs() {
            return isOwn() && transaction != null ? Math.max(ownTimeMs, getCallTimeMs()) : getTimeMs();
        }

        TimeBounds getReplayBounds() {
            for (int index = 0; index < replayedInputs.size(); index++) {
                InputQueue input = replayedInputs.get(index);
                if (input.isReplayingExpectation()) {
                    return Objects.requireNonNull(input.getExpectation())
                            .order()
                            .timeBounds();
                }
            }
            return TimeBounds.NONE;
        }

        /** Returns whether a write of the current call gives the store its own time. */
        boolean startsOwnTime() {
            return isRecordUntimed && !isOwn();
        }

        /** Own time starts below stream time only if {@code isEmpty}, so that no expired entry returns. */
        void beginWrite(boolean isEmpty) {
            expectCorrection(getTimestampMs(), 0);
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
