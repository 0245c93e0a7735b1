package dev.attest.log.kafka;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * The batches that one reader has fetched and its cursors have not returned yet, within one memory limit.
 *
 * <p>A cursor with {@code cursorLimitBytes} queued is paused, and with {@code totalLimitBytes} queued nothing is
 * fetched. Few cursors can therefore be paused at once, which also bounds the responses that the consumer retains for
 * paused partitions. If cursors that nobody polls use up the total, they are evicted: their batches are dropped and
 * fetched again after their next poll.
 */
final class FetchQueues {
    /** The heap size of a decoded record without its key, value and headers. */
    private static final int RECORD_OVERHEAD_BYTES = 160;

    /** The memory limits, and the time without a poll after which a cursor can be evicted. */
    record Limits(long cursorBytes, long totalBytes, Duration evictionTimeout) {}

    private record QueuedBatch(Cursor.Batch batch, long sizeBytes) {}

    private final long cursorLimitBytes;
    private final long totalLimitBytes;
    private final long minEvictionTimeoutNanos;
    private final LongSupplier nanoClock;
    private final Runnable wakeFetcher;
    private final Map<TopicPartition, QueueCursor> cursors = new HashMap<>();
    private final Set<QueueCursor> changed = new LinkedHashSet<>();
    private long totalBytes;
    private boolean isFull;
    private @Nullable LogException readerError;

    /** {@code wakeFetcher} is called when {@link #takeChanges} has a change or {@link #hasCapacity} becomes true. */
    FetchQueues(Limits limits, LongSupplier nanoClock, Runnable wakeFetcher) {
        cursorLimitBytes = limits.cursorBytes();
        totalLimitBytes = limits.totalBytes();
        minEvictionTimeoutNanos = limits.evictionTimeout().toNanos();
        this.nanoClock = nanoClock;
        this.wakeFetcher = wakeFetcher;
    }

    /** What the fetcher must do with a cursor's partition. */
    enum Demand {
        FETCH,
        PAUSE,
        /** The cursor is closed, failed or evicted. */
        UNASSIGN
    }

    /** A cursor's new demand. With a {@code seekPosition}, the fetcher must restart the partition from there. */
    record Change(
            QueueCursor cursor, Demand demand, @Nullable InputPosition seekPosition) {}

    synchronized Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        QueueCursor cursor = new QueueCursor(partition, start, wakeup);
        if (cursors.putIfAbsent(partition, cursor) != null) {
            throw new IllegalStateException(partition + " already has an open cursor");
        }
        cursor.error = readerError;
        cursor.setDemand(readerError == null ? Demand.FETCH : Demand.UNASSIGN);
        return cursor;
    }

    /** Returns the changes since the last call. */
    synchronized List<Change> takeChanges() {
        List<Change> changes = new ArrayList<>();
        for (QueueCursor cursor : changed) {
            boolean seeks = cursor.needsSeek && cursor.demand != Demand.UNASSIGN;
            cursor.needsSeek &= !seeks;
            changes.add(new Change(cursor, cursor.demand, seeks ? cursor.returnedPosition : null));
        }
        changed.clear();
        return changes;
    }

    /** Returns whether the fetcher may add batches, after evicting cursors if that is needed. */
    synchronized boolean hasCapacity() {
        if (isFull) {
            long nowNanos = nanoClock.getAsLong();
            for (QueueCursor cursor : cursors.values()) {
                if (!cursor.queue.isEmpty()
                        && cursor.error == null
                        && nowNanos - cursor.lastUseNanos > cursor.evictionTimeoutNanos) {
                    // Doubling lets a slow caller receive a batch in the end.
                    cursor.evictionTimeoutNanos *= 2;
                    cursor.dropBatches();
                }
            }
        }
        return !isFull;
    }

    /** Fails all cursors, also those that are opened later. */
    void failAll(LogException error) {
        List<QueueCursor> open;
        synchronized (this) {
            readerError = error;
            open = List.copyOf(cursors.values());
        }
        open.forEach(cursor -> cursor.fail(error));
    }

    private void addBytes(long sizeBytes) {
        totalBytes += sizeBytes;
        if (totalBytes >= totalLimitBytes) {
            isFull = true;
        } else if (isFull && totalBytes < totalLimitBytes - cursorLimitBytes) {
            isFull = false;
            wakeFetcher.run();
        }
    }

    private static long computeSizeBytes(Cursor.Batch batch) {
        long sizeBytes = RECORD_OVERHEAD_BYTES;
        for (ConsumerRecord<byte[], byte[]> record : batch.records()) {
            sizeBytes += RECORD_OVERHEAD_BYTES + record.serializedKeySize() + record.serializedValueSize();
            for (Header header : record.headers().toArray()) {
                sizeBytes += RECORD_OVERHEAD_BYTES + (header.value() == null ? 0 : header.value().length);
            }
        }
        return sizeBytes;
    }

    /** One partition's queue. The lock of the enclosing instance guards it. */
    final class QueueCursor implements Cursor {
        final TopicPartition partition;
        private final Runnable wakeup;
        private final ArrayDeque<QueuedBatch> queue = new ArrayDeque<>(2);
        private InputPosition returnedPosition;
        private Demand demand = Demand.UNASSIGN;
        private boolean needsSeek = true;
        private long queuedBytes;
        private long lastUseNanos;
        private long evictionTimeoutNanos = minEvictionTimeoutNanos;
        private @Nullable LogException error;
        private volatile long endOffset = -1;

        private QueueCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
            this.partition = partition;
            this.returnedPosition = start;
            this.wakeup = wakeup;
        }

        @Override
        public @Nullable Batch poll() {
            synchronized (FetchQueues.this) {
                QueuedBatch head = queue.poll();
                if (head != null) {
                    returnedPosition = head.batch().next();
                    queuedBytes -= head.sizeBytes();
                    addBytes(-head.sizeBytes());
                    lastUseNanos = nanoClock.getAsLong();
                    evictionTimeoutNanos = minEvictionTimeoutNanos;
                } else if (error != null) {
                    throw error;
                }
                if (error == null && demand != Demand.FETCH && queuedBytes < cursorLimitBytes * 3 / 4) {
                    setDemand(Demand.FETCH);
                }
                return head == null ? null : head.batch();
            }
        }

        @Override
        public long getEndOffset() {
            return endOffset;
        }

        @Override
        public void close() {
            synchronized (FetchQueues.this) {
                if (cursors.remove(partition, this)) {
                    error = new LogException("The cursor of " + partition + " is closed", null);
                    dropBatches();
                }
            }
        }

        void add(Batch batch) {
            long sizeBytes = computeSizeBytes(batch);
            synchronized (FetchQueues.this) {
                if (demand == Demand.UNASSIGN || needsSeek) {
                    return;
                }
                if (queue.isEmpty()) {
                    lastUseNanos = nanoClock.getAsLong();
                }
                queue.add(new QueuedBatch(batch, sizeBytes));
                queuedBytes += sizeBytes;
                addBytes(sizeBytes);
                if (queuedBytes >= cursorLimitBytes) {
                    setDemand(Demand.PAUSE);
                }
            }
            wakeup.run();
        }

        /** Returns whether {@code offset} can be the position that is being fetched. */
        boolean isFetching(long offset) {
            synchronized (FetchQueues.this) {
                long next = (queue.isEmpty()
                                ? returnedPosition
                                : queue.getLast().batch().next())
                        .offset();
                return next == offset || next == LogReader.EARLIEST;
            }
        }

        void setEndOffset(long offset) {
            endOffset = offset;
        }

        void wakeCaller() {
            wakeup.run();
        }

        void fail(LogException cause) {
            synchronized (FetchQueues.this) {
                if (error != null) {
                    return;
                }
                error = cause;
                setDemand(Demand.UNASSIGN);
            }
            wakeup.run();
        }

        private void dropBatches() {
            addBytes(-queuedBytes);
            queuedBytes = 0;
            queue.clear();
            setDemand(Demand.UNASSIGN);
            needsSeek = true;
        }

        private void setDemand(Demand next) {
            if (demand != next) {
                demand = next;
                changed.add(this);
                wakeFetcher.run();
            }
        }
    }
}
