package dev.attest.store;

/**
 * The oldest commit that a rebuild needs. It never decreases along a chain.
 *
 * @param offset a changelog offset at or below the first part of that commit
 */
public record RebuildStart(long sequence, long offset) {}
