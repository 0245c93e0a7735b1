package dev.attest.testkit.simulation;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Predicate;

/** The last records of one of Kafka's internal topics. Each holds the action that restores the state before it. */
final class UndoLog<K> {
    private static final int MAX_RECORD_COUNT = 4_096;

    private record Change<K>(long offset, K key, Runnable undo) {}

    private final Deque<Change<K>> changes = new ArrayDeque<>();
    private long endOffset;

    void append(K key, Runnable undo) {
        changes.add(new Change<>(endOffset++, key, undo));
        if (changes.size() > MAX_RECORD_COUNT) {
            changes.remove();
        }
    }

    /** Offsets are never reused. */
    long getEndOffset() {
        return endOffset;
    }

    /** Undoes the retained records of the selected keys from {@code offset} on, and returns the keys that had any. */
    Set<K> truncateTo(long offset, Predicate<K> isSelected) {
        Set<K> keys = new LinkedHashSet<>();
        for (Iterator<Change<K>> iterator = changes.descendingIterator(); iterator.hasNext(); ) {
            Change<K> change = iterator.next();
            if (change.offset() >= offset && isSelected.test(change.key())) {
                change.undo().run();
                keys.add(change.key());
                iterator.remove();
            }
        }
        return keys;
    }
}
