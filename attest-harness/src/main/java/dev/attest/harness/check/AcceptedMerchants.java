package dev.attest.harness.check;

import dev.attest.check.PartitioningModel;
import java.util.List;

/**
 * Checks that one hash fits the accepted merchants of all partitions. It sees results, because the inputs do not tell
 * which of two conflicting merchants came first. Thread-safe.
 */
final class AcceptedMerchants {
    private final int partitionCount;
    private List<String> candidates;

    /** {@code partitioner} is a value of {@code --partitioner}. */
    AcceptedMerchants(String partitioner, int partitionCount) {
        this.partitionCount = partitionCount;
        candidates = PartitioningModel.listCandidates(partitioner);
    }

    /** Returns false, and changes nothing, if no candidate puts {@code merchant} in {@code partition}. */
    synchronized boolean tryAddMerchant(byte[] merchant, int partition) {
        List<String> remaining = PartitioningModel.filterCandidates(candidates, merchant, partition, partitionCount);
        if (remaining.isEmpty()) {
            return candidates.isEmpty();
        }
        candidates = remaining;
        return true;
    }
}
