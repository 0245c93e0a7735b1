package dev.attest.execution;

import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * The progress of a {@link dev.attest.api.Handover}, which is stored as a task attribute. Its offsets belong to the
 * topic ID of the input's position.
 *
 * @param endOffset the other system has committed the records below it
 * @param isFinal whether the task owns the records from {@code endOffset} on
 */
public record HandoverState(long startOffset, long endOffset, boolean isFinal) {
    /** The input has not started. */
    public static final HandoverState HELD = new HandoverState(-1, 0, false);

    /** The input has started without a handover. */
    public static final HandoverState NONE = new HandoverState(-1, 0, true);

    private static final String ATTRIBUTE_PREFIX = "handover:";

    public static HandoverState fromProgress(InputProgress progress, String topic) {
        String value = progress.attributes().get(ATTRIBUTE_PREFIX.concat(topic));
        if (value == null) {
            return NONE;
        }
        String[] parts = value.split(";", -1);
        HandoverState state =
                new HandoverState(Long.parseLong(parts[0]), Long.parseLong(parts[1]), Boolean.parseBoolean(parts[2]));
        InputPosition position = progress.positions().get(topic);
        // An operator can give a held input a position. 'attest recover' of 0.2.0 kept the offsets of a former topic.
        return position != null && (state.equals(HELD) || (state.isFinal && position.offset() < state.startOffset))
                ? NONE
                : state;
    }

    /** Returns the inputs whose state is not {@link #NONE}. */
    public static List<String> listInputs(InputProgress progress) {
        return progress.attributes().tailMap(ATTRIBUTE_PREFIX).keySet().stream()
                .takeWhile(name -> name.startsWith(ATTRIBUTE_PREFIX))
                .map(name -> name.substring(ATTRIBUTE_PREFIX.length()))
                .toList();
    }

    void saveAttribute(String topic, Map<String, String> attributes) {
        if (equals(NONE)) {
            attributes.remove(ATTRIBUTE_PREFIX.concat(topic));
        } else {
            attributes.put(ATTRIBUTE_PREFIX + topic, startOffset + ";" + endOffset + ";" + isFinal);
        }
    }

    /** Returns {@code progress} with this state for {@code topic}. */
    public InputProgress replaceAttribute(InputProgress progress, String topic) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        saveAttribute(topic, attributes);
        return progress.withAttributes(attributes);
    }

    /** Returns the state for an input that has other records from {@code maxOffset} on. */
    public HandoverState limitOffsets(long maxOffset) {
        return new HandoverState(Math.min(startOffset, maxOffset), Math.min(endOffset, maxOffset), isFinal);
    }

    /** The start never changes, the end never decreases, and a final state stays. */
    HandoverState advanceTo(HandoverState update) {
        if (update.startOffset < 0 || update.endOffset < update.startOffset) {
            throw new IllegalArgumentException(
                    "startOffset is " + update.startOffset + "; expected 0 to endOffset, " + update.endOffset);
        }
        return isFinal
                ? this
                : new HandoverState(
                        equals(HELD) ? update.startOffset : startOffset,
                        Math.max(endOffset, update.endOffset),
                        update.isFinal);
    }

    /** The generated method would slow the first acquisition. */
    @Override
    public boolean equals(Object other) {
        return other instanceof HandoverState state
                && startOffset == state.startOffset
                && endOffset == state.endOffset
                && isFinal == state.isFinal;
    }

    @Override
    public int hashCode() {
        return Long.hashCode(endOffset);
    }
}
