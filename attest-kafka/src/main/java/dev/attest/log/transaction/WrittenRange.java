package dev.attest.log.transaction;

/** The offsets of a transaction's first and last record in one partition, and a lower bound of their leader epoch. */
public record WrittenRange(long firstOffset, long lastOffset, int leaderEpoch) {}
