package dev.attest.faults.simulation.history;

import dev.attest.log.OffsetRange;
import dev.attest.testkit.simulation.SimulatedLog;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** The input record that the brokers last gave one process for each offset. A damaged log uses an offset several times. */
public final class FetchedRecords implements SimulatedLog.FetchListener {
    private final List<String> topics;
    private final Map<TopicPartition, NavigableMap<Long, ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();

    public FetchedRecords(List<String> topics) {
        this.topics = topics;
    }

    @Override
    public void onFetch(TopicPartition partition, OffsetRange range, List<ConsumerRecord<byte[], byte[]>> fetched) {
        if (topics.contains(partition.topic())) {
            var byOffset = getRecords(partition);
            byOffset.subMap(range.start(), range.end()).clear();
            fetched.forEach(record -> byOffset.put(record.offset(), record));
        }
    }

    FetchedRecords copy() {
        FetchedRecords copy = new FetchedRecords(topics);
        records.forEach((partition, byOffset) -> copy.records.put(partition, new TreeMap<>(byOffset)));
        return copy;
    }

    NavigableMap<Long, ConsumerRecord<byte[], byte[]>> getRecords(TopicPartition partition) {
        return records.computeIfAbsent(partition, key -> new TreeMap<>());
    }
}
