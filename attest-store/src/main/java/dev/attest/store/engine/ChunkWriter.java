package dev.attest.store.engine;

import dev.attest.store.FileChunk;
import dev.attest.store.error.CorruptionException;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.FileReference;
import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes received files chunk by chunk. Owns the rule that a file gets its name only when it is complete and synced. */
final class ChunkWriter {
    private static final Logger LOG = LoggerFactory.getLogger(ChunkWriter.class);

    /** Limits dirty pages, behind which the syncs of checkpoints would wait. */
    private static final int SYNC_INTERVAL_BYTES = 32 * FileChunk.MAX_BYTES;

    private final TaskDirectory directory;
    private final List<FileReference> files;
    private FileSystem.@Nullable WritableFile output;
    private int chunkBytes = FileChunk.MAX_BYTES;
    private int fileIndex;
    private long position;

    ChunkWriter(TaskDirectory directory, List<FileReference> files) {
        this.directory = directory;
        this.files = files;
    }

    /** Also sets the size that {@link #writeChunk} expects. */
    List<FileChunk> listChunks(int maxChunkBytes) {
        chunkBytes = maxChunkBytes;
        List<FileChunk> chunks = new ArrayList<>();
        for (FileReference file : files) {
            for (long start = 0; start < file.getDiskBytes(); start += chunkBytes) {
                chunks.add(createChunk(file, start));
            }
        }
        return chunks;
    }

    private FileChunk createChunk(FileReference file, long start) {
        return new FileChunk(file.id(), start, (int) Math.min(chunkBytes, file.getDiskBytes() - start));
    }

    /** Writes the content of the next of {@link #listChunks}. */
    void writeChunk(ByteBuffer content) {
        FileReference file = files.get(fileIndex);
        FileChunk chunk = createChunk(file, position);
        if (content.remaining() != chunk.length()) {
            throw new CorruptionException("received " + content.remaining() + " bytes for " + chunk);
        }
        try {
            if (output == null) {
                output = directory.createReceivedFile(file);
            }
            output.append(content);
            position += chunk.length();
            boolean isComplete = position == file.getDiskBytes();
            if (isComplete || position % SYNC_INTERVAL_BYTES < chunk.length()) {
                output.sync();
            }
            if (isComplete) {
                close();
                directory.renameReceivedFile(file);
                fileIndex++;
                position = 0;
            }
        } catch (IOException e) {
            throw new StoreException("cannot write " + file.getFileName() + ": " + e, e);
        }
    }

    void close() {
        try {
            if (output != null) {
                output.close();
            }
        } catch (IOException e) {
            LOG.warn("Cannot close a received file", e);
        }
        output = null;
    }
}
