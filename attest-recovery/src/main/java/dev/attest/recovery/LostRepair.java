package dev.attest.recovery;

import dev.attest.audit.Tear;
import dev.attest.log.OffsetRange;
import dev.attest.log.PackedRecords;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Finds the records of a tear's repair that the changelog has lost and the outputs have kept. */
final class LostRepair {
    private LostRepair() {}

    /**
     * Returns {@code tear} without the outputs of each partition that has committed them again, or that is the task's own and
     * has later results. A repair would follow those, so that readers would end with stale ones. The audit reports the omitted
     * outputs as lost.
     */
    static Tear removeRepairedOutputs(DamagedLog log, Tear tear) {
        Map<TopicPartition, List<ProducerRecord<byte[], byte[]>>> outputs = new LinkedHashMap<>();
        tear.outputs()
                .forEach(record -> outputs.computeIfAbsent(
                                new TopicPartition(record.topic(), record.partition()), key -> new ArrayList<>())
                        .add(record));
        tear.endOffsets().forEach((partition, offset) -> {
            List<ProducerRecord<byte[], byte[]>> records = outputs.get(partition);
            if (records != null
                    && (log.getOutputTopics().exclusive().contains(partition.topic())
                            ? hasCommittedRecord(log, partition, offset)
                            : containsRecords(log, partition, offset, records))) {
                outputs.remove(partition);
            }
        });
        return tear.withOutputs(PackedRecords.concatenate(List.copyOf(outputs.values())));
    }

    private static boolean hasCommittedRecord(DamagedLog log, TopicPartition partition, long startOffset) {
        return SummaryReader.hasRecords(log, partition, startOffset, log.fetchStableOffset(partition));
    }

    /** Returns whether {@code partition} has committed {@code records} in their order, from {@code startOffset} on. */
    private static boolean containsRecords(
            DamagedLog log, TopicPartition partition, long startOffset, List<ProducerRecord<byte[], byte[]>> records) {
        OffsetRange range = InputProbe.getOffsets(log, partition);
        int matchCount = 0;
        try (RecordScanner scanner = new RecordScanner(
                log, partition, Math.max(startOffset, range.start()), log.fetchStableOffset(partition))) {
            while (matchCount < records.size() && scanner.advance()) {
                matchCount += hasEqualContent(records.get(matchCount), scanner.copyRecord()) ? 1 : 0;
            }
        }
        return matchCount == records.size();
    }

    /** Ignores the timestamp, which a broker can have set. */
    private static boolean hasEqualContent(
            ProducerRecord<byte[], byte[]> aborted, ConsumerRecord<byte[], byte[]> committed) {
        return Arrays.equals(aborted.key(), committed.key())
                && Arrays.equals(aborted.value(), committed.value())
                && Arrays.equals(
                        aborted.headers().toArray(), committed.headers().toArray());
    }
}
