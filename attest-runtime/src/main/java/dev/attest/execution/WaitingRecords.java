package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import dev.attest.program.LogicalTime;
import dev.attest.program.StageKey;
import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The records of one stage that wait in their fetched batches. Each sender's records are sorted, so it merges sorted runs. They
 * survive several collections of the young generation, so none has an object of its own ({@code journal/stage-cpu.md}).
 */
final class WaitingRecords {
    /** The heap that one waiting record needs besides its content. */
    static final int ENTRY_BYTES = 80;

    private static final int RUN_BYTES = 192;

    /** Consecutive records of one batch with ascending keys. Its <em>head</em> is the first that still waits. */
    static final class Run {
        private static final int LONGS_PER_KEY = 3;

        final FetchedRecords batch;

        private final int startIndex;
        private final InputPosition startPosition;
        private final long precedingBytes;
        private final int recordBytes;
        private long[] keys = new long[LONGS_PER_KEY];
        private int headIndex;
        private int endIndex;
        private StageKey headKey;
        private StageKey lastKey;

        private Run(StageKey key, InputQueue queue, long precedingBytes) {
            batch = queue.getRecords();
            startIndex = queue.getFirstIndex();
            startPosition = queue.getPosition();
            this.precedingBytes = precedingBytes;
            recordBytes = ENTRY_BYTES + batch.getArray().length / batch.size();
            headIndex = startIndex;
            endIndex = startIndex;
            headKey = key;
            lastKey = key;
        }

        StageKey getHeadKey() {
            return headKey;
        }

        int getHeadIndex() {
            return headIndex;
        }

        /** Returns the position of the input before the head. */
        InputPosition getPosition() {
            return headIndex == startIndex
                    ? startPosition
                    : new InputPosition(batch.getOffset(headIndex - 1) + 1, batch.getLeaderEpoch(headIndex - 1));
        }

        private boolean isEmpty() {
            return headIndex == endIndex;
        }

        @SuppressWarnings("ReferenceEquality") // The index refers to this instance.
        private boolean isContinuedBy(StageKey key, InputQueue queue) {
            return !isEmpty()
                    && batch == queue.getRecords()
                    && endIndex == queue.getFirstIndex()
                    && lastKey.isBefore(key);
        }

        private void addKey(StageKey key) {
            int base = (endIndex++ - startIndex) * LONGS_PER_KEY;
            if (base == keys.length) {
                keys = Arrays.copyOf(keys, 2 * keys.length);
            }
            keys[base] = key.time().ms();
            keys[base + 1] = packInts(key.time().round(), key.time().pass());
            keys[base + 2] = packInts(key.task(), key.callerIndex());
            lastKey = key;
        }

        private StageKey readKey(int index) {
            int base = (index - startIndex) * LONGS_PER_KEY;
            return new StageKey(
                    new LogicalTime(keys[base], (int) (keys[base + 1] >> Integer.SIZE), (int) keys[base + 1]),
                    (int) (keys[base + 2] >> Integer.SIZE),
                    (int) keys[base + 2],
                    batch.getOffset(index));
        }

        private static long packInts(int high, int low) {
            return (long) high << Integer.SIZE | Integer.toUnsignedLong(low);
        }
    }

    /** The run with the lowest head. It often stays that for many records, which then need no operation on the heap. */
    private @Nullable Run firstRun;

    private final PriorityQueue<Run> otherRuns =
            new PriorityQueue<>((first, second) -> first.headKey.compareTo(second.headKey));

    /** By offset. The first run is never empty. */
    private final ArrayDeque<Run> runs = new ArrayDeque<>();

    private final Consumer<FetchedRecords> batchRecycler;
    private long addedBytes;

    /** {@code batchRecycler} receives a batch once none of its records waits, if a later batch has been added by then. */
    WaitingRecords(Consumer<FetchedRecords> batchRecycler) {
        this.batchRecycler = batchRecycler;
    }

    /** Adds the first record of {@code queue}. */
    void addRecord(StageKey key, InputQueue queue) {
        Run run = runs.peekLast();
        if (run == null || !run.isContinuedBy(key, queue)) {
            run = new Run(key, queue, addedBytes);
            addedBytes += RUN_BYTES;
            runs.addLast(run);
            otherRuns.add(run);
            selectFirstRun();
        }
        run.addKey(key);
        addedBytes += run.recordBytes;
    }

    private void selectFirstRun() {
        Run other = otherRuns.peek();
        if (other != null && (firstRun == null || other.headKey.isBefore(firstRun.headKey))) {
            otherRuns.remove();
            if (firstRun != null) {
                otherRuns.add(firstRun);
            }
            firstRun = other;
        }
    }

    /** Returns the run whose head has the lowest key. */
    @Nullable
    Run findFirst() {
        return firstRun;
    }

    /** Returns the run whose head has the lowest offset. */
    @Nullable
    Run findOldest() {
        return runs.peekFirst();
    }

    /** Returns how many of the lowest keys, up to {@code maxCount}, are in one run and precede {@code limit} unless that is null. */
    int countLeadingRecords(@Nullable StageKey limit, int maxCount) {
        Run other = otherRuns.peek();
        StageKey bound = other != null && (limit == null || other.headKey.isBefore(limit)) ? other.headKey : limit;
        int count = 0;
        while (firstRun != null
                && count < Math.min(maxCount, firstRun.endIndex - firstRun.headIndex)
                && (bound == null
                        || firstRun.readKey(firstRun.headIndex + count).isBefore(bound))) {
            count++;
        }
        return count;
    }

    @SuppressWarnings("ReferenceEquality") // Runs share the instance of their batch.
    void removeHead(Run run) {
        boolean isFirst = run.equals(firstRun);
        if (!isFirst) {
            otherRuns.remove(run);
        }
        run.headIndex++;
        if (!run.isEmpty()) {
            run.headKey = run.readKey(run.headIndex);
            if (!isFirst) {
                otherRuns.add(run);
            }
        } else if (isFirst) {
            firstRun = null;
        }
        selectFirstRun();
        while (!runs.isEmpty() && runs.getFirst().isEmpty()) {
            FetchedRecords batch = runs.removeFirst().batch;
            if (!runs.isEmpty() && runs.getFirst().batch != batch) {
                batchRecycler.accept(batch);
            }
        }
    }

    boolean containsOffset(long offset) {
        return runs.stream()
                .anyMatch(run -> IntStream.range(run.headIndex, run.endIndex)
                        .anyMatch(index -> run.batch.getOffset(index) == offset));
    }

    /** A partly processed batch counts only with its remainder, so that spilling any record makes room. */
    long getRetainedBytes() {
        Run oldest = runs.peekFirst();
        return oldest == null
                ? 0
                : addedBytes
                        - oldest.precedingBytes
                        - (long) (oldest.headIndex - oldest.startIndex) * oldest.recordBytes;
    }
}
