package dev.attest.faults.simulation.workload;

import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The values that a stream time can have so far. All tasks share them, because a task can adopt another's time. */
final class ReachedTimes {
    private final Set<Long> timesMs = new HashSet<>();
    private final Map<TopicPartition, NavigableMap<Long, Long>> unprocessedTimestampsMs = new HashMap<>();

    void addTime(long timeMs) {
        timesMs.add(timeMs);
    }

    void addUnprocessedRecord(ConsumerRecord<byte[], byte[]> record) {
        getUnprocessed(record).put(record.offset(), record.timestamp());
    }

    void addProcessedRecord(ConsumerRecord<byte[], byte[]> record) {
        timesMs.add(record.timestamp());
        getUnprocessed(record).headMap(record.offset(), true).clear();
    }

    /** An input's first unprocessed record counts, since the expiry that it causes can be committed before it. */
    boolean containsTime(long timeMs) {
        return timesMs.contains(timeMs)
                || unprocessedTimestampsMs.values().stream()
                        .anyMatch(timestamps ->
                                !timestamps.isEmpty() && timestamps.firstEntry().getValue() == timeMs);
    }

    private NavigableMap<Long, Long> getUnprocessed(ConsumerRecord<byte[], byte[]> record) {
        return unprocessedTimestampsMs.computeIfAbsent(
                new TopicPartition(record.topic(), record.partition()), partition -> new TreeMap<>());
    }
}
