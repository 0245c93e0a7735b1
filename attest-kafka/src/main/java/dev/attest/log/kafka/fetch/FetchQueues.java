package dev.attest.log.kafka.fetch;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.kafka.protocol.BrokerConnections;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.LongSupplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The compressed batches that one reader has fetched and its cursors have not returned yet, within one memory limit.
 *
 * <p>The cursors with queued batches have equal shares of it. Backlogs are fetched up to three quarters of the limit,
 * so that the other cursors go on. If cursors that nobody polls use that up, they are evicted: their batches are
 * dropped, and fetched again after their next poll.
 */
public final class FetchQueues {
    /** Many backlogs take turns at this size: a partition in a fetch or a commit has a fixed cost. */
    private static final int MIN_SHARE_BYTES = 256 << 10;

    private static final long ENTRY_OVERHEAD_BYTES = 256;
    /** An estimate of a codec's buffers. */
    private static final int OPEN_BATCH_BYTES = 128 << 10;

    /** The caller of each cursor holds one decoded batch. Beyond half of this in all, each gets an equal share of it. */
    private static final int TOTAL_DECODED_BYTES = 32 << 20;

    private static final int MIN_DECODED_BYTES = 16 << 10;

    /** Empty merged cursors are fetched up to this multiple of the limit, because each can get one batch of any size. */
    private static final int MERGED_LIMIT_FACTOR = 8;

    /** The memory limit, and the time without a poll after which a cursor can be evicted. */
    public record Limits(long totalBytes, Duration evictionTimeout) {}

    /**
     * A cursor that has room for the batches at {@code position}.
     *
     * @param isLow whether its queue is short enough to justify a request
     */
    record Demand(QueueCursor cursor, InputPosition position, boolean isLow) {
        /** Returns whether the fetch may exceed the cursor's share, so that a backlog is read in long pieces. */
        boolean isBulk() {
            return position.offset() >= 0 && cursor.getEndOffset() - position.offset() >= Cursor.MIN_BACKLOG_OFFSETS;
        }
    }

    private final long totalLimitBytes;
    private final long backlogLimitBytes;
    private final long minEvictionTimeoutNanos;
    private final LongSupplier nanoClock;
    private final Runnable wakeFetcher;
    private final RecordDecoder decoder = new RecordDecoder(RecordDecoder.Policy.INTERNAL_TOPICS);
    private final Map<TopicPartition, QueueCursor> cursors = new LinkedHashMap<>();
    private final Queue<Runnable> pendingWakeups = new ConcurrentLinkedQueue<>();
    private long totalBytes;
    private long shareBytes;
    private long totalDecodedBytes;
    private @Nullable LogException readerError;

    /** {@code wakeFetcher} is called when {@link #listDemands} has a new demand that justifies a request. */
    public FetchQueues(Limits limits, LongSupplier nanoClock, Runnable wakeFetcher) {
        totalLimitBytes = limits.totalBytes();
        backlogLimitBytes = totalLimitBytes * 3 / 4;
        minEvictionTimeoutNanos = limits.evictionTimeout().toNanos();
        this.nanoClock = nanoClock;
        this.wakeFetcher = wakeFetcher;
    }

    public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
        return openCursor(partition, start, Long.MAX_VALUE, wakeup);
    }

    /** See {@link dev.attest.log.LogReader#openGaplessCursor}. */
    public synchronized Cursor openCursor(
            TopicPartition partition, InputPosition start, long firstRequiredOffset, Runnable wakeup) {
        QueueCursor cursor = new QueueCursor(partition, start, wakeup);
        cursor.state.firstRequiredOffset = firstRequiredOffset;
        if (cursors.putIfAbsent(partition, cursor) != null) {
            throw new IllegalStateException(partition + " already has an open cursor");
        }
        cursor.error = readerError;
        wakeFetcher.run();
        return cursor;
    }

    /** Applies the limits of input records, and returns placeholders for those beyond them. Precedes the first fetch. */
    public void useInputLimits(int maxPartitionFetchBytes) {
        decoder.setPolicy(RecordDecoder.Policy.createForInput(maxPartitionFetchBytes));
    }

    /** Fails all cursors, also those that are opened later. */
    public void failAll(LogException error) {
        synchronized (this) {
            readerError = error;
        }
        failOpenCursors(error);
    }

    public void failOpenCursors(LogException error) {
        listCursors().forEach(cursor -> cursor.fail(error));
    }

    /** Runs the wakeups of the responses so far. On one core, a wakeup for each partition would switch threads. */
    public void deliverWakeups() {
        for (Runnable wakeup = pendingWakeups.poll(); wakeup != null; wakeup = pendingWakeups.poll()) {
            wakeup.run();
        }
    }

    synchronized int getCursorCount() {
        return cursors.size();
    }

    synchronized List<QueueCursor> listCursors() {
        return List.copyOf(cursors.values());
    }

    /** Returns the cursors that may fetch now, after evicting cursors if that is needed. */
    synchronized List<Demand> listDemands() {
        if (isCongested()) {
            evictUnusedCursors();
        }
        int activeCount = 0;
        for (QueueCursor cursor : cursors.values()) {
            activeCount += !cursor.isEvicted && (cursor.queuedBytes > 0 || cursor.isBehind()) ? 1 : 0;
        }
        // A cursor just below its share can fetch another one.
        shareBytes = Math.max(MIN_SHARE_BYTES, totalLimitBytes / Math.max(8, 2 * activeCount));
        List<Demand> demands = new ArrayList<>();
        for (QueueCursor cursor : cursors.values()) {
            if (cursor.error == null && !cursor.isEvicted && cursor.queuedBytes < shareBytes && cursor.hasRoom()) {
                demands.add(new Demand(cursor, cursor.fetchPosition, cursor.isLow()));
            }
        }
        return demands;
    }

    /** While the unused cursors leave room for a response, the others go on, and eviction would only repeat fetches. */
    private void evictUnusedCursors() {
        long nowNanos = nanoClock.getAsLong();
        long unusedBytes = 0;
        for (QueueCursor cursor : cursors.values()) {
            unusedBytes += nowNanos - cursor.lastUseNanos > minEvictionTimeoutNanos ? cursor.queuedBytes : 0;
        }
        if (unusedBytes > backlogLimitBytes * 3 / 4) {
            cursors.values().forEach(cursor -> cursor.evictIfUnused(nowNanos));
        }
    }

    /** Returns whether time alone can change {@link #listDemands}. */
    synchronized boolean isCongested() {
        return totalBytes >= backlogLimitBytes;
    }

    /** Returns what one cursor may fetch at once, as of the last {@link #listDemands}. */
    synchronized long getShareBytes() {
        return shareBytes;
    }

    long getTotalLimitBytes() {
        return totalLimitBytes;
    }

    /** One partition's queue. The lock of the enclosing instance guards it. */
    final class QueueCursor implements Cursor {
        final TopicPartition partition;
        /** Belongs to the fetch thread. */
        final PartitionState state = new PartitionState();

        volatile boolean isUrgent;
        private volatile boolean isMerged;
        volatile long pollIntervalMs;

        private final Runnable wakeup;
        private final ArrayDeque<RecordDecoder.Source> queue = new ArrayDeque<>(2);
        private InputPosition returnedPosition;
        private InputPosition fetchPosition;
        private long queuedBytes;
        private int decodedBytes;
        private long lastUseNanos;
        private long evictionTimeoutNanos = minEvictionTimeoutNanos;
        private boolean isEvicted;
        private boolean isDecoding;
        private @Nullable LogException error;
        private volatile long endOffset = -1;
        /** False if {@link #poll} has nothing to do, which saves the lock. */
        private volatile boolean needsPoll = readerError != null;

        private QueueCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
            this.partition = partition;
            this.wakeup = wakeup;
            returnedPosition = start;
            fetchPosition = start;
        }

        @Override
        public @Nullable Batch poll() {
            if (!needsPoll) {
                return null;
            }
            RecordDecoder.Source head;
            int targetBytes;
            synchronized (FetchQueues.this) {
                setDecodedBytes(0);
                head = queue.peek();
                if (head == null) {
                    handleEmptyQueue();
                    return null;
                }
                isDecoding = true;
                int shareCount = totalDecodedBytes < TOTAL_DECODED_BYTES / 2 ? 1 : cursors.size();
                targetBytes = Math.max(
                        MIN_DECODED_BYTES, Math.min(RecordDecoder.MAX_TARGET_BYTES, TOTAL_DECODED_BYTES / shareCount));
                setDecodedBytes(targetBytes);
            }
            long previousBytes = computeSizeBytes(head);
            Batch batch;
            try {
                batch = head.decodeNext(targetBytes);
            } catch (IOException | RuntimeException e) {
                throw discardAndFail(createFailure(e));
            } catch (Error e) {
                // The decoder has consumed records that nobody received.
                var unused = discardAndFail(createFailure(e));
                throw e;
            }
            synchronized (FetchQueues.this) {
                isDecoding = false;
                returnedPosition = batch == null ? returnedPosition : batch.next();
                lastUseNanos = nanoClock.getAsLong();
                evictionTimeoutNanos = minEvictionTimeoutNanos;
                if (head.isFinished()) {
                    queue.remove();
                }
                addBytes((head.isFinished() ? 0 : computeSizeBytes(head)) - previousBytes);
            }
            if (batch == null) {
                wakeup.run();
            }
            return batch;
        }

        @Override
        public void recycleBatch(Batch batch) {
            decoder.recycleArray(batch.records().getArray());
        }

        @Override
        public long getEndOffset() {
            return endOffset;
        }

        @Override
        public long getHighWatermark() {
            return state.highWatermark;
        }

        @Override
        public @Nullable Stall getStall() {
            return state.getStall(BrokerConnections.getNowMs());
        }

        @Override
        public void setPollIntervalMs(long intervalMs) {
            long previousMs = pollIntervalMs;
            pollIntervalMs = intervalMs;
            if (intervalMs < previousMs) {
                wakeFetcher.run();
            }
        }

        @Override
        public void markMerged() {
            isMerged = true;
        }

        /** All merged cursors need batches at the same time, so each fetches at most an equal part of the limit. */
        int limitFetchBytes(int byteCount) {
            return isMerged ? (int) Math.min(byteCount, totalLimitBytes / (1 + getCursorCount())) : byteCount;
        }

        @Override
        public void expediteFetches() {
            isUrgent = true;
            wakeFetcher.run();
        }

        @Override
        public void close() {
            synchronized (FetchQueues.this) {
                if (cursors.remove(partition, this)) {
                    setDecodedBytes(0);
                    var unused = discardAndFail(new LogException("The cursor of " + partition + " is closed", null));
                }
            }
        }

        /** Adds the response to a fetch at {@code position}, unless the cursor has moved since. */
        void addResponse(InputPosition position, List<CommittedBatches> pieces, long lastStableOffset) {
            synchronized (FetchQueues.this) {
                if (error != null || isEvicted || !position.equals(fetchPosition)) {
                    return;
                }
                if (pieces.isEmpty() && lastStableOffset == endOffset) {
                    return;
                }
                if (queue.isEmpty()) {
                    lastUseNanos = nanoClock.getAsLong();
                }
                for (CommittedBatches piece : pieces) {
                    RecordDecoder.Source source = decoder.new Source(partition, piece);
                    queue.add(source);
                    addBytes(computeSizeBytes(source));
                    fetchPosition = piece.next();
                    needsPoll = true;
                }
                endOffset = lastStableOffset;
                pendingWakeups.add(wakeup);
            }
        }

        /** The caller receives {@code cause} after the queued batches. */
        void fail(LogException cause) {
            synchronized (FetchQueues.this) {
                if (error != null) {
                    return;
                }
                error = cause;
                needsPoll = true;
            }
            wakeup.run();
        }

        LogException createFailure(Throwable cause) {
            return new LogException("Cannot read " + partition + ": " + cause, cause);
        }

        private void setDecodedBytes(int byteCount) {
            totalDecodedBytes += byteCount - decodedBytes;
            decodedBytes = byteCount;
        }

        private void handleEmptyQueue() {
            if (error != null) {
                throw error;
            }
            needsPoll = false;
            if (isEvicted) {
                isEvicted = false;
                wakeFetcher.run();
            }
        }

        private boolean isBehind() {
            return endOffset >= 0 && fetchPosition.offset() < endOffset;
        }

        private boolean hasRoom() {
            if (isMerged && queuedBytes == 0) {
                // The batches that fill the memory can be waiting for this cursor.
                return totalBytes < MERGED_LIMIT_FACTOR * totalLimitBytes;
            }
            return totalBytes < (isBehind() ? backlogLimitBytes : totalLimitBytes);
        }

        private boolean isLow() {
            return queuedBytes <= shareBytes / 2;
        }

        private void evictIfUnused(long nowNanos) {
            if (!queue.isEmpty() && !isDecoding && error == null && nowNanos - lastUseNanos > evictionTimeoutNanos) {
                // Doubling lets a slow caller receive a batch in the end.
                evictionTimeoutNanos *= 2;
                isEvicted = true;
                dropBatches();
            }
        }

        private LogException discardAndFail(LogException cause) {
            synchronized (FetchQueues.this) {
                error = cause;
                needsPoll = true;
                dropBatches();
                return cause;
            }
        }

        private void dropBatches() {
            queue.forEach(RecordDecoder.Source::closeBatch);
            queue.clear();
            addBytes(-queuedBytes);
            fetchPosition = returnedPosition;
        }

        private void addBytes(long sizeBytes) {
            boolean wasLow = isLow();
            long previousTotalBytes = totalBytes;
            queuedBytes += sizeBytes;
            totalBytes += sizeBytes;
            if ((((!wasLow && isLow()) || (isMerged && queuedBytes == 0)) && hasRoom())
                    || (previousTotalBytes >= backlogLimitBytes && totalBytes < backlogLimitBytes)
                    || (previousTotalBytes >= totalLimitBytes && totalBytes < totalLimitBytes)) {
                wakeFetcher.run();
            }
        }

        private static long computeSizeBytes(RecordDecoder.Source source) {
            return ENTRY_OVERHEAD_BYTES + source.getSizeBytes() + (source.isInsideBatch() ? OPEN_BATCH_BYTES : 0);
        }
    }
}
