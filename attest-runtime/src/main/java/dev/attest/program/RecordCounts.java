package dev.attest.program;

import dev.attest.store.InputProgress;
import java.util.Map;

/**
 * A task's committed totals of the records that arrived out of time.
 *
 * @param lateCount the updates that have missed a window
 * @param delayedCount the source records whose time the floor of their partition has raised
 */
public record RecordCounts(long lateCount, long delayedCount) {
    private static final String LATE_ATTRIBUTE_NAME = "late-records";
    private static final String DELAYED_ATTRIBUTE_NAME = "delayed-records";

    public static RecordCounts fromProgress(InputProgress progress) {
        return new RecordCounts(
                Long.parseLong(progress.attributes().getOrDefault(LATE_ATTRIBUTE_NAME, "0")),
                Long.parseLong(progress.attributes().getOrDefault(DELAYED_ATTRIBUTE_NAME, "0")));
    }

    public static void saveLateCount(long count, Map<String, String> attributes) {
        saveCount(LATE_ATTRIBUTE_NAME, count, attributes);
    }

    public static void saveDelayedCount(long count, Map<String, String> attributes) {
        saveCount(DELAYED_ATTRIBUTE_NAME, count, attributes);
    }

    private static void saveCount(String name, long count, Map<String, String> attributes) {
        if (count > 0) {
            attributes.put(name, Long.toString(count));
        }
    }
}
