package dev.attest.store;

/**
 * A commit and its position in the changelog.
 *
 * @param offset the changelog offset of the commit record's first part
 */
public record CommitPoint(CommitHeader header, long offset) {}
