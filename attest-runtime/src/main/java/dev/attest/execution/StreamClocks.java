package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.Map;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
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
    private int unwrittenDepth;
    private Set<String> cause = Set.of();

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
            clock.writers.addAll(Arrays.asList(parts).subList(3, parts.length));
        }
        depth = getMaxDepth();
    }

    /** Returns the clocks that the latest {@link StageOrder} has committed, none of them behind the time of {@code progress}. */
    static StreamClocks readDepths(InputProgress progress) {
        StreamClocks clocks = new StreamClocks(progress.streamTimeMs());
        clocks.addDepths(0, progress);
        return clocks;
    }

    /** Keeps the windows closed that {@code former} has closed. */
    void retainHandlerTimes(StreamClocks former) {
        former.handlerClocks.forEach((name, clock) -> {
            if (!clock.isUnwritten()) {
                getHandlerClock(name).minTimeMs = clock.getHandlerTimeMs();
            }
        });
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

    /** Returns the topic of the current record, or the topics whose calls have written the current handler's store. */
    Set<String> getCause() {
        return cause;
    }

    void setCause(Set<String> topics) {
        cause = topics;
    }

    /** Gives {@code newDepth} to the stores of timers and windows that any of {@code topics} wrote at {@code formerDepth}. */
    void moveHandlers(Collection<String> topics, int formerDepth, int newDepth) {
        for (HandlerClock clock : handlerClocks.values()) {
            if (clock.writerDepth == formerDepth && !Collections.disjoint(clock.writers, topics)) {
                clock.setWriterDepth(newDepth);
            }
        }
    }

    /** Sets the depth of the timers and windows that were written without a {@link StageOrder}, unless one is inferred. */
    void setUnwrittenDepth(int value) {
        unwrittenDepth = value;
    }

    void retainWriters(Collection<String> topics) {
        handlerClocks.values().forEach(clock -> clock.writers.retainAll(topics));
    }

    /** Sets the depths from {@code lowDepth} on back to the time of {@code highDepth}, whose records move there. */
    void rewindTime(int lowDepth, int highDepth) {
        handlerClocks.values().forEach(clock -> clock.setWriterDepth(clock.writerDepth));
        Arrays.setAll(timesMs, index -> getTimeMs(index >= lowDepth && index < highDepth ? highDepth : index));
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
        handlerClocks.forEach((name, clock) -> {
            value.append(";" + name + "," + clock.writerDepth + "," + clock.minTimeMs);
            clock.writers.forEach(topic -> value.append("," + topic));
        });
        attributes.put(ATTRIBUTE_NAME, value.toString());
    }

    /** The time of one store of timers or windows, which is that of the highest depth that has written it. */
    final class HandlerClock {
        /** The inputs whose calls have written the store at {@link #writerDepth}. Without any, the next write sets that. */
        private final Set<String> writers = new TreeSet<>();

        private int writerDepth = UNWRITTEN;

        /** The time before the depth or its time last changed, so that no closed window opens again. */
        private long minTimeMs;

        /** The depth that {@link DepthInference} has found for a store without {@link #writers}. */
        private int inferredDepth = LookupGraph.UNKNOWN_DEPTH;

        private boolean followsSources;
        private boolean hasRunAtDepth0;

        int getHandlerDepth() {
            if (isUnwritten()) {
                return followsSources ? 0 : unwrittenDepth;
            }
            return inferredDepth == LookupGraph.UNKNOWN_DEPTH ? writerDepth : inferredDepth;
        }

        /** Returns whether neither a write nor a lookup has given the store a depth. */
        boolean isUnwritten() {
            return writerDepth == UNWRITTEN && inferredDepth == LookupGraph.UNKNOWN_DEPTH;
        }

        /** Gives the store depth 0 while it {@link #isUnwritten}. */
        void followSources() {
            followsSources = true;
        }

        /** Returns whether this execution has called the handler at depth 0. */
        boolean hasRunAtDepth0() {
            return hasRunAtDepth0;
        }

        boolean hasWriters() {
            return !writers.isEmpty();
        }

        int getInferredDepth() {
            return inferredDepth;
        }

        void setInferredDepth(int value) {
            setWriterDepth(writerDepth);
            inferredDepth = value;
        }

        long getHandlerTimeMs() {
            return Math.max(minTimeMs, getTimeMs(getHandlerDepth()));
        }

        /** Precedes a call of the store's handler. */
        void beginCall() {
            depth = getHandlerDepth();
            cause = writers;
            hasRunAtDepth0 |= depth == 0;
        }

        void beginWrite() {
            if (cause.isEmpty()) {
                // The depth of a handler without writers is itself unconfirmed.
                minTimeMs = Math.max(minTimeMs, Math.min(getHandlerTimeMs(), getTimeMs(depth)));
                return;
            }
            if (depth > writerDepth || writers.isEmpty()) {
                setWriterDepth(depth);
                inferredDepth = LookupGraph.UNKNOWN_DEPTH;
                writers.clear();
            }
            if (depth == writerDepth) {
                writers.addAll(cause);
            }
        }

        private void setWriterDepth(int value) {
            minTimeMs = writerDepth == UNWRITTEN ? minTimeMs : getHandlerTimeMs();
            writerDepth = value;
        }
    }
}
