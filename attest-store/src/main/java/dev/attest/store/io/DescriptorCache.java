package dev.attest.store.io;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.LoggerFactory;

/**
 * Bounds the descriptors of files that are open for reading, because a worker with thousands of tasks has more files than
 * a process may open. Beyond the limit, the oldest idle descriptor is closed, and its file is opened again at its next
 * read. Thread-safe; the cache's lock is taken before a file's.
 */
final class DescriptorCache {
    private final int maxOpenCount;
    private final Set<CachedFile> openFiles = new LinkedHashSet<>();

    DescriptorCache(int maxOpenCount) {
        this.maxOpenCount = maxOpenCount;
    }

    FileSystem.ReadableFile openFile(Path path) throws IOException {
        CachedFile file = new CachedFile(path);
        file.acquireDescriptor();
        file.releaseDescriptor();
        return file;
    }

    synchronized int getOpenCount() {
        return openFiles.size();
    }

    private synchronized void addFile(CachedFile file) {
        openFiles.add(file);
        for (Iterator<CachedFile> files = openFiles.iterator(); openFiles.size() > maxOpenCount && files.hasNext(); ) {
            if (files.next().closeIfIdle()) {
                files.remove();
            }
        }
    }

    private synchronized void removeFile(CachedFile file) {
        openFiles.remove(file);
    }

    private final class CachedFile implements FileSystem.ReadableFile {
        private final Path path;
        private @Nullable LocalFile descriptor;
        private int userCount;
        private boolean isClosed;

        CachedFile(Path path) {
            this.path = path;
        }

        @Override
        public long getLength() throws IOException {
            LocalFile file = acquireDescriptor();
            try {
                return file.getLength();
            } finally {
                releaseDescriptor();
            }
        }

        @Override
        public void read(ByteBuffer target, long position) throws IOException {
            LocalFile file = acquireDescriptor();
            try {
                file.read(target, position);
            } finally {
                releaseDescriptor();
            }
        }

        @Override
        public void scanRange(long start, long end, boolean mayUseCache, Consumer<ByteBuffer> chunks)
                throws IOException {
            SequentialReads.scanRange(path, this, start, end, mayUseCache, chunks);
        }

        @Override
        public void preload() throws IOException {
            SequentialReads.preload(path, this);
        }

        @Override
        public void close() {
            synchronized (this) {
                isClosed = true;
                closeDescriptor();
            }
            removeFile(this);
        }

        LocalFile acquireDescriptor() throws IOException {
            LocalFile opened;
            synchronized (this) {
                if (isClosed) {
                    throw new ClosedChannelException();
                }
                if (descriptor != null) {
                    userCount++;
                    return descriptor;
                }
                opened = new LocalFile(path, StandardOpenOption.READ);
                descriptor = opened;
                userCount++;
            }
            addFile(this);
            return opened;
        }

        synchronized void releaseDescriptor() {
            userCount--;
        }

        synchronized boolean closeIfIdle() {
            if (userCount == 0) {
                closeDescriptor();
            }
            return descriptor == null;
        }

        private void closeDescriptor() {
            try {
                if (descriptor != null) {
                    descriptor.close();
                }
            } catch (IOException e) {
                LoggerFactory.getLogger(DescriptorCache.class).warn("Cannot close {}", path, e);
            }
            descriptor = null;
        }
    }
}
