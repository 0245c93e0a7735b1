package dev.attest.execution;

import dev.attest.api.Partitioning;
import dev.attest.log.LogDescription;
import dev.attest.program.ExecutionContext;
import java.util.Objects;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One output topic as one task sees it: the partition of each record, and what the broker would refuse. A refusal by
 * the broker would fail the transaction of every task of the session, at each attempt.
 */
final class Destination {
    private final String topic;
    /** Added partitions stay unused, so that each key's records stay in one partition and in order. */
    private final int partitionCount;

    private final LogDescription.Topic description;
    private final TaskScope scope;
    private final int taskPartition;
    private final boolean isPartitionKept;

    Destination(String topic, Partitioning partitioning, ExecutionContext context, int taskCount, TaskScope scope) {
        description = describeTopic(context, topic);
        this.topic = topic;
        partitionCount = context.queries().getPinnedPartitionCount(topic);
        this.scope = scope;
        taskPartition = context.partition() % partitionCount;
        isPartitionKept = partitioning == Partitioning.SAME_AS_INPUT && partitionCount == taskCount;
    }

    static LogDescription.Topic describeTopic(ExecutionContext context, String topic) {
        return Objects.requireNonNull(
                context.description().topics().get(topic), () -> "the log description lacks topic " + topic);
    }

    String getTopic() {
        return topic;
    }

    int selectPartition(byte @Nullable [] key) {
        if (isPartitionKept || key == null) {
            return taskPartition;
        }
        return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
    }

    void checkRecord(byte @Nullable [] key, long recordBytes) {
        scope.getAccess().checkAccess();
        if (recordBytes > description.maxRecordBytes()) {
            throw new RecordTooLargeException("a record for topic " + topic + " has " + recordBytes
                    + " bytes of key, value and headers; the limit is " + description.maxRecordBytes());
        }
        if (key == null && description.requiresKey()) {
            throw new InvalidRecordException(
                    "a record for topic " + topic + " needs a key, because the topic is compacted");
        }
    }

    void checkTimestamp(long timestampMs) {
        if (timestampMs <= description.maxTimestampLeadMs()) {
            return;
        }
        long leadMs = timestampMs - scope.readBrokerTimeMs(timestampMs - description.maxTimestampLeadMs());
        if (leadMs > description.maxTimestampLeadMs()) {
            throw new InvalidRecordException(
                    "a record for topic " + topic + " has timestamp " + timestampMs + ", which is " + leadMs
                            + " ms ahead; message.timestamp.after.max.ms is " + description.maxTimestampLeadMs());
        }
    }
}
