package dev.attest.execution;

import dev.attest.log.FetchedRecords;
import dev.attest.program.StageKey;
import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/** The records of one stage that wait in their fetched batches. Each sender's records are sorted, so it merges sorted runs. */
final class WaitingRecords {
    /** The heap that one waiting record needs besides its content. */
    static final int ENTRY_BYTES = 128;

    static final class Entry {
        final StageKey key;
        final FetchedRecords batch;
        final int index;

        /** The position of the input before this record. */
        final InputPosition position;

        private final long precedingBytes;
        private @Nullable Entry nextInRun;
        private boolean isRemoved;

        private Entry(StageKey key, InputQueue queue, long precedingBytes) {
            this.key = key;
            batch = queue.getRecords();
            index = queue.getFirstIndex();
            position = queue.getPosition();
            this.precedingBytes = precedingBytes;
        }
    }

    private final PriorityQueue<Entry> runHeads =
            new PriorityQueue<>((first, second) -> first.key.compareTo(second.key));

    /** By offset. The first entry is never a removed one. */
    private final ArrayDeque<Entry> entries = new ArrayDeque<>();

    private long addedBytes;

    /** Adds the first record of {@code queue}. */
    void addRecord(StageKey key, InputQueue queue) {
        Entry entry = new Entry(key, queue, addedBytes);
        addedBytes += ENTRY_BYTES + entry.batch.getArray().length / entry.batch.size();
        Entry previous = entries.peekLast();
        if (previous != null && !previous.isRemoved && previous.key.isBefore(key)) {
            previous.nextInRun = entry;
        } else {
            runHeads.add(entry);
        }
        entries.addLast(entry);
    }

    /** Returns the entry with the lowest key. */
    @Nullable
    Entry findFirst() {
        return runHeads.peek();
    }

    /** Returns the entry with the lowest offset. */
    @Nullable
    Entry findOldest() {
        return entries.peekFirst();
    }

    /** {@code entry} is the first or the oldest one, and so the head of its run. */
    void removeEntry(Entry entry) {
        runHeads.remove(entry);
        if (entry.nextInRun != null) {
            runHeads.add(entry.nextInRun);
            entry.nextInRun = null;
        }
        entry.isRemoved = true;
        while (!entries.isEmpty() && entries.getFirst().isRemoved) {
            entries.removeFirst();
        }
    }

    boolean containsOffset(long offset) {
        return entries.stream().anyMatch(entry -> !entry.isRemoved && entry.key.offset() == offset);
    }

    long getRetainedBytes() {
        return entries.isEmpty() ? 0 : addedBytes - entries.getFirst().precedingBytes;
    }
}
