package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/** One task's stream time, and the times that the current record gives to the entries that expire. */
final class TaskTime {
    /** A timestamp that leads the brokers' clock by more is invalid, as is a negative one. */
    static final long MAX_LEAD_MS = 3_600_000;

    private static final String ATTRIBUTE_PREFIX = "time:";
    private static final long NONE = -1;

    private final SortedMap<String, StoreTime> storeTimes = new TreeMap<>();
    private long streamTimeMs;
    private boolean isRecordUntimed;
    private long untimedTimestampMs;
    private long minWriteTimeMs;

    TaskTime(InputProgress progress) {
        streamTimeMs = progress.streamTimeMs();
        progress.attributes().forEach((name, value) -> {
            if (name.startsWith(ATTRIBUTE_PREFIX)) {
                getStoreTime(name.substring(ATTRIBUTE_PREFIX.length())).ownTimeMs = Long.parseLong(value);
            }
        });
    }

    long getStreamTimeMs() {
        return streamTimeMs;
    }

    void setStreamTimeMs(long timeMs) {
        streamTimeMs = timeMs;
    }

    long getWriteTimeMs() {
        return Math.max(streamTimeMs, minWriteTimeMs);
    }

    void beginUntimedRecord(long timestampMs) {
        isRecordUntimed = true;
        untimedTimestampMs = timestampMs;
        minWriteTimeMs = timestampMs;
    }

    void beginRecordWithInvalidTimestamp(boolean isUntimed, long brokerTimeMs) {
        isRecordUntimed = isUntimed;
        untimedTimestampMs = 0;
        minWriteTimeMs = brokerTimeMs;
    }

    void endRecord() {
        isRecordUntimed = false;
        minWriteTimeMs = 0;
    }

    StoreTime getStoreTime(String storeName) {
        return storeTimes.computeIfAbsent(storeName, absent -> new StoreTime());
    }

    void saveAttributes(Map<String, String> attributes) {
        storeTimes.forEach((name, time) -> {
            if (time.isOwn()) {
                attributes.put(ATTRIBUTE_PREFIX + name, Long.toString(time.ownTimeMs));
            }
        });
    }

    /**
     * The time by which one store's entries expire. It is the stream time until an untimed input writes the store. Other
     * inputs can move stream time any distance ahead of that input, so from then on only the records that use the store
     * advance its time.
     */
    final class StoreTime {
        private long ownTimeMs = NONE;

        boolean isOwn() {
            return ownTimeMs != NONE;
        }

        long getTimeMs() {
            return isOwn() ? ownTimeMs : streamTimeMs;
        }

        /** Returns the time from which a new entry's window or time to live counts. */
        long getTimestampMs() {
            return Math.max(ownTimeMs, getWriteTimeMs());
        }

        void beginRead() {
            if (isOwn()) {
                ownTimeMs = Math.max(ownTimeMs, isRecordUntimed ? untimedTimestampMs : streamTimeMs);
            }
        }

        void beginWrite() {
            if (isRecordUntimed) {
                ownTimeMs = Math.max(ownTimeMs, 0);
            }
            beginRead();
        }
    }
}
