package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.SpanChecksums;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * A cursor over one run that keeps the chunks and indexes that it reads on the heap, for range scans. It evicts nothing,
 * because merges replace a scanned run often. No digest is derived from its entries.
 *
 * <pre>
 * chunk: the start of the entries (4), the distance of each entry from that start (4), entries, checksum (4)
 * </pre>
 */
final class ChunkCache extends EntryCursor {
    /** The memory that the caches of one store share. */
    static final class Budget {
        long limitBytes;
        long usedBytes;

        boolean isExhausted() {
            return usedBytes >= limitBytes;
        }
    }

    private final Run run;
    private final Budget budget;
    private final @Nullable RangeIndex[] indexes;
    private final byte[] @Nullable [] @Nullable [] chunksByPage;
    private final byte[] readBuffer = new byte[2 * BlockFile.BLOCK_BYTES];
    private long byteCount;
    private int pageIndex;
    private @Nullable RangeIndex index;
    private int chunkIndex;
    private ByteReader entries = new ByteReader(Bytes.EMPTY);

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private int loadedSum;

    ChunkCache(Run run, Budget budget) {
        this.run = run;
        this.budget = budget;
        indexes = new RangeIndex[run.getTopIndex().getCount()];
        chunksByPage = new byte[indexes.length][][];
        addBytes(readBuffer.length + 8L * indexes.length);
    }

    /** Moves before the first entry at or above {@code key}, or returns false if its chunk is not cached and cannot be. */
    boolean trySeek(byte[] key) {
        int firstPageIndex = run.getTopIndex().findPart(key);
        if (indexes[firstPageIndex] == null && budget.isExhausted()) {
            return false;
        }
        chunkIndex = enterPage(firstPageIndex).findPart(key);
        if (findChunk() == null && budget.isExhausted()) {
            return false;
        }
        byte[] chunk = enterChunk();
        int start = entries.getPosition();
        // The cache misses of these loads overlap, unlike those of the first three steps of the search.
        for (int part = 1; part < 8; part++) {
            loadedSum +=
                    chunk[start + Bytes.getInt(chunk, Integer.BYTES * (1 + part * (start / Integer.BYTES - 1) / 8))];
        }
        int end = getChecksumOffset(chunk);
        int position = end;
        for (int low = 1, high = start / Integer.BYTES; low < high; ) {
            int middle = (low + high) >>> 1;
            int entryStart = start + Bytes.getInt(chunk, Integer.BYTES * middle);
            entries.setRange(entryStart, end);
            if (readEntry(entries) && compareKey(key) < 0) {
                low = middle + 1;
            } else {
                high = middle;
                position = entryStart;
            }
        }
        entries.setRange(position, end);
        return true;
    }

    @Override
    boolean advance() {
        while (entries.getRemaining() == 0) {
            if (chunkIndex + 1 < Objects.requireNonNull(index).getCount()) {
                chunkIndex++;
            } else if (pageIndex + 1 < indexes.length) {
                enterPage(pageIndex + 1);
                chunkIndex = 0;
            } else {
                return false;
            }
            enterChunk();
        }
        return readEntry(entries);
    }

    /** Ends the use of this cache. */
    void releaseMemory() {
        addBytes(-byteCount);
    }

    private RangeIndex enterPage(int newPageIndex) {
        RangeIndex chunks = indexes[newPageIndex];
        if (chunks == null) {
            chunks = run.readPage(newPageIndex, readBuffer).chunks();
            if (!budget.isExhausted()) {
                indexes[newPageIndex] = chunks;
                chunksByPage[newPageIndex] = new byte[chunks.getCount()][];
                addBytes(chunks.getImage().length + 4L * chunks.getCount());
            }
        }
        pageIndex = newPageIndex;
        index = chunks;
        return chunks;
    }

    private byte @Nullable [] findChunk() {
        return chunksByPage[pageIndex] == null ? null : chunksByPage[pageIndex][chunkIndex];
    }

    private byte[] enterChunk() {
        byte[] chunk = findChunk();
        if (chunk == null) {
            chunk = readChunk();
            if (chunksByPage[pageIndex] != null && !budget.isExhausted() && chunk.length <= 2 * readBuffer.length) {
                chunksByPage[pageIndex][chunkIndex] = chunk;
                addBytes(chunk.length);
            }
        } else {
            Entries.verifyChunk(chunk, 0, getChecksumOffset(chunk), Bytes.getInt(chunk, getChecksumOffset(chunk)));
        }
        entries = new ByteReader(chunk, Bytes.getInt(chunk, 0), getChecksumOffset(chunk));
        return chunk;
    }

    private static int getChecksumOffset(byte[] chunk) {
        return chunk.length - Integer.BYTES;
    }

    private byte[] readChunk() {
        ByteReader input = Objects.requireNonNull(index).readPart(run.getFile(), chunkIndex, readBuffer);
        int start = input.getPosition();
        int length = input.getRemaining();
        ByteWriter table = new ByteWriter(512);
        table.writeInt(0);
        while (input.getRemaining() > 0) {
            table.writeInt(input.getPosition() - start);
            readEntry(input);
        }
        byte[] chunk = Arrays.copyOf(table.getArray(), table.getLength() + length + Integer.BYTES);
        Bytes.putInt(chunk, 0, table.getLength());
        System.arraycopy(input.getArray(), start, chunk, table.getLength(), length);
        Bytes.putInt(
                chunk, getChecksumOffset(chunk), SpanChecksums.computeChecksum(chunk, 0, getChecksumOffset(chunk)));
        return chunk;
    }

    private void addBytes(long addedBytes) {
        byteCount += addedBytes;
        budget.usedBytes += addedBytes;
    }
}
