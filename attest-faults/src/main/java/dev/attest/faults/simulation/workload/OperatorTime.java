package dev.attest.faults.simulation.workload;

import dev.attest.program.EventTimeState;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.jspecify.annotations.Nullable;

/**
 * Checks the stream time of an operator of sources and handlers. A record has the largest timestamp of its partition so far,
 * unless the commit shows a higher floor. That must be the timestamp of a record that was committed earlier.
 */
final class OperatorTime {
    private final String storeName;
    private final InputTimestamps timestamps;
    private final BooleanSupplier isLogDamaged;
    private final Map<String, Long> maxTimestampsMs = new HashMap<>();

    /** By topic, a lower bound of the floor. A floor can rise between two records of one commit. */
    private final Map<String, Long> minFloorsMs = new HashMap<>();

    private @Nullable EventTimeState committed;
    private long timeMs;

    /** The last call, if it has failed and so has not shown its time. */
    private @Nullable ConsumerRecord<byte[], byte[]> failedRecord;

    /** {@code storeName} is one of the operator's stores. */
    OperatorTime(String storeName, InputTimestamps timestamps, BooleanSupplier isLogDamaged) {
        this.storeName = storeName;
        this.timestamps = timestamps;
        this.isLogDamaged = isLogDamaged;
    }

    long getTimeMs() {
        return timeMs;
    }

    void beginCommit(InputProgress progress) {
        committed = EventTimeState.findInProgress(progress);
    }

    /** The call of {@code record} has seen the stream time {@code callTimeMs}. */
    void addRecordCall(ConsumerRecord<byte[], byte[]> record, long callTimeMs) {
        long ownTimeMs = maxTimestampsMs.merge(record.topic(), record.timestamp(), Math::max);
        long minTimeMs = Math.max(ownTimeMs, minFloorsMs.getOrDefault(record.topic(), 0L));
        // After damage, a record can follow a later one of another input.
        long maxTimeMs = Math.max(
                Math.max(minTimeMs, isLogDamaged.getAsBoolean() ? timeMs : 0), getCommittedFloorMs(record.topic()));
        if (callTimeMs < Math.max(minTimeMs, timeMs) || callTimeMs > maxTimeMs) {
            throw new AssertionError(describeCall(record, callTimeMs) + "; expected " + minTimeMs + " to " + maxTimeMs
                    + ", and at least the previous call's " + timeMs);
        }
        if (isLogDamaged.getAsBoolean() && callTimeMs == timeMs) {
            // A record that Kafka has since deleted can have let a handler run, whose time its successors then have.
            timestamps.addHandlerTime(callTimeMs);
        }
        if (callTimeMs > ownTimeMs) {
            // After damage, an operator can move a position back below the floor.
            if (isLogDamaged.getAsBoolean()
                    ? !timestamps.containsTimestamp(callTimeMs)
                    : !timestamps.precedesRecord(callTimeMs, record)) {
                throw new AssertionError(describeCall(record, callTimeMs) + ", which no earlier record has");
            }
            minFloorsMs.put(record.topic(), callTimeMs);
        }
        timeMs = callTimeMs;
        failedRecord = null;
    }

    /** {@code record} has become a dead letter, at some point after the previous call of its topic. */
    void addFailedCall(ConsumerRecord<byte[], byte[]> record) {
        maxTimestampsMs.merge(record.topic(), record.timestamp(), Math::max);
        failedRecord = record;
    }

    void addHandlerCall(long dueMs) {
        timeMs = Math.max(timeMs, dueMs);
        if (timeMs > timestamps.getMaxTimestampMs()) {
            throw new AssertionError("a handler runs at " + dueMs + ", which no committed record has reached");
        }
    }

    /** Checks the time as of which queries read the operator's stores: that of its last call. */
    void endCommit() {
        if (committed == null) {
            return;
        }
        long queryTimeMs =
                Objects.requireNonNull(committed.getStoreKeys().get(storeName)).getStreamTimeMs();
        if (failedRecord != null && queryTimeMs > timeMs) {
            addRecordCall(failedRecord, queryTimeMs);
        }
        failedRecord = null;
        TaskModel.checkEqual(
                maxTimestampsMs.values().stream().reduce(timeMs, Math::max),
                queryTimeMs,
                () -> "the time of store " + storeName);
        committed
                .sources()
                .forEach((topic, source) ->
                        minFloorsMs.merge(topic, source.floor().ms(), Math::max));
    }

    private long getCommittedFloorMs(String topic) {
        return committed == null
                ? 0
                : Objects.requireNonNull(committed.sources().get(topic)).floor().ms();
    }

    private static String describeCall(ConsumerRecord<byte[], byte[]> record, long callTimeMs) {
        return "offset " + record.offset() + " of " + record.topic() + " has stream time " + callTimeMs;
    }
}
