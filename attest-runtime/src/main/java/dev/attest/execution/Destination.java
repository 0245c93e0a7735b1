package dev.attest.execution;

import dev.attest.api.Partitioning;
import dev.attest.log.LogDescription;
import dev.attest.program.ExecutionContext;
import java.util.Objects;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** One output topic as one task sees it: the partition of each record, and the size limit. */
final class Destination {
    private final String topic;
    private final int partitionCount;
    private final int maxRecordBytes;
    private final int taskPartition;
    private final boolean isPartitionKept;

    Destination(String topic, Partitioning partitioning, ExecutionContext context, int taskCount) {
        LogDescription.Topic description = describeTopic(context, topic);
        this.topic = topic;
        partitionCount = description.getPartitionCount();
        maxRecordBytes = description.maxRecordBytes();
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

    void checkSize(long recordBytes) {
        if (recordBytes > maxRecordBytes) {
            throw new RecordTooLargeException("a record for topic " + topic + " has " + recordBytes
                    + " bytes of key, value and headers; the limit is " + maxRecordBytes);
        }
    }
}
