package dev.attest.execution;

import dev.attest.program.LogQueries;
import dev.attest.program.LogicalTime;
import dev.attest.program.TimeReport;
import dev.attest.program.Watermarks;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import java.time.Duration;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Applies {@link dev.attest.api.ApplicationBuilder#delayHandler}. The stored times do not include a delay. It applies to those after a
 * start that is the same in all tasks, so no delayed result reaches windows that have closed without it ({@code
 * journal/handler-delays.md}).
 */
final class HandlerDelays {
    private static final String START_ATTRIBUTE = "handler-delays";
    private static final String ATTRIBUTE_PREFIX = "handler-delay:";
    private static final String COMMON_TIME_KEY = TimeReport.COMMON_TIME_PREFIX + START_ATTRIBUTE;
    private static final long NONE = -1;

    /** Stored times up to {@code startMs} have no delay. */
    private record Delay(long delayMs, long startMs) {}

    private final SortedMap<String, Delay> delays = new TreeMap<>();

    /** This task's stream time when it stopped for the agreement, and then the highest such time of all tasks. */
    private long startMs = NONE;

    private boolean isAgreed;

    HandlerDelays(InputProgress progress) {
        progress.attributes().forEach((name, value) -> {
            if (name.equals(START_ATTRIBUTE)) {
                String[] fields = value.split(";", -1);
                startMs = Long.parseLong(fields[0]);
                isAgreed = Boolean.parseBoolean(fields[1]);
            } else if (name.startsWith(ATTRIBUTE_PREFIX)) {
                String[] fields = value.split(";", -1);
                delays.put(
                        name.substring(ATTRIBUTE_PREFIX.length()),
                        new Delay(Long.parseLong(fields[0]), Long.parseLong(fields[1])));
            }
        });
    }

    /** Adopts the delays of a new version. What has closed by the {@code committed} times stays closed. */
    void applyVersion(Map<String, Duration> declared, InputProgress progress) {
        if (isAgreed) {
            TaskTime committed = TaskTime.readCommitted(progress);
            delays.keySet().retainAll(declared.keySet());
            declared.forEach((name, delay) -> {
                Delay former = delays.getOrDefault(name, new Delay(0, startMs));
                if (former.delayMs != delay.toMillis()) {
                    long closedMs =
                            toHandlerTimeMs(name, committed.getStoreTime(name).getTimeMs());
                    delays.put(name, new Delay(delay.toMillis(), Math.max(former.startMs, closedMs)));
                }
            });
        }
    }

    /** Returns whether {@link #pollStart} must return true before the next call. */
    boolean needsStart(Map<String, Duration> declared, LogQueries queries) {
        return !isAgreed
                && !declared.isEmpty()
                && (startMs != NONE || queries.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5));
    }

    /** Returns whether the delays apply. {@code watermarks} is null without ordered stages, where no result reaches another task. */
    boolean pollStart(Map<String, Duration> declared, long streamTimeMs, @Nullable Watermarks watermarks) {
        startMs = Math.max(startMs, streamTimeMs);
        LogicalTime common =
                watermarks == null ? LogicalTime.fromTimestamp(startMs) : watermarks.findCommonTime(COMMON_TIME_KEY);
        isAgreed = common != null && common.ms() >= startMs;
        if (common != null && isAgreed) {
            startMs = common.ms();
            declared.forEach((name, delay) -> delays.put(name, new Delay(delay.toMillis(), startMs)));
        }
        return isAgreed;
    }

    /** Returns the stream time at which the entry of {@code storeName} with the stored time {@code timeMs} is due. */
    long toDueMs(String storeName, long timeMs) {
        Delay delay = delays.isEmpty() ? null : delays.get(storeName);
        return delay == null || timeMs <= delay.startMs
                ? timeMs
                : Math.min(timeMs, Long.MAX_VALUE - delay.delayMs) + delay.delayMs;
    }

    /** Returns the highest stored time of {@code storeName} that is due at {@code streamTimeMs}. */
    long toHandlerTimeMs(String storeName, long streamTimeMs) {
        Delay delay = delays.isEmpty() ? null : delays.get(storeName);
        return delay == null
                ? streamTimeMs
                : Math.min(streamTimeMs, Math.max(delay.startMs, streamTimeMs - delay.delayMs));
    }

    /** Another task can need the start at any later time. */
    void addReportedTime(Map<String, LogicalTime> promises) {
        if (startMs != NONE) {
            promises.put(COMMON_TIME_KEY, LogicalTime.fromTimestamp(startMs));
        }
    }

    void saveAttributes(Map<String, String> attributes) {
        if (startMs != NONE) {
            attributes.put(START_ATTRIBUTE, startMs + ";" + isAgreed);
            attributes.keySet().removeIf(name -> name.startsWith(ATTRIBUTE_PREFIX));
            delays.forEach(
                    (name, delay) -> attributes.put(ATTRIBUTE_PREFIX + name, delay.delayMs + ";" + delay.startMs));
        }
    }
}
