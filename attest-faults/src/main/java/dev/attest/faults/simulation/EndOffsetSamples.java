package dev.attest.faults.simulation;

import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** The recent end offsets of all logs, so that several can lose what was written since the same instant. */
final class EndOffsetSamples {
    private static final long INTERVAL_MS = 100;
    private static final long RETENTION_MS = 60_000;

    private record Sample(Map<SimulatedPartition, Long> endOffsets, long transactionLogOffset, long offsetLogOffset) {}

    private final Scheduler scheduler;
    private final SimulatedCluster cluster;
    private final NavigableMap<Long, Sample> samples = new TreeMap<>();

    EndOffsetSamples(Scheduler scheduler, SimulatedCluster cluster) {
        this.scheduler = scheduler;
        this.cluster = cluster;
        takeSample();
    }

    long drawTimeMs() {
        return scheduler.getMonotonicMs() - INTERVAL_MS * scheduler.drawLogUniform(RETENTION_MS / INTERVAL_MS);
    }

    long findEndOffset(SimulatedPartition partition, long timeMs) {
        return findSample(timeMs).endOffsets().getOrDefault(partition, 0L);
    }

    long findTransactionLogOffset(long timeMs) {
        return findSample(timeMs).transactionLogOffset();
    }

    long findOffsetLogOffset(long timeMs) {
        return findSample(timeMs).offsetLogOffset();
    }

    private Sample findSample(long timeMs) {
        return Objects.requireNonNullElse(samples.floorEntry(timeMs), samples.firstEntry())
                .getValue();
    }

    private void takeSample() {
        Map<SimulatedPartition, Long> endOffsets = new HashMap<>();
        cluster.listPartitions()
                .forEach(partition ->
                        endOffsets.put(partition, partition.getOffsets().end()));
        samples.put(
                scheduler.getMonotonicMs(),
                new Sample(
                        endOffsets,
                        cluster.getTransactionLog().getEndOffset(),
                        cluster.getOffsetLog().getEndOffset()));
        samples.headMap(scheduler.getMonotonicMs() - RETENTION_MS).clear();
        scheduler.schedule(INTERVAL_MS, this::takeSample);
    }
}
