package dev.attest.store;

/**
 * The next record to read from a partition.
 *
 * @param leaderEpoch the leader epoch of the preceding record, or -1 if unknown
 */
public record InputPosition(long offset, int leaderEpoch) {}
