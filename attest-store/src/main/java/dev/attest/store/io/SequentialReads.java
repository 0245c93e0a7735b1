package dev.attest.store.io;

import com.sun.nio.file.ExtendedOpenOption;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads long ranges of local files, and decides whether they enter the page cache. Filling it costs as much CPU as the
 * rest of a filter's load, starts readahead, and evicts blocks that lookups need (journal/cold-start.md).
 */
final class SequentialReads {
    private static final int CHUNK_BYTES = 512 << 10;

    /** A shorter range is not worth another descriptor. */
    private static final int MIN_UNCACHED_BYTES = 64 << 10;

    /** Direct I/O needs an aligned address, position and length. */
    private static final ThreadLocal<ByteBuffer> BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(CHUNK_BYTES + BlockFile.BLOCK_BYTES).alignedSlice(BlockFile.BLOCK_BYTES));

    /** Its content is never used, so threads share it. */
    private static final ByteBuffer BLOCK_BUFFER =
            ByteBuffer.allocateDirect(2 * BlockFile.BLOCK_BYTES).alignedSlice(BlockFile.BLOCK_BYTES);

    private SequentialReads() {}

    /** Implements {@link FileSystem.ReadableFile#scanRange} for {@code file}, which is open at {@code path}. */
    static void scanRange(
            Path path,
            FileSystem.ReadableFile file,
            long start,
            long end,
            boolean mayUseCache,
            Consumer<ByteBuffer> chunks)
            throws IOException {
        boolean isUncached = end - start >= MIN_UNCACHED_BYTES && !(mayUseCache && isCached(path, start, end));
        try (LocalFile direct = isUncached ? openDirect(path) : null) {
            for (long position = start; position < end; position += CHUNK_BYTES) {
                int byteCount = (int) Math.min(CHUNK_BYTES, end - position);
                ByteBuffer buffer = BUFFER.get();
                if (direct == null || !readDirect(direct, buffer, position, byteCount)) {
                    file.read(buffer.clear().limit(byteCount), position);
                }
                chunks.accept(buffer.position(0).limit(byteCount));
            }
        }
    }

    /** Implements {@link LocalFileSystem#readUncachedBlock}. */
    static void readFirstBlock(Path path) throws IOException {
        try (LocalFile direct = openDirect(path)) {
            if (direct != null && readDirect(direct, BLOCK_BUFFER.duplicate(), 0, 1)) {
                return;
            }
        }
        try (LocalFile cached = new LocalFile(path, StandardOpenOption.READ)) {
            cached.read(ByteBuffer.allocate(1), 0);
        }
    }

    /** Implements {@link FileSystem.ReadableFile#preload}. */
    static void preload(Path path, FileSystem.ReadableFile file) throws IOException {
        long length = file.getLength();
        if (length < MIN_UNCACHED_BYTES || !isCached(path, 0, length)) {
            for (long position = 0; position < length; position += CHUNK_BYTES) {
                file.read(BUFFER.get().clear().limit((int) Math.min(CHUNK_BYTES, length - position)), position);
            }
        }
    }

    /**
     * Touches no page, but the mapping lasts until a garbage collection. Returns true if the answer is unknown, so that
     * the ordinary read reports any error.
     */
    private static boolean isCached(Path path, long start, long end) {
        try (FileChannel channel = FileChannel.open(path)) {
            return channel.map(FileChannel.MapMode.READ_ONLY, start, Math.min(Integer.MAX_VALUE, end - start))
                    .isLoaded();
        } catch (IOException e) {
            return true;
        }
    }

    /** Returns null if the file system has no direct I/O. */
    private static @Nullable LocalFile openDirect(Path path) {
        try {
            return new LocalFile(path, StandardOpenOption.READ, ExtendedOpenOption.DIRECT);
        } catch (IOException | UnsupportedOperationException e) {
            return null;
        }
    }

    /** Returns false after a short or failed read, as on a device with larger sectors. An ordinary read then decides. */
    private static boolean readDirect(LocalFile direct, ByteBuffer buffer, long position, int byteCount) {
        int alignedCount = (byteCount + BlockFile.BLOCK_BYTES - 1) & -BlockFile.BLOCK_BYTES;
        try {
            return direct.readOnce(buffer.clear().limit(alignedCount), position) >= byteCount;
        } catch (IOException e) {
            return false;
        }
    }
}
