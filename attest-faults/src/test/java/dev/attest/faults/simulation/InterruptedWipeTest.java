package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class InterruptedWipeTest extends LoadedFleetTestBase {
    @Test
    void restartDeletesTheFilesOfCopiesWithoutAManifest() {
        startWorkers(2, 0);
        Machine machine = fleet.listEnabled().get(0);
        SimulatedDisk disk = machine.getDisk().device();
        fleet.crashAll(false);
        List<Path> leftovers = IntStream.range(0, TASK_COUNT)
                .mapToObj(partition -> StateDisk.DIRECTORY.resolve(Integer.toString(partition)))
                .filter(directory -> disk.listFiles().stream().noneMatch(file -> file.startsWith(directory)))
                .map(directory -> directory.resolve("leftover.run"))
                .toList();
        leftovers.forEach(file -> disk.writeFile(file, new byte[1]));

        runFor(30_000);

        assertThat(leftovers).isNotEmpty();
        assertThat(disk.listFiles()).doesNotContainAnyElementsOf(leftovers);
    }
}
