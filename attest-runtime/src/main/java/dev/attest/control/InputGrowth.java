package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.log.LogDescription;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether the tasks may read the partitions that were added to an input ({@code journal/input-growth.md}). The identity
 * records keep an input's count at the task count, until an operator accepts a larger one.
 */
public final class InputGrowth {
    /** Ends each reason that an operator can overrule. */
    public static final String ACCEPTANCE_ADVICE =
            "See 'More input partitions' in docs/operations.md before you run 'attest recover accept-growth'";

    private InputGrowth() {}

    /** Returns why {@code partitionCount} is no count for the input {@code topic} of {@code taskCount} tasks, or null. */
    public static @Nullable String findUnevenCount(String topic, int partitionCount, int taskCount) {
        return partitionCount % taskCount == 0
                ? null
                : "input " + topic + " has " + partitionCount + " partitions, but the application has " + taskCount
                        + " tasks, so keys can have moved away from their state. Increase its partition count to "
                        + (partitionCount / taskCount + 1) * taskCount + ", or run 'attest recover' for the options";
    }

    /** Returns why only an operator can accept that the input {@code name} has grown to a multiple of {@code taskCount}, or null. */
    public static @Nullable String findObjection(
            String name, LogDescription.Topic topic, int taskCount, ControlView control) {
        if (topic.requiresKey()) {
            return describeGrowth(name, topic.getPartitionCount(), taskCount)
                    + "it is compacted, so a key's old partition keeps a record that its new one replaces or deletes";
        }
        return taskCount == 1 || hasFittingPartitioner(taskCount, control)
                ? null
                : describeUnknownPartitioner(name, topic.getPartitionCount(), taskCount);
    }

    public static String describeUnknownPartitioner(String name, int partitionCount, int taskCount) {
        return describeGrowth(name, partitionCount, taskCount) + "none of the partitioners " + Partitioner.HASHES
                + " fits all keys so far, so keys can have moved away from their state";
    }

    static String describeGrowth(String name, int partitionCount, int taskCount) {
        return "input " + name + " has " + partitionCount + " partitions for " + taskCount + " tasks, but ";
    }

    private static boolean hasFittingPartitioner(int taskCount, ControlView control) {
        Agreement agreement = control.getAgreement();
        List<Partitioner> candidates = agreement == null
                ? Partitioner.HASHES
                : control.getCandidateSet(agreement.getCandidateEpoch()).getHashes();
        return candidates.stream()
                .anyMatch(hash ->
                        IntStream.range(0, taskCount).noneMatch(task -> control.isPartitionerRevoked(task, hash)));
    }

    /** Returns the fault of a topic that the application writes and reads itself, and whose {@code count} is not the task count. */
    public static String describeManagedCount(String input, int count, int taskCount) {
        return "input " + input + " has " + count + " partitions, but the application has " + taskCount
                + " tasks, and writes that topic itself. Stop the workers, delete the topic with any unread records, start one worker and stop it, and run 'attest recover apply'";
    }
}
