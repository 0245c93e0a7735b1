package dev.attest.bench.testbed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.load.Workload;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class TestbedIT {
    @Test
    void partitionKeepsOneSegmentWithSmallIndexesAcrossWindows() throws IOException {
        TestbedOptions options = new TestbedOptions();
        options.liveIdCount = 100_000;
        try (Testbed testbed = new Testbed(options, 1, 1)) {
            Input input = new Input(testbed, "payments", Workload.DEFAULT, 1, options.liveIdCount, 0);
            input.extendTo(3 * options.liveIdCount);

            Path dataDirectory = testbed.getCluster().getNodes().get(0).getDataDirectory();
            File[] files = dataDirectory
                    .resolve(input.getTopic().name() + "-0")
                    .toFile()
                    .listFiles();
            assertThat(files)
                    .filteredOn(file -> file.getName().endsWith(".log"))
                    .hasSize(1);
            assertThat(files)
                    .filteredOn(file -> file.getName().endsWith("index"))
                    .hasSize(2)
                    .allSatisfy(file -> assertThat(file).size().isLessThan(256 << 10));
        }
    }
}
