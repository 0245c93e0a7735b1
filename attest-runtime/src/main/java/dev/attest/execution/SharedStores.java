package dev.attest.execution;

import java.util.Collections;
import java.util.HashSet;
import java.util.Set;

/**
 * Finds whether a source of depth 0 uses a store of a {@code declareTable} input, which then cannot wait with the stages.
 * A definition does not name those stores, so a call that changes the answer is discarded and repeated in the new order
 * ({@code journal/table-depth.md}).
 */
final class SharedStores {
    private final Set<String> sourceStoreNames = new HashSet<>();
    private final Set<String> tableStoreNames = new HashSet<>();

    /** Returns whether the tables run at depth 0. They also do so for the call that first looks up their stores. */
    boolean areTablesAtDepth0() {
        return !sourceStoreNames.isEmpty() && (tableStoreNames.isEmpty() || hasSharedStore());
    }

    boolean hasSharedStore() {
        return !Collections.disjoint(sourceStoreNames, tableStoreNames);
    }

    /** Returns whether the lookup changes {@link #areTablesAtDepth0}. */
    boolean recordLookup(String storeName, boolean isTableCall) {
        Set<String> names = isTableCall ? tableStoreNames : sourceStoreNames;
        if (names.contains(storeName)) {
            return false;
        }
        boolean wereAtDepth0 = areTablesAtDepth0();
        names.add(storeName);
        return areTablesAtDepth0() != wereAtDepth0;
    }
}
