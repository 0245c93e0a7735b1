package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Partitioner;
import dev.attest.log.FetchedRecords;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Judges the timestamp and the key of an input's first record, with answers from Kafka where it needs them. */
final class InputChecks {
    private static final Deserializer<byte[]> BYTES = new ByteArrayDeserializer();

    private final InputLayout layout;
    private final InputPartitions partitions;
    private final InputQueue queue;
    private final boolean isUntimed;
    private final boolean isUnkeyed;
    private final boolean isRepartitionStage;
    private final TaskTime time;
    private final LogQueries queries;
    private final CoveringRequest<Long> brokerTime;
    private final TimeJumpCheck jumps;
    private final CoveringRequest<Boolean> partitionCount;
    private final CoveringRequest<Boolean> settings;
    private final @Nullable ResizeGate resizeGate;
    private final @Nullable OtherHashEvidence otherHash;
    private final @Nullable BacklogGate backlogGate;

    private @Nullable String misrouting;

    /** Timestamps up to this are valid, as of an earlier reading of the brokers' clock. */
    private long timestampLimitMs;

    /** {@code resizeGate} is null if the keys need no check, and {@code otherHash} unless the input may have any partition count. */
    InputChecks(
            Application application,
            Application.InputBinding<?, ?> binding,
            InputLayout layout,
            InputQueue queue,
            @Nullable ResizeGate resizeGate,
            @Nullable OtherHashEvidence otherHash,
            TaskTime time,
            ExecutionContext context) {
        this.resizeGate = resizeGate;
        this.otherHash = otherHash;
        this.layout = layout;
        partitions = layout.getPartitions(queue.getPartition().topic());
        this.queue = queue;
        this.time = time;
        isUntimed = binding.mode() == InputMode.UNTIMED;
        isUnkeyed = binding.topic().hasAnyPartitionCount();
        isRepartitionStage = application.isStage(binding);
        queries = context.queries();
        jumps = new TimeJumpCheck(time, queries, context.clock());
        brokerTime = new CoveringRequest<>(queue, "the brokers' clock", queries::requestBrokerTimeMs);
        partitionCount = new CoveringRequest<>(
                queue,
                "a confirmation that topic " + partitions.getTopic() + " still has " + partitions.getPartitionCount()
                        + " partitions",
                () -> queries.confirmPartitionCount(partitions.getTopic(), partitions.getPartitionCount()));
        settings = new CoveringRequest<>(queue, "the settings of the output topics", queries::refreshDescription);
        backlogGate = isRepartitionStage || binding.topic().isManaged()
                ? null
                : new BacklogGate(application, queue, layout, context);
    }

    /** Returns the checks of the same input for {@code buffered}, which holds records of a stage. */
    InputChecks createBufferedChecks(
            Application application,
            Application.InputBinding<?, ?> binding,
            InputQueue buffered,
            ExecutionContext context) {
        return new InputChecks(application, binding, layout, buffered, resizeGate, otherHash, time, context);
    }

    /**
     * Sets the task's times for the first record of the queue.
     *
     * @throws PendingAnswerException before it changes any
     */
    void beginFirstRecord() {
        if (resizeGate != null) {
            misrouting = resizeGate.checkFirstRecord(queue, partitionCount);
        } else if (otherHash != null) {
            byte[] key = queue.getRecords().copyKey(queue.getFirstIndex());
            if (key != null) {
                otherHash.addKey(key);
            }
        }
        long timestampMs = queue.getFirstTimestampMs();
        if (isInvalid(timestampMs)) {
            time.beginRecordWithInvalidTimestamp(isUntimed, brokerTime.requireAnswer());
            return;
        }
        admitTimestamp(timestampMs);
        if (isUntimed) {
            time.beginUntimedRecord(timestampMs);
        } else {
            time.beginTimedRecord(timestampMs);
        }
    }

    /**
     * Returns the time by which the first record is merged with other inputs. One with an invalid timestamp goes at once.
     *
     * @throws PendingAnswerException if that needs a reading of the brokers' clock
     */
    long getMergeTimeMs() {
        return isInvalid(queue.getFirstTimestampMs()) ? Long.MIN_VALUE : queue.getFirstTimestampMs();
    }

    /** Like {@link #getMergeTimeMs}, for a time that counts before the record is processed. */
    long getUndisputedMergeTimeMs() {
        return toUndisputedTimeMs(queue.getFirstTimestampMs());
    }

    /** Like {@link #getUndisputedMergeTimeMs}, for a timestamp that the first record's call emits. */
    long toUndisputedTimeMs(long timestampMs) {
        if (isInvalid(timestampMs)) {
            return Long.MIN_VALUE;
        }
        admitTimestamp(timestampMs);
        return timestampMs;
    }

    InputRecord<byte[], byte[]> readFirstRecord() {
        ConsumerRecord<byte[], byte[]> record = queue.getRecords().get(queue.getFirstIndex());
        if (isRepartitionStage) {
            record.headers().remove(StageHeader.KEY);
        }
        return InputRecord.deserialize(record, BYTES, BYTES);
    }

    /**
     * Returns the largest of {@code startMs} and the fetched timestamps that are valid without a wait, up to the first one that
     * leads its predecessors by more than {@code maxLeadMs}.
     */
    long findLatestFetchedTimeMs(long startMs, long maxLeadMs) {
        return findLatestTimeMs(queue.getRecords(), queue.getFirstIndex(), startMs, maxLeadMs);
    }

    /** Like {@link #findLatestFetchedTimeMs}, for {@code records} from {@code firstIndex} on. */
    long findLatestTimeMs(FetchedRecords records, int firstIndex, long startMs, long maxLeadMs) {
        long timeMs = startMs;
        long limitMs = queries.getBrokerTimeLowerBoundMs() + TaskTime.MAX_LEAD_MS;
        for (int index = firstIndex; index < records.size(); index++) {
            long timestampMs = records.getTimestamp(index);
            if (timestampMs > timeMs && timestampMs <= limitMs && !jumps.isDisputed(timestampMs)) {
                if (timestampMs - timeMs > maxLeadMs) {
                    break;
                }
                timeMs = timestampMs;
            }
        }
        return timeMs;
    }

    /** Returns why the record of the latest {@link #beginFirstRecord} belongs to another task, or null. */
    @Nullable
    String getMisrouting() {
        return misrouting;
    }

    /** Returns the gate if the record of the latest {@link #beginFirstRecord} contradicts the producers' partitioner, or null. */
    @Nullable
    ResizeGate findStrayKeyGate() {
        return resizeGate != null && resizeGate.hasStrayKey() ? resizeGate : null;
    }

    /** Returns whether later records of the first record's key can be in a higher partition, because the topic has grown. */
    boolean mayFirstKeyHaveMoved() {
        byte[] key = isUnkeyed ? null : queue.getRecords().copyKey(queue.getFirstIndex());
        return key != null
                && partitions.mayHaveMoved(
                        key,
                        queue.getPartition().partition(),
                        resizeGate == null ? Partitioner.HASHES : resizeGate.getCandidates());
    }

    InputLayout getLayout() {
        return layout;
    }

    InputPartitions getPartitions() {
        return partitions;
    }

    /** Returns a reading that is newer than the first record, or throws {@link PendingAnswerException}. */
    long requireBrokerTimeMs() {
        return brokerTime.requireAnswer();
    }

    private void admitTimestamp(long timestampMs) {
        if (jumps.isDisputed(timestampMs)) {
            brokerTime.discardAnswer();
            throw jumps.createWait(timestampMs);
        }
        if (backlogGate != null) {
            backlogGate.checkTimestamp(timestampMs);
        }
    }

    private boolean isInvalid(long timestampMs) {
        return timestampMs < 0 || (timestampMs > timestampLimitMs && isTooFarAhead(timestampMs));
    }

    /** Makes the next record use the latest reading of the brokers' clock, which can correct an earlier one. */
    void resetTimestampLimit() {
        timestampLimitMs = 0;
        jumps.resetLimit();
    }

    boolean isRepartitionStage() {
        return isRepartitionStage;
    }

    CoveringRequest<Boolean> getPartitionCountConfirmation() {
        return partitionCount;
    }

    CoveringRequest<Boolean> getSettingsRefresh() {
        return settings;
    }

    /** A reading of any age can prove a timestamp valid. Only one that is newer than the record can prove it invalid. */
    private boolean isTooFarAhead(long timestampMs) {
        timestampLimitMs = queries.getBrokerTimeLowerBoundMs() + TaskTime.MAX_LEAD_MS;
        return timestampMs > timestampLimitMs && timestampMs > brokerTime.requireAnswer() + TaskTime.MAX_LEAD_MS;
    }
}
