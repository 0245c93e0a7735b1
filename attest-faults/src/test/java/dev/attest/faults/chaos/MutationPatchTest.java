package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Fails if a change of the sources keeps {@code attest-faults/mutate} from applying a patch. */
class MutationPatchTest {
    @ParameterizedTest
    @MethodSource("listPatches")
    void patchApplies(Path patch) throws IOException, InterruptedException {
        Process git = new ProcessBuilder("git", "-C", "..", "apply", "-C1", "--check")
                .redirectInput(patch.toFile())
                .redirectErrorStream(true)
                .start();
        String output = new String(git.getInputStream().readAllBytes(), StandardCharsets.UTF_8);

        assertThat(git.waitFor()).as("%s: %s", patch, output).isZero();
    }

    @SuppressWarnings("StreamResourceLeak") // JUnit closes the stream.
    static Stream<Path> listPatches() throws IOException {
        return Files.list(Path.of("mutations"));
    }
}
