package dev.attest.migration;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.payments.ImportBatch;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RestoreStateTest {
    private static final long LARGE_OFFSET = 999_999_999_999L;

    private final RestoreState state = new RestoreState(new TreeMap<>());

    private static SnapshotPosition createPosition(String applicationId, int partition, long offset) {
        TaskContent content = new TaskContent(
                applicationId,
                2_048,
                604_800,
                "ab9e1a7f-080b-48af-823e-33b57227c6e1/2048",
                1,
                "a".repeat(64),
                1,
                "b".repeat(64),
                offset / 1_000,
                (offset - 1) + ":b966836840f66e31",
                new ExportNotes(false, "", "", 1_000, ""));
        return new SnapshotPosition(partition, offset, 0, "Eh9XXlUDSyS715qO60df6w", content);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 25, 200})
    void propertiesOfALargeApplicationFitAnImportBatch(int idLength) {
        state.addTask(createPosition("a".repeat(idLength), 2_047, LARGE_OFFSET));

        assertThatCode(() -> state.takeAdditions().forEach(new ImportBatch()::addProperty))
                .doesNotThrowAnyException();
        assertThat(state.listTasks()).singleElement().matches(task -> task.erasureCount() == 1_000);
    }

    @Test
    void plainAndHashedOriginsOfOneApplicationAreOneBackup() {
        state.addTask(createPosition("payments", 0, 1));
        state.addTask(createPosition("payments", 2_047, LARGE_OFFSET));

        assertThat(state.listTasks())
                .extracting(RestoreState.SourceTask::origin)
                .doesNotHaveDuplicates();
        assertThatCode(state::requireSingleBackup).doesNotThrowAnyException();
    }

    @Test
    void hashedOriginsOfTwoApplicationsAreRefused() {
        state.addTask(createPosition("payments-1", 0, LARGE_OFFSET));
        state.addTask(createPosition("payments-2", 1, LARGE_OFFSET));

        assertThatThrownBy(state::requireSingleBackup).hasMessageContaining("not of one backup");
    }
}
