package dev.attest.bench.peer.flink;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The Flink options of the peer. */
final class FlinkTuning {
    private FlinkTuning() {}

    /** Returns the options for a job that keeps its RocksDB files and checkpoints in {@code stateDirectory}. */
    static Map<String, String> createOptions(Path stateDirectory) throws IOException {
        Path checkpointDirectory = Files.createDirectories(stateDirectory.resolve("checkpoints"));
        Map<String, String> options = new HashMap<>();
        options.put("rest.bind-address", "127.0.0.1");
        options.put("jobmanager.bind-host", "127.0.0.1");
        options.put("taskmanager.bind-host", "127.0.0.1");
        options.put(
                "io.tmp.dirs",
                Files.createDirectories(stateDirectory.resolve("local")).toString());
        options.put("pipeline.object-reuse", "true");
        options.put("execution.buffer-timeout.interval", "10ms");
        options.put("taskmanager.memory.managed.size", "1g");
        options.put("execution.checkpointing.interval", "100ms");
        options.put("execution.checkpointing.incremental", "true");
        options.put("execution.checkpointing.dir", checkpointDirectory.toUri().toString());
        options.put("execution.checkpointing.externalized-checkpoint-retention", "RETAIN_ON_CANCELLATION");
        options.put("execution.state-recovery.claim-mode", "CLAIM");
        options.put("state.backend.type", "rocksdb");
        options.put("state.backend.rocksdb.use-bloom-filter", "true");
        options.put("state.backend.rocksdb.bloom-filter.bits-per-key", "12");
        options.put("state.backend.rocksdb.compression.per.level", "LZ4_COMPRESSION");
        options.put("state.backend.rocksdb.compaction.level.use-dynamic-size", "true");
        options.put("state.backend.rocksdb.use-ingest-db-restore-mode", "true");
        findNewestCheckpoint(checkpointDirectory)
                .ifPresent(checkpoint -> options.put(
                        "execution.state-recovery.path", checkpoint.toUri().toString()));
        return options;
    }

    private static Optional<Path> findNewestCheckpoint(Path checkpointDirectory) throws IOException {
        try (Stream<Path> files =
                Files.find(checkpointDirectory, 3, (path, attributes) -> path.endsWith("_metadata"))) {
            return files.max(Comparator.comparingLong(path -> path.toFile().lastModified()));
        }
    }
}
