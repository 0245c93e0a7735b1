package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.faults.process.PreviousRelease;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.store.FeatureLevel;
import dev.attest.task.Verdict;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Upgrades from the releases beside which this one does not run. The producers never pause. */
class StoredDataUpgradeIT extends UpgradeTestBase {
    @ParameterizedTest
    @EnumSource(names = {"VERSION_0_1_0", "VERSION_0_2_0"})
    void runningWorkersCauseARefusalAndTheirDataOpensAfterTheyStop(PreviousRelease release) throws Exception {
        runUpgrade(
                release,
                /* brokerCount= */ 1,
                job -> {
                    replaceWorker(0, Installation.getLauncher());
                    ChildProcess refused = workers.get(0);
                    ClusterAdmin.waitUntil(
                            "the refusal", () -> !refused.getHandle().isAlive());
                    assertThat(refused.readLog()).contains("of an older release is running");
                    assertThat(runUpgradeCommand(job, "show")).contains("Feature level: " + release.getFeatureLevel());
                    job.checkResults();

                    workers.forEach(worker -> worker.getHandle().destroy());
                    workers.forEach(ChildProcess::stop);
                    startUpgradedWorkers(job, /* firstIndex= */ 0);
                    checkAfterLoad(job);
                    job.requireNoWipe();
                });
    }

    @ParameterizedTest
    @EnumSource(names = {"VERSION_0_1_0", "VERSION_0_2_0"})
    void dataOfKilledWorkersOpensAndAPausedWorkerIsFenced(PreviousRelease release) throws Exception {
        runUpgrade(
                release,
                /* brokerCount= */ 1,
                job -> {
                    workers.get(0).pause();
                    workers.stream().skip(1).forEach(ChildProcess::kill);
                    startUpgradedWorkers(job, /* firstIndex= */ 1);
                    resumeOlderWorker(job);
                    job.requireNoWipe();
                });
    }

    /** A set with more than 65,536 entries in runs of format version 1 is scanned in the background. */
    @Test
    void largeCopyOfVersion1RunsAfterTheBackgroundScanOfItsRuns() throws Exception {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "scan", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            workers.add(job.startWorker(linkLauncher(0, PreviousRelease.VERSION_0_1_0.buildLauncher())));
            job.sendEvents(150_000);
            job.checkResults();

            replaceWorker(0, Installation.getLauncher());

            assertThat(job.waitForVerdicts()).containsExactly(Verdict.Kind.REUSE);
            job.resendAndCheck();
            job.requireNoWipe();
        }
    }

    private void startUpgradedWorkers(PaymentsJob job, int firstIndex) throws IOException {
        for (int index = firstIndex; index < workers.size(); index++) {
            replaceWorker(index, Installation.getLauncher());
        }
        job.waitForRunningTasks(status -> status.upgrade().featureLevel() == FeatureLevel.LATEST.getNumber());
        job.checkResults();
    }
}
