package dev.attest.changelog;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.PositionLostException;
import dev.attest.store.CommitRecordDecoder;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CorruptionException;
import dev.attest.store.InputPosition;
import dev.attest.store.io.ByteReader;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads committed records from a changelog partition: the only source of {@link CommittedRecord}s but the committer. */
public final class CommitReader implements AutoCloseable {
    private final TopicPartition partition;
    private final Cursor cursor;
    private final CommitRecordDecoder decoder = new CommitRecordDecoder();
    private Cursor.@Nullable Batch batch;
    private int nextIndex;
    private long position;
    private long readBytes;
    private @Nullable Barrier barrier;
    private boolean hasPassedBarrier;
    private boolean recyclesBatches;

    public CommitReader(Changelog changelog, long startOffset) {
        partition = changelog.partition();
        position = startOffset;
        cursor = changelog
                .reader()
                .openCursor(partition, new InputPosition(startOffset, -1), changelog.scheduling()::wake);
    }

    /** From now on, only the header of a returned commit stays valid after the next {@link #poll}. */
    public void enableRecycling() {
        recyclesBatches = true;
    }

    /** Watches for {@code expected}, which has not been read yet. */
    public void expectBarrier(@Nullable Barrier expected) {
        barrier = expected;
        hasPassedBarrier = false;
        if (expected != null) {
            cursor.expediteFetches();
        }
    }

    public boolean hasPassed(Barrier expected) {
        return hasPassedBarrier && expected.equals(barrier);
    }

    /** Returns the offset after the last record read. */
    public long getPosition() {
        return position;
    }

    /** Returns the offsets between the position and the last stable offset, or -1 if unknown. */
    public long getLag() {
        long endOffset = cursor.getEndOffset();
        return endOffset < 0 ? -1 : Math.max(0, endOffset - position);
    }

    public long getReadBytes() {
        return readBytes;
    }

    /**
     * Returns the next commit, or null if none has been fetched.
     *
     * @throws PositionLostException if the position is outside the log
     * @throws LogDamageException if a record is malformed
     */
    public @Nullable CommittedRecord poll() {
        while (batch != null || (batch = cursor.poll()) != null) {
            while (nextIndex < batch.records().size()) {
                CommittedRecord commit = readRecord(batch.records(), nextIndex++);
                if (commit != null) {
                    return commit;
                }
            }
            position = batch.next().offset();
            if (recyclesBatches) {
                cursor.recycleBatch(batch);
            }
            batch = null;
            nextIndex = 0;
        }
        return null;
    }

    private @Nullable CommittedRecord readRecord(FetchedRecords records, int index) {
        long offset = records.getOffset(index);
        int length = records.getValueLength(index);
        position = offset + 1;
        if (records.getKeyLength(index) != FetchedRecords.NULL_LENGTH || length == FetchedRecords.NULL_LENGTH) {
            hasPassedBarrier |= barrier != null && barrier.matches(records.get(index));
            return null;
        }
        readBytes += length;
        int start = records.getValueStart(index);
        try {
            CommitRecordDecoder.Decoded decoded =
                    decoder.addPart(offset, new ByteReader(records.getArray(), start, start + length));
            return decoded == null ? null : new CommittedRecord(decoded.record(), decoded.offset());
        } catch (CorruptionException e) {
            throw new LogDamageException(
                    partition + " has an unreadable record at offset " + offset + ": " + e.getMessage());
        }
    }

    @Override
    public void close() {
        cursor.close();
    }
}
