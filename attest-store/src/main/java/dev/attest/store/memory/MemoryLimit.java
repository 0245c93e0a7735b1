package dev.attest.store.memory;

import com.sun.management.OperatingSystemMXBean;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * The memory that filters and indexes can take: what the container or machine has beyond the heap, as far as the other
 * processes of the machine leave it. Thread-safe.
 */
public final class MemoryLimit implements LongSupplier {
    /** Classes, compiled code, stacks and network buffers. */
    private static final long JVM_OVERHEAD_BYTES = 192 << 20;

    /** What a worker takes even if the other processes leave less. */
    private static final long MIN_SHARED_BYTES = 256 << 20;

    private static final int PAGE_CACHE_DIVISOR = 16;
    private static final int MACHINE_RESERVE_DIVISOR = 8;
    private static final long UPDATE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

    private long processLimitBytes;
    private long updatedNanos;
    private long limitBytes;

    /** Returns the container's memory limit, or else the size of the machine's memory. */
    public static long readProcessLimitBytes() {
        return ((OperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean()).getTotalMemorySize();
    }

    /** Returns the part of {@code byteCount} that this JVM can allocate outside the heap. */
    public static long clampToCapacity(long byteCount) {
        return Math.min(byteCount, PageAllocator.getCapacityBytes());
    }

    @Override
    public synchronized long getAsLong() {
        long nowNanos = System.nanoTime();
        if (processLimitBytes == 0) {
            processLimitBytes = readProcessLimitBytes();
        } else if (nowNanos - updatedNanos < UPDATE_INTERVAL_NANOS) {
            return limitBytes;
        }
        updatedNanos = nowNanos;
        limitBytes = computeLimitBytes(
                processLimitBytes,
                Runtime.getRuntime().maxMemory(),
                PageAllocator.getResidentBytes(),
                readMemoryInfo());
        return limitBytes;
    }

    /**
     * Computes the limit. Other processes never push it below {@code residentBytes}, which this process keeps anyway.
     *
     * @param memoryInfo the lines of {@code /proc/meminfo}, if it exists
     */
    static long computeLimitBytes(long processLimitBytes, long heapBytes, long residentBytes, List<String> memoryInfo) {
        long pageCacheBytes = processLimitBytes / PAGE_CACHE_DIVISOR;
        long ownBytes = Math.max(pageCacheBytes, processLimitBytes - pageCacheBytes - heapBytes - JVM_OVERHEAD_BYTES);
        long availableBytes = findBytes(memoryInfo, "MemAvailable:");
        if (availableBytes < 0) {
            return Math.min(ownBytes, processLimitBytes / 4);
        }
        long reserveBytes = findBytes(memoryInfo, "MemTotal:") / MACHINE_RESERVE_DIVISOR;
        long sharedBytes = residentBytes + Math.max(0, availableBytes - reserveBytes);
        return Math.min(ownBytes, Math.max(MIN_SHARED_BYTES, sharedBytes));
    }

    private static long findBytes(List<String> memoryInfo, String label) {
        for (String line : memoryInfo) {
            if (line.startsWith(label)) {
                return Long.parseLong(
                                line.substring(label.length()).replace("kB", "").strip())
                        << 10;
            }
        }
        return -1;
    }

    private static List<String> readMemoryInfo() {
        try {
            return Files.readAllLines(Path.of("/proc/meminfo"));
        } catch (IOException e) {
            return List.of();
        }
    }
}
