package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.ByteReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search for one key in the runs. Once created, it uses no reader, so it can run on any thread. */
final class KeyLookup {
    /** Bounds the memory of a batch. A longer chunk has a large value. */
    private static final int MAX_CHUNK_BYTES = 2 * BlockFile.PAYLOAD_BYTES;

    private static final ThreadLocal<byte[]> BLOCKS =
            ThreadLocal.withInitial(() -> new byte[4 * BlockFile.BLOCK_BYTES]);

    /** The search of one run. {@code page} is null until it is in memory. */
    private static final class Step {
        final RunReader reader;
        final int pageIndex;
        Run.@Nullable Page page;
        boolean isPageOffered;

        Step(RunReader reader, int pageIndex, Run.@Nullable Page page) {
            this.reader = reader;
            this.pageIndex = pageIndex;
            this.page = page;
        }
    }

    final byte[] key;
    private final long keyHash;
    private final List<Step> steps = new ArrayList<>(2);
    private boolean isDecided;
    private byte @Nullable [] value;

    /** {@code readers} are ordered newest first, and no newer run has the key. */
    KeyLookup(byte[] key, long keyHash, List<RunReader> readers) {
        this.key = key;
        this.keyHash = keyHash;
        for (RunReader reader : readers) {
            int pageIndex = reader.getRun().getTopIndex().findPart(key);
            Step step = new Step(reader, pageIndex, reader.getPageInMemory(pageIndex));
            step.isPageOffered = step.page == null && reader.getCache().canGrow(pageIndex);
            if (step.page == null || step.page.mayContain(keyHash)) {
                steps.add(step);
            }
        }
    }

    /** Returns false if filters in memory prove that the key is absent. */
    boolean needsRead() {
        return !steps.isEmpty();
    }

    void searchRuns() {
        byte[] buffer = BLOCKS.get();
        for (Step step : steps) {
            Run run = step.reader.getRun();
            Run.Page page = step.page != null ? step.page : run.readPage(step.pageIndex, buffer);
            step.page = step.isPageOffered ? page : null;
            if (page.mayContain(keyHash)) {
                int chunkIndex = page.chunks().findPart(key);
                if (page.chunks().getLength(chunkIndex) > MAX_CHUNK_BYTES) {
                    return;
                }
                if (searchChunk(page.chunks().readPart(run.getFile(), chunkIndex, buffer))) {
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

    /** Offers the pages that the search has read to the caches of those runs that are still among {@code readers}. */
    void offerPages(List<RunReader> readers) {
        for (Step step : steps) {
            if (step.isPageOffered && step.page instanceof Run.ParsedPage page && readers.contains(step.reader)) {
                step.reader.getCache().offerPage(step.pageIndex, page);
            }
        }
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
