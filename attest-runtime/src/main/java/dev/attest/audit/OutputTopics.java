package dev.attest.audit;

import java.util.List;

/**
 * The output topics of one task.
 *
 * @param exclusive those in which the task has a partition to itself
 * @param shared all others
 */
public record OutputTopics(List<String> exclusive, List<String> shared) {
    /** For a caller that does not know the application. */
    public static final OutputTopics UNKNOWN = new OutputTopics(List.of(), List.of());
}
