package dev.attest.cli.recover;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.migration.Successors;
import dev.attest.program.RecordId;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Diagnosis;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "recover", description = "Explains each halt and its options, or carries one out. See docs/runbook.md.")
public final class RecoverCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "ACTION",
            description =
                    "retry, skip, dead-letter, resume, set-aside, reseed, move-input, complete-transaction, repin or unpin-windows. Without one, only reports.")
    String action = "";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--dry-run", description = "Prints what the action would do, and changes nothing.")
    boolean isDryRun;

    @Option(names = "--partition", split = ",", paramLabel = "N", description = "Default: every halted task.")
    List<Integer> partitions = new ArrayList<>();

    @Option(
            names = "--state-directory",
            paramLabel = "DIRECTORY",
            description = "A stopped worker's disk, for set-aside and reseed.")
    @Nullable
    Path stateDirectory;

    @Option(
            names = "--topic",
            paramLabel = "TOPIC",
            description = "The input that move-input moves to --offset, or whose record at --offset is removed.")
    @Nullable
    String topic;

    @Option(
            names = "--offset",
            paramLabel = "OFFSET",
            description = "Default: the first retained record that the task has not read.")
    @Nullable
    Long offset;

    @Option(
            names = "--repeat-results",
            description = "Permits resume without a commit or an input position, reseed from a disk that is behind,"
                    + " set-aside of a copy that the log cannot rebuild, and a position or state behind the results.")
    boolean mayRepeatResults;

    @Option(
            names = "--skip-results",
            description = "Permits an action after which retained input stays without results.")
    boolean maySkipResults;

    @Option(
            names = "--results-match",
            description = "States that the results end at each task's position, where the action cannot tell.")
    boolean isMatchConfirmed;

    @Option(
            names = "--late-expiry",
            description = "For resume: permits replayed IDs to expire late if their order with an import is lost.")
    boolean mayExpireLate;

    @Option(
            names = "--keep-offsets",
            description =
                    "For move-input: states that an input of another or an unknown topic ID has the same offsets.")
    boolean keepsOffsets;

    @Option(
            names = "--dead-letter-topic",
            paramLabel = "TOPIC",
            description = "An existing topic for dead-letter. Default: the application's own.")
    @Nullable
    String deadLetterTopic;

    @Override
    public Integer call() {
        if ((topic == null) != (offset == null) || (offset != null && partitions.size() != 1)) {
            throw new IllegalArgumentException("--topic and --offset go together, and with exactly one --partition");
        }
        if (deadLetterTopic != null && !action.equals("dead-letter")) {
            throw new IllegalArgumentException("--dead-letter-topic needs the action dead-letter");
        }
        if (RecordActions.NAMES.contains(action)) {
            try (RecordActions records = new RecordActions(connection, isDryRun)) {
                RecordId named =
                        topic == null || offset == null ? null : new RecordId(topic, partitions.get(0), offset);
                return records.applyAction(action, partitions, named, deadLetterTopic) ? Main.SUCCESS : Main.FAILURE;
            }
        }
        ResultPolicy policy = new ResultPolicy(mayRepeatResults, maySkipResults, isMatchConfirmed, mayExpireLate);
        try (DamagedLog log = new DamagedLog(new KafkaRecoveryEnvironment(connection), isDryRun)) {
            switch (action) {
                case "" -> {
                    boolean isHalted = Diagnosis.printFindings(log);
                    describeReplacement(log).ifPresent(cause -> System.out.println("Do not resume: " + cause + "."));
                    try (RecordActions records = new RecordActions(connection, true)) {
                        return records.printFailures() || isHalted ? Main.FAILURE : Main.SUCCESS;
                    }
                }
                case "resume" -> {
                    requireNoSuccessor(log);
                    List<Integer> halted = log.selectHalted(partitions);
                    if (!isDryRun) {
                        try (KafkaCluster cluster = new KafkaCluster(connection)) {
                            Successors.releaseOrphanedFence(
                                    cluster, log.getTopics().applicationId(), System.out::println);
                        }
                    }
                    Resume.clearHalts(log, halted, policy);
                }
                case "set-aside" ->
                    SetAside.moveCopies(log, partitions, getApplicationDirectory(log), mayRepeatResults);
                case "reseed" -> {
                    Reseed.haltOrphanedTasks(log, partitions, getApplicationDirectory(log));
                    Reseed.writeCopies(log, log.selectHalted(partitions), getApplicationDirectory(log), policy);
                }
                case "move-input" ->
                    MoveInput.movePositions(
                            log,
                            log.selectHalted(partitions),
                            topic == null || offset == null ? Map.of() : Map.of(topic, offset),
                            keepsOffsets,
                            policy);
                case "complete-transaction" -> CompleteTransaction.commitRemainders(log, log.selectHalted(partitions));
                case "repin" -> {
                    // Without identity records, the halts of a cut-over are lost too, so no resume would follow.
                    if (log.getTopics().outputs().isEmpty()) {
                        requireNoSuccessor(log);
                    }
                    Repin.replaceIdentity(log);
                }
                case "unpin-windows" -> Repin.unpinWindows(log);
                default ->
                    throw new IllegalArgumentException(
                            "unknown action '" + action
                                    + "': expected retry, skip, dead-letter, resume, set-aside, reseed, move-input, complete-transaction, repin or unpin-windows");
            }
            log.printSummary();
        }
        return Main.SUCCESS;
    }

    private void requireNoSuccessor(DamagedLog log) {
        if (!mayRepeatResults) {
            describeReplacement(log).ifPresent(cause -> {
                throw new IllegalStateException(cause + ", or pass --repeat-results");
            });
        }
    }

    private Optional<String> describeReplacement(DamagedLog log) {
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            return Successors.describeReplacement(cluster, log.getTopics().applicationId());
        }
    }

    private Path getApplicationDirectory(DamagedLog log) {
        if (stateDirectory == null) {
            throw new IllegalArgumentException(action + " needs --state-directory");
        }
        Path directory = stateDirectory.resolve(log.getTopics().applicationId());
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " does not exist");
        }
        return directory;
    }
}
