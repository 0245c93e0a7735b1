package dev.attest.faults.simulation.oracle;

import org.apache.kafka.common.TopicPartition;

/**
 * One loss or repeat that a plan has printed, for the records of {@code input} from {@code startOffset} up to {@code endOffset}.
 *
 * @param isUnverified whether the plan says only that results are unverified, which permits no task to skip a retained record that none has processed
 */
public record Deviation(Kind kind, TopicPartition input, long startOffset, long endOffset, boolean isUnverified) {
    public Deviation(Kind kind, TopicPartition input, long startOffset, long endOffset) {
        this(kind, input, startOffset, endOffset, /* isUnverified= */ false);
    }

    boolean isBounded() {
        return endOffset < Long.MAX_VALUE;
    }

    public enum Kind {
        /** The state can lack these inputs, whether or not they have results. */
        LOST_INPUT,
        /** The state has these inputs, and their results can be missing. */
        LOST_RESULTS,
        /** These inputs can get results again from now on. */
        REPEATED_RESULTS
    }
}
