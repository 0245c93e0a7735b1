package dev.attest.store.set;

import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.FileSystem;
import java.io.Closeable;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Holds the files of runs on the heap, and counts reads and written bytes. */
final class HeapFileSystem implements FileSystem {
    final Map<Path, ByteWriter> files = new HashMap<>();
    long readCount;
    long writtenBytes;

    @Override
    public WritableFile createFile(Path file) {
        ByteWriter content = new ByteWriter(0);
        files.put(file, content);
        return new WritableFile() {
            @Override
            public void append(ByteBuffer source) {
                byte[] bytes = new byte[source.remaining()];
                source.get(bytes);
                content.writeBytes(bytes, 0, bytes.length);
                writtenBytes += bytes.length;
            }

            @Override
            public void sync() {}

            @Override
            public void close() {}
        };
    }

    @Override
    public ReadableFile openFile(Path file) {
        ByteWriter content = files.get(file);
        return new ReadableFile() {
            @Override
            public long getLength() {
                return content.getLength();
            }

            @Override
            public void read(ByteBuffer target, long position) {
                readCount++;
                target.put(content.getArray(), (int) position, target.remaining());
            }

            @Override
            public void close() {}
        };
    }

    @Override
    public void delete(Path path) {
        files.remove(path);
    }

    @Override
    public void createDirectories(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public List<String> listDirectory(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void rename(Path source, Path target) {
        throw new UnsupportedOperationException();
    }

    @Override
    public void syncDirectory(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public long getFreeBytes(Path directory) {
        throw new UnsupportedOperationException();
    }

    @Override
    public Closeable tryLock(Path lockFile) {
        throw new UnsupportedOperationException();
    }
}
