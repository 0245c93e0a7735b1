package dev.attest.faults.simulation.history;

import dev.attest.log.OffsetRange;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The input records that the brokers gave one process. A damaged log uses an offset several times, and a process can fetch the
 * later record before its commit of the earlier one is decided. The topic ID and the leader epoch of the commit's position tell them apart.
 */
public final class FetchedRecords implements SimulatedLog.FetchListener {
    private record Fetch(
            UUID topicId, OffsetRange range, int leaderEpoch, List<ConsumerRecord<byte[], byte[]>> records) {}

    private final List<String> topics;
    private final Map<TopicPartition, List<Fetch>> fetches = new HashMap<>();

    public FetchedRecords(List<String> topics) {
        this.topics = topics;
    }

    @Override
    public void onFetch(
            SimulatedPartition partition,
            OffsetRange range,
            int leaderEpoch,
            List<ConsumerRecord<byte[], byte[]>> records) {
        if (topics.contains(partition.getName().topic())) {
            fetches.computeIfAbsent(partition.getName(), key -> new ArrayList<>())
                    .add(new Fetch(partition.getTopicId(), range, leaderEpoch, records));
        }
    }

    /** Returns the fetches so far, without later ones. */
    FetchedRecords createCopy() {
        FetchedRecords copy = new FetchedRecords(topics);
        fetches.forEach((partition, own) -> copy.fetches.put(partition, List.copyOf(own)));
        return copy;
    }

    /** Returns the records in {@code range} that were fetched last, of {@code topicId} unless that is null, and up to {@code leaderEpoch} unless that is -1. */
    List<ConsumerRecord<byte[], byte[]>> listRecords(
            TopicPartition partition, @Nullable UUID topicId, OffsetRange range, int leaderEpoch) {
        int maxEpoch = leaderEpoch < 0 ? Integer.MAX_VALUE : leaderEpoch;
        NavigableMap<Long, ConsumerRecord<byte[], byte[]>> byOffset = new TreeMap<>();
        for (Fetch fetch : fetches.getOrDefault(partition, List.of())) {
            if ((topicId != null && !topicId.equals(fetch.topicId()))
                    || fetch.range().start() >= range.end()
                    || fetch.range().end() <= range.start()) {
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
