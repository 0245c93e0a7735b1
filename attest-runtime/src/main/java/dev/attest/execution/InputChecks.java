package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.Deserializer;
import org.jspecify.annotations.Nullable;

/** Judges the timestamp and the key of an input's first record, with answers from Kafka where it needs them. */
final class InputChecks {
    private static final Deserializer<byte[]> BYTES = new ByteArrayDeserializer();

    private final InputQueue queue;
    private final boolean isUntimed;
    private final boolean isRepartitionStage;
    private final TaskTime time;
    private final LogQueries queries;
    private final CoveringRequest<Long> brokerTime;
    private final TimeJumpCheck jumps;
    private final CoveringRequest<Boolean> partitionCount;
    private final CoveringRequest<Boolean> settings;
    private final @Nullable ResizeGate resizeGate;

    /** Timestamps up to this are valid, as of an earlier reading of the brokers' clock. */
    private long timestampLimitMs;

    InputChecks(
            Application application,
            Application.InputBinding<?, ?> binding,
            String topic,
            InputQueue queue,
            TaskTime time,
            ExecutionContext context,
            int taskCount) {
        this.queue = queue;
        this.time = time;
        isUntimed = binding.mode() == InputMode.UNTIMED;
        isRepartitionStage = application.isStage(binding);
        queries = context.queries();
        jumps = new TimeJumpCheck(time, queries, context.clock());
        brokerTime = new CoveringRequest<>(queue, "the brokers' clock", queries::requestBrokerTimeMs);
        partitionCount = new CoveringRequest<>(
                queue,
                "a confirmation that topic " + topic + " still has " + taskCount + " partitions",
                () -> context.queries().confirmPartitionCount(topic, taskCount));
        settings = new CoveringRequest<>(queue, "the settings of the output topics", queries::refreshDescription);
        // No key moves to a lone partition 0, and the application writes its managed topics by their pinned count.
        if (application.partitionCheck() == null
                && taskCount > 1
                && !binding.topic().isManaged()) {
            var evidence = new PartitionerEvidence("partitioner:" + topic, context.partition(), taskCount);
            evidence.loadAttribute(context.progress().attributes());
            resizeGate = new ResizeGate(queue, partitionCount, evidence);
        } else {
            resizeGate = null;
        }
    }

    /**
     * Sets the task's times for the first record of the queue.
     *
     * @throws PendingAnswerException before it changes any
     */
    void beginFirstRecord() {
        if (resizeGate != null) {
            resizeGate.checkFirstRecord();
        }
        long timestampMs = queue.getFirstTimestampMs();
        if (isInvalid(timestampMs)) {
            time.beginRecordWithInvalidTimestamp(isUntimed, brokerTime.requireAnswer());
            return;
        }
        checkJump(timestampMs);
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
        checkJump(timestampMs);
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
        long timeMs = startMs;
        long limitMs = queries.getBrokerTimeLowerBoundMs() + TaskTime.MAX_LEAD_MS;
        for (int index = queue.getFirstIndex(); index < queue.getRecords().size(); index++) {
            long timestampMs = queue.getRecords().getTimestamp(index);
            if (timestampMs > timeMs && timestampMs <= limitMs && !jumps.isDisputed(timestampMs)) {
                if (timestampMs - timeMs > maxLeadMs) {
                    break;
                }
                timeMs = timestampMs;
            }
        }
        return timeMs;
    }

    /** Returns a reading that is newer than the first record, or throws {@link PendingAnswerException}. */
    long requireBrokerTimeMs() {
        return brokerTime.requireAnswer();
    }

    private void checkJump(long timestampMs) {
        if (jumps.isDisputed(timestampMs)) {
            brokerTime.discardAnswer();
            throw jumps.createWait(timestampMs);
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

    void saveAttributes(Map<String, String> attributes) {
        if (resizeGate != null) {
            resizeGate.saveAttributes(attributes);
        }
    }

    /** A reading of any age can prove a timestamp valid. Only one that is newer than the record can prove it invalid. */
    private boolean isTooFarAhead(long timestampMs) {
        timestampLimitMs = queries.getBrokerTimeLowerBoundMs() + TaskTime.MAX_LEAD_MS;
        return timestampMs > timestampLimitMs && timestampMs > brokerTime.requireAnswer() + TaskTime.MAX_LEAD_MS;
    }
}
