package dev.attest.faults.log;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.log.Cursor;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.TopicPartition;

/** Collects a cursor's values. It polls only after a wakeup, so a missing wakeup makes a test time out. */
final class CursorProbe {
    final Cursor cursor;
    final List<String> values = new ArrayList<>();
    private final AtomicBoolean isWoken = new AtomicBoolean();
    private InputPosition position;

    CursorProbe(LogReader reader, TopicPartition partition, long offset) {
        this(reader, partition, new InputPosition(offset, -1));
    }

    CursorProbe(LogReader reader, TopicPartition partition, InputPosition start) {
        position = start;
        cursor = reader.openCursor(partition, start, () -> isWoken.set(true));
    }

    /** Returns the position after all batches so far. */
    InputPosition drain() {
        if (isWoken.getAndSet(false)) {
            for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                batch.records()
                        .forEach(record ->
                                values.add(record.value() == null ? null : new String(record.value(), UTF_8)));
                position = batch.next();
            }
        }
        return position;
    }
}
