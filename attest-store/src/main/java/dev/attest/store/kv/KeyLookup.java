package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search for one key in the runs. It changes no reader, so the searches of a batch can run on several threads. */
final class KeyLookup {
    /** Bounds the memory of a batch. A longer chunk has a large value. */
    private static final int MAX_CHUNK_BYTES = 2 * BlockFile.PAYLOAD_BYTES;

    private static final ThreadLocal<byte[]> BLOCKS =
            ThreadLocal.withInitial(() -> new byte[4 * BlockFile.BLOCK_BYTES]);

    final byte[] key;
    private final long keyHash;
    private final List<RunReader> readers;
    private final List<Runnable> pageOffers = new ArrayList<>(0);
    private boolean isDecided;
    private byte @Nullable [] value;

    /** {@code readers} are ordered newest first, and no newer run has the key. */
    KeyLookup(byte[] key, long keyHash, List<RunReader> readers) {
        this.key = key;
        this.keyHash = keyHash;
        this.readers = readers;
    }

    void searchRuns() {
        byte[] buffer = BLOCKS.get();
        for (RunReader reader : readers) {
            Run.Page page = findPage(reader, buffer);
            if (page.mayContain(keyHash)) {
                int chunkIndex = page.chunks().findPart(key);
                if (page.chunks().getLength(chunkIndex) > MAX_CHUNK_BYTES) {
                    return;
                }
                if (searchChunk(page.chunks().readPart(reader.getRun().getFile(), chunkIndex, buffer))) {
                    break;
                }
            }
        }
        isDecided = true;
    }

    /** Returns false if the search stopped at a chunk with a large value. */
    boolean isDecided() {
        return isDecided;
    }

    /** Returns null for an absent or deleted key. */
    byte @Nullable [] getValue() {
        return value;
    }

    /** Offers the pages that the search has read to their caches. Must not overlap with any search. */
    void offerPages() {
        pageOffers.forEach(Runnable::run);
    }

    private Run.Page findPage(RunReader reader, byte[] buffer) {
        int pageIndex = reader.getRun().getTopIndex().findPart(key);
        Run.Page cached = reader.getPageInMemory(pageIndex);
        if (cached != null) {
            return cached;
        }
        Run.ParsedPage page = reader.getRun().readPage(pageIndex, buffer);
        if (reader.getCache().canGrow(pageIndex)) {
            pageOffers.add(() -> reader.getCache().offerPage(pageIndex, page));
        }
        return page;
    }

    private boolean searchChunk(ByteReader chunk) {
        Entries.skipBelow(chunk, key);
        if (chunk.getRemaining() == 0) {
            return false;
        }
        int keyLength = chunk.readVarInt();
        int valueTag = chunk.readVarInt();
        boolean isFound = Arrays.equals(chunk.readBytes(keyLength), key);
        value = isFound ? Entries.readValue(chunk, valueTag) : null;
        return isFound;
    }
}
