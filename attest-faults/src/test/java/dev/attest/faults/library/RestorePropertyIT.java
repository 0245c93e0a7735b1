package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A restored application gives the same results as the original, for any later payments and imports. */
class RestorePropertyIT {
    private static final long SEED = Long.getLong("restore.seed", 1);
    private static final int PARTITION_COUNT = 8;
    private static final int MERCHANT_COUNT = 100;
    private static final int IDS_PER_MERCHANT = 30;
    private static final int PAYMENTS_PER_STEP = 2_000;
    private static final long STEP_MS = Duration.ofDays(4).toMillis();

    private final SplittableRandom random = new SplittableRandom(SEED);
    private long eventTimeMs = MigratingApplication.START_MS;

    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @Test
    void twoGenerationsOfRestoresEqualTheOriginal() throws IOException {
        try (var original = new MigratingApplication(cluster, directory, "original", "original", PARTITION_COUNT);
                var first = new MigratingApplication(cluster, directory, "first", "original", PARTITION_COUNT);
                var second = new MigratingApplication(cluster, directory, "second", "original", PARTITION_COUNT)) {
            List<MigratingApplication> running = new ArrayList<>(List.of(original));
            original.startWorker();
            runStep(running);
            for (MigratingApplication restored : List.of(first, second)) {
                restored.startWorker("--await-cutover");
                ExportedState backup = running.get(running.size() - 1).exportState();
                restored.importFiles(backup.listFiles("")).requireExitCode(0);
                restored.cutOver(backup).requireExitCode(0);
                running.add(restored);
                runStep(running);
            }
        }
    }

    /** Each step adds one application, so the one at index i lacks the results of i steps. */
    private void runStep(List<MigratingApplication> applications) throws IOException {
        MigratingApplication original = applications.get(0);
        Path rows = writeRandomRows();
        applications.parallelStream()
                .forEach(application -> application.importFiles(List.of(rows)).requireExitCode(0));
        List<ProducerRecord<String, String>> payments = new ArrayList<>();
        for (int index = 0; index < PAYMENTS_PER_STEP; index++) {
            eventTimeMs += random.nextLong(2 * STEP_MS / PAYMENTS_PER_STEP);
            payments.add(
                    original.createPayment(null, drawMerchant(), drawId(), random.nextLong(-500, 5_000), drawTimeMs()));
        }
        original.sendRecords(payments);

        Set<String> expected = new HashSet<>(original.readResults(applications.size() * PAYMENTS_PER_STEP));
        assertThat(expected)
                .anyMatch(result -> result.contains("duplicate"))
                .anyMatch(result -> result.contains("accepted"));
        for (int index = 1; index < applications.size(); index++) {
            int resultCount = (applications.size() - index) * PAYMENTS_PER_STEP;
            List<String> actual = applications.get(index).readResults(resultCount);
            assertThat(actual).hasSize(resultCount).doesNotHaveDuplicates();
            assertThat(actual.stream()
                            .filter(result -> !expected.contains(result))
                            .limit(3))
                    .as("results of generation %d that the original lacks, with seed %d", index, SEED)
                    .isEmpty();
        }
    }

    private Path writeRandomRows() throws IOException {
        List<String> lines =
                new ArrayList<>(List.of("merchant_id,payment_id,timestamp_ms,currency,total_minor,payment_count"));
        for (int index = 0; index < MERCHANT_COUNT; index++) {
            lines.add(drawMerchant() + "," + drawId() + "," + drawTimeMs() + ",,,");
            lines.add(drawMerchant() + ",,,EUR," + 1_000 * random.nextInt(-1, 3) + "," + random.nextInt(2));
        }
        return Files.write(Files.createTempFile(directory, "rows", ".csv"), lines);
    }

    private String drawMerchant() {
        return "m" + random.nextInt(MERCHANT_COUNT);
    }

    private String drawId() {
        return "p" + random.nextInt(IDS_PER_MERCHANT);
    }

    private long drawTimeMs() {
        return eventTimeMs - (random.nextBoolean() ? 0 : random.nextLong(2 * STEP_MS));
    }
}
