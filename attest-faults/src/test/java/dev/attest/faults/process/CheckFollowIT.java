package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class CheckFollowIT {
    private static final long OUTAGE_DURATION_MS = 20_000;

    @Test
    void waitBehindTheLimitOfPendingRecordsIsMeasuredFromTheArrival(@TempDir Path directory)
            throws InterruptedException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "follow", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            job.sendEvents(700_000);
            ChildProcess check = cluster.startProcess(
                    "check",
                    List.of(
                            Installation.getLauncher().toString(),
                            "check",
                            "--bootstrap-server=" + cluster.getBootstrapServers(),
                            "--input=" + job.getInputTopic(),
                            "--output=" + job.getOutputTopic(),
                            "--timeout=180s",
                            "--follow=1s"),
                    Map.of());
            job.sendEvents(400_000, load -> load.setRate(25_000));
            Thread.sleep(OUTAGE_DURATION_MS);
            job.startWorker();
            assertThat(check.waitForExit(Duration.ofMinutes(3))).isZero();
            Matcher maximum = Pattern.compile("maximum (\\d+) ms").matcher(check.readLog());
            assertThat(maximum.find()).isTrue();
            assertThat(Long.parseLong(maximum.group(1))).isGreaterThan(OUTAGE_DURATION_MS);
        }
    }
}
