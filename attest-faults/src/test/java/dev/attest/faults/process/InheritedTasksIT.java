package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusView;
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

/** A worker's memory does not grow with the tasks, the state or the backlog that it inherits. */
class InheritedTasksIT {
    private static final int HEAP_BYTES = 192 << 20;
    private static final int PARTITION_COUNT = 256;
    private static final Workload WORKLOAD =
            Workload.DEFAULT.withIdStyle(IdStyle.LONG).withMerchants(10_000_000, 0);

    @Test
    void lastWorkerRebuildsMoreStateThanItsHeapAndDrainsABacklog(@TempDir Path directory) {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "inherited", PARTITION_COUNT, Duration.ofDays(7), WORKLOAD)) {
            job.addJvmOption("-Xmx" + HEAP_BYTES);
            List<ChildProcess> workers =
                    Stream.generate(job::startWorker).limit(4).toList();
            job.waitForRunningTasks(status -> status.workers().size() == 4);
            job.sendEvents(1_200_000);
            job.checkResults();

            workers.subList(0, 3).forEach(ChildProcess::requireAlive);
            workers.subList(0, 3).forEach(ChildProcess::kill);
            job.sendEvents(400_000);

            job.resendAndCheck();
            StatusView status = job.waitForRunningTasks(next -> next.workers().size() == 1);
            assertThat(status.tasks().stream()
                            .mapToLong(task -> task.diskBytes())
                            .sum())
                    .isGreaterThan(HEAP_BYTES);
            job.requireNoWipe();
        }
    }
}
