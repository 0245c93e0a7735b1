package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import java.io.IOException;
import org.junit.jupiter.api.Test;

/** Upgrades from 0.3.0 under load, rolls back, and upgrades again. */
class RollingUpgradeIT extends UpgradeTestBase {
    private static final String OLD_LEVEL = "Feature level: 3";

    @Test
    void upgradeWithFaultsKeepsEveryPromise() throws Exception {
        runUpgrade(
                PreviousRelease.VERSION_0_3_0,
                /* brokerCount= */ 3,
                job -> {
                    upgradeWithFaults(job);
                    rollBack(job);
                    raiseLevelWhileOldWorkerIsPaused(job);
                });
    }

    private void upgradeWithFaults(PaymentsJob job) throws IOException, InterruptedException {
        replaceWorker(0, Installation.getLauncher());
        checkAfterLoad(job);
        injectFaults(job, 0);
        injectFaults(job, 1);
        assertThat(runUpgradeCommand(job, "hold")).contains(OLD_LEVEL, "Feature level 4 waits for");
        for (int index = 1; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
            checkAfterLoad(job);
        }
        assertThat(runUpgradeCommand(job, "remove", "--absent"))
                .contains(OLD_LEVEL, "is held")
                .doesNotContain("waits for");
    }

    /** The previous release reuses the files and reads the records that this one wrote. */
    private void rollBack(PaymentsJob job) throws IOException, InterruptedException {
        for (int index = 0; index < workers.size(); index++) {
            replaceWorker(index, previousLauncher);
        }
        checkAfterLoad(job);
        job.requireNoWipe();
    }

    private void raiseLevelWhileOldWorkerIsPaused(PaymentsJob job) throws IOException, InterruptedException {
        runUpgradeCommand(job, "release");
        for (int index = 1; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
        }
        checkAfterLoad(job);
        ChildProcess oldWorker = workers.get(0);
        oldWorker.pause();
        job.waitForRunningTasks(status -> status.workers().size() < workers.size());
        Thread.sleep(2 * LOAD_DURATION_MS);
        assertThat(runUpgradeCommand(job, "show")).contains(OLD_LEVEL, "absent, up to level 3");
        runUpgradeCommand(job, "remove", "--absent");
        ClusterAdmin.waitUntil(
                "feature level 4", () -> runUpgradeCommand(job, "show").contains("Feature level: 4"));
        job.checkResults();

        resumeOlderWorker(job);
        injectFaults(job, 1);
    }
}
