package dev.attest.program;

import dev.attest.api.Partitioner;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * One task's serialized answer to a query.
 *
 * @param partitioner the hash that all keys of the task agree with until it revokes that, or else {@code ANY}
 * @param value null if the task has no state for the key
 */
@SuppressWarnings("ArrayRecordComponent") // Answers are never compared.
public record TaskAnswer(
        int partition,
        long commitSequence,
        SortedMap<String, Long> inputOffsets,
        Partitioner partitioner,
        byte @Nullable [] value) {}
