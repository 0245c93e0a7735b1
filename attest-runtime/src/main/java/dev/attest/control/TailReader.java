package dev.attest.control;

import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads a partition of the heartbeat topic from its end, and starts there again after a failure. */
public final class TailReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(TailReader.class);

    /** Bounds one step, so that a backlog does not delay this worker's own heartbeats. */
    private static final int MAX_RECORD_COUNT = 2_000;

    private final Log log;
    private final TopicPartition partition;
    private final Scheduling scheduling;
    private final LogReader reader;
    private final Runnable onOpen;
    private @Nullable CompletableFuture<OffsetRange> offsets;
    private @Nullable Cursor cursor;

    /** {@code onOpen} is called when reading begins; every record that is appended afterwards will be read. */
    public TailReader(Log log, TopicPartition partition, Scheduling scheduling, Runnable onOpen) {
        this.log = log;
        this.partition = partition;
        this.scheduling = scheduling;
        this.onOpen = onOpen;
        reader = log.openReader(LogReader.Purpose.HEARTBEAT);
    }

    /** Returns whether a record that is appended now would be read. */
    boolean isFetching() {
        return cursor != null && cursor.getStall() == null;
    }

    /** Passes on the fetched records, and returns whether more may be ready. */
    public boolean read(Consumer<ConsumerRecord<byte[], byte[]>> listener) {
        Cursor current = cursor != null ? cursor : openCursor();
        if (current == null) {
            return false;
        }
        try {
            for (int recordCount = 0; recordCount < MAX_RECORD_COUNT; ) {
                Cursor.Batch batch = current.poll();
                if (batch == null) {
                    return false;
                }
                recordCount += batch.records().size();
                batch.records().forEach(listener);
            }
            return true;
        } catch (LogException e) {
            LOGGER.warn("Cannot read {}; continuing at its end", partition, e);
            current.close();
            cursor = null;
            return false;
        }
    }

    private @Nullable Cursor openCursor() {
        if (offsets == null || offsets.isCompletedExceptionally()) {
            offsets = log.getOffsets(partition);
            var unused = offsets.thenRun(scheduling::wake);
        } else if (offsets.isDone() && !offsets.isCompletedExceptionally()) {
            cursor = reader.openCursor(
                    partition, new InputPosition(offsets.join().end(), -1), scheduling::wake);
            offsets = null;
            onOpen.run();
        }
        return cursor;
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
        }
        reader.close();
    }
}
