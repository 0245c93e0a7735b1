package dev.attest.store.kv;

import java.util.List;

/** Merges cursors; for equal keys, the earliest in the list wins. */
final class MergingCursor extends EntryCursor {
    private final EntryCursor[] sources;

    /** The indexes of the sources that have an entry, by descending key. No two of those keys are equal. */
    private final int[] order;

    private int orderSize;
    private int currentIndex = -1;

    MergingCursor(List<EntryCursor> newestFirst) {
        sources = newestFirst.toArray(new EntryCursor[0]);
        order = new int[sources.length];
        for (int index = 0; index < sources.length; index++) {
            advanceSource(index);
        }
    }

    @Override
    boolean advance() {
        if (currentIndex >= 0) {
            advanceSource(currentIndex);
        }
        currentIndex = orderSize == 0 ? -1 : order[--orderSize];
        return currentIndex >= 0 && setEntry(sources[currentIndex]);
    }

    /** Inserts the next entry of a source into the order. Of two sources with equal keys, the older one moves on. */
    private void advanceSource(int index) {
        while (sources[index].advance()) {
            int position = orderSize;
            int comparison = 1;
            while (position > 0 && (comparison = sources[index].compareKey(sources[order[position - 1]])) > 0) {
                position--;
            }
            if (comparison != 0) {
                for (int moved = orderSize++; moved > position; moved--) {
                    order[moved] = order[moved - 1];
                }
                order[position] = index;
                return;
            }
            int equalIndex = order[position - 1];
            order[position - 1] = Math.min(index, equalIndex);
            index = Math.max(index, equalIndex);
        }
    }
}
