package dev.attest.bench.testbed;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;

/** Delays the reads of a worker's state directory, through a preloaded library. It needs a C compiler. */
final class ReadDelay {
    private final Path library;

    /** Compiles the library into {@code directory}. */
    ReadDelay(Path directory) throws IOException {
        Path source = directory.resolve("read_delay.c");
        library = directory.resolve("read_delay.so");
        try (InputStream text = Objects.requireNonNull(ReadDelay.class.getResourceAsStream("read_delay.c"))) {
            Files.copy(text, source, StandardCopyOption.REPLACE_EXISTING);
        }
        Host.runCommand("cc", "-shared", "-fPIC", "-O2", "-o", library.toString(), source.toString(), "-ldl");
        if (!Files.exists(library)) {
            throw new IllegalStateException("cc did not compile " + source);
        }
    }

    /** Returns the environment of a process on {@code stateDirectory}, whose reads have no delay at first. */
    Map<String, String> createEnvironment(Path stateDirectory) {
        setDelay(stateDirectory, Duration.ZERO);
        return Map.of(
                "LD_PRELOAD", library.toString(),
                "READ_DELAY_DIRECTORY", stateDirectory + "/",
                "READ_DELAY_FILE", getDelayFile(stateDirectory).toString());
    }

    void setDelay(Path stateDirectory, Duration delay) {
        byte[] value = ByteBuffer.allocate(Integer.BYTES)
                .order(ByteOrder.nativeOrder())
                .putInt(Math.toIntExact(delay.toNanos() / 1_000))
                .array();
        try {
            // A truncation would invalidate the worker's mapping of the file.
            Files.write(getDelayFile(stateDirectory), value, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Path getDelayFile(Path stateDirectory) {
        return stateDirectory.resolveSibling(stateDirectory.getFileName() + ".read-delay");
    }
}
