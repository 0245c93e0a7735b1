package dev.attest.bench.store;

import dev.attest.store.CommittedRecord;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskStore;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.List;
import java.util.Locale;
import java.util.LongSummaryStatistics;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Times the windowed set. Costs include the generator, the check of every answer, and all background work. */
@Command(name = "store", mixinStandardHelpOptions = true, description = "Time the windowed set without Kafka.")
public final class StoreBenchmark implements Callable<Integer> {
    private static final int FILL_COMMIT_SIZE = 5000;

    @Mixin
    private IdWorkload workload = new IdWorkload();

    @Option(names = "--directory", required = true, description = "State directory; a second run continues in it.")
    private Path path = Path.of("");

    @Option(names = "--memory-mb", description = "Memory budget of the store (default: ${DEFAULT-VALUE}).")
    private long memoryMb = 800;

    @Option(
            names = "--commit-sizes",
            split = ",",
            description = "Events per commit and task, one measurement each (default: 5000,5000,20).")
    private int[] commitSizes = {5000, 5000, 20};

    @Option(names = "--windows", description = "Length of each measurement in windows (default: ${DEFAULT-VALUE}).")
    private double measuredWindows = 0.125;

    @Option(names = "--rebuild", description = "Time the rebuild of one task from commits of this many events instead.")
    private int rebuildCommitSize;

    public static void main(String[] arguments) {
        System.exit(new CommandLine(new StoreBenchmark()).execute(arguments));
    }

    @Override
    public Integer call() throws IOException {
        workload.initialize();
        Stopwatch sinceOpen = new Stopwatch();
        ExecutorService background = Executors.newFixedThreadPool(2);
        StoreOptions options = StoreOptions.forMemoryBudget(memoryMb << 20);
        try (StateDirectory directory =
                StateDirectories.open(new LocalFileSystem(), path, options, background, new SecureRandom())) {
            if (rebuildCommitSize > 0) {
                measureRebuild(directory);
            } else {
                measureEvents(directory, sinceOpen);
            }
        } finally {
            background.shutdown();
        }
        return 0;
    }

    private void measureEvents(StateDirectory directory, Stopwatch sinceOpen) {
        List<TaskDriver> tasks = IntStream.range(0, workload.taskCount)
                .mapToObj(task -> new TaskDriver(directory, workload, task))
                .toList();
        long openMs = sinceOpen.getElapsedMs();
        tasks.forEach(task -> task.processCommit(20));
        System.out.printf("open open_ms=%d first_commit_ms=%d%n", openMs, sinceOpen.getElapsedMs());
        long missingCount = workload.getEventsPerTask() - tasks.get(0).getNextIndex();
        if (missingCount > 0) {
            processEvents(
                    "fill",
                    tasks,
                    (int) Math.min(FILL_COMMIT_SIZE, workload.getEventsPerTask() / 500 + 1),
                    missingCount);
        }
        for (int commitSize : commitSizes) {
            processEvents("steady", tasks, commitSize, (long) (measuredWindows * workload.getEventsPerTask()));
        }
        tasks.forEach(TaskDriver::applyInFlightCommit);
        tasks.forEach(task -> closeAfterCheckpoint(task.getStore()));
    }

    private void processEvents(String phase, List<TaskDriver> tasks, int commitSize, long eventsPerTask) {
        Stopwatch stopwatch = new Stopwatch();
        long roundCount = eventsPerTask / commitSize + 1;
        long changelogBytes = 0;
        LongSummaryStatistics diskBytes = new LongSummaryStatistics();
        for (long round = 0; round < roundCount; round++) {
            for (TaskDriver task : tasks) {
                for (byte[] part : task.processCommit(commitSize)) {
                    changelogBytes += part.length;
                }
                TaskDriver.runMaintenance(task.getStore());
            }
            if (round % (roundCount / 50 + 1) == 0) {
                diskBytes.accept(tasks.stream()
                        .mapToLong(task -> task.getStore().getDiskBytes())
                        .sum());
            }
        }
        long eventCount = roundCount * commitSize * tasks.size();
        double idShare = 1 - workload.duplicateShare;
        System.out.printf(
                Locale.ROOT,
                "%s commit_size=%d %s disk_bytes_per_live_id=%.1f changelog_bytes_per_id=%.1f%n",
                phase,
                commitSize,
                stopwatch.formatCost(eventCount),
                diskBytes.getAverage() / (workload.windowEventCount * idShare),
                changelogBytes / (eventCount * idShare));
    }

    private void measureRebuild(StateDirectory directory) throws IOException {
        Path changelog = Files.createTempFile(path.toAbsolutePath().getParent(), "changelog", ".tmp");
        try {
            TaskDriver source = new TaskDriver(directory, workload, 0);
            long partCount = writeChangelog(source, changelog);
            TaskStore store = source.getStore();
            for (int repetition = 0; repetition < 3; repetition++) {
                store.wipe();
                Stopwatch stopwatch = new Stopwatch();
                applyChangelog(store, changelog, partCount);
                closeAfterCheckpoint(store);
                System.out.println("rebuild " + stopwatch.formatCost(source.getNextIndex()));
                store = TaskDriver.openStore(directory, 0);
            }
            store.close();
            // Checks answers against the rebuilt state.
            TaskDriver rebuilt = new TaskDriver(directory, workload, 0);
            rebuilt.processCommit(FILL_COMMIT_SIZE);
            rebuilt.getStore().wipe();
            rebuilt.getStore().close();
        } finally {
            Files.delete(changelog);
        }
    }

    private long writeChangelog(TaskDriver source, Path changelog) throws IOException {
        long partCount = 0;
        try (DataOutputStream output =
                new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(changelog)))) {
            while (source.getNextIndex() < workload.getEventsPerTask()) {
                for (byte[] part : source.processCommit(rebuildCommitSize)) {
                    output.writeInt(part.length);
                    output.write(part);
                    partCount++;
                }
                TaskDriver.runMaintenance(source.getStore());
            }
        }
        return partCount;
    }

    private static void applyChangelog(TaskStore store, Path changelog, long partCount) throws IOException {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        try (DataInputStream input =
                new DataInputStream(new BufferedInputStream(Files.newInputStream(changelog), 1 << 16))) {
            for (long offset = 0; offset < partCount; offset++) {
                CommitRecordDecoder.Decoded decoded = decoder.addPart(offset, input.readNBytes(input.readInt()));
                if (decoded != null) {
                    store.apply(new CommittedRecord(decoded.record(), decoded.offset()));
                }
                if (offset % 100 == 0 || store.isBackpressured()) {
                    TaskDriver.runMaintenance(store);
                }
            }
        }
    }

    private static void closeAfterCheckpoint(TaskStore store) {
        store.requestCheckpoint();
        while (!Objects.equals(store.getDurableCommit(), store.getLastCommit())) {
            store.runMaintenance(System.currentTimeMillis());
            LockSupport.parkNanos(200_000);
        }
        store.close();
    }
}
