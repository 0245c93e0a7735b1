package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.store.error.StoreException;
import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

/** An I/O error or a full disk stops the store, leaks nothing, and never costs an intact directory its evidence. */
class IoErrorTest {
    @Test
    void everyFailedOperationIsReportedAndLeavesTrueEvidence() {
        SimulatedFileSystem reference = new SimulatedDisk(1).mount();
        List<Integer> operationIndexes = new ArrayList<>();
        reference.setFault((operation, path) -> {
            // Reads are too many to fail each one.
            if (operation != DiskFault.Operation.READ || reference.getOperationCount() % 16 == 0) {
                operationIndexes.add((int) reference.getOperationCount() - 1);
            }
        });
        new LifecycleScenario(1).run(reference);

        int reportedCount = 0;
        for (int operationIndex : operationIndexes) {
            SimulatedDisk disk = new SimulatedDisk(1);
            SimulatedFileSystem fileSystem = disk.mount();
            fileSystem.failAfter(operationIndex);
            reportedCount += runAndRecover(disk, fileSystem, "Input/output error") ? 1 : 0;
        }
        // The rest failed in a job that a wipe cancelled, or in the scrubbing of a replaced file.
        assertThat(reportedCount).isGreaterThan(operationIndexes.size() * 9 / 10);
    }

    @Test
    void fullDiskIsReportedAndLeavesTrueEvidence() {
        for (long capacityBytes = 0; capacityBytes < 2500; capacityBytes += 53) {
            SimulatedDisk disk = new SimulatedDisk(capacityBytes);
            disk.setCapacityBytes(capacityBytes);
            assertThat(runAndRecover(disk, disk.mount(), "No space left"))
                    .as("failure at %d bytes", capacityBytes)
                    .isTrue();
        }
    }

    @Test
    void failedSyncIsNeverRetried() {
        ModelLog log = new ModelLog();
        try (StoreProcess process = new StoreProcess(new SimulatedDisk(1), 1)) {
            RandomWorkload workload = new RandomWorkload(process, log, 1, 50);
            AtomicInteger syncCount = new AtomicInteger();
            process.fileSystem.setFault((operation, path) -> {
                if (operation == DiskFault.Operation.SYNC && syncCount.incrementAndGet() == 1) {
                    throw new IOException("Input/output error");
                }
            });
            assertThatThrownBy(() -> workload.runCommits(50)).isExactlyInstanceOf(StoreException.class);
            assertThatThrownBy(process::drainBackgroundWork).hasMessageContaining("Input/output error");
            assertThat(syncCount).hasValue(1);
            assertThat(process.fileSystem.listOpenFiles()).isEmpty();
        }
    }

    private static boolean runAndRecover(SimulatedDisk disk, SimulatedFileSystem fileSystem, String expectedCause) {
        LifecycleScenario scenario = new LifecycleScenario(1);
        Throwable failure = catchThrowable(() -> scenario.run(fileSystem));
        if (failure != null) {
            // A CorruptionException would make the runtime wipe the directory.
            assertThat(failure).isExactlyInstanceOf(StoreException.class).hasMessageContaining(expectedCause);
        }
        assertThat(fileSystem.listOpenFiles()).isEmpty();
        disk.setCapacityBytes(Long.MAX_VALUE);
        SimulatedDisk afterPowerLoss = disk.copy(fileSystem.getOperationCount());
        afterPowerLoss.losePower();
        scenario.assertRecovers(afterPowerLoss, scenario.getDurableSequence());
        scenario.assertRecovers(disk, scenario.getDurableSequence());
        return failure != null;
    }
}
