package dev.attest.snapshot;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.Log;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads a {@link RecordTail} backwards, in ranges of growing size, because markers and aborted records also take offsets. */
public final class TailReader implements AutoCloseable {
    private static final long MAX_SPAN = 65_536;

    private record HashedRecord(long offset, long timestampMs, long hash) {}

    private final LogReader reader;
    private final TopicPartition partition;
    private final long endOffset;
    private final int recordCount;
    private final Scheduling scheduling;
    private final Request<OffsetRange> offsets;
    private final List<HashedRecord> tail = new ArrayList<>();
    private @Nullable Cursor cursor;
    private long span;
    private long rangeStart;
    private long rangeEnd;
    private int rangeRecordCount;

    /** {@code reader} has no cursor on {@code partition}. */
    public TailReader(
            Log log,
            LogReader reader,
            TopicPartition partition,
            long endOffset,
            int recordCount,
            Scheduling scheduling) {
        this.recordCount = recordCount;
        span = 2L * recordCount;
        this.reader = reader;
        this.partition = partition;
        this.endOffset = endOffset;
        this.scheduling = scheduling;
        rangeStart = endOffset;
        offsets = new Request<>("list the offsets of " + partition, scheduling, () -> log.getOffsets(partition));
    }

    /** Returns null until the tail is read. Throws as {@link Cursor#poll} does. */
    public @Nullable RecordTail pollTail() {
        if (!offsets.poll()) {
            return null;
        }
        if (cursor == null) {
            if (tail.size() >= recordCount || rangeStart <= offsets.getResult().start()) {
                return createTail();
            }
            rangeEnd = rangeStart;
            rangeStart = Math.max(offsets.getResult().start(), rangeEnd - span);
            rangeRecordCount = 0;
            span = Math.min(MAX_SPAN, 4 * span);
            cursor = reader.openCursor(partition, new InputPosition(rangeStart, -1), scheduling::wake);
        }
        Cursor.Batch batch = cursor.poll();
        if (batch != null) {
            addRecords(batch.records());
            if (batch.next().offset() >= rangeEnd) {
                close();
            }
            scheduling.wake();
        }
        return null;
    }

    private void addRecords(FetchedRecords records) {
        for (int index = 0; index < records.size() && records.getOffset(index) < rangeEnd; index++) {
            long timestampMs = records.getTimestamp(index);
            tail.add(
                    rangeRecordCount++,
                    new HashedRecord(
                            records.getOffset(index),
                            timestampMs,
                            RecordTail.addTimestamp(RecordTail.hashContent(records, index), timestampMs)));
        }
    }

    private RecordTail createTail() {
        List<HashedRecord> last = tail.subList(Math.max(0, tail.size() - recordCount), tail.size());
        return new RecordTail(
                last.stream().map(HashedRecord::hash).toList(),
                last.size() < tail.size() ? last.get(0).offset() : rangeStart,
                endOffset,
                last.stream().mapToLong(HashedRecord::timestampMs).reduce(RecordTail.NO_TIMESTAMP, Math::max),
                /* isExpired= */ false);
    }

    @Override
    public void close() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }
}
