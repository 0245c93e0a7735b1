package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.execution.SkippedInput;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.OffsetRange;
import dev.attest.migration.Exporter;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A failover leaves totals that include mirrored payments beyond the task's position. An export states only that position. */
class ExportAfterFailoverTest extends RecoveryTestBase {
    @TempDir
    Path directory;

    @Test
    void exportIsRefusedUntilTheTaskHasPassedItsMirroredPayments() throws IOException, InterruptedException {
        long startOffset = environment.getPartition(input, 0).getOffsets().end();
        producer.appendToAll();
        OffsetRange mirrored = new OffsetRange(
                startOffset, environment.getPartition(input, 0).getOffsets().end());
        commitProgress(progress -> new SkippedInput(new TreeMap<>(Map.of(
                        input, new SkippedInput.Ranges(progress.topicIds().get(input), List.of(mirrored)))))
                .replaceField(progress));

        assertThatThrownBy(this::exportState).hasMessageContaining("has not passed the mirrored payments");

        assertThat(countResultsOfOneMoreInput()).isEqualTo(1);
        stopWorker();
        exportState();
        assertThat(directory.resolve("positions.csv")).exists();
    }

    private void exportState() throws IOException, InterruptedException {
        Exporter.exportState(
                new MigrationProcess(environment.cluster(), scheduler, isWrite -> false),
                new Exporter.Request(Workload.APPLICATION_ID, "", directory, 1, 0, 1),
                MigrationFixture.OUTPUT);
    }
}
