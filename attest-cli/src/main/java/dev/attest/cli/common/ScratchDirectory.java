package dev.attest.cli.common;

import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.concurrent.ForkJoinPool;
import org.apache.kafka.common.utils.Utils;

/** A new directory below {@code java.io.tmpdir}, which closing deletes. */
public record ScratchDirectory(Path path) implements AutoCloseable {
    private static final long MEMORY_BUDGET_BYTES = 256 << 20;

    public static ScratchDirectory create() {
        try {
            return new ScratchDirectory(Files.createTempDirectory("attest-"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Opens any application directory for a command. Background jobs run on daemon threads. */
    public static StateDirectory lockDirectory(Path path) {
        return StateDirectories.open(
                new LocalFileSystem(),
                path,
                StoreOptions.forMemoryBudget(MEMORY_BUDGET_BYTES),
                ForkJoinPool.commonPool(),
                new SecureRandom());
    }

    @Override
    public void close() {
        try {
            Utils.delete(path.toFile());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
