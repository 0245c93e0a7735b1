package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.FeatureLevel;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.error.StoreException;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.UUID;

/** One process with one open task, whose background jobs run in random order when the test says so. */
final class StoreProcess implements AutoCloseable {
    static final Path APPLICATION_DIRECTORY = Path.of("/state/application");
    static final Path TASK_DIRECTORY = APPLICATION_DIRECTORY.resolve("3");
    static final TaskIdentity IDENTITY = new TaskIdentity("cluster", new UUID(1, 2), 3);

    final SimulatedFileSystem fileSystem;
    final StateDirectory directory;
    final TaskStore store;
    private final SplittableRandom random;
    private final List<Runnable> jobs = new ArrayList<>();
    private long nowMs;

    StoreProcess(SimulatedDisk disk, long seed) {
        this(disk.mount(), StoreOptions.forTests(), seed);
    }

    StoreProcess(SimulatedFileSystem fileSystem, StoreOptions options, long seed) {
        this.fileSystem = fileSystem;
        random = new SplittableRandom(seed);
        directory = StateDirectories.open(fileSystem, APPLICATION_DIRECTORY, options, jobs::add, random);
        try {
            store = directory.openTask(IDENTITY);
            store.setFeatureLevel(FeatureLevel.LATEST);
        } catch (StoreException e) {
            directory.close();
            throw e;
        }
    }

    /** Advances the clock by 100 ms, and runs up to {@code maxJobCount} jobs. */
    void runMaintenance(int maxJobCount) {
        nowMs += 100;
        store.runMaintenance(nowMs);
        runJobs(maxJobCount);
    }

    void runJobs(int maxJobCount) {
        for (int count = 0; count < maxJobCount && !jobs.isEmpty(); count++) {
            jobs.remove(random.nextInt(jobs.size())).run();
        }
    }

    /** Checkpoints, and lets merges and deletions finish. */
    void drainBackgroundWork() {
        store.requestCheckpoint();
        for (int count = 0; count < 30; count++) {
            runMaintenance(10);
        }
        assertThat(store.getDurableCommit()).isEqualTo(store.getLastCommit());
    }

    /** Asserts that the evidence is true: the files are the state at the commit that it names. */
    void assertEvidenceIsTrue(ModelLog log) {
        assertThat(store.getEvidence().kind())
                .as(store.getEvidence().detail())
                .isIn(Evidence.Kind.INTACT, Evidence.Kind.ABSENT);
        CommitPoint commit = store.getLastCommit();
        if (commit != null) {
            assertThat(commit.header()).isEqualTo(log.getHeader(commit.header().sequence()));
            if (store.isComplete()) {
                log.getState(commit.header().sequence()).assertMatches(store.readCommitted());
            }
        }
    }

    /** Replays the tail, or rebuilds an empty store from the rebuild start. */
    void catchUp(ModelLog log) {
        CommitPoint last = store.getLastCommit();
        List<CommittedRecord> records = log.readFrom(last == null ? log.getRebuildOffset() : last.offset() + 1);
        if (last != null) {
            store.verifyLastCommit(log.readFrom(last.offset()).get(0).record());
        }
        if (last == null && !records.isEmpty()) {
            store.planRebuild(records.get(records.size() - 1).record());
        }
        for (CommittedRecord record : records) {
            store.apply(record);
            runMaintenance(random.nextInt(3));
        }
        assertThat(store.isComplete()).isTrue();
    }

    /** Closes the store, and asserts that it has released its descriptors and that its queued jobs do nothing. */
    @Override
    public void close() {
        directory.close();
        long operationCount = fileSystem.getOperationCount();
        runJobs(Integer.MAX_VALUE);
        assertThat(fileSystem.getOperationCount()).as("operations after close").isEqualTo(operationCount);
        assertThat(fileSystem.listOpenFiles()).isEmpty();
    }
}
