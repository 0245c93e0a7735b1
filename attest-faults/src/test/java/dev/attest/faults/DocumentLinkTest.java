package dev.attest.faults;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.PathMatcher;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;

/** Every relative link of the manual and of the modules' references leads to an existing file and heading. */
class DocumentLinkTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern LINK = Pattern.compile("]\\(([^)\\s#:]*)(?:#([^)\\s]*))?\\)");
    private static final Pattern HEADING = Pattern.compile("(?m)^#+ (.*)$");

    @Test
    void linksHaveTargets() throws IOException {
        List<String> brokenLinks = new ArrayList<>();
        int linkCount = 0;
        for (Path page : listPages()) {
            for (MatchResult link : LINK.matcher(readProse(page)).results().toList()) {
                linkCount++;
                Path target = link.group(1).isEmpty() ? page : page.resolveSibling(link.group(1));
                if (!Files.exists(target)
                        || (link.group(2) != null && !listAnchors(target).contains(link.group(2)))) {
                    brokenLinks.add(page + ": " + link.group());
                }
            }
        }
        assertThat(linkCount).isGreaterThan(300);
        assertThat(brokenLinks).isEmpty();
    }

    @Test
    void distributionHasTheTargetsOfItsLinks() throws IOException {
        List<PathMatcher> includes = Pattern.compile("<include>(.*)</include>")
                .matcher(Files.readString(ROOT.resolve("attest-cli/src/assembly/distribution.xml")))
                .results()
                .map(include -> FileSystems.getDefault().getPathMatcher("glob:" + include.group(1)))
                .toList();
        // An included directory is matched through a file in it.
        Predicate<Path> isIncluded = path -> includes.stream()
                .anyMatch(include ->
                        include.matches(ROOT.relativize(Files.isDirectory(path) ? path.resolve("file") : path)
                                .normalize()));
        List<Path> targets = new ArrayList<>();
        for (Path page : listPages().stream().filter(isIncluded).toList()) {
            LINK.matcher(readProse(page))
                    .results()
                    .filter(link -> !link.group(1).isEmpty())
                    .forEach(link -> targets.add(page.resolveSibling(link.group(1))));
        }
        assertThat(targets).hasSizeGreaterThan(300).allMatch(isIncluded);
    }

    @Test
    void codeBlocksAreClosed() throws IOException {
        assertThat(listPages())
                .allSatisfy(page -> assertThat(readProse(page).contains("```")).isFalse());
    }

    private static List<Path> listPages() throws IOException {
        List<Path> directories = new ArrayList<>(List.of(ROOT, ROOT.resolve("attest-runtime/design")));
        try (var children = Files.newDirectoryStream(ROOT, "{docs,models,attest-*}")) {
            children.forEach(directories::add);
        }
        List<Path> pages = new ArrayList<>();
        for (Path directory : directories) {
            try (var files = Files.newDirectoryStream(directory, "*.md")) {
                files.forEach(pages::add);
            }
        }
        return pages;
    }

    private static List<String> listAnchors(Path page) throws IOException {
        return HEADING.matcher(readProse(page))
                .results()
                .map(heading -> heading.group(1)
                        .toLowerCase(Locale.ROOT)
                        .replaceAll("[^\\w\\- ]", "")
                        .replace(' ', '-'))
                .toList();
    }

    private static String readProse(Path page) throws IOException {
        return Files.readString(page).replaceAll("(?s)```.*?```", "");
    }
}
