package dev.attest.faults.process;

import dev.attest.faults.KnownBug;
import dev.attest.faults.Large;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.IdStyle;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Two workers, and then one, run all of 2,048 tasks under a backlog. */
@Large
class ManyTasksIT {
    private static final int PARTITION_COUNT = 2_048;
    private static final Workload WORKLOAD =
            Workload.DEFAULT.withIdStyle(IdStyle.LONG).withMerchants(10_000_000, 0);

    @TempDir
    Path directory;

    @Test
    void defaultHeapHoldsAllTasks() {
        runAllTasks(1_200);
    }

    @Test
    @KnownBug("OutOfMemoryError")
    void smallHeapHoldsAllTasks() {
        runAllTasks(200);
    }

    private void runAllTasks(int heapMegabytes) {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "many", PARTITION_COUNT, Duration.ofDays(7), WORKLOAD)) {
            job.addJvmOption("-Xmx" + heapMegabytes + "m");
            List<ChildProcess> workers =
                    Stream.generate(job::startWorker).limit(2).toList();
            job.waitForRunningTasks(status -> status.workers().size() == 2);
            job.sendEvents(3_000_000);
            job.checkResults();

            workers.forEach(ChildProcess::requireAlive);
            workers.get(0).kill();
            job.sendEvents(400_000);
            job.resendAndCheck();
        }
    }
}
