package dev.attest.cli.cluster;

import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The processes of a detached cluster, as its directory records them. */
final class ClusterProcesses {
    private static final String PID_SUFFIX = ".pid";
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(10);

    private final Path directory;

    /** {@code directory} is a real path, as in the command lines of its processes. */
    ClusterProcesses(Path directory) {
        this.directory = directory;
    }

    /** Replaces the recorded processes. */
    void saveProcesses(Map<String, ChildProcess> processes) throws IOException {
        for (String name : listNames()) {
            Files.delete(directory.resolve(name + PID_SUFFIX));
        }
        for (Map.Entry<String, ChildProcess> process : processes.entrySet()) {
            Files.writeString(
                    directory.resolve(process.getKey() + PID_SUFFIX),
                    process.getValue().getHandle().pid() + "\n");
        }
    }

    List<String> listNames() throws IOException {
        try (Stream<Path> files = Files.list(directory)) {
            return files.map(file -> file.getFileName().toString())
                    .filter(name -> name.matches("(broker|worker)-[0-9]+\\.pid"))
                    .map(name -> name.replace(PID_SUFFIX, ""))
                    .sorted()
                    .toList();
        }
    }

    /** Returns the process if it is running. The command line rules out another process that reuses its ID. */
    Optional<ProcessHandle> findProcess(String name) {
        try {
            return ProcessHandle.of(Long.parseLong(Files.readString(directory.resolve(name + PID_SUFFIX))
                            .strip()))
                    .filter(process -> readCommandLine(process)
                            .contains(directory.resolve(name).toString()));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** On Linux, {@link ProcessHandle.Info#commandLine} ends after 4,096 bytes, within a worker's JVM options. */
    private static String readCommandLine(ProcessHandle process) {
        try {
            return new String(
                    Files.readAllBytes(Path.of("/proc/" + process.pid() + "/cmdline")), StandardCharsets.UTF_8);
        } catch (IOException e) {
            return process.info().commandLine().orElse("");
        }
    }

    /** Sends SIGTERM to the processes whose names start with {@code prefix}, and SIGKILL to those that outlast it. */
    void stopProcesses(String prefix) throws IOException {
        List<String> names =
                listNames().stream().filter(name -> name.startsWith(prefix)).toList();
        names.forEach(name -> findProcess(name).ifPresent(ProcessHandle::destroy));
        long deadlineNanos = System.nanoTime() + STOP_TIMEOUT.toNanos();
        ClusterAdmin.waitUntil("the end of " + names, () -> {
            List<ProcessHandle> running =
                    names.stream().flatMap(name -> findProcess(name).stream()).toList();
            if (System.nanoTime() > deadlineNanos) {
                running.forEach(ProcessHandle::destroyForcibly);
            }
            return running.isEmpty();
        });
    }
}
