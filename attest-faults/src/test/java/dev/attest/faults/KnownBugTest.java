package dev.attest.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.opentest4j.TestAbortedException;

class KnownBugTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void expectedFailureAbortsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> fail("a result is missing"), "is missing"))
                .isInstanceOf(TestAbortedException.class);
    }

    @Test
    void otherFailureFailsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> fail("no broker"), "is missing"))
                .isInstanceOf(AssertionError.class)
                .hasRootCauseMessage("no broker");
    }

    @Test
    void successFailsTheTest() {
        assertThatThrownBy(() -> KnownBugExtension.requireFailure(() -> null, "is missing"))
                .isInstanceOf(AssertionError.class)
                .hasMessageContaining("the test passed");
    }

    @Test
    void readmeNamesExactlyTheClassesWithKnownBugs() throws IOException {
        Set<String> markedClasses = new TreeSet<>();
        try (var modules = Files.newDirectoryStream(ROOT, "attest-*")) {
            for (Path module : modules) {
                markedClasses.addAll(listMarkedClasses(module.resolve("src")));
            }
        }
        String knownIssues = Files.readString(ROOT.resolve("README.md")).split("\n## Known issues\n", 2)[1];

        assertThat(Pattern.compile("`(\\w+(?:Test|IT))`")
                        .matcher(knownIssues)
                        .results()
                        .map(match -> match.group(1)))
                .hasSameElementsAs(markedClasses);
    }

    private static List<String> listMarkedClasses(Path sourceDirectory) throws IOException {
        List<String> names = new ArrayList<>();
        if (Files.isDirectory(sourceDirectory)) {
            try (Stream<Path> files = Files.walk(sourceDirectory)) {
                for (Path file :
                        files.filter(path -> path.toString().endsWith(".java")).toList()) {
                    if (Files.readAllLines(file).stream()
                            .anyMatch(line -> line.strip().startsWith("@KnownBug"))) {
                        names.add(file.getFileName().toString().replace(".java", ""));
                    }
                }
            }
        }
        return names;
    }
}
