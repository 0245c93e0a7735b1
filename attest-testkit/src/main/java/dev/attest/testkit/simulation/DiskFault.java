package dev.attest.testkit.simulation;

import java.io.IOException;
import java.nio.file.Path;

/** Runs before each operation of a {@link SimulatedFileSystem}, and fails it by throwing. */
@FunctionalInterface
public interface DiskFault {
    DiskFault NONE = (operation, path) -> {};

    /** The operations that can fail. */
    enum Operation {
        CREATE_DIRECTORY,
        LIST,
        CREATE,
        OPEN,
        READ,
        APPEND,
        SYNC,
        RENAME,
        DELETE,
        SYNC_DIRECTORY,
        LOCK
    }

    /** A failed append still writes a random prefix. Other failed operations have no effect. */
    void inject(Operation operation, Path path) throws IOException;
}
