package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;

/** The releases from which an application can be upgraded. */
public enum PreviousRelease {
    VERSION_0_1_0("cf5b364e2bac98644184c8d4dc44abaea423886e", 1),
    VERSION_0_2_0("39d07dc70a91e8e1e4039fb3ed197213456e6129", 2),
    VERSION_0_3_0("47ff0e59198bd2ac7406a201b70cbf5aff3a680b", 3),
    VERSION_0_4_0("2b0848c3444ccf5bf80c6f037fd530780dcf1fbe", 4);

    private static final int NO_HISTORY_EXIT_CODE = 3;

    private final String commit;
    private final int featureLevel;

    PreviousRelease(String commit, int featureLevel) {
        this.commit = commit;
        this.featureLevel = featureLevel;
    }

    public int getFeatureLevel() {
        return featureLevel;
    }

    /** Returns its launcher. Without the Git history, skips the test unless {@code upgrade.isRequired} is set, as in CI. */
    public Path buildLauncher() throws IOException, InterruptedException {
        Process build = new ProcessBuilder("./build-previous-release", commit)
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
