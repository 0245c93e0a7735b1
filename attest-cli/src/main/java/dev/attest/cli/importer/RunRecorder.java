package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.log.Log;
import dev.attest.store.FeatureLevel;
import java.util.Arrays;
import java.util.List;
import java.util.UUID;
import org.apache.kafka.clients.admin.OffsetSpec;

/** Records one command in the {@link ImportHistory}. Create it before the command's first write to the import topic. */
final class RunRecorder implements AutoCloseable {
    private final UUID runId = UUID.randomUUID();
    private final Log log;
    private final InputOffsets topic;
    private final ImportHistory history;
    private final boolean hasBackup;
    private final List<Long> startOffsets;

    /** A worker of 0.1.0 would refuse the record. */
    private final boolean isEnabled;

    private List<ImportRun.File> files;
    private boolean hasSucceeded;

    RunRecorder(
            ConnectionOptions connection,
            TaskReports tasks,
            ImportTopic importTopic,
            List<ImportRun.File> files,
            boolean hasBackup) {
        this.files = files;
        this.hasBackup = hasBackup;
        log = tasks.changelog().getLog();
        topic = new InputOffsets(importTopic.admin(), importTopic.description());
        isEnabled = tasks.readMetadata().control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_2);
        try (RangeReader reader = new RangeReader(connection)) {
            history = ImportHistory.readHistory(reader, tasks.applicationId());
        }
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
        return Arrays.stream(topic.fetchOffsets(OffsetSpec.latest())).boxed().toList();
    }

    private void writeRun(List<Long> endOffsets) {
        if (isEnabled) {
            history.writeRun(
                    log,
                    runId,
                    new ImportRun(
                            topic.description().topicId().toString(),
                            files,
                            hasBackup,
                            hasSucceeded,
                            startOffsets,
                            endOffsets));
        }
    }
}
