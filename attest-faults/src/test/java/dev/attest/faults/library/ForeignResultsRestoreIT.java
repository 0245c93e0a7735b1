package dev.attest.faults.library;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A restore continues after the exported application's last result, although another application shares the output. */
class ForeignResultsRestoreIT {
    @TempDir
    static Path directory;

    @AutoClose
    private static LocalCluster cluster;

    @BeforeAll
    static void startCluster() {
        cluster = MigratingApplication.startCluster(directory);
    }

    @ParameterizedTest
    @CsvSource({"0,false", "900,true"})
    void foreignResultsRepeatNoResult(long foreignOffset, boolean needsAcceptance) throws IOException {
        String id = "shared" + foreignOffset;
        try (var source = new MigratingApplication(cluster, directory, id, id, 1);
                var target = new MigratingApplication(cluster, directory, id + "-next", id, 1)) {
            source.startWorker();
            target.startWorker("--await-cutover", "--output=" + id + "-output");
            source.sendPayment(0, "m", "a", 100);
            assertThat(source.readResults(1)).hasSize(1);
            ExportedState backup = source.exportState();
            target.importFiles(backup.listFiles("")).requireExitCode(0);
            for (int index = 0; index < 2; index++) {
                source.sendPayment(0, "m", "b" + index, 10);
                assertThat(source.readResults(2 + 2 * index)).hasSize(2 + 2 * index);
                source.sendRecords(List.of(new ProducerRecord<>(
                        id + "-output",
                        "other",
                        "{\"status\":\"accepted\",\"payment_id\":\"p\",\"currency\":\"EUR\",\"total_minor\":1,"
                                + "\"payment_count\":1,\"partition\":0,\"offset\":" + (foreignOffset + index) + "}")));
            }
            source.stopWorker();
            ClusterAdmin.getResult(cluster.getAdmin()
                    .alterConsumerGroupOffsets(
                            id, Map.of(new TopicPartition(id + "-input", 0), new OffsetAndMetadata(1)))
                    .all());

            String groupOption = "--start-from-group=" + id;
            if (needsAcceptance) {
                assertThat(target.cutOver(backup, groupOption).requireExitCode(1))
                        .contains("another application's");
                target.cutOver(backup, groupOption, "--accept-different-results")
                        .requireExitCode(0);
            } else {
                target.cutOver(backup, groupOption).requireExitCode(0);
            }
            source.sendPayment(0, "m", "next", 1);

            assertThat(source.readResults(6).get(5)).contains("\"next\"", "\"total_minor\":121,");
        }
    }
}
