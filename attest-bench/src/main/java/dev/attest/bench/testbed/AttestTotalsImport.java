package dev.attest.bench.testbed;

import dev.attest.bench.system.Job;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.load.OpeningTotal;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/** Gives a running attest application the opening total of every merchant, through CSV files and {@code attest import}. */
record AttestTotalsImport(Testbed testbed, Job job, Path launcher, Workload workload) {
    private static final int ROWS_PER_FILE = 10_000_000;
    private static final int CORES_PER_SENDER = 4;

    /** Returns once the workers have committed all totals. */
    void importTotals() {
        ParallelSteps.runSteps(
                IntStream.rangeClosed(0, (workload.merchantCount() - 1) / ROWS_PER_FILE)
                        .<Runnable>mapToObj(fileIndex -> () -> importFile(fileIndex * ROWS_PER_FILE))
                        .toList(),
                1 + testbed.getAllCores().size() / CORES_PER_SENDER);
        Topic topic = new Topic(testbed.getCluster(), job.applicationId() + "-import", job.partitionCount());
        topic.deleteRecordsBefore(topic.listEndOffsets());
    }

    private void importFile(int firstMerchant) {
        Path file = testbed.getDirectory().resolve("totals-" + firstMerchant + ".csv");
        List<String> command = List.of(
                launcher.toString(),
                "import",
                "--bootstrap-server=" + job.bootstrapServers(),
                "--application-id=" + job.applicationId(),
                "--input=" + job.inputTopic(),
                "--progress-directory=" + testbed.getDirectory(),
                file.toString());
        try {
            writeRows(file, firstMerchant);
            ChildProcess sender = testbed.getCluster()
                    .startProcess(
                            "import",
                            testbed.getAllCores().confineCommand(command),
                            Map.of("JAVA_OPTS", "-Xmx512m -XX:+UseSerialGC"));
            if (sender.waitForExit(Duration.ofHours(1)) != 0) {
                sender.requireAlive();
            }
            Files.delete(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private void writeRows(Path file, int firstMerchant) throws IOException {
        PaymentSource source = new PaymentSource(workload);
        try (Writer output = Files.newBufferedWriter(file)) {
            output.write("merchant_id,currency,total_minor,payment_count\n");
            for (int row = 0; row < Math.min(ROWS_PER_FILE, workload.merchantCount() - firstMerchant); row++) {
                OpeningTotal total = source.getOpeningTotal(firstMerchant + row);
                output.write(total.merchantId() + "," + total.currency() + "," + total.totalMinor() + ","
                        + total.paymentCount() + "\n");
            }
        }
    }
}
