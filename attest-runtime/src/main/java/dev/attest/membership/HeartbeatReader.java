package dev.attest.membership;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputPosition;
import dev.attest.store.UnsupportedFormatException;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the heartbeat topic from its end, and starts there again after a failure. */
public final class HeartbeatReader implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(HeartbeatReader.class);

    /** Bounds one step, so that a backlog does not delay this worker's own heartbeats. */
    private static final int MAX_RECORD_COUNT = 10_000;

    private final MembershipContext context;
    private final LogReader reader;
    private final Runnable onOpen;
    private @Nullable CompletableFuture<OffsetRange> offsets;
    private @Nullable Cursor cursor;
    private boolean hasLoggedUnreadable;

    /** {@code onOpen} is called when reading begins; every heartbeat that is sent afterwards will be read. */
    public HeartbeatReader(MembershipContext context, Runnable onOpen) {
        this.context = context;
        this.onOpen = onOpen;
        reader = context.log().openReader(LogReader.Purpose.HEARTBEAT);
    }

    /** Passes on the fetched heartbeats, and returns whether more may be ready. */
    public boolean read(Consumer<Heartbeat> listener) {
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
                batch.records().forEach(record -> decode(record, listener));
            }
            return true;
        } catch (LogException e) {
            LOGGER.warn(
                    "Cannot read {}; continuing at its end", context.topics().getHeartbeat(), e);
            current.close();
            cursor = null;
            return false;
        }
    }

    private void decode(ConsumerRecord<byte[], byte[]> record, Consumer<Heartbeat> listener) {
        if (record.value() == null) {
            // A probe of the broker's clock.
            return;
        }
        if (record.value().length > 0
                && record.value()[0] < context.control().getFeatureLevel().getNumber()) {
            // Its sender does not follow the feature level, so it can run no task and is no member.
            return;
        }
        try {
            listener.accept(Heartbeat.decode(record.value()));
        } catch (CorruptionException | UnsupportedFormatException e) {
            if (!hasLoggedUnreadable) {
                LOGGER.warn(
                        "Skipping unreadable heartbeats, the first at offset {}: {}", record.offset(), e.getMessage());
                hasLoggedUnreadable = true;
            }
        }
    }

    private @Nullable Cursor openCursor() {
        TopicPartition partition = context.topics().getHeartbeat();
        if (offsets == null || offsets.isCompletedExceptionally()) {
            offsets = context.log().getOffsets(partition);
            var unused = offsets.thenRun(context.scheduling()::wake);
        } else if (offsets.isDone()) {
            cursor = reader.openCursor(
                    partition, new InputPosition(offsets.join().end(), -1), context.scheduling()::wake);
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
