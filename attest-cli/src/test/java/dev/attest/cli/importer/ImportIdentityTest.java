package dev.attest.cli.importer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.Test;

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
                ImportReceipts.createUnfinished(List.of(failed), Map.of(failed, FIRST_CHECKSUM));

        properties.putAll(ImportReceipts.createFinished(List.of(other), Map.of(other, SECOND_CHECKSUM), properties));
        assertThatThrownBy(() -> ImportReceipts.requireFinishedImports(properties))
                .hasMessageContaining(failed.toString());

        properties.putAll(ImportReceipts.createFinished(List.of(other), Map.of(other, FIRST_CHECKSUM), properties));
        ImportReceipts.requireFinishedImports(properties);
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

    private static ImportRun createRun(String path, UUID checksum) {
        var file = new ImportRun.File(ImportRun.File.formatName(Path.of(path)), checksum, "murmur2", false);
        return new ImportRun("", List.of(file), false, true, List.of(0L), List.of(1L));
    }

    private static SnapshotPosition createShard(int partition, String applicationId, String output) {
        return new SnapshotPosition(
                partition, 1, 0, "input", new TaskContent(applicationId, 3, 60, output, 0, "", 0, "", 0, ""));
    }
}
