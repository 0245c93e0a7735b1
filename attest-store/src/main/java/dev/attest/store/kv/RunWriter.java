package dev.attest.store.kv;

import dev.attest.store.io.BlockFile;
import dev.attest.store.io.BlockFileWriter;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import dev.attest.store.table.JobContext;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** Writes a {@link Run} from entries in ascending key order, in constant memory but for the top index. */
final class RunWriter {
    static final int CHUNKS_PER_PAGE = 32;
    private static final int MAX_PADDING_BYTES = 512;

    private final BlockFileWriter file;
    private final ByteWriter buffer = new ByteWriter(256);
    private final RangeIndex.Builder chunkIndex = new RangeIndex.Builder();
    private final RangeIndex.Builder pageIndex = new RangeIndex.Builder();
    private long[] keyHashes = new long[64];
    private int pageKeyCount;
    private long pageBytes;
    private byte[] pageKey = Bytes.EMPTY;
    private byte[] chunkKey = Bytes.EMPTY;
    private int maxChunkBytes;

    private RunWriter(BlockFileWriter file) {
        this.file = file;
    }

    /** Returns null if no entry remains. Tombstones are needed only if older runs exist. */
    static @Nullable Run writeRun(
            JobContext context,
            EntryCursor entries,
            boolean hasOlderRuns,
            StateTransition transition,
            boolean hasLabel) {
        RunWriter writer = null;
        while (entries.advance()) {
            if (hasOlderRuns || !entries.isTombstone()) {
                if (writer == null) {
                    writer = new RunWriter(context.createFile());
                }
                writer.addEntry(entries);
            } else {
                context.checkCancelled();
            }
        }
        return writer == null ? null : writer.finish(transition, hasLabel);
    }

    /** {@link #buffer} collects the entries of the current chunk. */
    private void addEntry(EntryCursor entry) {
        int start = buffer.getLength();
        entry.writeEntry(buffer);
        if (start == 0 || buffer.getLength() > maxChunkBytes) {
            startChunk(entry, start);
        }
        if (pageKeyCount == keyHashes.length) {
            keyHashes = Arrays.copyOf(keyHashes, 2 * pageKeyCount);
        }
        keyHashes[pageKeyCount++] = entry.hashKey();
    }

    /** {@code entry} is in the buffer from index {@code start} on. A chunk ends in the block in which its first entry ends. */
    private void startChunk(EntryCursor entry, int start) {
        if (start > 0) {
            buffer.truncate(start);
            endChunk();
            if (chunkIndex.getCount() == CHUNKS_PER_PAGE) {
                endPage();
            }
            if (file.getBlockRemaining() < MAX_PADDING_BYTES) {
                file.padToBlock();
            }
            entry.writeEntry(buffer);
        }
        chunkKey = entry.copyKey();
        if (pageKeyCount == 0) {
            pageKey = chunkKey;
        }
        maxChunkBytes = buffer.getLength()
                + Math.floorMod(file.getBlockRemaining() - buffer.getLength(), BlockFile.PAYLOAD_BYTES);
    }

    private void endChunk() {
        chunkIndex.addPart(chunkKey, file.getPosition(), buffer.getLength());
        file.write(buffer);
        buffer.truncate(0);
    }

    private void endPage() {
        ByteWriter page = new ByteWriter(2 * pageKeyCount + 1024);
        WordFilter.writeFilter(page, keyHashes, pageKeyCount);
        chunkIndex.drainTo(page);
        pageIndex.addPart(pageKey, file.getPosition(), page.getLength());
        file.write(page);
        pageBytes += page.getLength();
        pageKeyCount = 0;
    }

    private Run finish(StateTransition transition, boolean hasLabel) {
        endChunk();
        endPage();
        pageIndex.drainTo(buffer);
        file.write(buffer);

        return new Run(file.finish(hasLabel ? transition::writeTo : null), buffer.getLength(), pageBytes, transition);
    }
}
