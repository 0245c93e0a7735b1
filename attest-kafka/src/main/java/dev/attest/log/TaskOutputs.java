package dev.attest.log;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/**
 * One task's share of a transaction's outputs.
 *
 * @param recordCounts the number of its records by output partition
 * @param repairedTransactions the torn transactions whose aborted records the share repeats
 */
public record TaskOutputs(
        TopicPartition changelog,
        Map<TopicPartition, Integer> recordCounts,
        List<TransactionId> repairedTransactions) {}
