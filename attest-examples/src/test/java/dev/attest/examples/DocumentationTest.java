package dev.attest.examples;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Ties each Java snippet of the library's pages to code that the build compiles and tests. */
class DocumentationTest {
    private static final Pattern SNIPPET = Pattern.compile("```java\n(.*?)```", Pattern.DOTALL);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "README.md",
                "docs/tutorial.md",
                "docs/concepts.md",
                "docs/dsl.md",
                "docs/migration.md",
                "attest-api/README.md"
            })
    void snippetsAreExcerptsOfTheExamples(String page) throws IOException {
        StringBuilder source = new StringBuilder();
        try (Stream<Path> files = Files.walk(Path.of("src"))) {
            for (Path file : files.filter(Files::isRegularFile).toList()) {
                source.append(removeWhitespace(Files.readString(file)));
            }
        }
        List<String> snippets = SNIPPET.matcher(Files.readString(Path.of("..", page)))
                .results()
                .map(match -> match.group(1))
                .toList();

        assertThat(snippets).isNotEmpty();
        assertThat(snippets)
                .filteredOn(snippet -> source.indexOf(removeWhitespace(snippet)) < 0)
                .isEmpty();
    }

    private static String removeWhitespace(String text) {
        return text.replaceAll("\\s", "");
    }
}
