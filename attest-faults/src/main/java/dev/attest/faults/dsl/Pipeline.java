package dev.attest.faults.dsl;

import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A job that passes the topic {@link #LEFT} through {@code operations}, and its input. An operation can also read {@link #RIGHT}
 * or {@link #ROWS}.
 *
 * @param inputCounts the partition counts of the inputs that can have any
 * @param extractsTimestamps whether the times of {@link #LEFT} are in a header
 * @param isRightRepartitioned whether {@link #RIGHT} passes a stage
 * @param inputs in the order of their calls. The last ones, at {@code endTimeMs} and later, only close all windows
 */
public record Pipeline(
        int taskCount,
        Map<String, Integer> inputCounts,
        boolean extractsTimestamps,
        boolean isRightRepartitioned,
        List<Operation> operations,
        List<Event> inputs,
        long endTimeMs) {
    public static final String LEFT = "left";
    public static final String RIGHT = "right";
    public static final String ROWS = "rows";
    public static final String RESULTS = "results";
    public static final String LATE = "late";

    int getPartitionCount(String topic) {
        return inputCounts.getOrDefault(topic, taskCount);
    }

    /** Returns the last timestamp. A task without a partition of an input advances to it only with the brokers' clock. */
    public long getLastTimestampMs() {
        return inputs.get(inputs.size() - 1).timestampMs();
    }

    public boolean hasLateTopic() {
        return operations.stream().anyMatch(operation -> operation.kind().canHaveLateRecords());
    }

    public List<String> listOutputs() {
        return hasLateTopic() ? List.of(RESULTS, LATE) : List.of(RESULTS);
    }

    /** Returns the sorted descriptions of {@code outputs}, without those of the records that close the windows. */
    public List<String> describeOutputs(Stream<Event> outputs) {
        return outputs.filter(event -> event.timestampMs() < endTimeMs)
                .map(Event::describe)
                .sorted()
                .toList();
    }

    @Override
    public String toString() {
        return taskCount + " tasks, " + inputCounts + ", " + (extractsTimestamps ? "an extractor, " : "")
                + (isRightRepartitioned ? "a stage on the right, " : "") + operations;
    }
}
