package dev.attest.migration;

import java.util.Arrays;
import java.util.List;
import java.util.UUID;

/** Records one command in the {@link ImportHistory}. Create it before the command's first write to the import topic. */
final class RunRecorder implements AutoCloseable {
    private final UUID runId;
    private final ApplicationTasks tasks;
    private final ImportHistory history;
    private final boolean hasBackup;
    private final List<Long> startOffsets;
    private List<ImportRun.File> files;
    private boolean hasSucceeded;

    RunRecorder(ApplicationTasks tasks, List<ImportRun.File> files, boolean hasBackup) {
        this.tasks = tasks;
        this.files = files;
        this.hasBackup = hasBackup;
        runId = tasks.getCluster().createId();
        history = tasks.readHistory();
        startOffsets = fetchEndOffsets();
        writeRun(List.of());
    }

    void markSucceeded(List<ImportRun.File> importedFiles) {
        files = importedFiles;
        hasSucceeded = true;
    }

    @Override
    public void close() {
        writeRun(fetchEndOffsets());
    }

    private List<Long> fetchEndOffsets() {
        return Arrays.stream(tasks.getImportTopic().fetchOffsets(Cluster.Bound.HIGH_WATERMARK))
                .boxed()
                .toList();
    }

    private void writeRun(List<Long> endOffsets) {
        history.writeRun(
                tasks.getLog(),
                runId,
                new ImportRun(
                        tasks.getImportTopic().id().toString(),
                        files,
                        hasBackup,
                        hasSucceeded,
                        startOffsets,
                        endOffsets));
    }
}
