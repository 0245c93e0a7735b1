package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecord;
import dev.attest.store.StoreOptions;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;

/** A fixed script that opens, flushes, merges, expires, checkpoints, wipes, rebuilds and exports one task. */
final class LifecycleScenario {
    final ModelLog log = new ModelLog();
    private final long seed;
    private StoreProcess process;
    private boolean isWiping;

    LifecycleScenario(long seed) {
        this.seed = seed;
    }

    /** Returns the sequence number that must survive a power loss now. */
    long getDurableSequence() {
        return process == null || isWiping ? 0 : getSequence(process.store.getDurableCommit());
    }

    static long getSequence(CommitPoint commit) {
        return commit == null ? 0 : commit.header().sequence();
    }

    void run(SimulatedFileSystem fileSystem) {
        try (StoreProcess started = new StoreProcess(fileSystem, StoreOptions.forTests(), seed)) {
            process = started;
            new RandomWorkload(process, log, seed, 60).runCommits(45);
            assertThat(log.getLastHeader().rebuildStart().sequence())
                    .as("rebuild start after sweeps and expiry")
                    .isGreaterThan(1);
            isWiping = true;
            process.store.wipe();
            isWiping = false;
            new RandomWorkload(process, log, seed + 1, 60).runCommits(5);
            List<CommitRecord> transaction = new ArrayList<>();
            process.store.exportState(
                    new CommitChain(log.getLastHeader(), log.getEndOffset(), new UUID(1, 1), 1),
                    log.getLastHeader().progress(),
                    400,
                    transaction::add);
            transaction.forEach(record -> log.append(record, log.getLastState()));
            // The first exported record wipes the store.
            isWiping = true;
            process.catchUp(log);
            isWiping = false;
            process.drainBackgroundWork();
        }
    }

    /** Asserts that a new process finds true evidence on {@code disk}, and reaches the last commit. */
    void assertRecovers(SimulatedDisk disk, long durableSequence) {
        try (StoreProcess restarted = new StoreProcess(disk, ~seed)) {
            restarted.assertEvidenceIsTrue(log);
            assertThat(getSequence(restarted.store.getLastCommit())).isGreaterThanOrEqualTo(durableSequence);
            if (restarted.store.getLastCommit() != null) {
                restarted.catchUp(log);
                log.getLastState().assertMatches(restarted.store.openWriteBuffer(ModelState.DEFINITIONS));
            }
        }
    }
}
