package dev.attest.faults.store;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.testkit.simulation.DiskFault;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedFileSystem;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Crashes the store before every file-system operation that changes the disk. */
class CrashPointTest {
    private record CrashPoint(String description, SimulatedDisk disk, long durableSequence) {}

    static IntStream listSeeds() {
        return IntStream.range(0, Integer.getInteger("attest.store.seeds", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void everyCrashLeavesTrueEvidence(int seed) {
        SimulatedDisk disk = new SimulatedDisk(seed);
        SimulatedFileSystem fileSystem = disk.mount();
        LifecycleScenario scenario = new LifecycleScenario(seed);
        List<CrashPoint> points = new ArrayList<>();
        fileSystem.setFault((operation, path) -> {
            if (operation != DiskFault.Operation.READ && operation != DiskFault.Operation.OPEN) {
                points.add(new CrashPoint(
                        operation + " " + path.getFileName(), disk.copy(0), scenario.getDurableSequence()));
            }
        });
        scenario.run(fileSystem);
        assertThat(points)
                .extracting(CrashPoint::description)
                .contains("RENAME MANIFEST.tmp", "DELETE MANIFEST")
                .anyMatch(description -> description.matches("DELETE .*run"));

        SplittableRandom random = new SplittableRandom(seed);
        for (CrashPoint point : points) {
            try {
                checkCrashPoint(scenario, point, random);
            } catch (AssertionError | RuntimeException e) {
                throw new AssertionError(
                        "crash before operation " + points.indexOf(point) + ", " + point.description(), e);
            }
        }
    }

    private static void checkCrashPoint(LifecycleScenario scenario, CrashPoint point, SplittableRandom random) {
        for (int count = 0; count < 2; count++) {
            SimulatedDisk afterPowerLoss = point.disk().copy(random.nextLong());
            afterPowerLoss.losePower();
            scenario.assertRecovers(afterPowerLoss, point.durableSequence());
        }
        // A kill, a restart that deletes unnamed files, and only then a power loss.
        SimulatedDisk afterKill = point.disk().copy(random.nextLong());
        long visibleSequence;
        try (StoreProcess restarted = new StoreProcess(afterKill, random.nextLong())) {
            restarted.assertEvidenceIsTrue(scenario.log);
            visibleSequence = LifecycleScenario.getSequence(restarted.store.getDurableCommit());
        }
        afterKill.losePower();
        scenario.assertRecovers(afterKill, Math.max(visibleSequence, point.durableSequence()));
    }
}
