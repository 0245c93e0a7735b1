package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.status.StatusView;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** New workers take their copies from the owner's files. */
class TransferIT {
    private static final int TASK_COUNT = 2;
    private static final String RATE_LIMIT = "transfer.bytes.per.second";

    @TempDir
    Path directory;

    @Test
    void resultsStayRightWhenEitherSideIsKilledOrStopped() {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job = new PaymentsJob(
                        cluster, directory, "transfer", TASK_COUNT, Duration.ofDays(7), Workload.DEFAULT)) {
            ChildProcess first = job.startWorker();
            job.sendEvents(200_000);
            job.checkResults();
            // A stop writes a checkpoint.
            first.stop();
            first.start();
            job.startLoad(load -> load.setRate(200));
            job.waitForRunningTasks(status -> status.workers().stream()
                    .allMatch(row -> row.worker().peer().address() != null));

            job.setProperty(RATE_LIMIT, 700_000);
            ChildProcess second = job.startWorker();
            job.waitForRunningTasks(TransferIT::hasAdvancingTransfer);
            second.kill();
            job.waitForRunningTasks(status -> status.workers().size() == 1);
            second.start();
            job.waitForRunningTasks(TransferIT::hasAdvancingTransfer);
            first.stop();
            assertThat(second.readLog().lines())
                    .filteredOn(line -> line.contains("received and verified"))
                    .hasSize(TASK_COUNT);
            job.stopLoad();
            job.resendAndCheck();

            job.setProperty(RATE_LIMIT, 100_000);
            ChildProcess third = job.startWorker();
            job.waitForRunningTasks(TransferIT::hasAdvancingTransfer);
            second.kill();
            job.resendAndCheck();
            assertThat(third.readLog()).contains("reading the changelog, because the transfer");
            job.requireNoWipe();
        }
    }

    private static boolean hasAdvancingTransfer(StatusView status) {
        return status.tasks().stream()
                .flatMap(task -> task.standbys().stream())
                .anyMatch(standby -> standby.phase().equals("RESTORING")
                        && standby.transfer() != null
                        && standby.transfer().receivedBytes() > 0);
    }
}
