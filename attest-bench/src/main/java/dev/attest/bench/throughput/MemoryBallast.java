package dev.attest.bench.throughput;

import dev.attest.harness.cluster.ChildProcess;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A process that holds all of the machine's available memory except a given amount. The machine must have no swap. */
public final class MemoryBallast implements AutoCloseable {
    private static final int BUFFER_BYTES = 16 << 20;
    private static final List<ByteBuffer> BUFFERS = new ArrayList<>();

    private final Process process;

    /** Returns once {@code availableBytes} are left for new processes and the page cache together. */
    MemoryBallast(long availableBytes) {
        if (readMemoryBytes("SwapTotal") > 0) {
            throw new IllegalArgumentException("--available-megabytes needs a machine without swap");
        }
        try {
            process = new ProcessBuilder(
                            ChildProcess.getJavaExecutable(),
                            "-Xmx64m",
                            "-XX:MaxDirectMemorySize=" + readMemoryBytes("MemTotal"),
                            "-cp",
                            System.getProperty("java.class.path"),
                            MemoryBallast.class.getName(),
                            Long.toString(availableBytes))
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            if (process.getInputStream().read() < 0) {
                throw new IllegalStateException("the memory ballast exited before it had allocated its memory");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Allocates until {@code arguments[0]} bytes are available, prints a line, and exits at the end of its input. */
    public static void main(String[] arguments) throws IOException {
        // If memory runs out, the kernel kills this process and no other.
        Files.writeString(Path.of("/proc/self/oom_score_adj"), "1000");
        // The kernel can reclaim pages that hold only zeros.
        byte[] content = new byte[BUFFER_BYTES];
        Arrays.fill(content, (byte) 1);
        while (readAvailableBytes() > Long.parseLong(arguments[0])) {
            BUFFERS.add(ByteBuffer.allocateDirect(BUFFER_BYTES).put(content));
        }
        System.out.println(BUFFERS.size());
        System.in.readAllBytes();
    }

    /** MemAvailable is only an estimate, which can be several hundred MB too low. */
    private static long readAvailableBytes() {
        long byteCount = readMemoryBytes("MemTotal");
        for (String fieldName : List.of("AnonPages", "Shmem", "SUnreclaim", "PageTables")) {
            byteCount -= readMemoryBytes(fieldName);
        }
        return byteCount;
    }

    /** Returns a field of /proc/meminfo. */
    static long readMemoryBytes(String fieldName) {
        try {
            return Files.readAllLines(Path.of("/proc/meminfo")).stream()
                    .filter(line -> line.startsWith(fieldName + ":"))
                    .mapToLong(line -> 1024 * Long.parseLong(line.replaceAll("\\D", "")))
                    .findFirst()
                    .orElseThrow();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws if the process has not held its memory until now. */
    @Override
    public void close() {
        if (!process.isAlive()) {
            throw new IllegalStateException(
                    "the memory ballast exited with code " + process.exitValue() + "; raise --available-megabytes");
        }
        process.destroyForcibly().onExit().join();
    }
}
