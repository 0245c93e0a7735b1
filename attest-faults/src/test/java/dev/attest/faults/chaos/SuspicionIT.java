package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import dev.attest.testkit.simulation.SimulatedPeerNetwork.Fault;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The failure timeout is well below the heartbeats' timeout, so pings decide first. */
class SuspicionIT {
    private static final String VERDICT = "has not refuted the suspicion";

    /** After this time with tasks, a worker has its configured timeout. */
    private static final long SETTLE_MS = 10_000;

    @Test
    void lostPingsAreRefutedAndAPausedOwnerIsReplaced(@TempDir Path directory) throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "pings", 4, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("failure.timeout.ms", 2_000);
            job.setProperty("heartbeat.interval.ms", 1_000);
            ChildProcess successor = job.startWorker();
            try (PeerProxy proxy = new PeerProxy(job)) {
                ChildProcess owner = job.startWorker();
                job.startLoad(load -> load.setRate(500));
                waitUntilWatched(job);

                owner.pause();
                job.waitForRunningTasks(status -> status.workers().size() == 1);
                job.checkResults();
                assertThat(successor.readLog()).containsSubsequence(VERDICT, "acquired; steps in ms: {claimed=");
                owner.resume();
                waitUntilWatched(job);

                int ownerLength = owner.readLog().length();
                int successorLength = successor.readLog().length();
                proxy.setFault(Fault.DROP);
                job.waitForRunningTasks(status ->
                        status.workers().get(1).worker().peer().formatState().equals("blocked"));
                assertThat(owner.readLog().substring(ownerLength))
                        .contains("Refuting the report that this worker is SUSPECTED");
                assertThat(successor.readLog().substring(successorLength)).doesNotContain(VERDICT, "is down");
                job.stopLoad();
                job.resendAndCheck();
                job.requireNoWipe();
            }
        }
    }

    private static void waitUntilWatched(PaymentsJob job) throws InterruptedException {
        job.waitForRunningTasks(status -> status.workers().stream()
                        .filter(row -> row.runningCount() > 0
                                && row.worker().peer().formatState().equals("open"))
                        .count()
                == 2);
        Thread.sleep(SETTLE_MS);
    }
}
