package dev.attest.query;

import dev.attest.api.Partitioner;
import dev.attest.control.Agreement;
import dev.attest.control.ControlView;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the tasks that can have state for a key. It assumes no partitioner: a task is excluded only after it has reported
 * a hash which puts the key elsewhere, and until it revokes that on the control topic. Thread-safe.
 */
final class KeyLocator {
    private final Map<Integer, Partitioner> hashes = new HashMap<>();
    private final BitSet hashedPartitions = new BitSet();
    private final ControlView control;
    private int definitionEpoch;

    KeyLocator(ControlView control) {
        this.control = control;
    }

    synchronized void setPartitioner(int partition, Partitioner partitioner) {
        hashes.put(partition, partitioner);
        hashedPartitions.set(partition, partitioner != Partitioner.ANY);
    }

    private void removeInvalidReports() {
        Agreement agreement = control.getAgreement();
        // Under a definition without a partition check, keys get state without a revocation.
        if (agreement == null
                || agreement.getEpoch() != definitionEpoch
                || agreement.getDefinition().partitioner() == Partitioner.ANY) {
            definitionEpoch = agreement == null ? 0 : agreement.getEpoch();
            hashedPartitions.clear();
        }
        for (int partition = hashedPartitions.length() - 1; partition >= 0; partition--) {
            if (control.isPartitionerRevoked(partition, hashes.getOrDefault(partition, Partitioner.ANY))) {
                hashedPartitions.clear(partition);
            }
        }
    }

    synchronized List<Integer> listPartitions(byte[] key, int taskCount) {
        removeInvalidReports();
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
