package dev.attest.faults.dsl;

/**
 * One step of a {@link Pipeline}, from a stream of numbers to another.
 *
 * @param firstMs a window's size, a session's gap, or how far a join reaches back
 * @param secondMs a hopping window's advance, or how far a join reaches ahead
 */
public record Operation(Kind kind, long firstMs, long secondMs, long graceMs) {
    public enum Category {
        STATELESS,
        REKEYING,
        /** Its results depend on the order of a key's records. */
        SEQUENTIAL,
        WINDOWS,
        STREAM_JOIN
    }

    public enum Kind {
        FILTER(Category.STATELESS),
        MAP_VALUES(Category.STATELESS),
        FLAT_MAP_VALUES(Category.STATELESS),
        MERGE(Category.STATELESS),
        KEY_BY(Category.REKEYING),
        MAP(Category.REKEYING),
        FLAT_MAP(Category.REKEYING),
        DEDUPLICATE(Category.SEQUENTIAL),
        COUNT(Category.SEQUENTIAL),
        REDUCE(Category.SEQUENTIAL),
        AGGREGATE(Category.SEQUENTIAL),
        PROCESS(Category.SEQUENTIAL),
        TABLE_JOIN(Category.SEQUENTIAL),
        TABLE_LEFT_JOIN(Category.SEQUENTIAL),
        COUNT_TABLE_JOIN(Category.SEQUENTIAL),
        GLOBAL_JOIN(Category.SEQUENTIAL),
        GLOBAL_LEFT_JOIN(Category.SEQUENTIAL),
        TUMBLING(Category.WINDOWS),
        HOPPING(Category.WINDOWS),
        SLIDING(Category.WINDOWS),
        SESSIONS(Category.WINDOWS),
        INNER_JOIN(Category.STREAM_JOIN),
        LEFT_JOIN(Category.STREAM_JOIN),
        OUTER_JOIN(Category.STREAM_JOIN);

        public final Category category;

        Kind(Category category) {
            this.category = category;
        }

        public boolean canHaveLateRecords() {
            return category == Category.WINDOWS || category == Category.STREAM_JOIN;
        }

        public boolean readsRows() {
            return this == TABLE_JOIN || this == TABLE_LEFT_JOIN || this == COUNT_TABLE_JOIN || isGlobalJoin();
        }

        public boolean isGlobalJoin() {
            return this == GLOBAL_JOIN || this == GLOBAL_LEFT_JOIN;
        }

        public boolean readsRight() {
            return this == MERGE || category == Category.STREAM_JOIN;
        }
    }
}
