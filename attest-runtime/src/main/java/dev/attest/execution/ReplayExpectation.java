package dev.attest.execution;

import dev.attest.store.InputProgress;
import dev.attest.store.error.UnsupportedFormatException;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a task must reproduce after {@code attest recover} before it writes a new result. It is a task attribute, so it
 * stays with the state that it describes. The {@link ReplayGate} enforces it.
 *
 * @param startOffset the first input offset whose result is compared
 * @param endOffset the input offset after the last compared result
 * @param expected the digest of the committed results
 * @param actual the digest of the results that the task has replayed so far
 */
public record ReplayExpectation(
        long startOffset, long endOffset, PriorityOrder order, ReplayDigest expected, ReplayDigest actual) {
    /**
     * The order of the replay and the unread records of the task's {@code PRIORITY} input.
     *
     * @param offsetBeforeReplay the records below it precede the replay, and the others follow it
     * @param offsetBeforeResults the records below it precede the first new result
     * @param comparesValues false if the values of the results depend on the original order, which is lost
     */
    public record PriorityOrder(
            long offsetBeforeReplay, long offsetBeforeResults, boolean comparesValues, TimeBounds timeBounds) {}

    /**
     * Keeps each pair of a windowed set for at least as long as any original order of the two inputs would.
     *
     * @param minTimestampMs the replay stamps no pair with an earlier stream time
     * @param endTimeMs the latest timestamp of the replayed records. A pair with its own timestamp is added before the
     *     replay if it would be added at that time
     */
    public record TimeBounds(long minTimestampMs, long endTimeMs) {
        public static final TimeBounds NONE = new TimeBounds(0, 0);
    }

    /** Part of the reason with which a task halts on a difference. */
    public static final String HALT_PHRASE = "differs from the committed results";

    private static final String ATTRIBUTE_PREFIX = "replay-check:";
    private static final String FORMAT_VERSION = "1";

    /** Returns the expectation for a replay that has no record. */
    public static ReplayExpectation createEmpty(long offset, boolean comparesValues) {
        return new ReplayExpectation(
                offset,
                offset,
                new PriorityOrder(0, 0, comparesValues, TimeBounds.NONE),
                ReplayDigest.EMPTY,
                ReplayDigest.EMPTY);
    }

    public static @Nullable ReplayExpectation fromProgress(InputProgress progress, String topic) {
        String value = progress.attributes().get(ATTRIBUTE_PREFIX.concat(topic));
        if (value == null) {
            return null;
        }
        String[] sections = value.split("/", -1);
        String[] fields = sections[0].split(";", -1);
        if (!fields[0].equals(FORMAT_VERSION)) {
            throw new UnsupportedFormatException("attribute " + ATTRIBUTE_PREFIX + topic + " has version " + fields[0]
                    + "; expected " + FORMAT_VERSION);
        }
        return new ReplayExpectation(
                Long.parseLong(fields[1]),
                Long.parseLong(fields[2]),
                new PriorityOrder(
                        Long.parseLong(fields[3]),
                        Long.parseLong(fields[4]),
                        Boolean.parseBoolean(fields[5]),
                        new TimeBounds(Long.parseLong(fields[6]), Long.parseLong(fields[7]))),
                ReplayDigest.parseFields(sections[1]),
                ReplayDigest.parseFields(sections[2]));
    }

    /** Returns whether any input of {@code progress} has an expectation. */
    public static boolean isPending(InputProgress progress) {
        return progress.attributes().keySet().stream().anyMatch(name -> name.startsWith(ATTRIBUTE_PREFIX));
    }

    /** Returns {@code progress} with {@code value} for {@code topic}. Null removes the attribute. */
    public static InputProgress replaceAttribute(
            InputProgress progress, String topic, @Nullable ReplayExpectation value) {
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        saveAttribute(topic, value, attributes);
        return progress.withAttributes(attributes);
    }

    static void saveAttribute(String topic, @Nullable ReplayExpectation value, Map<String, String> attributes) {
        if (value == null) {
            attributes.remove(ATTRIBUTE_PREFIX.concat(topic));
        } else {
            attributes.put(ATTRIBUTE_PREFIX + topic, value.formatAttribute());
        }
    }

    private String formatAttribute() {
        return FORMAT_VERSION + ";" + startOffset + ";" + endOffset + ";" + order.offsetBeforeReplay() + ";"
                + order.offsetBeforeResults() + ";" + order.comparesValues() + ";"
                + order.timeBounds().minTimestampMs() + ";" + order.timeBounds().endTimeMs() + "/"
                + expected.formatFields() + "/"
                + actual.formatFields();
    }

    public ReplayExpectation withOrder(PriorityOrder value) {
        return new ReplayExpectation(startOffset, endOffset, value, expected, actual);
    }

    ReplayExpectation addReplayedResult(long offset, ReplayDigest.ResultHash hash) {
        return offset < startOffset || offset >= endOffset
                ? this
                : new ReplayExpectation(startOffset, endOffset, order, expected, actual.addResult(offset, hash));
    }

    /** Returns null if the replay is complete and has reproduced the committed results. */
    public @Nullable String describeDifference() {
        return expected.describeDifference(actual, order.comparesValues());
    }
}
