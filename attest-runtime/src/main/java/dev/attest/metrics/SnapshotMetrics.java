package dev.attest.metrics;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The metrics of snapshots. A task has gauges while this worker runs it with a snapshot store. */
final class SnapshotMetrics {
    private final class TaskGauges {
        private final List<Meter> meters;
        private volatile double ageSeconds;
        private volatile long changelogBytes;

        TaskGauges(int partition) {
            String task = Integer.toString(partition);
            meters = List.of(
                    Gauge.builder("attest.task.snapshot.age", () -> ageSeconds)
                            .baseUnit("seconds")
                            .tag("task", task)
                            .register(registry),
                    Gauge.builder("attest.task.changelog.size", () -> changelogBytes)
                            .baseUnit("bytes")
                            .tag("task", task)
                            .register(registry));
        }
    }

    private final MeterRegistry registry;
    private final Counter snapshotCount;
    private final Counter uploadedBytes;
    private final Counter failureCount;
    private final Counter publishedLoadCount;
    private final Counter failedLoadCount;
    private final Map<Integer, TaskGauges> tasks = new ConcurrentHashMap<>();

    SnapshotMetrics(MeterRegistry registry) {
        this.registry = registry;
        snapshotCount = registry.counter("attest.snapshots.taken");
        uploadedBytes =
                Counter.builder("attest.snapshot.uploaded").baseUnit("bytes").register(registry);
        failureCount = registry.counter("attest.snapshot.failures");
        publishedLoadCount = registry.counter("attest.snapshot.loads", "outcome", "published");
        failedLoadCount = registry.counter("attest.snapshot.loads", "outcome", "failed");
    }

    void recordSnapshot(long byteCount) {
        snapshotCount.increment();
        uploadedBytes.increment((double) byteCount);
    }

    void recordFailure() {
        failureCount.increment();
    }

    void recordLoad(boolean isPublished) {
        (isPublished ? publishedLoadCount : failedLoadCount).increment();
    }

    /** A task without a snapshot has an infinite age, so that one alert covers it. */
    void updateTask(int partition, long ageMs, long changelogBytes) {
        TaskGauges gauges = tasks.computeIfAbsent(partition, TaskGauges::new);
        gauges.ageSeconds = ageMs < 0 ? Double.POSITIVE_INFINITY : ageMs / 1000.0;
        gauges.changelogBytes = changelogBytes;
    }

    void removeTask(int partition) {
        TaskGauges gauges = tasks.remove(partition);
        if (gauges != null) {
            gauges.meters.forEach(registry::remove);
        }
    }
}
