package dev.attest.execution;

import dev.attest.api.Partitioning;
import dev.attest.log.LogDescription;
import dev.attest.log.PackedRecords;
import dev.attest.program.ExecutionContext;
import java.util.Objects;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * One output topic as one task sees it: the partition of each record, and what the broker would refuse. A refusal by
 * the broker would fail the transaction of every task of the session, at each attempt.
 */
final class Destination {
    /** Gives a record of an ordered stage its {@link StageHeader}. */
    interface HeaderSource {
        Header createHeader(String topic, long timestampMs, long contentBytes);
    }

    private final String topic;
    private final int partitionCount;

    private final TopicSettings settings;
    private final TaskScope scope;
    private final int taskPartition;
    private final boolean isPartitionKept;
    private final boolean isBroadcast;
    private final boolean isStage;
    private long brokerTimeMs;

    Destination(String topic, Partitioning partitioning, ExecutionContext context, int taskCount, TaskScope scope) {
        settings = new TopicSettings(topic, context);
        this.topic = topic;
        partitionCount = scope.getOutputPartitionCounts().getCount(topic);
        this.scope = scope;
        isBroadcast = partitioning == Partitioning.BROADCAST;
        isStage = scope.isInput(topic);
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

    /** Returns {@code headers} and, for an ordered stage, the {@link StageHeader} of the current call. */
    Header[] completeHeaders(byte @Nullable [] key, byte @Nullable [] value, long timestampMs, Header[] headers) {
        HeaderSource source = isStage ? scope.findStageHeaders() : null;
        if (source == null) {
            return headers;
        }
        scope.getAccess().checkAccess();
        Header[] completed = new Header[headers.length + 1];
        System.arraycopy(headers, 0, completed, 0, headers.length);
        completed[headers.length] =
                source.createHeader(topic, timestampMs, PackedRecords.computeContentBytes(key, value, headers));
        return completed;
    }

    /** Returns how many partitions get each record. */
    int getCopyCount() {
        return isBroadcast ? partitionCount : 1;
    }

    int selectPartition(byte @Nullable [] key, int copyIndex) {
        if (isBroadcast) {
            return copyIndex;
        }
        if (isPartitionKept || key == null) {
            return taskPartition;
        }
        return Utils.toPositive(Utils.murmur2(key)) % partitionCount;
    }

    /** Returns the one partition of any record with a key and {@code recordBytes}, or -1 if such a record needs a decision. */
    int findFixedPartition(long recordBytes) {
        return isPartitionKept
                        && !isStage
                        && recordBytes <= settings.getLatest().maxRecordBytes()
                ? taskPartition
                : -1;
    }

    void checkRecord(byte @Nullable [] key, long recordBytes) {
        scope.getAccess().checkAccess();
        LogDescription.Topic description = settings.getLatest();
        if (recordBytes <= description.maxRecordBytes() && (key != null || !description.requiresKey())) {
            return;
        }
        scope.requireCurrentSettings();
        description = settings.getLatest();
        if (recordBytes > description.maxRecordBytes()) {
            throw new RecordTooLargeException("a record for topic " + topic + " has " + recordBytes
                    + " bytes of key, value and headers; the limit is " + description.maxRecordBytes());
        }
        if (key == null && description.requiresKey()) {
            throw new InvalidRecordException(
                    "a record for topic " + topic + " needs a key, because the topic is compacted");
        }
    }

    /** Applies to an input's timestamp too, which can have been written under a higher limit. */
    void checkTimestamp(long timestampMs) {
        if (!acceptsTimestamp(timestampMs)) {
            throw new InvalidRecordException("a record for topic " + topic + " has timestamp " + timestampMs
                    + ", which is " + (timestampMs - brokerTimeMs) + " ms ahead; message.timestamp.after.max.ms is "
                    + settings.getLatest().maxTimestampLeadMs());
        }
    }

    /** Returns {@code timestampMs}, or the brokers' time if they would refuse it. */
    long limitTimestamp(long timestampMs) {
        return acceptsTimestamp(timestampMs) ? timestampMs : brokerTimeMs;
    }

    private boolean acceptsTimestamp(long timestampMs) {
        long maxLeadMs = settings.getLatest().maxTimestampLeadMs();
        if (timestampMs - brokerTimeMs > maxLeadMs) {
            brokerTimeMs = scope.readBrokerTimeMs(timestampMs - maxLeadMs);
        }
        if (timestampMs - brokerTimeMs <= maxLeadMs) {
            return true;
        }
        scope.requireCurrentSettings();
        return settings.getLatest().maxTimestampLeadMs() != maxLeadMs && acceptsTimestamp(timestampMs);
    }
}
