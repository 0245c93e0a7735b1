package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.log.KafkaFixture;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Only an output partition loses its tail, on the latest brokers, where a worker writes a skipped marker by itself. */
class LostOutputIT {
    private static final int EVENT_COUNT = 2_000;
    private static final Pattern PLAN_HASH = Pattern.compile("(?<=--accept )[0-9a-f]+");

    @Test
    void lostEndOfATransactionHaltsTheTaskUntilItsResultsAreWrittenAgain(@TempDir Path directory) throws IOException {
        try (LocalCluster cluster = LocalCluster.start(directory, 1, KafkaFixture.createLatestBrokerOptions());
                PaymentsJob job =
                        new PaymentsJob(cluster, directory, "lost", 1, Duration.ofDays(7), Workload.DEFAULT)) {
            job.setProperty("producer.batch.size", 2_048);
            job.sendEvents(EVENT_COUNT);
            ChildProcess worker = job.startWorker();
            job.checkResults();
            job.sendEvents(EVENT_COUNT);
            job.checkResults();
            List<Long> inputOffsets = LogDamageIT.readInputOffsets(cluster, job.getOutputTopic(), 0);
            worker.kill();

            ChildProcess broker = cluster.getBrokers().get(0);
            broker.kill();
            deleteLastDataBatch(cluster.getNodes()
                    .get(0)
                    .getDataDirectory()
                    .resolve(job.getOutputTopic() + "-0/00000000000000000000.log"));
            broker.start();
            cluster.waitForBrokers();
            worker.start();
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(worker.readLog())
                            .contains(job.getOutputTopic() + "-0 has lost committed results")
                            .containsPattern("offsets \\d+ to " + inputOffsets.get(inputOffsets.size() - 1) + " of "
                                    + job.getInputTopic()));

            // The plan needs an acceptance only if readers have got the first part of that transaction.
            CommandResult result = job.runCommand("recover", "apply");
            Matcher hash = PLAN_HASH.matcher(result.output() + result.errors());
            (hash.find() ? job.runCommand("recover", "apply", "--accept=" + hash.group()) : result).requireExitCode(0);
            Awaitility.await()
                    .atMost(Duration.ofMinutes(2))
                    .untilAsserted(() -> assertThat(
                                    LogDamageIT.readInputOffsets(cluster, job.getOutputTopic(), 0).stream()
                                            .distinct())
                            .containsExactlyElementsOf(inputOffsets));
        }
    }

    /** Truncates {@code segment} before its last batch that is no marker. */
    private static void deleteLastDataBatch(Path segment) throws IOException {
        ByteBuffer bytes = ByteBuffer.wrap(Files.readAllBytes(segment));
        int lengthPosition = 8;
        int attributesPosition = 21;
        int controlFlag = 0x20;
        int lastDataPosition = 0;
        for (int position = 0;
                position < bytes.limit();
                position += lengthPosition + Integer.BYTES + bytes.getInt(position + lengthPosition)) {
            if ((bytes.getShort(position + attributesPosition) & controlFlag) == 0) {
                lastDataPosition = position;
            }
        }
        try (FileChannel channel = FileChannel.open(segment, StandardOpenOption.WRITE)) {
            channel.truncate(lastDataPosition);
        }
    }
}
