package dev.attest.bench.recovery;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.jspecify.annotations.Nullable;

/** Hands one input partition to a task, a given number of records at a time. Other partitions read as empty. */
final class SlicedInput implements LogReader {
    private final TopicPartition partition;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final long endOffset;
    private final ArrayDeque<ConsumerRecord<byte[], byte[]>> fetched = new ArrayDeque<>();
    private Cursor.@Nullable Batch slice;

    SlicedInput(String bootstrapServers, TopicPartition partition) {
        this.partition = partition;
        consumer = new KafkaConsumer<>(
                Map.of("bootstrap.servers", bootstrapServers, "auto.offset.reset", "earliest"),
                new ByteArrayDeserializer(),
                new ByteArrayDeserializer());
        consumer.assign(List.of(partition));
        endOffset = consumer.endOffsets(List.of(partition)).getOrDefault(partition, 0L);
    }

    /** Makes the next {@code recordCount} records available, and returns false at the end of the partition. */
    boolean fetchSlice(int recordCount) {
        while (fetched.size() < recordCount && consumer.position(partition) < endOffset) {
            consumer.poll(Duration.ofSeconds(1)).forEach(fetched::add);
        }
        if (fetched.isEmpty()) {
            return false;
        }
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        while (records.size() < recordCount && !fetched.isEmpty()) {
            records.add(fetched.remove());
        }
        ConsumerRecord<byte[], byte[]> last = records.get(records.size() - 1);
        slice = new Cursor.Batch(
                records, new InputPosition(last.offset() + 1, last.leaderEpoch().orElse(-1)));
        return true;
    }

    @Override
    public Cursor openCursor(TopicPartition requested, InputPosition start, Runnable wakeup) {
        boolean isInput = requested.equals(partition);
        return new Cursor() {
            @Override
            public @Nullable Batch poll() {
                Batch batch = isInput ? slice : null;
                slice = isInput ? null : slice;
                return batch;
            }

            @Override
            public long getEndOffset() {
                return isInput ? endOffset : 0;
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void close() {
        consumer.close();
    }
}
