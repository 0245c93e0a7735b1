package dev.attest.store;

import java.util.Collections;
import java.util.SortedMap;

/** The input that a commit covers: the next position of each input topic that has one, and the stream time. */
public record InputProgress(SortedMap<String, InputPosition> positions, long streamTimeMs) {
    public static final InputProgress INITIAL = new InputProgress(Collections.emptySortedMap(), 0);
}
