package dev.attest.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the flags that a worker's JVM derives from the launcher's options. */
class LauncherTest {
    private static final long GIB = 1L << 30;

    @TempDir
    Path directory;

    @Test
    void heapFitsTheMemoryLimitOfAContainer() throws IOException {
        assertThat(Long.parseLong(readFlags(GIB, Map.of()).get("MaxHeapSize"))).isBetween(GIB / 2, GIB * 3 / 4);
    }

    @Test
    void heapHasItsDefaultSizeOnALargeMachine() throws IOException {
        assertThat(readFlags(16 * GIB, Map.of()))
                .containsEntry("MaxHeapSize", Long.toString(1200L << 20))
                .containsEntry("MaxGCPauseMillis", "20")
                .containsEntry("UseG1GC", "true");
    }

    @ParameterizedTest
    @ValueSource(strings = {"JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"})
    void everyOptionsVariableCanSetTheCollectorAndTheHeap(String variable) throws IOException {
        assertThat(readFlags(16 * GIB, Map.of(variable, "-XX:+UseSerialGC -Xmx512m")))
                .containsEntry("UseSerialGC", "true")
                .containsEntry("MaxHeapSize", Long.toString(GIB / 2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "C", "POSIX"})
    void argumentsAreUtf8InTheDefaultLocale(String locale) throws IOException {
        assertThat(runLauncher(
                        GIB,
                        Map.of("LC_ALL", locale, "LC_CTYPE", "", "LANG", "", "JAVA_OPTS", "-XshowSettings:properties")))
                .contains("sun.jnu.encoding = UTF-8");
    }

    private Map<String, String> readFlags(long memoryBytes, Map<String, String> variables) throws IOException {
        return Pattern.compile("(\\w+) += (\\w+)")
                .matcher(runLauncher(memoryBytes, variables))
                .results()
                .collect(Collectors.toMap(match -> match.group(1), match -> match.group(2), (first, second) -> first));
    }

    /** Runs the launcher with a JVM that sees {@code memoryBytes} of memory, prints its flags and exits. */
    private String runLauncher(long memoryBytes, Map<String, String> variables) throws IOException {
        writeFile("lib/empty.jar", "");
        Path launcher = writeFile("bin/attest", Files.readString(Path.of("src/main/bin/attest")));
        Path java = writeFile(
                "bin/java",
                "#!/bin/sh\nexec '%s/bin/java' -XX:MaxRAM=%d -XX:+PrintFlagsFinal \"$@\""
                        .formatted(System.getProperty("java.home"), memoryBytes));
        assertThat(java.toFile().setExecutable(true)).isTrue();
        ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), "payments").redirectErrorStream(true);
        builder.environment()
                .keySet()
                .removeAll(List.of("JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().putAll(variables);
        builder.environment()
                .putAll(Map.of(
                        "JAVA_HOME",
                        directory.toString(),
                        "ATTEST_CACHE_DIRECTORY",
                        launcher.resolve("absent").toString()));
        String output = new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
        assertThat(output).contains("[Global flags]");
        return output;
    }

    private Path writeFile(String name, String line) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), line + "\n");
    }
}
