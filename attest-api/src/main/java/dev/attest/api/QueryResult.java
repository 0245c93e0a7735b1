package dev.attest.api;

import java.util.SortedMap;

/**
 * One task's answer to a {@link QuerySpec}.
 *
 * @param commitSequence see {@link CommittedState#getCommitSequence}
 * @param inputOffsets see {@link CommittedState#getInputOffsets}
 */
public record QueryResult<V>(int partition, long commitSequence, SortedMap<String, Long> inputOffsets, V value) {}
