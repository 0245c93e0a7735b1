package dev.attest.control;

/** The offsets of one input partition from {@code startOffset} to before {@code endOffset}. */
public record InputRange(String topic, int partition, long startOffset, long endOffset) {
    @Override
    public String toString() {
        return "offsets " + startOffset + " to " + (endOffset - 1) + " of " + topic + "-" + partition;
    }
}
