package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Workers stop one after another, faster than they return with their disks. Run it with {@code -Dattest.roll.workers=160}
 * for 2,048 tasks.
 */
class FastRollingRestartTest {
    private static final long STOP_INTERVAL_MS = 1_500;
    private static final long START_DURATION_MS = 5_000;
    private static final long SAMPLE_INTERVAL_MS = 50;
    private static final int ZONE_COUNT = 10;
    private static final int WORKER_COUNT = Integer.getInteger("attest.roll.workers", 20);
    private static final int SEED = Integer.getInteger("attest.roll.seed", 1);

    private final Random random = new Random(SEED);
    private final LongSummaryStatistics stopDurationsMs = new LongSummaryStatistics();
    private ModelApplication application;
    private long longestStallMs;
    private long maxTaskCount;

    @Test
    void gracefulStopsBuildNoMoreCopiesThanKills() {
        assertThat(countNewCopies(worker -> worker.isLeaving = true))
                .as("new copies after graceful stops")
                .isLessThanOrEqualTo(countNewCopies(ModelWorker::kill));
    }

    private int countNewCopies(Consumer<ModelWorker> stop) {
        application = ModelApplication.start(1, 128, 10, 1);
        application.waitUntil(application::hasAllStandbys);
        application.resetCounters();
        for (ModelWorker worker : application.listLiveWorkers()) {
            stop.accept(worker);
            restartAfterExit(worker, () -> START_DURATION_MS);
            application.scheduler.runFor(STOP_INTERVAL_MS);
        }
        application.scheduler.runFor(60_000);
        application.waitUntilRunning();
        return application.restoreCount;
    }

    /** Without zones, the workers that stop together share tasks. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void rollThatIsFasterThanARestartBuildsNoCopyAndStallsNoTask(boolean hasZones) {
        List<ModelWorker> workers = startWorkers(hasZones);
        long steadyTaskCount = application.getMaxTaskCount();

        for (int index = 0; index < WORKER_COUNT; index++) {
            ModelWorker worker = workers.get(index);
            long signalMs = 10_000L * (index % ZONE_COUNT) + random.nextInt(300);
            application.scheduler.schedule(signalMs, () -> {
                worker.isLeaving = true;
                restartAfterExit(worker, () -> 10_000 + random.nextInt(6_000));
            });
        }
        runUntilExit(workers);
        application.scheduler.runFor(30_000);

        assertThat(application.restoreCount).as("new copies").isZero();
        assertThat(application.handoverTimeoutCount + application.fenceCount).isZero();
        assertThat(longestStallMs).isLessThanOrEqualTo(2 * application.acquisitionMs);
        assertThat(maxTaskCount).isLessThan(2 * steadyTaskCount);
        assertThat(application.getMaxTaskCount()).isEqualTo(steadyTaskCount);
    }

    /** Only the first stops wait for a disk that does not return. */
    @ParameterizedTest
    @ValueSource(ints = {0, 2_000})
    void scaleDownWaitsOnceForARestart(int stopIntervalMs) {
        List<ModelWorker> workers = startWorkers(/* hasZones= */ true);
        Collections.shuffle(workers, random);
        List<ModelWorker> removed = workers.subList(0, WORKER_COUNT / 2);

        for (int index = 0; index < removed.size(); index++) {
            ModelWorker worker = removed.get(index);
            application.scheduler.schedule((long) index * stopIntervalMs, () -> {
                worker.isLeaving = true;
                restartAfterExit(worker, () -> Integer.MAX_VALUE);
            });
        }
        runUntilExit(removed);

        assertThat(stopDurationsMs.getMax()).isLessThan(20_000 + 3 * ModelWorker.REBUILD_MS);
        assertThat(application.handoverTimeoutCount + application.ownerRebuildCount)
                .isZero();
        assertThat(longestStallMs).isLessThanOrEqualTo(2 * application.acquisitionMs);
        application.waitUntil(application::hasAllStandbys);
    }

    /** Without the peer network, the coordinator selects the next owner. */
    @Test
    void stoppingStandbyTakesOverFromAKilledOwner() {
        application = ModelApplication.start(SEED, 48, 4, 1);
        application.waitUntil(application::hasAllStandbys);
        List<ModelWorker> workers = application.listLiveWorkers();
        ModelWorker waiting = workers.get(1);
        ModelWorker victim = workers.get(2);
        workers.get(0).isLeaving = true;
        application.waitUntil(() -> !workers.get(0).isAlive());
        waiting.isLeaving = true;
        application.scheduler.runFor(2_000);
        List<Integer> partitions = application.listTasks(victim).stream()
                .filter(waiting::isStandby)
                .toList();
        assertThat(partitions).isNotEmpty();

        victim.kill();

        assertThat(application.waitUntil(() -> partitions.stream().allMatch(waiting::isRunning)))
                .isLessThan(ModelWorker.REBUILD_MS);
    }

    private List<ModelWorker> startWorkers(boolean hasZones) {
        application = new ModelApplication(SEED, 2048 * WORKER_COUNT / 160, 1);
        application.acquisitionMs = 200;
        List<ModelWorker> workers = new ArrayList<>();
        for (int index = 0; index < WORKER_COUNT; index++) {
            workers.add(application.startWorkerInZone(hasZones ? "zone" + index % ZONE_COUNT : ""));
        }
        Arrays.setAll(application.rates, partition -> random.nextInt(20) == 0 ? 1_000 : 150);
        application.waitUntilRunning();
        application.scheduler.runFor(40_000);
        application.copyBytes = 140 << 20;
        application.scheduler.runFor(3_000);
        assertThat(application.hasAllStandbys()).isTrue();
        application.resetCounters();
        return workers;
    }

    private void runUntilExit(List<ModelWorker> workers) {
        long[] stallsMs = new long[application.taskCount];
        for (long elapsedMs = 0; workers.stream().anyMatch(ModelWorker::isAlive); elapsedMs += SAMPLE_INTERVAL_MS) {
            assertThat(elapsedMs).as("virtual time until the last exit").isLessThan(600_000);
            application.scheduler.runFor(SAMPLE_INTERVAL_MS);
            IntStream.range(0, stallsMs.length).forEach(partition -> {
                stallsMs[partition] = application.getOwner(partition).isRunning(partition)
                        ? 0
                        : stallsMs[partition] + SAMPLE_INTERVAL_MS;
                longestStallMs = Math.max(longestStallMs, stallsMs[partition]);
            });
            maxTaskCount = Math.max(maxTaskCount, application.getMaxTaskCount());
        }
        application.scheduler.runFor(100);
        System.out.printf(
                "%d new copies, %d owner changes, at most %d tasks, longest stall %d ms, stops of %.0f ms, at most %d%n",
                application.restoreCount,
                application.ownerChangeCount,
                maxTaskCount,
                longestStallMs,
                stopDurationsMs.getAverage(),
                stopDurationsMs.getMax());
    }

    private void restartAfterExit(ModelWorker worker, LongSupplier startDurationMs) {
        restartAfterExit(worker, startDurationMs, application.scheduler.getMonotonicMs());
    }

    private void restartAfterExit(ModelWorker worker, LongSupplier startDurationMs, long signalMs) {
        if (worker.isAlive()) {
            application.scheduler.schedule(100, () -> restartAfterExit(worker, startDurationMs, signalMs));
        } else {
            stopDurationsMs.accept(application.scheduler.getMonotonicMs() - signalMs);
            application.scheduler.schedule(startDurationMs.getAsLong(), () -> application.startSuccessor(worker));
        }
    }
}
