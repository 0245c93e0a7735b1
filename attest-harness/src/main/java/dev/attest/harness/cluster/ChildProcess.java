package dev.attest.harness.cluster;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A command that can be started, killed, paused and started again. Its output is appended to one log file. */
public final class ChildProcess implements AutoCloseable {
    /** Whether a process may outlive the JVM that started it. */
    public enum Lifetime {
        /** Killed when this JVM ends for any reason, SIGKILL included. */
        ATTACHED,
        DETACHED
    }

    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(60);

    private final ProcessBuilder builder;
    private final Path logFile;
    private final Lifetime lifetime;
    private @Nullable Process process;

    /** Does not start the process. */
    public ChildProcess(List<String> command, Map<String, String> environment, Path logFile, Lifetime lifetime) {
        this.logFile = logFile;
        this.lifetime = lifetime;
        builder = new ProcessBuilder(new ArrayList<>(command))
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(logFile.toFile()));
        builder.environment().putAll(environment);
        if (lifetime == Lifetime.DETACHED) {
            builder.command().add(0, "nohup");
        }
    }

    /** Returns the path of the running JVM's {@code java} executable. */
    public static String getJavaExecutable() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** Starts the process, or starts it again after it has ended. */
    public synchronized ChildProcess start() {
        if (isAlive()) {
            throw new IllegalStateException("the process of " + logFile + " is already running");
        }
        try {
            Files.createDirectories(logFile.toAbsolutePath().getParent());
            process = builder.start();
            if (lifetime == Lifetime.ATTACHED) {
                startWatchdog(process);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return this;
    }

    /** The watchdog reads a pipe from this JVM, which the kernel closes when this JVM ends. */
    private static void startWatchdog(Process child) throws IOException {
        Process watchdog = new ProcessBuilder(
                        "sh", "-c", "trap '' INT HUP; read line; kill -KILL $0", Long.toString(child.pid()))
                .redirectOutput(Redirect.DISCARD)
                .redirectError(Redirect.DISCARD)
                .start();
        var unused = child.onExit().thenRun(() -> watchdog.toHandle().destroyForcibly());
    }

    /** Sends SIGKILL and waits until the process has ended. Does nothing if it is not running. */
    public void kill() {
        if (isAlive()) {
            getProcess().destroyForcibly().onExit().join();
        }
    }

    /** Sends SIGTERM, waits until the process has ended and returns its exit code. */
    public int stop() {
        getProcess().destroy();
        return waitForExit(STOP_TIMEOUT);
    }

    /** Sends SIGKILL, then starts the process again. */
    public void restart() {
        kill();
        start();
    }

    /** Sends SIGSTOP. */
    public void pause() {
        sendSignal("STOP");
    }

    /** Sends SIGCONT. */
    public void resume() {
        sendSignal("CONT");
    }

    /** Returns the exit code, or throws if the process is still running after {@code timeout}. */
    public int waitForExit(Duration timeout) {
        return getProcess()
                .onExit()
                .orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS)
                .join()
                .exitValue();
    }

    public synchronized boolean isAlive() {
        return process != null && process.isAlive();
    }

    /** Returns the handle of the latest start, which gives the process ID and the CPU time. */
    public ProcessHandle getHandle() {
        return getProcess().toHandle();
    }

    public Path getLogFile() {
        return logFile;
    }

    /** Returns the output of all starts so far. */
    public String readLog() {
        try {
            return new String(Files.readAllBytes(logFile), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Throws, quoting the end of the log, if the process is not running. */
    public void requireAlive() {
        if (!isAlive()) {
            String log = readLog();
            throw new IllegalStateException(
                    "a process exited with code " + getProcess().exitValue() + "; " + logFile + " ends with:\n"
                            + log.substring(Math.max(0, log.length() - 3000)));
        }
    }

    @Override
    public void close() {
        kill();
    }

    private synchronized Process getProcess() {
        return Objects.requireNonNull(process, "the process was never started");
    }

    private void sendSignal(String signal) {
        requireAlive();
        try {
            new ProcessBuilder(
                            "sh", "-c", "kill -" + signal + " " + getProcess().pid())
                    .start()
                    .onExit()
                    .join();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
