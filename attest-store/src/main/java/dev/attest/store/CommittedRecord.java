package dev.attest.store;

/**
 * A commit record that Kafka has confirmed: the only input of {@link TaskStore#apply}. An architecture test allows only
 * the committer and the {@code read_committed} changelog reader to construct one.
 *
 * @param offset the changelog offset of the first part
 */
public record CommittedRecord(CommitRecord record, long offset) {}
