package dev.attest.store.table;

/** The entry count and additive digest of a table: of the live entries, or of all inserts for a windowed set. */
public record TableSummary(long entryCount, long digest) {}
