package dev.attest.store.io;

import dev.attest.store.error.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.function.Consumer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a {@link BlockFile}. Used by one thread. An I/O error throws {@link StoreException}. */
public final class BlockFileWriter {
    private static final Logger LOG = LoggerFactory.getLogger(BlockFileWriter.class);
    private static final int BUFFER_BYTES = 16 * BlockFile.BLOCK_BYTES;

    /** Limits dirty pages, behind which the syncs of checkpoints would wait. */
    private static final int BLOCKS_PER_SYNC = 4096;

    private final FileSystem fileSystem;
    private final Path directory;
    private final long id;
    private final Runnable cancellationCheck;
    private final FileSystem.WritableFile file;
    private final CRC32C fileChecksum = new CRC32C();
    private final ByteWriter buffer = new ByteWriter(512);
    private int blockLength;
    private long blockIndex;
    private long position;
    private @Nullable BlockFile result;

    /** Creates the file. {@code cancellationCheck} runs before each system call and can throw. */
    public BlockFileWriter(FileSystem fileSystem, Path directory, long id, Runnable cancellationCheck) {
        this.fileSystem = fileSystem;
        this.directory = directory;
        this.id = id;
        this.cancellationCheck = cancellationCheck;
        cancellationCheck.run();
        try {
            file = fileSystem.createFile(directory.resolve(FileReference.formatFileName(id)));
        } catch (IOException e) {
            throw describeFailure(e);
        }
    }

    /** Returns the number of payload bytes written. */
    public long getPosition() {
        return position;
    }

    /** Returns the payload bytes left in the current block, from 1 to {@link BlockFile#PAYLOAD_BYTES}. */
    public int getBlockRemaining() {
        return BlockFile.PAYLOAD_BYTES - blockLength;
    }

    public void write(ByteWriter source) {
        write(source.getArray(), 0, source.getLength());
    }

    public void write(byte[] source, int offset, int byteCount) {
        position += byteCount;
        while (byteCount > 0) {
            int copyCount = Math.min(byteCount, getBlockRemaining());
            buffer.writeBytes(source, offset, copyCount);
            blockLength += copyCount;
            offset += copyCount;
            byteCount -= copyCount;
            if (blockLength == BlockFile.PAYLOAD_BYTES) {
                endBlock();
            }
        }
    }

    /** Writes zeros up to the next block boundary, unless the position is on one. */
    public void padToBlock() {
        if (blockLength > 0) {
            write(new byte[getBlockRemaining()], 0, getBlockRemaining());
        }
    }

    /** Writes the footer, syncs the content and opens the file for reading. */
    public BlockFile finish() {
        return finish(null);
    }

    /** Like {@link #finish()}. Unless {@code digests} is null, the file has format version 2 and their label. */
    public BlockFile finish(@Nullable Consumer<ByteWriter> digests) {
        if (blockLength > 0) {
            endBlock();
        }
        FileReference reference = new FileReference(id, position, (int) fileChecksum.getValue());
        buffer.writeBytes(
                BlockFile.encodeFooter(reference, BlockFile.computeLabel(digests)), 0, BlockFile.FOOTER_BYTES);
        appendBuffer();
        try {
            file.sync();
            file.close();
        } catch (IOException e) {
            throw describeFailure(e);
        }
        result = BlockFile.open(fileSystem, directory, reference);
        return result;
    }

    /** Returns the result of {@link #finish}, or null if it has not returned. */
    public @Nullable BlockFile getResult() {
        return result;
    }

    /** Closes the file, finished or not, without deleting it. Never throws. */
    public void abandon() {
        if (result != null) {
            result.close();
        } else {
            try {
                file.close();
            } catch (IOException e) {
                LOG.warn("Cannot close an unfinished file in {}", directory, e);
            }
        }
    }

    /** Deletes the abandoned file, which no manifest may name. After an I/O error, the next open of the task deletes it. */
    public void deleteFile() {
        try {
            fileSystem.delete(directory.resolve(FileReference.formatFileName(id)));
        } catch (IOException e) {
            LOG.warn("Cannot delete an unused file in {}: {}", directory, e.toString());
        }
    }

    private void endBlock() {
        int start = buffer.getLength() - blockLength;
        buffer.writeInt(BlockFile.computeChecksum(id, blockIndex++, buffer.getArray(), start, blockLength));
        fileChecksum.update(buffer.getArray(), buffer.getLength() - 4, 4);
        blockLength = 0;
        if (buffer.getLength() >= BUFFER_BYTES) {
            appendBuffer();
        }
    }

    private void appendBuffer() {
        cancellationCheck.run();
        try {
            file.append(ByteBuffer.wrap(buffer.getArray(), 0, buffer.getLength()));
            if (blockIndex % BLOCKS_PER_SYNC == 0 && blockIndex > 0) {
                file.sync();
            }
        } catch (IOException e) {
            throw describeFailure(e);
        }
        buffer.truncate(0);
    }

    private StoreException describeFailure(IOException cause) {
        return new StoreException(
                "cannot write " + directory.resolve(FileReference.formatFileName(id)) + ": " + cause, cause);
    }
}
