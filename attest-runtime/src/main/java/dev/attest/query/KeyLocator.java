package dev.attest.query;

import dev.attest.api.Partitioner;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the tasks that can have state for a key. It assumes no partitioner: a task is excluded only after it has reported
 * that it enforces a hash which puts the key elsewhere. Thread-safe.
 */
final class KeyLocator {
    private final Map<Integer, Partitioner> hashes = new HashMap<>();
    private final BitSet hashedPartitions = new BitSet();

    synchronized void setPartitioner(int partition, Partitioner partitioner) {
        if (hashes.getOrDefault(partition, partitioner) != partitioner) {
            // An import or a new configuration has changed this task, so it may have changed the others.
            hashes.clear();
            hashedPartitions.clear();
        }
        if (partitioner != Partitioner.ANY) {
            hashes.put(partition, partitioner);
            hashedPartitions.set(partition);
        }
    }

    synchronized List<Integer> listPartitions(byte[] key, int taskCount) {
        BitSet candidates = new BitSet();
        candidates.set(0, taskCount);
        candidates.andNot(hashedPartitions);
        for (Partitioner hash : Partitioner.HASHES) {
            int partition = hash.selectPartition(key, taskCount);
            if (hashes.get(partition) == hash) {
                candidates.set(partition);
            }
        }
        return candidates.stream().boxed().toList();
    }
}
