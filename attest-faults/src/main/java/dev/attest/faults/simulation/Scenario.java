package dev.attest.faults.simulation;

import dev.attest.faults.simulation.workload.Workload;
import dev.attest.runtime.TransferSettings;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StoreOptions;
import dev.attest.testkit.simulation.Scheduler;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The configuration that a seed selects. Each seed enables only some faults, so that the rare ones are not always
 * masked by the frequent ones.
 *
 * @param maxThreadDelayMs the longest time for which a runnable thread waits for a processor
 * @param maxJobDelayMs the longest time for which a background job of the store waits
 * @param eventTimeRate the event time that passes per unit of virtual time
 * @param damage null for a run on an intact log
 */
record Scenario(
        int taskCount,
        int workerCount,
        int zoneCount,
        WorkerSettings settings,
        StoreOptions storeOptions,
        int maxRecordBytes,
        long maxLatencyMs,
        long maxMarkerDelayMs,
        long transactionTimeoutMs,
        long maxThreadDelayMs,
        long maxJobDelayMs,
        long maxInputGapMs,
        int maxBurstSize,
        long eventTimeRate,
        long faultPeriodMs,
        long meanFaultGapMs,
        long maxFaultDurationMs,
        List<Fault> faults,
        @Nullable DamageProfile damage) {
    static final int MAX_WORKER_COUNT = 6;

    static Scenario draw(Scheduler scheduler, int minTaskCount) {
        return draw(scheduler, null, minTaskCount);
    }

    /** Draws a scenario without damage that has exactly {@code taskCount} tasks, and no upgrade. */
    static Scenario drawAtLatestLevel(Scheduler scheduler, int taskCount) {
        return Stream.generate(() -> draw(scheduler, null, taskCount))
                .filter(drawn ->
                        drawn.taskCount() == taskCount && drawn.settings().maxFeatureLevel() == FeatureLevel.LATEST)
                .findFirst()
                .orElseThrow();
    }

    /** Draws a scenario with short delays and no faults of its own. */
    static Scenario drawForRegions(
            Scheduler scheduler, int taskCount, int workerCount, long maxFaultDurationMs, FeatureLevel maxLevel) {
        Scenario drawn = draw(scheduler, 1);
        WorkerSettings settings = drawn.settings();
        return new Scenario(
                taskCount,
                workerCount,
                0,
                new WorkerSettings(
                        settings.applicationId(),
                        "",
                        "",
                        settings.threadCount(),
                        Math.min(1, settings.standbyCount()),
                        settings.commitIntervalMs(),
                        settings.writeBufferBytes(),
                        200,
                        1_000,
                        10_000,
                        settings.truncationDelayMs(),
                        settings.logCheckIntervalMs(),
                        maxLevel),
                drawn.storeOptions(),
                1 << 20,
                Math.min(10, drawn.maxLatencyMs()),
                5,
                10_000,
                Math.min(2, drawn.maxThreadDelayMs()),
                Math.min(10, drawn.maxJobDelayMs()),
                300,
                30,
                1,
                Long.MAX_VALUE,
                700,
                maxFaultDurationMs,
                List.of(),
                null);
    }

    /** Returns this scenario with the upgrade of {@link #createSettings} at {@code timeMs}. */
    Scenario withUpgradeTime(long timeMs) {
        return new Scenario(
                taskCount,
                workerCount,
                zoneCount,
                settings,
                storeOptions,
                maxRecordBytes,
                maxLatencyMs,
                maxMarkerDelayMs,
                transactionTimeoutMs,
                maxThreadDelayMs,
                maxJobDelayMs,
                maxInputGapMs,
                maxBurstSize,
                eventTimeRate,
                3 * timeMs,
                meanFaultGapMs,
                maxFaultDurationMs,
                faults,
                damage);
    }

    /** A run with damage is short and small, so that a campaign covers many combinations. */
    static Scenario draw(Scheduler scheduler, @Nullable DamageProfile damage, int minTaskCount) {
        boolean isCheckpointed = damage != null && damage.isCheckpointed();
        SplittableRandom random = scheduler.getRandom();
        int workerCount = random.nextInt(1, damage == null ? 5 : 4);
        double faultProbability = damage != null && scheduler.drawChance(0.3) ? 0 : random.nextDouble(0.1, 0.9);
        List<Fault> faults = Stream.of(Fault.values())
                .filter(fault -> scheduler.drawChance(faultProbability) || fault == Fault.CRASH_AFTER_TRANSITION)
                .filter(fault -> isCheckpointed ? fault.keepsEvidence() : damage == null || fault.combinesWithDamage())
                .toList();
        return new Scenario(
                Math.max(minTaskCount, random.nextInt(1, damage != null ? 5 : scheduler.drawChance(0.05) ? 25 : 7)),
                workerCount,
                random.nextInt(3),
                drawSettings(scheduler, isCheckpointed ? workerCount - 1 : random.nextInt(3), damage),
                drawStoreOptions(scheduler),
                scheduler.drawElement(List.of(600, 2_000, 1 << 20)),
                scheduler.drawElement(List.of(0L, 2L, 10L, 30L)),
                scheduler.drawElement(List.of(0L, 5L, 50L, 400L)),
                scheduler.drawElement(List.of(2_000L, 10_000L)),
                scheduler.drawElement(List.of(0L, 2L, 20L)),
                scheduler.drawElement(List.of(0L, 10L, 300L)),
                scheduler.drawElement(List.of(100L, 300L, 1_000L)),
                scheduler.drawChance(0.03) ? 500 : 30,
                scheduler.drawElement(List.of(1L, 1L, 5L, 30L)),
                damage == null ? random.nextLong(5_000, 80_000) : random.nextLong(2_000, 10_000),
                scheduler.drawElement(List.of(100L, 300L, 600L, 1_500L)),
                scheduler.drawElement(List.of(300L, 3_000L, 15_000L)),
                faults,
                damage);
    }

    /** A run that begins at the minimum feature level is upgraded by the restarts after a third of its fault period. */
    WorkerSettings createSettings(String workerName, int machineIndex, long nowMs) {
        return new WorkerSettings(
                settings.applicationId(),
                workerName,
                zoneCount == 0 ? "" : "zone-" + machineIndex % (zoneCount + 1),
                settings.threadCount(),
                settings.standbyCount(),
                settings.commitIntervalMs(),
                settings.writeBufferBytes(),
                settings.heartbeatIntervalMs(),
                settings.failureTimeoutMs(),
                settings.progressTimeoutMs(),
                settings.truncationDelayMs(),
                settings.logCheckIntervalMs(),
                nowMs < faultPeriodMs / 3 ? settings.maxFeatureLevel() : FeatureLevel.LATEST);
    }

    /** With random faults, copies of any size are transferred, and slowly enough that faults interrupt them. */
    TransferSettings createTransferSettings() {
        return faults.isEmpty() ? TransferSettings.DEFAULT : new TransferSettings(20_000, 0);
    }

    private static WorkerSettings drawSettings(Scheduler scheduler, int standbyCount, @Nullable DamageProfile damage) {
        long heartbeatIntervalMs = scheduler.drawElement(List.of(100L, 200L));
        return new WorkerSettings(
                Workload.APPLICATION_ID,
                "",
                "",
                scheduler.getRandom().nextInt(1, 4),
                standbyCount,
                scheduler.drawElement(List.of(10L, 100L, 100L, 400L)),
                scheduler.drawElement(List.of(500L, 5_000L, 1L << 20)),
                heartbeatIntervalMs,
                // The shortest timeout is below the delays of many scenarios, and so causes wrong verdicts.
                scheduler.drawElement(List.of(90L, 300L, 300L, 1_000L)),
                scheduler.drawElement(List.of(3_000L, 10_000L)),
                scheduler.drawElement(List.of(0L, 500L, 5_000L, 3_600_000L)),
                scheduler.drawElement(List.of(1_000L, damage == null ? 30_000L : 8_000L)),
                // Only the latest level records the history that shows lost results, and the phases of a cut-over.
                damage != null && (!damage.keepsStateAndResults() || damage.awaitsCutover())
                        ? FeatureLevel.LATEST
                        : scheduler.drawElement(List.of(FeatureLevel.MINIMUM, FeatureLevel.LATEST)));
    }

    private static StoreOptions drawStoreOptions(Scheduler scheduler) {
        return new StoreOptions(
                scheduler.drawElement(List.of(32L << 10, 256L << 10, 4L << 20)),
                scheduler.drawElement(List.of(200L, 2_000L, 20_000L)),
                scheduler.drawElement(List.of(100L, 500L, 5_000L)),
                scheduler.drawElement(List.of(256L << 10, 64L << 20)),
                scheduler.getRandom().nextInt(1, 3),
                scheduler.drawElement(List.of(0L, 16L << 10)),
                scheduler.getRandom().nextInt(2, 5),
                scheduler.drawElement(List.of(1L, 512L, 10_000L)));
    }
}
