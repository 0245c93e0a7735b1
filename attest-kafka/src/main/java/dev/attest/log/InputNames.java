package dev.attest.log;

import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/**
 * Names the input partitions of one task. Its commits store each partition's position and attributes under that name. The
 * partition with the task's own number has the name of its topic, and an <em>added</em> one is {@code topic@partition}, which
 * needs feature level 4.
 */
public final class InputNames {
    /** Kafka permits it in no topic name. */
    private static final char SEPARATOR = '@';

    private InputNames() {}

    public static String formatName(TopicPartition input, int task) {
        return input.partition() == task ? input.topic() : input.topic() + SEPARATOR + input.partition();
    }

    public static TopicPartition parseName(String name, int task) {
        int index = name.indexOf(SEPARATOR);
        return index < 0
                ? new TopicPartition(name, task)
                : new TopicPartition(name.substring(0, index), Integer.parseInt(name.substring(index + 1)));
    }

    public static String getTopic(String name) {
        return isAdded(name) ? name.substring(0, name.indexOf(SEPARATOR)) : name;
    }

    public static boolean isAdded(String name) {
        return name.indexOf(SEPARATOR) >= 0;
    }

    /** Returns the partitions below {@code partitionCount} that belong to {@code task}, in ascending order. A count of 0 is unknown, and gives its own. */
    public static List<TopicPartition> listPartitions(String topic, int task, int taskCount, int partitionCount) {
        List<TopicPartition> partitions = new ArrayList<>(1);
        for (int partition = task;
                partition < partitionCount || (partitionCount == 0 && partition == task);
                partition += taskCount) {
            partitions.add(new TopicPartition(topic, partition));
        }
        return partitions;
    }

    /** Returns the task's own partition of {@code topic}, and then the added ones that have a position in {@code progress}. */
    public static List<TopicPartition> listPartitions(String topic, int task, InputProgress progress) {
        List<TopicPartition> partitions = new ArrayList<>(List.of(new TopicPartition(topic, task)));
        for (String name : progress.positions().keySet()) {
            if (isAdded(name) && getTopic(name).equals(topic)) {
                partitions.add(parseName(name, task));
            }
        }
        partitions.sort(Comparator.comparingInt(TopicPartition::partition));
        return partitions;
    }
}
