package dev.attest.objectstore;

import dev.attest.store.io.FileSystem;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.InputStream;
import java.net.URI;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.file.FileVisitResult;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.SimpleFileVisitor;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;

/** Keeps each object in a file that only its owner can read. An interrupted upload leaves an object whose key extends its own. */
final class DirectoryStore implements ObjectStore {
    static final String SCHEME = "file";

    private static final int BUFFER_BYTES = 64 << 10;

    /** Limits dirty pages, behind which the syncs of checkpoints on the same disk would wait. */
    private static final int SYNC_INTERVAL_BYTES = 256 * BUFFER_BYTES;

    static final class Provider implements ObjectStoreProvider {
        @Override
        public String getScheme() {
            return SCHEME;
        }

        @Override
        public void checkUri(URI uri) {
            if (uri.isOpaque() || uri.getRawAuthority() != null) {
                throw new IllegalArgumentException(uri + " has no absolute path; expected file:///directory");
            }
        }

        @Override
        public ObjectStore openStore(URI uri) {
            return new DirectoryStore(Path.of(uri));
        }
    }

    private final FileSystem fileSystem = new LocalFileSystem();
    private final Path root;

    private DirectoryStore(Path root) {
        this.root = root;
    }

    @Override
    public void putObject(String key, ObjectContent content) throws IOException {
        Path file = resolveKey(key);
        Path directory = Objects.requireNonNull(file.getParent());
        createDirectory(directory);
        Path temporary = resolveKey(key + "." + UUID.randomUUID() + ".tmp");
        try {
            writeFile(temporary, content);
            fileSystem.rename(temporary, file);
        } finally {
            fileSystem.delete(temporary);
        }
        fileSystem.syncDirectory(directory);
    }

    private synchronized void createDirectory(Path directory) throws IOException {
        Path parent = directory.getParent();
        if (parent != null && !Files.isDirectory(directory)) {
            createDirectory(parent);
            fileSystem.createDirectories(directory);
            fileSystem.syncDirectory(parent);
        }
    }

    private void writeFile(Path file, ObjectContent content) throws IOException {
        byte[] buffer = new byte[BUFFER_BYTES];
        try (InputStream input = content.openRange(0, content.getLength());
                FileSystem.WritableFile output = fileSystem.createFile(file)) {
            long position = 0;
            for (int count; (count = input.readNBytes(buffer, 0, buffer.length)) > 0; ) {
                output.append(ByteBuffer.wrap(buffer, 0, count));
                position += count;
                if (position % SYNC_INTERVAL_BYTES == 0) {
                    output.sync();
                }
            }
            output.sync();
        }
    }

    @Override
    public InputStream openObject(String key, long position, long length) throws IOException {
        try {
            return Channels.newInputStream(Files.newByteChannel(resolveKey(key)).position(position));
        } catch (NoSuchFileException e) {
            throw new MissingObjectException(resolveKey(key).toString());
        }
    }

    @Override
    public SortedMap<String, Long> listObjects(String prefix) throws IOException {
        SortedMap<String, Long> lengths = new TreeMap<>();
        // The dot makes the walk follow a symbolic link at its start.
        Files.walkFileTree(resolveKey(prefix).resolve("."), new SimpleFileVisitor<>() {
            @Override
            public FileVisitResult visitFile(Path file, BasicFileAttributes attributes) {
                lengths.put(root.relativize(file.normalize()).toString(), attributes.size());
                return FileVisitResult.CONTINUE;
            }

            @Override
            public FileVisitResult visitFileFailed(Path file, IOException failure) throws IOException {
                if (failure instanceof NoSuchFileException) {
                    return FileVisitResult.CONTINUE;
                }
                throw failure;
            }
        });
        return lengths;
    }

    @Override
    public void deleteObject(String key) throws IOException {
        fileSystem.delete(resolveKey(key));
    }

    private Path resolveKey(String key) throws IOException {
        Path path = root.resolve(key).normalize();
        if (!path.startsWith(root)) {
            throw new IOException("the key " + key + " is outside " + root);
        }
        return path;
    }
}
