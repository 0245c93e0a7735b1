package dev.attest.execution;

import dev.attest.store.InputProgress;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The time as of which a query reads each store that expires, under a {@link StageOrder}: the stream time of the depth that
 * writes the store. A lower depth can be ahead of the records that renew an entry.
 */
final class QueryTimes {
    private static final class Store {
        private long timeMs;
        private int depth;

        /** Whether a call of this execution has set {@link #depth}. */
        private boolean isWritten;

        /** Whether {@link #depth} is an upper bound, from a new version until the next write. */
        private boolean isProvisional;
    }

    private static final String ATTRIBUTE_NAME = "query-times";
    private static final int FIRST_STORE_FIELD = 2;
    private static final String PROVISIONAL_SUFFIX = ",provisional";

    private final SortedMap<String, Store> stores = new TreeMap<>();

    /** The highest possible depth, or 0 without a {@link StageOrder}. */
    private int maxDepth;

    QueryTimes(InputProgress progress) {
        String[] fields =
                progress.attributes().getOrDefault(ATTRIBUTE_NAME, "1;0").split(";", -1);
        maxDepth = Integer.parseInt(fields[1]);
        for (int index = FIRST_STORE_FIELD; index < fields.length; index++) {
            String[] parts = fields[index].split(",", -1);
            Store store = new Store();
            store.depth = Integer.parseInt(parts[1]);
            store.timeMs = Long.parseLong(parts[2]);
            store.isProvisional = fields[index].endsWith(PROVISIONAL_SUFFIX);
            stores.put(parts[0], store);
        }
    }

    boolean hasDepth(String storeName) {
        return stores.containsKey(storeName);
    }

    /**
     * If a new version has changed {@code value} or raised a source, each store gets the highest depth that its writer can have.
     *
     * @param maxSourceDepth the highest depth of a source that had depth 0
     */
    void setMaxDepth(int value, int maxSourceDepth) {
        if (value != maxDepth || maxSourceDepth > 0) {
            for (Store store : stores.values()) {
                store.depth = store.depth == 0 ? maxSourceDepth : value;
                store.isProvisional = store.depth > 0;
            }
        }
        maxDepth = value;
    }

    /** Lowers a provisional depth to {@code depth}, because the callers that share a store have one depth. */
    void recordRead(String storeName, int depth) {
        Store store = stores.get(storeName);
        // A store above depth 1 can belong to a stage, whose renewals a source that reads it has overtaken.
        if (store != null && store.isProvisional && (depth > 0 || (store.depth == 1 && maxDepth > 1))) {
            store.depth = Math.min(store.depth, depth);
        }
    }

    void recordWrite(String storeName, int depth) {
        Store store = stores.computeIfAbsent(storeName, absent -> new Store());
        store.depth = store.isWritten ? Math.max(store.depth, depth) : depth;
        store.isWritten = true;
        store.isProvisional = false;
    }

    /** Returns 0 if no call has written the store under a {@link StageOrder}. */
    long getTimeMs(String storeName) {
        Store store = stores.get(storeName);
        return store == null ? 0 : store.timeMs;
    }

    void saveAttribute(StreamClocks clocks, Map<String, String> attributes) {
        if (clocks.getMaxDepth() == 0) {
            attributes.remove(ATTRIBUTE_NAME);
            return;
        }
        StringBuilder value = new StringBuilder("1;" + maxDepth);
        stores.forEach((name, store) -> {
            store.timeMs = Math.max(store.timeMs, clocks.getTimeMs(store.depth));
            value.append(";" + name + "," + store.depth + "," + store.timeMs);
            value.append(store.isProvisional ? PROVISIONAL_SUFFIX : "");
        });
        attributes.put(ATTRIBUTE_NAME, value.toString());
    }
}
