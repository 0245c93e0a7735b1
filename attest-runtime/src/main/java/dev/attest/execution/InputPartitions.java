package dev.attest.execution;

import dev.attest.api.Partitioner;
import dev.attest.control.InputGrowth;
import dev.attest.log.InputNames;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import dev.attest.program.ProcessingException;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The partitions of one input that one execution reads: that with the task's number, and each added one with the same remainder. */
final class InputPartitions {
    private final String topic;
    private final int taskCount;
    private final int partitionCount;
    private final List<TopicPartition> partitions;
    private final boolean needsKnownPartitioner;

    /** An input that {@code isUnkeyed} can have any count. The task's own partition is then listed even if it does not exist. */
    InputPartitions(String topic, int taskCount, boolean isUnkeyed, ExecutionContext context) {
        this.topic = topic;
        this.taskCount = taskCount;
        LogQueries queries = context.queries();
        int task = context.partition();
        // The previous owner can have seen partitions that this worker's metadata still lacks.
        List<TopicPartition> committed = InputNames.listPartitions(topic, task, context.progress());
        int lastPartition = committed.get(committed.size() - 1).partition();
        int committedCount = (lastPartition / taskCount + 1) * taskCount;
        if (isUnkeyed) {
            committedCount =
                    lastPartition > task || context.progress().positions().containsKey(topic) ? lastPartition + 1 : 0;
        }
        partitionCount = Math.max(committedCount, queries.getInputPartitionCount(topic));
        partitions = InputNames.listPartitions(topic, task, taskCount, Math.max(task + 1, partitionCount));
        needsKnownPartitioner =
                !isUnkeyed && partitionCount > taskCount && partitionCount > queries.getPinnedPartitionCount(topic);
    }

    String getTopic() {
        return topic;
    }

    /** Returns the count of the whole topic. */
    int getPartitionCount() {
        return partitionCount;
    }

    List<TopicPartition> listPartitions() {
        return partitions;
    }

    /** Returns whether the input has added partitions, and no operator has vouched for its producers' partitioner. */
    boolean needsKnownPartitioner() {
        return needsKnownPartitioner;
    }

    /** Returns whether one of the {@code hashes} that fit {@code key} now puts it above {@code partition}, or none puts it there. */
    boolean mayHaveMoved(byte[] key, int partition, List<Partitioner> hashes) {
        boolean isExplained = false;
        for (int index = 0; index < hashes.size(); index++) {
            int selected = hashes.get(index).selectPartition(key, partitionCount);
            if (selected > partition && (selected - partition) % taskCount == 0) {
                return true;
            }
            isExplained |= selected == partition;
        }
        return !isExplained;
    }

    /** Halts the task if the input {@link #needsKnownPartitioner}, and none fits {@code evidence}. */
    void checkEvidence(PartitionerEvidence evidence) {
        if (needsKnownPartitioner && evidence.isRefuted()) {
            throw ProcessingException.createRefusal(
                    InputGrowth.describeUnknownPartitioner(topic, partitionCount, taskCount) + ". "
                            + InputGrowth.ACCEPTANCE_ADVICE);
        }
    }

    /** Returns why the record with {@code key} must not be processed here, or null. {@code sharedHashes} fit the keys of all tasks. */
    @Nullable
    String findMisrouting(PartitionerEvidence evidence, List<Partitioner> sharedHashes, byte[] key) {
        if (!needsKnownPartitioner || evidence.isRefuted()) {
            return null;
        }
        List<Partitioner> common =
                evidence.getCandidates().stream().filter(sharedHashes::contains).toList();
        List<Partitioner> hashes = common.isEmpty() ? evidence.getCandidates() : common;
        if (!evidence.listContradicted(key).containsAll(hashes)) {
            return null;
        }
        Partitioner hash = hashes.get(0);
        return "the record is misrouted: the earlier keys agree with partitioner " + hash
                + ", which puts its key in partition " + hash.selectPartition(key, partitionCount)
                + ". Its producer can have used a partition count that is no multiple of " + taskCount;
    }
}
