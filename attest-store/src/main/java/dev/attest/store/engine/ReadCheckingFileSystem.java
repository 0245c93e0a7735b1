package dev.attest.store.engine;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.FileSystem;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells a bad sector from a failing disk. A read throws {@link CorruptionException} once its file has failed after
 * each of several opens, while another file of the disk was readable.
 */
final class ReadCheckingFileSystem implements FileSystem {
    /** A failed store reopens with a backoff, so these span several seconds. */
    private static final int MAX_FAILED_OPEN_COUNT = 4;

    private static final int REPETITIONS_PER_OPEN = 2;

    private interface Read {
        void run() throws IOException;
    }

    private final FileSystem delegate;
    private final Path probePath;
    private final Map<Path, Integer> failedOpenCounts = new ConcurrentHashMap<>();

    /** {@code probePath} is a small file on the same disk. */
    ReadCheckingFileSystem(FileSystem delegate, Path probePath) {
        this.delegate = delegate;
        this.probePath = probePath;
    }

    @Override
    public ReadableFile openFile(Path file) throws IOException {
        return new CheckedFile(file, delegate.openFile(file));
    }

    @Override
    public void rename(Path source, Path target) throws IOException {
        delegate.rename(source, target);
        failedOpenCounts.remove(target);
    }

    @Override
    public void delete(Path path) throws IOException {
        delegate.delete(path);
        failedOpenCounts.remove(path);
    }

    @Override
    public void createDirectories(Path directory) throws IOException {
        delegate.createDirectories(directory);
    }

    @Override
    public List<String> listDirectory(Path directory) throws IOException {
        return delegate.listDirectory(directory);
    }

    @Override
    public WritableFile createFile(Path file) throws IOException {
        return delegate.createFile(file);
    }

    @Override
    public void syncDirectory(Path directory) throws IOException {
        delegate.syncDirectory(directory);
    }

    @Override
    public long getFreeBytes(Path directory) {
        return delegate.getFreeBytes(directory);
    }

    @Override
    public @Nullable Closeable tryLock(Path lockFile) throws IOException {
        return delegate.tryLock(lockFile);
    }

    @Override
    public void runReads(int readCount, IntConsumer read) {
        delegate.runReads(readCount, read);
    }

    @Override
    public @Nullable Executor findLookupExecutor() {
        return delegate.findLookupExecutor();
    }

    @Override
    public void yieldToReads() {
        delegate.yieldToReads();
    }

    @Override
    public void pauseReader() {
        delegate.pauseReader();
    }

    private void readProbeFile() throws IOException {
        try (ReadableFile file = delegate.openFile(probePath)) {
            file.scanRange(0, file.getLength(), /* mayUseCache= */ false, chunk -> {});
        }
    }

    private static boolean tryRead(Read read) {
        try {
            read.run();
            return true;
        } catch (IOException e) {
            return false;
        }
    }

    private final class CheckedFile implements ReadableFile {
        private final Path path;
        private final ReadableFile file;
        private final AtomicBoolean hasFailed = new AtomicBoolean();

        CheckedFile(Path path, ReadableFile file) {
            this.path = path;
            this.file = file;
        }

        @Override
        public long getLength() throws IOException {
            return file.getLength();
        }

        @Override
        public void read(ByteBuffer target, long position) throws IOException {
            int byteCount = target.remaining();
            try {
                file.read(target, position);
            } catch (IOException e) {
                throw recordFailure(e, () -> file.read(ByteBuffer.allocate(byteCount), position));
            }
        }

        @Override
        public void scanRange(long start, long end, boolean mayUseCache, Consumer<ByteBuffer> chunks)
                throws IOException {
            try {
                file.scanRange(start, end, mayUseCache, chunks);
            } catch (IOException e) {
                throw recordFailure(e, () -> file.scanRange(start, end, mayUseCache, chunk -> {}));
            }
        }

        @Override
        public void preload() throws IOException {
            try {
                file.preload();
            } catch (IOException e) {
                throw recordFailure(e, file::preload);
            }
        }

        @Override
        public void close() throws IOException {
            file.close();
        }

        /** Returns {@code failure}, or throws if the file counts as damaged. */
        private IOException recordFailure(IOException failure, Read repetition) {
            // A FileSystemException comes from opening a descriptor: a permission or a limit, and not the content.
            if (failure instanceof EOFException
                    || failure instanceof ClosedChannelException
                    || failure instanceof FileSystemException) {
                return failure;
            }
            if (!hasFailed.getAndSet(true)) {
                if (isFailureConfinedToFile(repetition)) {
                    failedOpenCounts.merge(path, 1, Integer::sum);
                } else {
                    failedOpenCounts.remove(path);
                }
            }
            if (failedOpenCounts.getOrDefault(path, 0) >= MAX_FAILED_OPEN_COUNT) {
                throw new CorruptionException(
                        path + " stays unreadable after " + MAX_FAILED_OPEN_COUNT + " opens: " + failure);
            }
            return failure;
        }

        private boolean isFailureConfinedToFile(Read repetition) {
            for (int count = 0; count < REPETITIONS_PER_OPEN; count++) {
                if (!tryRead(ReadCheckingFileSystem.this::readProbeFile) || tryRead(repetition)) {
                    return false;
                }
            }
            return true;
        }
    }
}
