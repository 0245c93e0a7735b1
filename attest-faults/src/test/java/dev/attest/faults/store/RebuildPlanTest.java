package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.engine.KeyValueReplay;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A rebuild that skips superseded key-value changes can stop anywhere, and is never complete without them. */
class RebuildPlanTest {
    @ParameterizedTest
    @ValueSource(ints = {1, 2, 3})
    void rebuildResumesAfterEachCommit(int seed) {
        ModelLog log = new ModelLog();
        try (StoreProcess source = new StoreProcess(new SimulatedDisk(seed), seed)) {
            new RandomWorkload(source, log, seed, 100).runCommits(60);
        }
        // From the first commit on, every prefix would be complete if nothing were skipped.
        List<CommittedRecord> records = log.readFrom(0);
        CommitRecord last = records.get(records.size() - 1).record();
        long sweepOffset = KeyValueReplay.findStartOffset(last);
        assertThat(sweepOffset).isGreaterThan(records.get(10).offset());

        SimulatedDisk disk = new SimulatedDisk(~seed);
        for (CommittedRecord record : records) {
            try (StoreProcess process = new StoreProcess(disk, record.offset())) {
                process.assertEvidenceIsTrue(log);
                if (process.store.getLastCommit() == null) {
                    process.store.planRebuild(last);
                }
                process.store.apply(record);
                assertThat(record.offset() < sweepOffset && process.store.isComplete())
                        .as("complete at offset %d, before the sweep at %d", record.offset(), sweepOffset)
                        .isFalse();
                process.drainBackgroundWork();
                if (record.offset() < sweepOffset) {
                    assertThat(process.store.isComplete()).isFalse();
                }
            }
            disk.losePower();
        }
        try (StoreProcess process = new StoreProcess(disk, seed)) {
            assertThat(process.store.isComplete()).isTrue();
            process.assertEvidenceIsTrue(log);
        }
    }
}
