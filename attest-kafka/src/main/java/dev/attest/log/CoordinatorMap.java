package dev.attest.log;

import java.util.List;
import org.apache.kafka.common.utils.Utils;

/**
 * The coordinator of each transactional ID while every broker runs.
 *
 * @param brokerIds the preferred leader of each partition of the transaction log
 */
public record CoordinatorMap(List<Integer> brokerIds) {
    /** Returns the partition that holds {@code transactionalId} in a transaction log of {@code partitionCount} partitions. */
    public static int selectPartition(String transactionalId, int partitionCount) {
        return Utils.abs(transactionalId.hashCode()) % partitionCount;
    }

    public int findBrokerId(String transactionalId) {
        return brokerIds.get(selectPartition(transactionalId, brokerIds.size()));
    }
}
