package dev.attest.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Checks the flags that a worker's JVM derives from the launcher's options. */
class LauncherTest {
    private static final long GIB = 1L << 30;
    private static final Path JAVA = Path.of(System.getProperty("java.home"), "bin", "java");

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

    @Test
    void compilerOptionsNameExistingMethods() throws IOException {
        List<MatchResult> commands = Pattern.compile("CompileCommand=\\w+,(dev\\.attest[\\w.]+)::(\\w+)\\s")
                .matcher(runLauncher(GIB, Map.of()))
                .results()
                .toList();

        assertThat(commands)
                .hasSizeGreaterThan(20)
                .allSatisfy(
                        command -> assertThat(Class.forName(command.group(1)).getDeclaredMethods())
                                .as(command.group())
                                .extracting(Method::getName)
                                .contains(command.group(2)));
    }

    @ParameterizedTest
    @ValueSource(strings = {"JAVA_OPTS", "_JAVA_OPTIONS"})
    void classArchiveTakesNoSecondHeap(String variable) throws IOException {
        Path flags = directory.resolve("flags");
        // The worker reports a running task, and ends once the archive's JVM has printed its flags.
        String script = """
                for option; do [[ $option != -XX:DumpLoadedClassList=* ]] || class_list=${option#*=}; done
                if [[ -n $class_list ]]; then
                  echo dev/attest/protocol/VerifiedState >"$class_list"
                  for attempt in {1..600}; do [[ -f %2$s ]] || sleep 0.1; done
                else
                  '%1$s' -XX:+PrintFlagsFinal "${@/-Xshare:dump/-version}" >'%2$s.part' && mv '%2$s.part' '%2$s'
                fi
                """.formatted(JAVA, flags);
        Path cache = Files.createDirectory(directory.resolve("cache"));
        for (String module : List.of("api", "store", "kafka", "runtime", "payments")) {
            writeFile("lib/attest-" + module + "-1.jar", "dev/attest/Example.class");
        }

        runLauncher(script, cache, Map.of(variable, "-Xms256m -Xmx256m -XX:+AlwaysPreTouch"));

        assertThat(parseFlags(Files.readString(flags)))
                .containsEntry("AlwaysPreTouch", "false")
                .containsEntry("InitialHeapSize", Long.toString(16L << 20))
                .containsEntry("MaxHeapSize", Long.toString(256L << 20));
        await().until(() -> cache.toFile().list((parent, name) -> name.startsWith("classes-")).length == 0);
    }

    private Map<String, String> readFlags(long memoryBytes, Map<String, String> variables) throws IOException {
        return parseFlags(runLauncher(memoryBytes, variables));
    }

    private static Map<String, String> parseFlags(String output) {
        return Pattern.compile("(\\w+) += (\\w+)")
                .matcher(output)
                .results()
                .collect(Collectors.toMap(match -> match.group(1), match -> match.group(2), (first, second) -> first));
    }

    /** Runs the launcher with a JVM that sees {@code memoryBytes} of memory, prints its flags and exits. */
    private String runLauncher(long memoryBytes, Map<String, String> variables) throws IOException {
        String output = runLauncher(
                "echo \"$@\"; exec '%s' -XX:MaxRAM=%d -XX:+PrintFlagsFinal \"$@\"".formatted(JAVA, memoryBytes),
                directory.resolve("bin/attest/absent"),
                variables);
        assertThat(output).contains("[Global flags]");
        return output;
    }

    /** Runs the launcher with {@code javaScript} instead of the JVM, and returns the output. */
    private String runLauncher(String javaScript, Path cacheDirectory, Map<String, String> variables)
            throws IOException {
        writeFile("lib/empty.jar", "");
        Path launcher = writeFile("bin/attest", Files.readString(Path.of("src/main/bin/attest")));
        Path java = writeFile("bin/java", "#!/usr/bin/env bash\n" + javaScript);
        assertThat(java.toFile().setExecutable(true)).isTrue();
        ProcessBuilder builder = new ProcessBuilder("bash", launcher.toString(), "payments").redirectErrorStream(true);
        builder.environment()
                .keySet()
                .removeAll(List.of("JAVA_OPTS", "JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
        builder.environment().putAll(variables);
        builder.environment()
                .putAll(Map.of("JAVA_HOME", directory.toString(), "ATTEST_CACHE_DIRECTORY", cacheDirectory.toString()));
        return new String(builder.start().getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    }

    private Path writeFile(String name, String line) throws IOException {
        Files.createDirectories(directory.resolve(name).getParent());
        return Files.writeString(directory.resolve(name), line + "\n");
    }
}
