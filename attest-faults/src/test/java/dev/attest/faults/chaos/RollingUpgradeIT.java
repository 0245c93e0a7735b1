package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import java.io.IOException;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Upgrades from 0.3.0 and from 0.4.0 under load, rolls back, and upgrades again. */
class RollingUpgradeIT extends UpgradeTestBase {
    private int oldLevel;

    @ParameterizedTest
    @EnumSource(names = {"VERSION_0_3_0", "VERSION_0_4_0"})
    void upgradeWithFaultsKeepsEveryPromise(PreviousRelease release) throws Exception {
        oldLevel = release.getFeatureLevel();
        runUpgrade(
                release,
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
        assertThat(runUpgradeCommand(job, "hold")).contains("Feature level: " + oldLevel, "Feature level 5 waits for");
        for (int index = 1; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
            checkAfterLoad(job);
        }
        assertThat(runUpgradeCommand(job, "remove", "--absent"))
                .contains("Feature level: " + oldLevel, "is held")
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
        assertThat(runUpgradeCommand(job, "show"))
                .contains("Feature level: " + oldLevel, "absent, up to level " + oldLevel);
        runUpgradeCommand(job, "remove", "--absent");
        ClusterAdmin.waitUntil(
                "feature level 5", () -> runUpgradeCommand(job, "show").contains("Feature level: 5"));
        job.checkResults();

        resumeOlderWorker(job);
        injectFaults(job, 1);
    }
}
