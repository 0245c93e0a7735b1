package dev.attest.audit;

import dev.attest.audit.PartitionMonitor.PartitionRange;
import dev.attest.log.LogDescription;
import java.util.ArrayList;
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

    /** Starts the lookup of the leader epochs that the audit of an acquisition of {@code task} compares. */
    public void prefetchEpochs(PartitionMonitor monitor, LogDescription description, int task, long minRequestMs) {
        for (PartitionRange range : listWritablePartitions(description, task)) {
            var unused = monitor.findLeaderEpochs(range, minRequestMs);
        }
    }

    /** Returns the partitions that {@code task} can write, in the topics of {@code description}. */
    List<PartitionRange> listWritablePartitions(LogDescription description, int task) {
        List<PartitionRange> ranges = new ArrayList<>();
        description.topics().forEach((name, topic) -> {
            if (shared.contains(name)) {
                ranges.add(PartitionRange.createForTopic(description, name));
            } else if (exclusive.contains(name) && task < topic.getPartitionCount()) {
                ranges.add(new PartitionRange(name, topic.id(), task, task + 1));
            }
        });
        return ranges;
    }
}
