package dev.attest.cli.recover;

import dev.attest.store.StateDirectories;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreException;
import dev.attest.store.StoreOptions;
import dev.attest.store.io.LocalFileSystem;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.ForkJoinPool;

/** Locks the application directory of a stopped worker. */
final class LockedDisk {
    private static final long MEMORY_BUDGET_BYTES = 256 << 20;

    private LockedDisk() {}

    /** Throws {@link StoreException} if a worker is using {@code path}. Background jobs run on daemon threads. */
    static StateDirectory openDirectory(Path path) {
        return StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forMemoryBudget(MEMORY_BUDGET_BYTES),
                ForkJoinPool.commonPool(),
                new SecureRandom());
    }
}
