package dev.attest.store.kv;

import dev.attest.store.io.BackgroundReads;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.memory.SpanChecksums;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import org.jspecify.annotations.Nullable;

/**
 * Supplies the entries for the steps of one store's sweep. While the disk is slow, another thread reads each step from the
 * runs, and the commits meanwhile sweep nothing ({@code journal/background-lookups.md}).
 */
final class SweepReader {
    /** A flush or a failure invalidates a read. After this many in a row the caller reads, so that the sweep advances. */
    private static final int MAX_INVALID_READ_COUNT = 2;

    private static final long MAX_READ_BYTES = 4 << 20;

    /** {@code cursor} is undefined beyond {@code endKey}, for which it has an entry. A null {@code endKey} is no bound. */
    @SuppressWarnings("ArrayRecordComponent")
    record Step(EntryCursor cursor, byte @Nullable [] endKey, long byteCount) {}

    private final CommittedEntries committed;
    private final Semaphore permits;
    private @Nullable RunPrefix pending;
    private long deferredBytes;
    private int invalidReadCount;

    /** Each read holds one of {@code permits} until it is used. Without a permit, the caller's thread reads. */
    SweepReader(CommittedEntries committed, Semaphore permits) {
        this.committed = committed;
        this.permits = permits;
    }

    /**
     * Returns the latest entries from {@code from} on, or null while they are being read.
     *
     * @param dueBytes what this commit must sweep. After a null result, a later step includes it
     */
    @Nullable
    Step pollStep(byte[] from, long dueBytes, long minBytes) {
        deferredBytes += dueBytes;
        RunPrefix prefix = pending;
        if (prefix != null && !prefix.reads.getCompletion().isDone() && committed.runs.findLookupExecutor() != null) {
            return null;
        }
        cancelRead();
        long byteCount = Math.max(deferredBytes, minBytes);
        boolean isValid = prefix != null && prefix.isValid(from, committed.getFlushedEnd());
        invalidReadCount += prefix != null && !isValid ? 1 : 0;
        if (!isValid && invalidReadCount < MAX_INVALID_READ_COUNT && tryStartRead(from, byteCount)) {
            return null;
        }
        deferredBytes = 0;
        invalidReadCount = 0;
        return prefix != null && isValid
                ? new Step(committed.overlayLatestEntries(from, prefix.openCursor()), prefix.endKey, byteCount)
                : new Step(committed.openLatestCursor(from, null), null, byteCount);
    }

    /** Starts to read the next step, and returns true, if the disk is slow. */
    boolean tryStartRead(byte[] from, long byteCount) {
        Executor executor = committed.runs.findLookupExecutor();
        if (pending != null || executor == null || !permits.tryAcquire()) {
            return false;
        }
        pending = new RunPrefix(
                committed.runs.copyRuns(),
                committed.getFlushedEnd(),
                from,
                Math.min(byteCount, MAX_READ_BYTES),
                executor);
        return true;
    }

    void cancelRead() {
        if (pending != null) {
            var unused = pending.reads.finishReads();
            pending = null;
            permits.release();
        }
    }

    /** The first merged entries of the runs from one key on. A merge of runs keeps them valid, but a flush does not. */
    private static final class RunPrefix {
        private final long flushedEnd;
        private final byte[] from;
        private final ByteWriter entries = new ByteWriter(1_024);
        private final BackgroundReads reads;
        private byte @Nullable [] endKey;
        private int checksum;

        RunPrefix(List<Run> runs, long flushedEnd, byte[] from, long byteCount, Executor executor) {
            this.flushedEnd = flushedEnd;
            this.from = from;
            reads = new BackgroundReads(1, unused -> readEntries(runs, byteCount), executor);
        }

        private void readEntries(List<Run> runs, long byteCount) {
            EntryCursor cursor = new MergingCursor(runs.stream()
                    .map(run -> new RunReader(run, () -> 0, null).openCursor(from, null))
                    .toList());
            while (endKey == null && cursor.advance()) {
                endKey = entries.getLength() >= byteCount ? cursor.copyKey() : null;
                cursor.writeEntry(entries);
            }
            checksum = SpanChecksums.computeChecksum(entries.getArray(), 0, entries.getLength());
        }

        boolean isValid(byte[] expectedFrom, long expectedFlushedEnd) {
            return reads.finishReads() && flushedEnd == expectedFlushedEnd && Arrays.equals(from, expectedFrom);
        }

        EntryCursor openCursor() {
            Entries.verifyChunk(entries.getArray(), 0, entries.getLength(), checksum);
            ByteReader input = new ByteReader(entries.getArray(), 0, entries.getLength());
            return new EntryCursor() {
                @Override
                boolean advance() {
                    return input.getRemaining() > 0 && readEntry(input);
                }
            };
        }
    }
}
