package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** The last release of format version 1. */
public final class PreviousRelease {
    private static final int NO_HISTORY_EXIT_CODE = 3;

    private PreviousRelease() {}

    /** Returns its launcher. Without the Git history, skips the test unless {@code upgrade.isRequired} is set, as in CI. */
    public static Path buildLauncher() throws IOException, InterruptedException {
        Process build = new ProcessBuilder("./build-previous-release")
                .redirectErrorStream(true)
                .start();
        List<String> lines = build.inputReader(StandardCharsets.UTF_8).lines().toList();
        int exitCode = build.waitFor();
        String output = String.join("\n", lines);
        assumeTrue(exitCode != NO_HISTORY_EXIT_CODE || Boolean.getBoolean("upgrade.isRequired"), output);
        assertThat(exitCode)
                .as("the exit code of build-previous-release:%n%s", output)
                .isZero();
        return Path.of(lines.get(lines.size() - 1));
    }
}
