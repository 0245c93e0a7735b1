package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.Arrays;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Collectors;

/**
 * One task's stream time at each <em>depth</em>: the number of repartition stages that the cause of a call has passed. The
 * time of a depth is never ahead of a lower depth's. Without a {@link StageOrder} there is only depth 0.
 */
final class StreamClocks {
    static final String ATTRIBUTE_NAME = "stage-time";

    private static final String VERSION_PREFIX = "1;";
    private static final int UNWRITTEN = -1;

    private final SortedMap<String, HandlerClock> handlerClocks = new TreeMap<>();
    private long[] timesMs;
    private int depth;

    StreamClocks(long streamTimeMs) {
        timesMs = new long[] {streamTimeMs};
    }

    /** Adds the depths up to {@code maxDepth}, and any further ones of {@code progress}, with their committed times. */
    void addDepths(int maxDepth, InputProgress progress) {
        String[] fields = progress.attributes()
                .getOrDefault(ATTRIBUTE_NAME, VERSION_PREFIX + 0)
                .split(";", -1);
        String[] committed = fields[1].split(",", -1);
        timesMs = new long[Math.max(maxDepth + 1, committed.length)];
        Arrays.setAll(
                timesMs,
                index -> Math.max(
                        progress.streamTimeMs(), index < committed.length ? Long.parseLong(committed[index]) : 0));
        for (int index = 2; index < fields.length; index++) {
            String[] parts = fields[index].split(",", -1);
            HandlerClock clock = getHandlerClock(parts[0]);
            clock.writerDepth = Integer.parseInt(parts[1]);
            clock.minTimeMs = Long.parseLong(parts[2]);
        }
        depth = getMaxDepth();
    }

    int getMaxDepth() {
        return timesMs.length - 1;
    }

    /** Returns the depth of the current call, or the highest between calls. */
    int getDepth() {
        return depth;
    }

    void setDepth(int value) {
        depth = value;
    }

    long getTimeMs(int timeDepth) {
        long timeMs = timesMs[timeDepth];
        for (int index = timeDepth + 1; index < timesMs.length; index++) {
            timeMs = Math.max(timeMs, timesMs[index]);
        }
        return timeMs;
    }

    /** Sets the time of the current depth. */
    void setTimeMs(long timeMs) {
        timesMs[depth] = timeMs;
    }

    HandlerClock getHandlerClock(String storeName) {
        return handlerClocks.computeIfAbsent(storeName, absent -> new HandlerClock());
    }

    void saveAttribute(Map<String, String> attributes) {
        if (getMaxDepth() == 0) {
            return;
        }
        StringBuilder value = new StringBuilder(VERSION_PREFIX)
                .append(Arrays.stream(timesMs).mapToObj(Long::toString).collect(Collectors.joining(",")));
        handlerClocks.forEach(
                (name, clock) -> value.append(";" + name + "," + clock.writerDepth + "," + clock.minTimeMs));
        attributes.put(ATTRIBUTE_NAME, value.toString());
    }

    /** The time of one store of timers or windows, which is that of the highest depth that has written it. */
    final class HandlerClock {
        private int writerDepth = UNWRITTEN;

        /** The time before the depth last increased, so that no closed window opens again. */
        private long minTimeMs;

        int getHandlerDepth() {
            return Math.max(0, writerDepth);
        }

        long getHandlerTimeMs() {
            return Math.max(minTimeMs, getTimeMs(getHandlerDepth()));
        }

        void beginWrite() {
            if (depth > writerDepth) {
                minTimeMs = writerDepth == UNWRITTEN ? 0 : getHandlerTimeMs();
                writerDepth = depth;
            }
        }
    }
}
