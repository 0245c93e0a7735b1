package dev.attest.store.io;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Write-once files. Nothing survives a power loss until the sync method that names it has returned. Thread-safe. */
public interface FileSystem {
    /** Creates {@code directory} and its missing parents. Each new entry needs {@link #syncDirectory} on its parent. */
    void createDirectories(Path directory) throws IOException;

    /** Returns the sorted entry names of {@code directory}, or an empty list if it does not exist. */
    List<String> listDirectory(Path directory) throws IOException;

    /** Creates {@code file}, which must not exist. */
    WritableFile createFile(Path file) throws IOException;

    /** Opens {@code file}, or throws {@link java.nio.file.NoSuchFileException}. After its deletion, reads can fail. */
    ReadableFile openFile(Path file) throws IOException;

    /** Atomically replaces {@code target}. After a power loss, a file that has moved to another parent can be in both or none, until both are synced. */
    void rename(Path source, Path target) throws IOException;

    /** Deletes a file or an empty directory if it exists. */
    void delete(Path path) throws IOException;

    /** Makes the creations, renames and deletions in {@code directory} durable. */
    void syncDirectory(Path directory) throws IOException;

    /** Returns the bytes that can still be written below {@code directory}, or 0 if it cannot be examined. */
    long getFreeBytes(Path directory);

    /** Locks {@code lockFile} until the result is closed or the process ends. Returns null if it is already locked. */
    @Nullable
    Closeable tryLock(Path lockFile) throws IOException;

    /**
     * Calls {@code read} once for each index below {@code readCount}, possibly on several threads at once. Returns, or
     * throws what a call threw, after the last call has ended.
     */
    default void runReads(int readCount, IntConsumer read) {
        for (int index = 0; index < readCount; index++) {
            read.accept(index);
        }
    }

    /** Returns the threads for {@link BackgroundReads} while lookups take so long that a task's thread must not wait for them. */
    default @Nullable Executor findLookupExecutor() {
        return null;
    }

    /** Waits briefly while {@link #runReads} is running, so that a background reader leaves the device to lookups. */
    default void yieldToReads() {}

    /** Waits a few milliseconds, so that a background reader leaves the processor and the device to other work. */
    default void pauseReader() {}

    /** An append-only file, used by one thread at a time. */
    interface WritableFile extends Closeable {
        /** Appends all remaining bytes of {@code source}. */
        void append(ByteBuffer source) throws IOException;

        /** Makes the content durable, but not the directory entry. After a failure the content is undefined. */
        void sync() throws IOException;
    }

    /** A file with thread-safe positional reads. */
    interface ReadableFile extends Closeable {
        long getLength() throws IOException;

        /** Fills the remaining bytes of {@code target}, or throws {@link java.io.EOFException}. */
        void read(ByteBuffer target, long position) throws IOException;

        /**
         * Reads bytes that will not be read again soon, and passes them on in order. {@code start} is a multiple of
         * {@link BlockFile#BLOCK_BYTES}, as is the length of each chunk but the last. A chunk is valid during its call.
         *
         * @param mayUseCache false to read from the device, if possible, even what the page cache holds
         */
        default void scanRange(long start, long end, boolean mayUseCache, Consumer<ByteBuffer> chunks)
                throws IOException {
            ByteBuffer buffer = ByteBuffer.allocate((int) Math.min(16 * BlockFile.BLOCK_BYTES, end - start));
            for (long position = start; position < end; position += buffer.capacity()) {
                read(buffer.clear().limit((int) Math.min(buffer.capacity(), end - position)), position);
                chunks.accept(buffer.flip());
            }
        }

        /** Brings the whole file into the operating system's cache, if it has one. */
        default void preload() throws IOException {}
    }
}
