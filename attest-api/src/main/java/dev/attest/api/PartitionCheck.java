package dev.attest.api;

import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Finds the records that a producer has sent to another task than the one with their key's state. Keys are serialized
 * as in the input. A call that needs an answer from Kafka throws an unchecked exception, and the record is processed again
 * later, so call it before any side effect.
 *
 * @see ApplicationBuilder#checkPartitioning
 */
public interface PartitionCheck {
    /**
     * Checks the key of the current record. It suffices to call this for records whose state was not found. The record
     * is misrouted if the partitioner puts {@code key} elsewhere and {@code hasState} is false for it. With a {@linkplain
     * Partitioner#LEARNED learned} partitioner, that halts the task.
     *
     * @return the expected partition of a record that is misrouted by a named partitioner, otherwise empty
     */
    OptionalInt findExpectedPartition(byte[] key, Predicate<byte[]> hasState);

    /**
     * Notes that the current record gives {@code key} state in this task. The partitioner is learned from such keys. Unless
     * it is {@link Partitioner#ANY}, the task halts if no hash agrees with {@code key} and all earlier keys of all tasks.
     */
    void addKey(byte[] key);
}
