package dev.attest.faults.process;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.harness.cluster.Installation;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** The exit code and the output of a command that has ended. */
public record CommandResult(int exitCode, String output, String errors) {
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    public static CommandResult runAttest(String... arguments) {
        return runCommand(
                "",
                Stream.concat(Stream.of(Installation.getLauncher().toString()), Stream.of(arguments))
                        .toList());
    }

    public static CommandResult runCommand(String input, List<String> command) {
        try {
            Process process = new ProcessBuilder(command).start();
            try {
                CompletableFuture<String> output = readInBackground(process.getInputStream());
                CompletableFuture<String> errors = readInBackground(process.getErrorStream());
                try (var stdin = process.getOutputStream()) {
                    stdin.write(input.getBytes(StandardCharsets.UTF_8));
                }
                int exitCode = process.onExit()
                        .orTimeout(TIMEOUT.toSeconds(), TimeUnit.SECONDS)
                        .join()
                        .exitValue();
                return new CommandResult(exitCode, output.join(), errors.join());
            } finally {
                process.destroy();
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Asserts the exit code, and returns the standard output followed by the standard error. */
    public String requireExitCode(int expected) {
        assertThat(exitCode).as("exit code, after:%n%s%s", output, errors).isEqualTo(expected);
        return output + errors;
    }

    private static CompletableFuture<String> readInBackground(java.io.InputStream stream) {
        return CompletableFuture.supplyAsync(
                () -> {
                    try (stream) {
                        return new String(stream.readAllBytes(), StandardCharsets.UTF_8);
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                task -> new Thread(task).start());
    }
}
