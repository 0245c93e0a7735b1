package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.Bytes;
import dev.attest.store.memory.SpanChecksums;
import dev.attest.store.table.MemoryAccount;
import java.util.Arrays;
import java.util.Objects;
import java.util.function.DoubleSupplier;
import org.jspecify.annotations.Nullable;

/**
 * One thread's position in a run, with the pages that it may cache. A seek inside the current chunk needs no read, and a
 * seek forward from the previous one continues where that ended.
 */
final class RunReader extends EntryCursor {
    static final long ABSENT = -1;

    /** With fewer pages, the searches of one batch would read the same ones again and again. */
    private static final int MIN_PAGES_FOR_PARALLEL_LOAD = 128;

    private static final int MAX_KEPT_BUFFER_BYTES = 2 * BlockFile.BLOCK_BYTES;
    private static final int READ_AHEAD_DIVISOR = 4;
    private static final int MAX_READ_AHEAD_BYTES = 15 * BlockFile.PAYLOAD_BYTES;

    private final Run run;
    private final PageCache cache;

    private Run.@Nullable Page page;
    private int pageIndex = -1;
    private int chunkIndex = -1;
    private ByteReader chunk = new ByteReader(Bytes.EMPTY);
    private int chunkStart;
    private int chunkEnd;
    private int chunkChecksum;

    /** The array of {@link #chunk} has the file from {@code windowStart} up to {@code windowEnd}, at {@code windowOffset}. */
    private long windowStart;

    private long windowEnd;
    private int windowOffset;
    private long scannedBytes;

    /** Every entry of the chunk before {@code seekPosition} is below {@code seekKey}. */
    private byte @Nullable [] seekKey;

    private int seekPosition;
    private long seekCount;
    private @Nullable ChunkCache chunkCache;

    /** {@code cacheBytes} returns how much of {@code memory} the pages may take. */
    RunReader(Run run, DoubleSupplier cacheBytes, @Nullable MemoryAccount memory) {
        this.run = run;
        cache = new PageCache(run, cacheBytes, memory);
    }

    Run getRun() {
        return run;
    }

    /** Moves to the entry of {@code key}, or returns false if the run has none. */
    boolean findEntry(byte[] key, long keyHash) {
        if (!selectPage(run.getTopIndex().findPart(key)).mayContain(keyHash)) {
            return false;
        }
        seekInPage(key);
        return chunk.getRemaining() > 0 && advance() && compareKey(key) == 0;
    }

    /**
     * Returns {@link #ABSENT} if a filter in memory excludes {@code key}. Otherwise returns a number that identifies the
     * chunk, or the page that is not in memory, which a search reads first.
     */
    long locateKey(byte[] key, long keyHash) {
        int index = run.getTopIndex().findPart(key);
        if (getPageInMemory(index) == null
                && (run.getTopIndex().getCount() >= MIN_PAGES_FOR_PARALLEL_LOAD || !cache.canGrow(index))) {
            return (long) index << 32;
        }
        Run.Page selected = selectPage(index);
        return selected.mayContain(keyHash)
                ? ((long) index << 32) + selected.chunks().findPart(key) + 1
                : ABSENT;
    }

    /** Returns null if the page has to be read. Does not change this reader. */
    Run.@Nullable Page getPageInMemory(int index) {
        return index == pageIndex ? page : cache.canGrow(index) ? null : cache.getPage(index);
    }

    long getSeekCount() {
        return seekCount;
    }

    PageCache getCache() {
        return cache;
    }

    /** Like {@link #seek}, but counts the call, and uses the chunk cache unless {@code budget} is null. */
    EntryCursor openCursor(byte[] key, ChunkCache.@Nullable Budget budget) {
        seekCount++;
        if (budget != null && chunkCache == null && !budget.isExhausted()) {
            chunkCache = new ChunkCache(run, budget);
        }
        if (budget != null && chunkCache != null && chunkCache.trySeek(key)) {
            return chunkCache;
        }
        seek(key);
        // A sweep that leaves its first chunk reads many more.
        scannedBytes = budget == null ? READ_AHEAD_DIVISOR * MAX_READ_AHEAD_BYTES : scannedBytes;
        return this;
    }

    void releaseChunks() {
        if (chunkCache != null) {
            chunkCache.releaseMemory();
            chunkCache = null;
        }
    }

    /** Moves before the first entry at or above {@code key}. */
    RunReader seek(byte[] key) {
        selectPage(run.getTopIndex().findPart(key));
        seekInPage(key);
        return this;
    }

    @Override
    boolean advance() {
        while (chunk.getRemaining() == 0) {
            if (chunkIndex + 1 == Objects.requireNonNull(page).chunks().getCount()) {
                if (pageIndex + 1 == run.getTopIndex().getCount()) {
                    return false;
                }
                selectPage(pageIndex + 1);
            }
            readChunk(chunkIndex + 1);
        }
        return readEntry(chunk);
    }

    /** Returns whether the filter of the current page admits the current entry. */
    boolean isEntryInFilter() {
        return Objects.requireNonNull(page).mayContain(hashKey());
    }

    /** Returns whether the indexes lead from {@code key} to the current chunk. */
    boolean isIndexedHere(byte[] key) {
        return run.getTopIndex().findPart(key) == pageIndex
                && Objects.requireNonNull(page).chunks().findPart(key) == chunkIndex;
    }

    boolean isAtChunkEnd() {
        return chunk.getRemaining() == 0;
    }

    private Run.Page selectPage(int index) {
        if (index != pageIndex) {
            Run.Page selected = getPageInMemory(index);
            if (selected == null) {
                Run.ParsedPage parsed = run.readPage(index, Bytes.EMPTY);
                cache.offerPage(index, parsed);
                selected = parsed;
            }
            page = selected;
            pageIndex = index;
            chunkIndex = -1;
        }
        return Objects.requireNonNull(page);
    }

    private void seekInPage(byte[] key) {
        int index = Objects.requireNonNull(page).chunks().findPart(key);
        scannedBytes = 0;
        // No checksum in memory covers the chunks that were read ahead.
        windowEnd = 0;
        if (index != chunkIndex) {
            readChunk(index);
        } else {
            Entries.verifyChunk(chunk.getArray(), chunkStart, chunkEnd, chunkChecksum);
        }
        int position = seekKey != null && Arrays.compareUnsigned(seekKey, key) <= 0 ? seekPosition : chunkStart;
        chunk.setRange(position, chunkEnd);
        position = Entries.skipBelow(chunk, key);
        seekKey = key.clone();
        seekPosition = position;
    }

    /** Frees what a long scan has read ahead. Only a seek may follow. */
    void releaseWindow() {
        if (chunk.getArray().length > MAX_KEPT_BUFFER_BYTES) {
            chunk = new ByteReader(Bytes.EMPTY);
            chunkIndex = -1;
            windowEnd = 0;
        }
    }

    private void readChunk(int index) {
        chunkIndex = -1;
        RangeIndex chunks = Objects.requireNonNull(page).chunks();
        long position = chunks.getPosition(index);
        int length = chunks.getLength(index);
        if (position + length > windowEnd) {
            readWindow(position, length);
        }
        chunkIndex = index;
        chunkStart = windowOffset + (int) (position - windowStart);
        chunkEnd = chunkStart + length;
        chunk.setRange(chunkStart, chunkEnd);
        chunkChecksum = SpanChecksums.computeChecksum(chunk.getArray(), chunkStart, length);
        seekKey = null;
    }

    /** Reads ahead by a quarter of what the scan has read since its seek. */
    private void readWindow(long position, int chunkLength) {
        long aheadBytes = Math.min(MAX_READ_AHEAD_BYTES, scannedBytes / READ_AHEAD_DIVISOR);
        int length =
                (int) Math.max(chunkLength, Math.min(aheadBytes, run.getFile().getLength() - position));
        // A buffer that grew for a large value is not kept.
        boolean isKept = chunk.getArray().length <= MAX_KEPT_BUFFER_BYTES + aheadBytes;
        windowEnd = 0;
        chunk = run.getFile().read(position, length, isKept ? chunk.getArray() : Bytes.EMPTY);
        windowOffset = chunk.getPosition();
        windowStart = position;
        windowEnd = position + length;
        scannedBytes += length;
    }
}
