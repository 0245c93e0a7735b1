package dev.attest.bench.store;

import com.sun.management.OperatingSystemMXBean;
import java.lang.management.ManagementFactory;

/** Measures wall time, and the CPU time of all threads of the process. */
final class Stopwatch {
    private static final OperatingSystemMXBean SYSTEM =
            ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class);

    private final long startNanos = System.nanoTime();
    private final long startCpuNanos = SYSTEM.getProcessCpuTime();

    long getElapsedMs() {
        return (System.nanoTime() - startNanos) / 1_000_000;
    }

    String formatCost(long eventCount) {
        return "events=%d wall_ns=%d cpu_ns=%d"
                .formatted(
                        eventCount,
                        (System.nanoTime() - startNanos) / eventCount,
                        (SYSTEM.getProcessCpuTime() - startCpuNanos) / eventCount);
    }
}
