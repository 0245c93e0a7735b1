package dev.attest.faults.store;

import dev.attest.store.Evidence;
import dev.attest.store.FeatureLevel;
import dev.attest.store.FormatVersion;
import dev.attest.store.engine.TaskInspector;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** A disk with a checkpoint at the last commit of its log. */
record PopulatedDisk(SimulatedDisk disk, ModelLog log) {
    static final Path MANIFEST = StoreProcess.TASK_DIRECTORY.resolve("MANIFEST");

    static PopulatedDisk create(long seed) {
        return create(seed, FormatVersion.V2);
    }

    static PopulatedDisk create(long seed, FormatVersion version) {
        PopulatedDisk populated = new PopulatedDisk(new SimulatedDisk(seed), new ModelLog());
        populated.addCommits(seed, 70, version);
        return populated;
    }

    static List<Path> listRuns(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .filter(path -> path.toString().endsWith(".run"))
                .toList();
    }

    static Map<Path, String> readAllFiles(SimulatedDisk disk) {
        return disk.listFiles().stream()
                .collect(Collectors.toMap(path -> path, path -> ModelState.decode(disk.readFile(path))));
    }

    static Evidence verifyContent(SimulatedDisk disk) {
        return new TaskInspector(disk.mount(), StoreProcess.APPLICATION_DIRECTORY)
                .verifyTaskContent(StoreProcess.IDENTITY)
                .evidence();
    }

    void addCommits(long seed, int commitCount) {
        addCommits(seed, commitCount, FormatVersion.V2);
    }

    private void addCommits(long seed, int commitCount, FormatVersion version) {
        try (StoreProcess process = new StoreProcess(disk, seed)) {
            process.store.setFeatureLevel(version == FormatVersion.V1 ? FeatureLevel.LEVEL_1 : FeatureLevel.LEVEL_3);
            new RandomWorkload(process, log, seed, 300).runCommits(commitCount);
            process.drainBackgroundWork();
        }
    }
}
