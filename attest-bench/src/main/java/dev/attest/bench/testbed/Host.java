package dev.attest.bench.testbed;

import dev.attest.harness.cluster.ChildProcess;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.stream.Stream;

/** Reads and controls processes and files through Linux's /proc and command-line tools. */
public final class Host {
    private Host() {}

    public static void sleep(Duration duration) {
        try {
            Thread.sleep(duration.toMillis());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new IllegalStateException(e);
        }
    }

    /** Returns the user and system CPU time of {@code process}. */
    public static double getCpuSeconds(ChildProcess process) {
        process.requireAlive();
        return process.getHandle().info().totalCpuDuration().orElseThrow().toMillis() / 1e3;
    }

    /** Returns the largest resident set that {@code process} has had. */
    public static double getPeakResidentMegabytes(ChildProcess process) {
        return Long.parseLong(
                        readStatusField(process.getHandle().pid(), "VmHWM").replace(" kB", ""))
                * 1024
                / 1e6;
    }

    /** Returns the size of the files under {@code directory}, which a running worker may be changing. */
    public static long getDirectoryBytes(Path directory) {
        File[] children = directory.toFile().listFiles();
        return children == null
                ? directory.toFile().length()
                : Stream.of(children)
                        .mapToLong(child -> getDirectoryBytes(child.toPath()))
                        .sum();
    }

    /** Writes back the files under {@code directory} and drops them from the page cache. */
    public static void evictFromPageCache(Path directory) {
        runCommand(
                "find",
                directory.toString(),
                "-type",
                "f",
                "-size",
                "+4k",
                "-exec",
                "dd",
                "of={}",
                "oflag=nocache",
                "conv=notrunc,nocreat,fdatasync",
                "count=0",
                ";");
    }

    static void loadIntoPageCache(Path directory) {
        runCommand("find", directory.toString(), "-type", "f", "-exec", "cat", "{}", "+");
    }

    /** Copies {@code source} to the new directory {@code target} on {@code cores}, and syncs the files. */
    public static void copyDirectory(Path source, Path target, Cores cores) {
        runCommand(
                "taskset", "-c", cores.toString(), "cp", "-r", "--reflink=never", source.toString(), target.toString());
        runCommand("taskset", "-c", cores.toString(), "find", target.toString(), "-exec", "sync", "{}", "+");
    }

    public static void deleteDirectory(Path directory) {
        runCommand("rm", "-rf", "--", directory.toString());
    }

    /** Does nothing if {@code process} has ended meanwhile. */
    static void sendSignal(ChildProcess process, String signal) {
        runCommand("sh", "-c", "kill -" + signal + " " + process.getHandle().pid());
    }

    static String readStatusField(long processId, String name) {
        try (Stream<String> lines = Files.lines(Path.of("/proc", Long.toString(processId), "status"))) {
            return lines.filter(line -> line.startsWith(name + ":"))
                    .findFirst()
                    .orElseThrow()
                    .substring(name.length() + 1)
                    .strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Ignores the exit code: a file or thread may end between a tool's listing of it and its use. */
    static void runCommand(String... command) {
        try {
            new ProcessBuilder(command)
                    .redirectErrorStream(true)
                    .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
