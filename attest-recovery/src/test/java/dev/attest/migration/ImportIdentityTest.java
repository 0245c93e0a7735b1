package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Which files count as the same file, and which shards as one backup. */
class ImportIdentityTest {
    private static final UUID FIRST_CHECKSUM = new UUID(0, 1);
    private static final UUID SECOND_CHECKSUM = new UUID(0, 2);

    @Test
    void shardsOfDifferentApplicationsAreRefused() {
        for (SnapshotPosition other :
                List.of(createShard(2, "staging", "output/3"), createShard(2, "payments", "other/3"))) {
            RestoreState state = new RestoreState(new TreeMap<>());
            state.addTask(createShard(0, "payments", "output/3"));
            state.addTask(createShard(1, "payments", "output/3"));
            state.requireSingleBackup();
            state.addTask(other);

            assertThatThrownBy(state::requireSingleBackup).hasMessageContaining("not of one backup");
        }
    }

    @Test
    void receiptIsClearedByTheSameContentButNotByTheSameFileName() {
        Path failed = Path.of("ids/part-0.csv");
        Path other = Path.of("totals/part-0.csv");
        Map<String, String> properties =
                ImportReceipts.createUnfinished(List.of(failed), Map.of(failed, FIRST_CHECKSUM), true);

        properties.putAll(ImportReceipts.createFinished(List.of(other), Map.of(other, SECOND_CHECKSUM), properties));
        assertThatThrownBy(() -> ImportReceipts.requireFinishedImports(properties))
                .hasMessageContaining(failed.toString());

        properties.putAll(ImportReceipts.createFinished(List.of(other), Map.of(other, FIRST_CHECKSUM), properties));
        ImportReceipts.requireFinishedImports(properties);
    }

    /** A semicolon separates rows. */
    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "m,a,invalid;m,b,1 | m,a,1;m,b,1 | false | true",
                "m,a,invalid;m,b,1 | m,a,1 | false | false",
                "m,a,invalid;m,b,1 | m,a,1;m,c,1 | false | false",
                "m,a,invalid;m,b,1 | m,a,1;n,b,1 | false | false",
                "m,a,1;m,\"b,1 | m,a,1 | false | false",
                "m,a,1;m,\"b,1 | m,a,1 | true | true"
            })
    void receiptIsClearedFromTheSamePathOnlyByACorrection(
            String failedRows,
            String laterRows,
            boolean isAbandoned,
            boolean expectsCompletion,
            @TempDir Path directory)
            throws IOException {
        Path file = directory.resolve("part.csv");
        Map<String, String> properties = ImportReceipts.createCorrectable(file, writeRows(file, failedRows));
        Map<Path, UUID> checksums = Map.of(file, writeRows(file, laterRows));
        properties.putAll(ImportReceipts.createUnfinished(List.of(file), checksums, true));

        assertThat(
                        isAbandoned
                                ? ImportReceipts.createAbandoned(List.of(file), properties)
                                : ImportReceipts.createFinished(List.of(file), checksums, properties))
                .hasSize(expectsCompletion ? 2 : 1);
    }

    @Test
    void importsFromOnePathShareAReceiptAfterTheCutover() {
        Path file = Path.of("daily.csv");

        assertThat(ImportReceipts.createUnfinished(List.of(file), Map.of(file, FIRST_CHECKSUM), false))
                .containsOnlyKeys(ImportReceipts.createUnfinished(List.of(file), Map.of(file, SECOND_CHECKSUM), false)
                        .keySet());
    }

    @Test
    void runIsCompletedByTheSamePathOrContent() {
        ImportRun earlier = createRun("ids/part-0.csv", FIRST_CHECKSUM);

        assertThat(createRun("totals/part-0.csv", SECOND_CHECKSUM).completesRun(earlier))
                .isFalse();
        assertThat(createRun("./ids/part-0.csv", SECOND_CHECKSUM).completesRun(earlier))
                .isTrue();
        assertThat(createRun("moved.csv", FIRST_CHECKSUM).completesRun(earlier)).isTrue();
    }

    /** Returns the checksum of {@code file}. */
    private static UUID writeRows(Path file, String rows) throws IOException {
        return ImportRun.File.computeChecksum(
                Files.writeString(file, "merchant_id,payment_id,timestamp_ms\n" + rows.replace(';', '\n') + "\n"));
    }

    private static ImportRun createRun(String path, UUID checksum) {
        var file = new ImportRun.File(ImportRun.File.formatName(Path.of(path)), checksum, "murmur2", false);
        return new ImportRun("", List.of(file), false, true, List.of(0L), List.of(1L));
    }

    private static SnapshotPosition createShard(int partition, String applicationId, String output) {
        return new SnapshotPosition(
                partition, 1, 0, "input", new TaskContent(applicationId, 3, 60, output, 0, "", 0, "", 0, ""));
    }
}
