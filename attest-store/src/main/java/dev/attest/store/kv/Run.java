package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import dev.attest.store.table.MemoryAccount;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * An immutable file of entries in key order. A chunk is the entries of about one block. A page, written after every 32
 * chunks, holds their filter and index. The top index of all pages ends the file. Indexes load on first use.
 */
final class Run {
    private record Page(WordFilter filter, RangeIndex chunkIndex) {}

    private final BlockFile file;
    private final int topIndexBytes;
    private volatile @Nullable RangeIndex topIndex;
    private @Nullable Page[] cachedPages = new Page[0];
    private long cachedBytes;

    Run(BlockFile file, int topIndexBytes) {
        this.file = file;
        this.topIndexBytes = topIndexBytes;
    }

    BlockFile getFile() {
        return file;
    }

    int getTopIndexBytes() {
        return topIndexBytes;
    }

    /** Returns a cursor on the entry of {@code key}, or null if this run has none. For the store's thread. */
    @Nullable
    EntryCursor findEntry(byte[] key, long keyHash, MemoryAccount memory) {
        if (!getPage(getTopIndex().findPart(key), memory).filter().mayContain(keyHash)) {
            return null;
        }
        EntryCursor cursor = new Cursor(key, memory);
        return cursor.advance() && Arrays.equals(cursor.getKey(), key) ? cursor : null;
    }

    /** Returns the entries from {@code from} on. Only the store's thread passes {@code memory}, to use the page cache. */
    EntryCursor openCursor(byte[] from, @Nullable MemoryAccount memory) {
        return new Cursor(from, memory);
    }

    void releasePages(MemoryAccount memory) {
        memory.release(cachedBytes);
        cachedBytes = 0;
        cachedPages = new Page[0];
    }

    private RangeIndex getTopIndex() {
        RangeIndex index = topIndex;
        if (index == null) {
            index = new RangeIndex(file.read(file.getLength() - topIndexBytes, topIndexBytes));
            topIndex = index;
        }
        return index;
    }

    private Page getPage(int pageIndex, @Nullable MemoryAccount memory) {
        Page page = memory != null && cachedPages.length > 0 ? cachedPages[pageIndex] : null;
        if (page == null) {
            ByteReader input = getTopIndex().readPart(file, pageIndex);
            page = new Page(new WordFilter(input), new RangeIndex(input));
            long byteCount = page.filter().getMemoryBytes() + page.chunkIndex().getMemoryBytes();
            if (memory != null && memory.tryReserve(byteCount)) {
                if (cachedPages.length == 0) {
                    cachedPages = new Page[getTopIndex().getCount()];
                }
                cachedPages[pageIndex] = page;
                cachedBytes += byteCount;
            }
        }
        return page;
    }

    private final class Cursor extends EntryCursor {
        private final @Nullable MemoryAccount memory;
        private byte @Nullable [] from;
        private int pageIndex;
        private RangeIndex chunks;
        private int chunkIndex;
        private ByteReader chunk;

        Cursor(byte[] from, @Nullable MemoryAccount memory) {
            this.from = from;
            this.memory = memory;
            pageIndex = getTopIndex().findPart(from);
            chunks = getPage(pageIndex, memory).chunkIndex();
            chunkIndex = chunks.findPart(from);
            chunk = chunks.readPart(file, chunkIndex);
        }

        @Override
        boolean advance() {
            while (chunk.getRemaining() > 0 || readNextChunk()) {
                int keyLength = chunk.readVarInt();
                int valueTag = chunk.readVarInt();
                int keyStart = chunk.skip(keyLength);
                if (from == null
                        || Arrays.compareUnsigned(
                                        chunk.getArray(), keyStart, keyStart + keyLength, from, 0, from.length)
                                >= 0) {
                    from = null;
                    return setEntry(
                            Arrays.copyOfRange(chunk.getArray(), keyStart, keyStart + keyLength),
                            Entries.readValue(chunk, valueTag));
                }
                chunk.skip(Math.max(0, valueTag - 1));
            }
            return false;
        }

        private boolean readNextChunk() {
            if (chunkIndex + 1 < chunks.getCount()) {
                chunkIndex++;
            } else if (pageIndex + 1 < getTopIndex().getCount()) {
                chunks = getPage(++pageIndex, memory).chunkIndex();
                chunkIndex = 0;
            } else {
                return false;
            }
            chunk = chunks.readPart(file, chunkIndex);
            return true;
        }
    }
}
