package dev.attest.changelog;

import dev.attest.control.HaltCause;
import dev.attest.control.OutputOffsets;
import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.log.PositionLostException;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.MissingSchemaException;
import dev.attest.store.io.ByteReader;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Headers;
import org.jspecify.annotations.Nullable;

/** Reads committed records from a changelog partition: the only source of {@link CommittedRecord}s but the committer. */
public final class CommitReader implements AutoCloseable {
    private final TopicPartition partition;
    private final Changelog changelog;
    private final CommitRecordDecoder decoder = new CommitRecordDecoder();
    private final RecentWriters recentWriters = new RecentWriters();
    private final long startOffset;
    private Cursor cursor;
    private Cursor.@Nullable Batch batch;
    private int nextIndex;
    private long position;
    private long firstOffset;
    private long readBytes;
    private long undecodedOffset = -1;
    private @Nullable Barrier barrier;
    private boolean hasPassedBarrier;
    private int barrierEpoch = -1;
    private boolean recyclesBatches;
    private CommitMemory.@Nullable Reservation reservation;
    private boolean keepsReservation;

    /** Meanwhile the cursor is closed, so that a waiting reader holds no records. */
    private boolean isWaitingForMemory;

    private long resumeOffset;
    private @Nullable Headers lastHeaders;
    private SchemaSearch schemaSearch = SchemaSearch.NOT_STARTED;

    /** The first commit can need the schema of an earlier one. The cursor then goes back, and the position waits for it. */
    private enum SchemaSearch {
        NOT_STARTED,
        READING_BACK,
        /** The schema's commit was deleted, so the commits up to the next schema count as deleted too. */
        FAILED,
        ENDED
    }

    public CommitReader(Changelog changelog, long startOffset) {
        partition = changelog.partition();
        position = startOffset;
        this.startOffset = startOffset;
        this.changelog = changelog;
        cursor = openCursor(startOffset);
    }

    /** Decodes the commits with the schema of {@code header} without reading back to the commit that carries it. */
    public void useSchemaOf(CommitHeader header) {
        decoder.useSchemaOf(header);
    }

    /** From now on, only the header of a returned commit stays valid after the next {@link #poll}. */
    public void enableRecycling() {
        recyclesBatches = true;
    }

    /** Declares that the caller keeps the last returned commit until it closes this reader. */
    void keepReservation() {
        keepsReservation = true;
    }

    /** Returns whether the next commit waits for those of other readers. */
    public boolean isQueued() {
        return reservation != null && reservation.isQueued();
    }

    /** Watches for {@code expected}, which has not been read yet. */
    public void expectBarrier(@Nullable Barrier expected) {
        barrier = expected;
        hasPassedBarrier = false;
        if (expected != null) {
            cursor.expediteFetches();
        }
    }

    /** See {@link Cursor#expediteFetches}. */
    public void expediteFetches() {
        cursor.expediteFetches();
    }

    public boolean hasPassed(Barrier expected) {
        return hasPassedBarrier && expected.equals(barrier);
    }

    /** Returns the leader epoch in which the passed barrier was appended, or -1 if its batch has none. */
    public int getBarrierEpoch() {
        return barrierEpoch;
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

    /** See {@link Cursor#getStall}. */
    public Cursor.@Nullable Stall getStall() {
        return cursor.getStall();
    }

    /** Returns the size of the commits in the lag if they resemble those read so far, or 0 if unknown. */
    public long estimateLagBytes() {
        return (long) ((double) readBytes / Math.max(1, position - startOffset) * Math.max(0, getLag()));
    }

    /** Returns the offset of the last commit read if its schema was missing, or -1. */
    public long getUndecodedOffset() {
        return undecodedOffset;
    }

    /** Returns the {@link OutputHeader} of the last commit that was read. */
    public OutputOffsets getOutputOffsets() {
        return lastHeaders == null ? OutputOffsets.EMPTY : OutputHeader.decodeHeader(lastHeaders);
    }

    public RecentWriters getRecentWriters() {
        return recentWriters;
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
        try {
            return readNextCommit();
        } catch (PositionLostException e) {
            if (schemaSearch != SchemaSearch.READING_BACK) {
                throw e;
            }
            schemaSearch = SchemaSearch.FAILED;
            moveCursor(position);
        } catch (MissingSchemaException e) {
            if (schemaSearch != SchemaSearch.NOT_STARTED) {
                throw new LogDamageException(
                        new HaltCause.BrokenChain(), partition + " forks or has a gap: " + e.getMessage());
            }
            schemaSearch = SchemaSearch.READING_BACK;
            position = e.getRecordOffset();
            firstOffset = position;
            // After a loss of offsets, the schema offset can exceed the record's. The second read then reports the gap.
            moveCursor(Math.min(e.getSchemaOffset(), position));
        }
        return poll();
    }

    private Cursor openCursor(long offset) {
        return changelog.reader().openCursor(partition, new InputPosition(offset, -1), changelog.scheduling()::wake);
    }

    private void moveCursor(long offset) {
        cursor.close();
        cursor = openCursor(offset);
        batch = null;
        nextIndex = 0;
        if (barrier != null) {
            cursor.expediteFetches();
        }
    }

    private @Nullable CommittedRecord readNextCommit() {
        if (isWaitingForMemory) {
            if (!pollMemory(0)) {
                return null;
            }
            isWaitingForMemory = false;
            moveCursor(resumeOffset);
        }
        while (batch != null || (batch = cursor.poll()) != null) {
            while (nextIndex < batch.records().size()) {
                CommittedRecord commit = readRecord(batch.records(), nextIndex++);
                if (isWaitingForMemory) {
                    cursor.close();
                    batch = null;
                    return null;
                }
                if (commit != null && !keepsReservation) {
                    releaseMemory();
                }
                if (commit != null && commit.offset() >= firstOffset) {
                    schemaSearch = SchemaSearch.ENDED;
                    undecodedOffset = -1;
                    lastHeaders = batch.records().readHeaders(nextIndex - 1);
                    recentWriters.addCommit(commit.offset(), lastHeaders);
                    return commit;
                }
            }
            position = Math.max(firstOffset, batch.next().offset());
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
        position = Math.max(firstOffset, offset + 1);
        if (records.getKeyLength(index) != FetchedRecords.NULL_LENGTH || length == FetchedRecords.NULL_LENGTH) {
            if (records.getKeyLength(index) == Barrier.KEY_LENGTH) {
                recentWriters.addBarrier(records.get(index));
            }
            if (barrier != null && barrier.matches(records.get(index))) {
                hasPassedBarrier = true;
                barrierEpoch = records.getLeaderEpoch(index);
            }
            return null;
        }
        int start = records.getValueStart(index);
        try {
            if (!pollMemory(CommitRecordDecoder.estimateRecordBytes(
                    new ByteReader(records.getArray(), start, start + length)))) {
                isWaitingForMemory = true;
                resumeOffset = offset;
                position = Math.max(firstOffset, offset);
                return null;
            }
            readBytes += length;
            if (schemaSearch == SchemaSearch.READING_BACK && offset == firstOffset) {
                // An incomplete record before the first requested commit is not this reader's finding.
                decoder.discardParts();
            }
            CommitRecordDecoder.Decoded decoded =
                    decoder.addPart(offset, new ByteReader(records.getArray(), start, start + length));
            return decoded == null ? null : new CommittedRecord(decoded.record(), decoded.offset());
        } catch (MissingSchemaException e) {
            undecodedOffset = Math.max(undecodedOffset, e.getRecordOffset());
            if (schemaSearch != SchemaSearch.FAILED && offset >= firstOffset) {
                throw e;
            }
            return null;
        } catch (CorruptionException e) {
            if (offset < firstOffset) {
                return null;
            }
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    partition + " has an unreadable record at offset " + offset + ": " + e.getMessage());
        }
    }

    private boolean pollMemory(long byteCount) {
        if (reservation == null && byteCount >= CommitMemory.MIN_RESERVED_BYTES) {
            reservation = changelog.memory().get().new Reservation(changelog.scheduling(), partition.partition());
        }
        return reservation == null || reservation.pollGrant(byteCount);
    }

    private void releaseMemory() {
        if (reservation != null) {
            reservation.release();
            reservation = null;
        }
    }

    @Override
    public void close() {
        releaseMemory();
        cursor.close();
    }
}
