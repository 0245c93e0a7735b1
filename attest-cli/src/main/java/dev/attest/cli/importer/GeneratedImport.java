package dev.attest.cli.importer;

import dev.attest.api.Partitioner;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import dev.attest.migration.ImportSession;
import dev.attest.migration.ImportWriter;
import dev.attest.migration.Jobs;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;

/** Imports the IDs of generated payments without a file, to fill the state for a load test. */
public record GeneratedImport(Workload workload, long firstIndex, long idCount, double idsPerSecond, int threadCount) {
    private static final Duration TIMESTAMP_SPAN = Duration.ofDays(6);
    private static final int PACING_INTERVAL = 1_024;

    /** Longer than that of a file's import, because a failed run has no resume point. */
    private static final Duration TIMEOUT = Duration.ofMinutes(15);

    public GeneratedImport {
        Jobs.checkThreadCount(threadCount);
    }

    /** Returns once the workers have committed the IDs. Their timestamps are spread evenly over the last six days. */
    public void importIds(ConnectionOptions connection) throws IOException, InterruptedException {
        PrintWriter output = new PrintWriter(System.out, true, StandardCharsets.UTF_8);
        try (KafkaCluster cluster = KafkaCluster.connectForImport(connection, TIMEOUT);
                ImportSession session =
                        ImportSession.openSession(cluster, cluster.getApplicationId(), TIMEOUT, output)) {
            long firstTimestampMs = System.currentTimeMillis() - TIMESTAMP_SPAN.toMillis();
            List<Jobs.Job> jobs = IntStream.range(0, threadCount)
                    .<Jobs.Job>mapToObj(threadIndex -> () -> sendIds(session, threadIndex, firstTimestampMs))
                    .toList();
            byte[] description = (workload + " " + firstIndex + " " + idCount).getBytes(StandardCharsets.UTF_8);
            session.runImport(
                    UUID.nameUUIDFromBytes(description).getLeastSignificantBits(),
                    () -> Jobs.runJobs(jobs, threadCount));
        }
    }

    private void sendIds(ImportSession session, int threadIndex, long firstTimestampMs) {
        PaymentSource source = new PaymentSource(workload);
        ImportWriter writer = new ImportWriter(session, Partitioner.MURMUR2, null, threadCount);
        long startNanos = System.nanoTime();
        long sentCount = 0;
        for (long index = threadIndex; index < idCount; index += threadCount) {
            if (sentCount++ % PACING_INTERVAL == 0) {
                LockSupport.parkNanos(startNanos + (long) (1e9 * index / idsPerSecond) - System.nanoTime());
            }
            byte[] merchant = source.getMerchantId(firstIndex + index).getBytes(StandardCharsets.UTF_8);
            byte[] paymentId = source.getPaymentId(firstIndex + index).getBytes(StandardCharsets.UTF_8);
            long timestampMs = firstTimestampMs + (long) (TIMESTAMP_SPAN.toMillis() * ((double) index / idCount));
            writer.addId(merchant, paymentId, timestampMs);
        }
        writer.flushBatches();
    }
}
