package dev.attest.store.engine;

import dev.attest.store.error.CorruptionException;
import dev.attest.store.io.FileSystem;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/** Files that are read and replaced whole. */
final class SmallFiles {
    static final String TEMPORARY_SUFFIX = ".tmp";
    private static final int MAX_BYTES = 16 << 20;

    private SmallFiles() {}

    /** Returns null if {@code path} does not exist. */
    static byte @Nullable [] readFile(FileSystem fileSystem, Path path) throws IOException {
        try (FileSystem.ReadableFile file = fileSystem.openFile(path)) {
            long length = file.getLength();
            if (length > MAX_BYTES) {
                throw new CorruptionException(path + " has " + length + " bytes, above the limit of " + MAX_BYTES);
            }
            byte[] bytes = new byte[(int) length];
            file.read(ByteBuffer.wrap(bytes), 0);
            return bytes;
        } catch (NoSuchFileException e) {
            return null;
        }
    }

    /** Replaces a file atomically and durably. After a failure it has the old or the new content. */
    static void replaceFile(FileSystem fileSystem, Path directory, String name, byte[] content) throws IOException {
        Path temporary = directory.resolve(name + TEMPORARY_SUFFIX);
        fileSystem.delete(temporary);
        try (FileSystem.WritableFile file = fileSystem.createFile(temporary)) {
            file.append(ByteBuffer.wrap(content));
            file.sync();
        }
        fileSystem.rename(temporary, directory.resolve(name));
        fileSystem.syncDirectory(directory);
    }
}
