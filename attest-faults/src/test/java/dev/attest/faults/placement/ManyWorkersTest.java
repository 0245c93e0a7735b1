package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Run it with {@code -Dattest.placement.workers=1000} for the full size, which takes about a minute. */
class ManyWorkersTest {
    private static final int WORKER_COUNT = Integer.getInteger("attest.placement.workers", 250);
    private static final int EARLY_WORKER_COUNT =
            Integer.getInteger("attest.placement.earlyWorkers", WORKER_COUNT / 10);
    private static final int TASK_COUNT = 2048 * WORKER_COUNT / 1000;

    /** Workers that share cores miss heartbeats while they read the first placement and acquire their tasks. */
    @Test
    void firstStartToleratesPausedWorkers() {
        ModelApplication application = new ModelApplication(1, TASK_COUNT, 1);
        application.cluster.setLeaders(partition -> partition % 12);
        application.acquisitionMs = 3_000;
        for (int i = 0; i < WORKER_COUNT; i++) {
            application.scheduler.schedule(application.scheduler.getRandom().nextInt(3_000), application::startWorker);
        }
        application.scheduler.runFor(3_000);
        long placedMs = application.waitUntil(() -> application.placementCount > 0);

        for (ModelWorker worker : application.listLiveWorkers().subList(WORKER_COUNT * 9 / 10, WORKER_COUNT)) {
            int delayMs = application.scheduler.getRandom().nextInt(2_000);
            application.scheduler.schedule(delayMs, () -> worker.setPaused(true));
            application.scheduler.schedule(delayMs + 1_500, () -> worker.setPaused(false));
        }
        long runningMs = placedMs + application.waitUntilRunning();
        long settledMs = runningMs
                + application.waitUntil(() ->
                        application.isRunning() && application.hasAllStandbys() && application.getMaxTaskCount() <= 3);

        System.out.printf(
                "placed after %d ms, running after %d ms, settled after %d ms; %d owner changes%n",
                placedMs, runningMs, settledMs, application.ownerChangeCount);
        assertThat(application.ownerChangeCount).isEqualTo(TASK_COUNT);
        assertThat(placedMs).isLessThan(3_000);
        application.scheduler.runFor(500);
        ModelWorker victim = application.findOrdinaryWorker();
        victim.kill();
        assertThat(application.waitUntil(() -> application.listTasks(victim).isEmpty()))
                .as("the failure timeout is no longer extended")
                .isLessThan(1_150);
    }

    @Test
    void firstStartReplacesKilledWorker() {
        ModelApplication application = new ModelApplication(1, 8, 1);
        for (int i = 0; i < 4; i++) {
            application.startWorker();
        }
        application.waitUntil(() -> application.placementCount >= 8);

        application.findOrdinaryWorker().kill();

        assertThat(application.waitUntilRunning()).isLessThan(5_500);
    }

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void startsAndFailsOver(int brokerCount) {
        ModelApplication application = new ModelApplication(1, TASK_COUNT, 1);
        application.cluster.setLeaders(partition -> partition % brokerCount);
        application.acquisitionMs = Integer.getInteger("attest.placement.acquisitionMs", 0);
        // The early workers get all tasks, which is the worst case for the later ones.
        for (int i = 0; i < EARLY_WORKER_COUNT; i++) {
            application.startWorker();
        }
        application.waitUntilRunning();
        application.resetCounters();
        for (int i = EARLY_WORKER_COUNT; i < WORKER_COUNT; i++) {
            application.scheduler.schedule(application.scheduler.getRandom().nextInt(3_000), application::startWorker);
        }
        application.scheduler.runFor(3_000);

        long startMs = application.waitUntil(() -> application.isRunning() && application.getMaxTaskCount() <= 3);
        long standbyMs = startMs + application.waitUntil(application::hasAllStandbys);
        ModelWorker coordinator = application.listSuccession().get(0);
        long cpuNanos = coordinator.cpuNanos;
        application.scheduler.runFor(3_000);
        cpuNanos = coordinator.cpuNanos - cpuNanos;
        coordinator.kill();
        long failoverMs = application.waitUntilRunning();

        System.out.printf(
                "balanced after %d ms, standbys after %d ms, failover %d ms; coordinator %.3f cores, longest step %d ms%n",
                startMs, standbyMs, failoverMs, cpuNanos / 3e9, coordinator.maxStepNanos / 1_000_000);
        assertThat(standbyMs).isLessThan(30_000);
        assertThat(failoverMs).isLessThan(1_300 + application.acquisitionMs);
        assertThat(application.ownerChangeCount).isLessThan(TASK_COUNT * 11 / 10);
    }

    /** They would send 1,400 a second at the configured interval. */
    @Test
    void changingStallsDoNotRaiseTheSharedHeartbeatRate() {
        ModelApplication application = new ModelApplication(1, 280, 0);
        application.hasPeerNetwork = true;
        ModelApplication.start(application, 280);

        application.hasChangingStalls = true;
        application.scheduler.runFor(4_000);

        assertThat(application.heartbeatCount / 4).isLessThan(1_300);
    }
}
