package dev.attest.faults.simulation.history;

import dev.attest.log.OffsetRange;
import dev.attest.testkit.simulation.SimulatedLog;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/**
 * The input records that the brokers gave one process. A damaged log uses an offset several times, and a process can fetch the
 * later record before its commit of the earlier one is decided. The leader epoch of the commit's position tells them apart.
 */
public final class FetchedRecords implements SimulatedLog.FetchListener {
    private record Fetch(OffsetRange range, int leaderEpoch, List<ConsumerRecord<byte[], byte[]>> records) {}

    private final List<String> topics;
    private final Map<TopicPartition, List<Fetch>> fetches = new HashMap<>();

    public FetchedRecords(List<String> topics) {
        this.topics = topics;
    }

    @Override
    public void onFetch(
            TopicPartition partition,
            OffsetRange range,
            int leaderEpoch,
            List<ConsumerRecord<byte[], byte[]>> records) {
        if (topics.contains(partition.topic())) {
            fetches.computeIfAbsent(partition, key -> new ArrayList<>()).add(new Fetch(range, leaderEpoch, records));
        }
    }

    /** Returns the records in {@code range} that were fetched last, up to {@code leaderEpoch} unless that is -1. */
    List<ConsumerRecord<byte[], byte[]>> listRecords(TopicPartition partition, OffsetRange range, int leaderEpoch) {
        int maxEpoch = leaderEpoch < 0 ? Integer.MAX_VALUE : leaderEpoch;
        NavigableMap<Long, ConsumerRecord<byte[], byte[]>> byOffset = new TreeMap<>();
        for (Fetch fetch : fetches.getOrDefault(partition, List.of())) {
            if (fetch.range().start() >= range.end() || fetch.range().end() <= range.start()) {
                continue;
            }
            var records = fetch.records().stream()
                    .filter(record -> record.leaderEpoch().orElse(0) <= maxEpoch)
                    .toList();
            long endOffset = fetch.leaderEpoch() <= maxEpoch
                    ? fetch.range().end()
                    : records.isEmpty()
                            ? fetch.range().start()
                            : records.get(records.size() - 1).offset();
            byOffset.subMap(fetch.range().start(), endOffset).clear();
            records.forEach(record -> byOffset.put(record.offset(), record));
        }
        return List.copyOf(byOffset.subMap(range.start(), range.end()).values());
    }
}
