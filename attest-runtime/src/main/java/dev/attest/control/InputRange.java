package dev.attest.control;

import dev.attest.log.InputNames;
import org.apache.kafka.common.TopicPartition;

/** The offsets of one input partition from {@code startOffset} to before {@code endOffset}. */
public record InputRange(String topic, int partition, long startOffset, long endOffset) {
    /** {@code name} is the partition's {@linkplain InputNames name} in the commits of {@code task}. */
    public static InputRange fromName(String name, int task, long startOffset, long endOffset) {
        TopicPartition input = InputNames.parseName(name, task);
        return new InputRange(input.topic(), input.partition(), startOffset, endOffset);
    }

    @Override
    public String toString() {
        return "offsets " + startOffset + " to " + (endOffset - 1) + " of " + topic + "-" + partition;
    }
}
