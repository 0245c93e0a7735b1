package dev.attest.task;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The input of one round of a {@link WarmUp}: one batch, with some repeated keys and UUIDs as values. */
final class GeneratedInput implements LogReader, Cursor {
    private static final int RECORD_COUNT = 256;
    private static final int KEY_COUNT = 100;

    private @Nullable Batch batch;

    @Override
    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (int offset = 0; offset < RECORD_COUNT; offset++) {
            records.add(new ConsumerRecord<>(
                    partition.topic(),
                    partition.partition(),
                    offset,
                    Integer.toString(offset % KEY_COUNT).getBytes(StandardCharsets.UTF_8),
                    new UUID(offset, offset).toString().getBytes(StandardCharsets.UTF_8)));
        }
        batch = new Batch(records, new InputPosition(RECORD_COUNT, -1));
        return this;
    }

    @Override
    public @Nullable Batch poll() {
        Batch taken = batch;
        batch = null;
        return taken;
    }

    @Override
    public long getEndOffset() {
        return RECORD_COUNT;
    }

    @Override
    public void close() {
        batch = null;
    }
}
