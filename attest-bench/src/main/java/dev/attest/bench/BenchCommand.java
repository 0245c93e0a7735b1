package dev.attest.bench;

import dev.attest.bench.copy.CopyCommand;
import dev.attest.bench.jobs.JobsCommand;
import dev.attest.bench.jobs.StagesCommand;
import dev.attest.bench.nexmark.NexmarkCommand;
import dev.attest.bench.peer.streams.StreamsRestore;
import dev.attest.bench.peer.streams.StreamsSnapshot;
import dev.attest.bench.recovery.RecoveryCommand;
import dev.attest.bench.store.StoreBenchmark;
import dev.attest.bench.throughput.ThroughputCommand;
import picocli.CommandLine;
import picocli.CommandLine.Command;

/** The entry point of {@code attest bench}. Exits with 1 after a wrong result or a failed run, and 2 after misuse. */
@Command(
        name = "attest bench",
        mixinStandardHelpOptions = true,
        subcommands = {
            ThroughputCommand.class,
            RecoveryCommand.class,
            CopyCommand.class,
            JobsCommand.class,
            StagesCommand.class,
            NexmarkCommand.class,
            StoreBenchmark.class,
            StreamsSnapshot.class,
            StreamsRestore.class
        },
        description = "Compares the payments job with its peers on this machine, and checks every result. Needs Linux.")
public final class BenchCommand {
    private BenchCommand() {}

    public static void main(String[] arguments) {
        System.exit(createCommandLine().execute(arguments));
    }

    static CommandLine createCommandLine() {
        return new CommandLine(new BenchCommand()).setExecutionExceptionHandler((error, command, parsed) -> {
            if (error instanceof IllegalArgumentException) {
                command.getErr().println(error.getMessage());
                return CommandLine.ExitCode.USAGE;
            }
            throw error;
        });
    }
}
