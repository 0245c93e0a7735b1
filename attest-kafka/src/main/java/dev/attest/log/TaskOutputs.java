package dev.attest.log;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * One task's share of a transaction's outputs.
 *
 * @param recordCounts the number of its records by output partition
 * @param repairedTransactions the torn transactions whose aborted records the share repeats
 * @param receiptOrigin null unless the commit must wait for a {@link WriteReceipt}
 * @param minOffsets acknowledged end offsets. The transaction fails without a commit request if it appends below one
 */
public record TaskOutputs(
        TopicPartition changelog,
        Map<TopicPartition, Integer> recordCounts,
        List<TransactionId> repairedTransactions,
        WriteReceipt.@Nullable Origin receiptOrigin,
        Map<TopicPartition, Long> minOffsets) {
    /** Creates a share whose records can have any offsets. */
    public TaskOutputs(
            TopicPartition changelog,
            Map<TopicPartition, Integer> recordCounts,
            List<TransactionId> repairedTransactions,
            WriteReceipt.@Nullable Origin receiptOrigin) {
        this(changelog, recordCounts, repairedTransactions, receiptOrigin, Map.of());
    }
}
