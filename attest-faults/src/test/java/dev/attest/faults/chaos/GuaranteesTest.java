package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Keeps attest-faults/README.md from naming a test, a fault or an invariant that no longer exists. */
class GuaranteesTest {
    private static final Path ROOT = Path.of("..");

    /** Matches {@code `SomeClass`} and {@code `SomeClass#member`}. */
    private static final Pattern REFERENCE = Pattern.compile("`([A-Z][a-z]\\w*)(?:#(\\w+))?`");

    @Test
    void everyNamedClassAndMemberExists() throws IOException {
        List<Path> sources = listSources();
        List<MatchResult> references = REFERENCE
                .matcher(Files.readString(ROOT.resolve("attest-faults/README.md")))
                .results()
                .toList();
        StringBuilder simulation = new StringBuilder();
        for (Path source : sources) {
            if (source.getParent().endsWith("simulation") && Files.isRegularFile(source)) {
                simulation.append(Files.readString(source));
            }
        }
        List<String> missing = new ArrayList<>();
        for (MatchResult reference : references) {
            // A property without a class has its name as a string literal.
            boolean exists = reference.group(2) == null && simulation.indexOf('"' + reference.group(1) + '"') >= 0;
            for (Path source : sources) {
                exists |= source.endsWith(reference.group(1) + ".java")
                        && (reference.group(2) == null
                                || Files.readString(source).contains(" " + reference.group(2) + "("));
            }
            if (!exists) {
                missing.add(reference.group());
            }
        }
        assertThat(references).hasSizeGreaterThan(50);
        assertThat(missing).isEmpty();
    }

    private static List<Path> listSources() throws IOException {
        List<Path> sources = new ArrayList<>();
        try (var modules = Files.newDirectoryStream(ROOT, module -> Files.isDirectory(module.resolve("src")))) {
            for (Path module : modules) {
                try (Stream<Path> files = Files.walk(module.resolve("src"))) {
                    files.forEach(sources::add);
                }
            }
        }
        return sources;
    }
}
