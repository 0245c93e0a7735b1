package dev.attest.store.engine;

import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.error.StoreException;
import dev.attest.store.io.FileSystem;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Executor;
import java.util.random.RandomGenerator;

/** Opens state directories. */
public final class StateDirectories {
    private StateDirectories() {}

    /**
     * Creates and locks {@code applicationDirectory}. {@code random} is used only during this call.
     *
     * @param background runs checkpoints and merges, at once or later, on any thread
     * @throws StoreException if another process holds the lock, or on an I/O error
     */
    public static StateDirectory open(
            FileSystem fileSystem,
            Path applicationDirectory,
            StoreOptions options,
            Executor background,
            RandomGenerator random) {
        return new LockedStateDirectory(fileSystem, applicationDirectory, options, background, random);
    }

    /**
     * Reads one block of an open, local {@code applicationDirectory} from its device, so that the caller can time that.
     *
     * @throws StoreException on an I/O error
     */
    public static void readUncachedBlock(Path applicationDirectory) {
        try {
            LocalFileSystem.readUncachedBlock(applicationDirectory.resolve(LockedStateDirectory.ID_FILE_NAME));
        } catch (IOException e) {
            throw new StoreException("cannot read state directory " + applicationDirectory + ": " + e, e);
        }
    }
}
