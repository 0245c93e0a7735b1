package dev.attest.control;

import java.util.List;

/** Why a task is halted. The names of these records and the order of their components are part of the stored format. */
public sealed interface HaltCause {
    /** No recovery step depends on the cause. */
    record Unspecified() implements HaltCause {}

    /** A disk, the consumer group or an output shows commits that the changelog lacks. */
    record LostCommits() implements HaltCause {}

    /** The changelog cannot rebuild its last commit: it has a fork, a gap or an unreadable record, or was truncated. */
    record BrokenChain() implements HaltCause {}

    /** Kafka has ended a transaction both ways, and has deleted records that an exact repair needs. */
    record TornTransaction() implements HaltCause {}

    /** A transaction that no coordinator will end holds the last stable offset of a partition at {@code startOffset}. */
    record OpenTransaction(String topic, int partition, long startOffset, long producerId, int producerEpoch)
            implements HaltCause {}

    /**
     * An output partition has lost committed results from {@code startOffset} on.
     *
     * @param inputs the input of the commits that had written them
     * @param isProven false if they have expired before an audit, and an election can have lost them
     */
    record LostResults(String topic, int partition, long startOffset, List<InputRange> inputs, boolean isProven)
            implements HaltCause {}

    /** Compaction has removed unread records of the input {@code topic}. */
    record InputGap(String topic, Kind kind) implements HaltCause {
        public enum Kind {
            STREAM,
            /** A table that the task can load again. */
            MATERIALIZED_TABLE,
            /** A table whose processor can have missed tombstones. */
            CUSTOM_TABLE,
            /** A table that lacks rows for a call that is due. */
            INCOMPLETE_TABLE
        }
    }

    /** A replay has given other results than the committed ones. */
    record DifferingReplay() implements HaltCause {}

    /** The changelog and the control topic were empty, although the application has run. */
    record LostTopics() implements HaltCause {}

    /** The changelog was recreated with copies of its records, which name offsets of the former topic. */
    record MirroredChangelog() implements HaltCause {}

    /** {@code attest restore} is giving the task the state of another cluster. */
    record Failover() implements HaltCause {}
}
