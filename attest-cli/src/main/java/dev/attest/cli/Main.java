package dev.attest.cli;

import dev.attest.cli.cluster.ClusterCommand;
import dev.attest.cli.cluster.DemoCommand;
import dev.attest.cli.common.Durations;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.importer.CutoverCommand;
import dev.attest.cli.importer.ExportCommand;
import dev.attest.cli.importer.ImportCommand;
import dev.attest.cli.recover.RecoverCommand;
import dev.attest.cli.recover.RestoreCommand;
import dev.attest.cli.snapshot.SnapshotCommand;
import dev.attest.cli.state.EraseCommand;
import dev.attest.cli.state.GetCommand;
import dev.attest.cli.state.InspectCommand;
import dev.attest.cli.state.ResetCommand;
import dev.attest.cli.state.VerifyCommand;
import dev.attest.cli.status.StatusCommand;
import dev.attest.cli.traffic.CheckCommand;
import dev.attest.cli.traffic.LoadCommand;
import dev.attest.cli.upgrade.UpgradeCommand;
import dev.attest.cli.worker.PaymentsCommand;
import dev.attest.cli.worker.PreflightCommand;
import dev.attest.cli.worker.Preloader;
import dev.attest.config.ConfigurationException;
import dev.attest.config.LocalPaths;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.ScopeType;
import picocli.CommandLine.UnmatchedArgumentException;

/** Parses the command line and runs its command. */
@Command(
        name = "attest",
        versionProvider = Main.VersionProvider.class,
        description = "An exactly-once stream processor on Apache Kafka with crash-verified local state.",
        footer = "%nExit codes: 0 success, 1 a failed check, 2 a usage or configuration error.")
public final class Main {
    @Option(
            names = {"-h", "--help"},
            usageHelp = true,
            scope = ScopeType.INHERIT,
            description = "Shows this help.")
    boolean isHelpRequested;

    @Option(names = "--version", versionHelp = true, description = "Shows the version.")
    boolean isVersionRequested;

    private Main() {}

    public static void main(String[] arguments) {
        System.exit(execute(arguments));
    }

    static int execute(String... arguments) {
        for (int index = 0; index < arguments.length; index++) {
            // The JVM replaces undecodable bytes, so the argument would name another merchant or file.
            if (arguments[index].indexOf('\uFFFD') >= 0) {
                return ExitCodes.reportError(new IllegalArgumentException("argument " + (index + 1)
                        + " is not valid in the locale's encoding " + System.getProperty("native.encoding")
                        + ". Pass UTF-8, and set LC_ALL to an installed UTF-8 locale"));
            }
        }
        if (arguments.length > 0 && arguments[0].equals("payments")) {
            Preloader.startIfCoreIsSpare();
            PaymentsCommand worker =
                    PaymentsCommand.parsePlainArguments(List.of(arguments).subList(1, arguments.length));
            if (worker != null) {
                return runWorker(worker);
            }
        }
        CommandLine commandLine = new CommandLine(new Main());
        listCommands().forEach(commandLine::addSubcommand);
        return commandLine
                .registerConverter(Duration.class, Durations::parseDuration)
                .registerConverter(Path.class, Main::parsePath)
                .setCaseInsensitiveEnumValuesAllowed(true)
                .setExpandAtFiles(false)
                .setParameterExceptionHandler((error, unused) -> reportUsageError(error))
                .setExecutionExceptionHandler((error, command, parseResult) -> ExitCodes.reportError(error))
                .execute(arguments);
    }

    private static Path parsePath(String value) {
        try {
            return LocalPaths.parsePath("it", value);
        } catch (ConfigurationException e) {
            throw new CommandLine.TypeConversionException(e.getMessage());
        }
    }

    private static int runWorker(PaymentsCommand worker) {
        try {
            return worker.call();
        } catch (RuntimeException e) {
            return ExitCodes.reportError(e);
        }
    }

    /** Prints the full help only if a subcommand is missing, since it would push any other message off the screen. */
    private static int reportUsageError(ParameterException error) {
        CommandLine command = error.getCommandLine();
        System.err.println("attest: " + error.getMessage());
        UnmatchedArgumentException.printSuggestions(error, System.err);
        if (error instanceof UnmatchedArgumentException
                || command.getSubcommands().isEmpty()) {
            System.err.println("Run '" + command.getCommandSpec().qualifiedName() + " --help' for the usage.");
        } else {
            command.usage(System.err);
        }
        return ExitCodes.USAGE_ERROR;
    }

    private static List<Class<?>> listCommands() {
        return List.of(
                DemoCommand.class,
                ClusterCommand.class,
                PreflightCommand.class,
                PaymentsCommand.class,
                StatusCommand.class,
                GetCommand.class,
                InspectCommand.class,
                VerifyCommand.class,
                ResetCommand.class,
                RecoverCommand.class,
                SnapshotCommand.class,
                RestoreCommand.class,
                EraseCommand.class,
                UpgradeCommand.class,
                ImportCommand.class,
                ExportCommand.class,
                CutoverCommand.class,
                LoadCommand.class,
                CheckCommand.class,
                BenchCommand.class);
    }

    static final class VersionProvider implements CommandLine.IVersionProvider {
        @Override
        public String[] getVersion() {
            return new String[] {"attest " + Main.class.getPackage().getImplementationVersion()};
        }
    }

    /** The checkout's script runs the benchmarks itself, so only a distribution reaches this command. */
    @Command(name = "bench", description = "Runs the benchmarks. Needs a checkout of the source.")
    static final class BenchCommand implements Runnable {
        @Override
        public void run() {
            throw new IllegalArgumentException(
                    "the benchmarks are not in the distribution: run ./attest bench in a checkout");
        }
    }
}
