package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class ModelIT {
    @Test
    void modelsHoldAndEachMutationBreaksThem() throws IOException, InterruptedException {
        assumeTrue(
                new ProcessBuilder("sh", "-c", "command -v spin && command -v gcc")
                                .start()
                                .waitFor()
                        == 0,
                "spin and gcc are installed");
        Process check =
                new ProcessBuilder("../models/check").redirectErrorStream(true).start();
        String output = new String(check.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(check.waitFor()).as(output).isZero();
    }
}
