package dev.attest.store.io;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.AsynchronousFileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.AbstractExecutorService;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * An open file. An interrupt closes a {@code FileChannel} for all its threads, so this is an asynchronous channel whose
 * operations run on the calling thread.
 */
final class LocalFile implements FileSystem.ReadableFile, FileSystem.WritableFile {
    private static final ExecutorService CALLING_THREAD = new CallingThreadExecutor();

    private final AsynchronousFileChannel channel;
    private long appendPosition;

    LocalFile(Path path, OpenOption... options) throws IOException {
        channel = AsynchronousFileChannel.open(
                path, Set.of(options), CALLING_THREAD, OwnerOnlyAccess.getFileAttributes(path));
    }

    @Override
    public long getLength() throws IOException {
        return channel.size();
    }

    @Override
    public void read(ByteBuffer target, long position) throws IOException {
        while (target.hasRemaining()) {
            int byteCount = readOnce(target, position);
            if (byteCount < 0) {
                throw new EOFException("end of file at position " + position);
            }
            position += byteCount;
        }
    }

    /** Returns the number of bytes that one system call has read, or -1 at the end of the file. */
    int readOnce(ByteBuffer target, long position) throws IOException {
        return getResult(channel.read(target, position));
    }

    @Override
    public void append(ByteBuffer source) throws IOException {
        while (source.hasRemaining()) {
            appendPosition += getResult(channel.write(source, appendPosition));
        }
    }

    @Override
    public void sync() throws IOException {
        channel.force(true);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }

    boolean tryLock() throws IOException {
        return channel.tryLock() != null;
    }

    private static int getResult(Future<Integer> completed) throws IOException {
        try {
            return completed.get();
        } catch (ExecutionException e) {
            throw e.getCause() instanceof IOException cause ? cause : new IOException(e);
        } catch (InterruptedException e) {
            throw new IllegalStateException("a completed operation waited", e);
        }
    }

    private static final class CallingThreadExecutor extends AbstractExecutorService {
        @Override
        public void execute(Runnable command) {
            command.run();
        }

        @Override
        public void shutdown() {}

        @Override
        public List<Runnable> shutdownNow() {
            return List.of();
        }

        @Override
        public boolean isShutdown() {
            return false;
        }

        @Override
        public boolean isTerminated() {
            return false;
        }

        @Override
        public boolean awaitTermination(long timeout, TimeUnit unit) {
            return false;
        }
    }
}
