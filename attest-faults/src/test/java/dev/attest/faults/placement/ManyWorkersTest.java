package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Run it with {@code -Dattest.placement.workers=1000} for the full size, which takes about a minute. */
class ManyWorkersTest {
    private static final int WORKER_COUNT = Integer.getInteger("attest.placement.workers", 250);
    private static final int TASK_COUNT = 2048 * WORKER_COUNT / 1000;

    @ParameterizedTest
    @ValueSource(ints = {3, 12})
    void startsAndFailsOver(int brokerCount) {
        ModelApplication application = new ModelApplication(1, TASK_COUNT, 1);
        application.cluster.setLeaders(partition -> partition % brokerCount);
        application.acquisitionMs = Integer.getInteger("attest.placement.acquisitionMs", 0);
        // A tenth of the workers starts early and gets all tasks, which is the worst case for the later ones.
        for (int i = 0; i < WORKER_COUNT / 10; i++) {
            application.startWorker();
        }
        application.waitUntilRunning();
        application.resetCounters();
        for (int i = WORKER_COUNT / 10; i < WORKER_COUNT; i++) {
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
}
