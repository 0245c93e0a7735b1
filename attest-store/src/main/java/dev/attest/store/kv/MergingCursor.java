package dev.attest.store.kv;

import java.util.Arrays;
import java.util.List;
import java.util.PriorityQueue;

/** Merges cursors; for equal keys, the earliest in the list wins. */
final class MergingCursor extends EntryCursor {
    private record Source(EntryCursor cursor, int rank) implements Comparable<Source> {
        @Override
        public int compareTo(Source other) {
            int order = Arrays.compareUnsigned(cursor.getKey(), other.cursor.getKey());
            return order != 0 ? order : Integer.compare(rank, other.rank);
        }
    }

    private final PriorityQueue<Source> queue = new PriorityQueue<>();

    MergingCursor(List<EntryCursor> newestFirst) {
        for (int rank = 0; rank < newestFirst.size(); rank++) {
            enqueueNext(new Source(newestFirst.get(rank), rank));
        }
    }

    @Override
    boolean advance() {
        Source source = queue.poll();
        if (source == null) {
            return false;
        }
        setEntry(source.cursor().getKey(), source.cursor().getValue());
        enqueueNext(source);
        while (!queue.isEmpty() && Arrays.equals(queue.element().cursor().getKey(), getKey())) {
            enqueueNext(queue.remove());
        }
        return true;
    }

    private void enqueueNext(Source source) {
        if (source.cursor().advance()) {
            queue.add(source);
        }
    }
}
