package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

/** Workers stop one after another, faster than they return with their disks. */
class FastRollingRestartTest {
    private static final long STOP_INTERVAL_MS = 1_500;
    private static final long START_DURATION_MS = 5_000;

    @Test
    @KnownBug("new copies after graceful stops")
    void gracefulStopsBuildNoMoreCopiesThanKills() {
        assertThat(countNewCopies(worker -> worker.isLeaving = true))
                .as("new copies after graceful stops")
                .isLessThanOrEqualTo(countNewCopies(ModelWorker::kill));
    }

    private static int countNewCopies(Consumer<ModelWorker> stop) {
        ModelApplication application = ModelApplication.start(1, 128, 10, 1);
        application.waitUntil(application::hasAllStandbys);
        application.resetCounters();
        for (ModelWorker worker : application.listLiveWorkers()) {
            stop.accept(worker);
            restartAfterExit(application, worker);
            application.scheduler.runFor(STOP_INTERVAL_MS);
        }
        application.scheduler.runFor(60_000);
        application.waitUntilRunning();
        return application.restoreCount;
    }

    private static void restartAfterExit(ModelApplication application, ModelWorker worker) {
        if (worker.isAlive()) {
            application.scheduler.schedule(100, () -> restartAfterExit(application, worker));
        } else {
            application.scheduler.schedule(START_DURATION_MS, () -> application.startSuccessor(worker));
        }
    }
}
