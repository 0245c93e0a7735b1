package dev.attest.faults.simulation.workload;

import dev.attest.program.LogicalTime;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;

/** The timestamps of the committed source records of all tasks, from which every floor derives. */
final class InputTimestamps {
    private record RecordId(String topic, int partition, long offset) {
        RecordId(ConsumerRecord<byte[], byte[]> record) {
            this(record.topic(), record.partition(), record.offset());
        }
    }

    private final Map<RecordId, Long> sequences = new HashMap<>();
    private final Map<Long, Long> firstSequencesByTimestampMs = new HashMap<>();
    private final Set<Long> promisedHandlerTimesMs = new HashSet<>();
    private long maxTimestampMs;
    private long sequence;

    void addRecord(ConsumerRecord<byte[], byte[]> record) {
        sequences.put(new RecordId(record), ++sequence);
        firstSequencesByTimestampMs.putIfAbsent(record.timestamp(), sequence);
        maxTimestampMs = Math.max(maxTimestampMs, record.timestamp());
    }

    /** After damage, a record has run at the time of a handler. */
    void addHandlerTime(long timeMs) {
        firstSequencesByTimestampMs.putIfAbsent(timeMs, Long.MAX_VALUE);
    }

    /** Adds the promise of a commit, which can be the due time of a handler that has not run yet. */
    void addPromise(LogicalTime promise) {
        if (promise.round() < 0 && promise.ms() <= maxTimestampMs) {
            promisedHandlerTimesMs.add(promise.ms());
        }
    }

    /** Returns whether a stage's call sees {@code timeMs} for a record that its sender has raised to such a promise. */
    boolean precedesPromisedHandler(long timeMs) {
        return promisedHandlerTimesMs.contains(timeMs + 1);
    }

    long getMaxTimestampMs() {
        return maxTimestampMs;
    }

    boolean containsTimestamp(long timestampMs) {
        return firstSequencesByTimestampMs.containsKey(timestampMs);
    }

    /** Returns whether a record with {@code timestampMs} was committed before {@code record}. */
    boolean precedesRecord(long timestampMs, ConsumerRecord<byte[], byte[]> record) {
        return firstSequencesByTimestampMs.getOrDefault(timestampMs, Long.MAX_VALUE)
                < sequences.getOrDefault(new RecordId(record), 0L);
    }
}
