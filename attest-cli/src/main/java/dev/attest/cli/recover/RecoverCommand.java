package dev.attest.cli.recover;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.importer.KafkaCluster;
import dev.attest.migration.Successors;
import dev.attest.plan.RefusalException;
import dev.attest.program.RecordId;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Recovery;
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
import java.util.Set;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "recover",
        description = "Prints each halt and the plan that ends it, or applies a plan. See docs/runbook.md.")
public final class RecoverCommand implements Callable<Integer> {
    @Parameters(
            arity = "0..1",
            paramLabel = "ACTION",
            description =
                    "apply, retry, skip, dead-letter, resume, set-aside, reseed, move-input, complete-transaction, repin, accept-growth or unpin-windows. Without one, only reports.")
    String action = "";

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--dry-run", description = "Prints what the action would do, and changes nothing.")
    boolean isDryRun;

    @Option(
            names = "--accept",
            split = ",",
            paramLabel = "HASH",
            description = "Accepts the losses and repeats of the printed plan that has this hash.")
    List<String> acceptedHashes = new ArrayList<>();

    @Option(names = "--partition", split = ",", paramLabel = "N", description = "Default: every halted task.")
    List<Integer> partitions = new ArrayList<>();

    @Option(
            names = "--state-directory",
            paramLabel = "DIRECTORY",
            description = "A stopped worker's disk, for apply, set-aside and reseed.")
    @Nullable
    Path stateDirectory;

    @Option(
            names = "--topic",
            paramLabel = "TOPIC",
            description =
                    "The input that move-input moves to --offset, or whose record at --offset is removed. TOPIC@N names the added partition N.")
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
                return records.applyAction(action, partitions, named, deadLetterTopic)
                        ? ExitCodes.SUCCESS
                        : ExitCodes.FAILURE;
            }
        }
        if (action.isEmpty()) {
            return printReport() ? ExitCodes.FAILURE : ExitCodes.SUCCESS;
        }
        Recovery recovery = createRecovery(isDryRun);
        ResultPolicy policy = createPolicy();
        switch (action) {
            case "apply" -> applyDefaultPlan(recovery, isDryRun);
            case "resume" -> {
                prepareResume(isDryRun);
                recovery.apply(log -> Resume.clearHalts(log, log.selectHalted(partitions), policy));
            }
            case "set-aside" ->
                recovery.apply(
                        log -> SetAside.moveCopies(log, partitions, getApplicationDirectory(), mayRepeatResults));
            case "reseed" -> {
                recovery.apply(log -> Reseed.haltOrphanedTasks(log, partitions, getApplicationDirectory()));
                recovery.apply(log ->
                        Reseed.writeCopies(log, log.selectHalted(partitions), getApplicationDirectory(), policy));
            }
            case "move-input" ->
                recovery.apply(log -> MoveInput.movePositions(
                        log,
                        log.selectHalted(partitions),
                        topic == null || offset == null ? Map.of() : Map.of(topic, offset),
                        keepsOffsets,
                        policy));
            case "complete-transaction" ->
                recovery.apply(log -> CompleteTransaction.commitRemainders(log, log.selectHalted(partitions)));
            case "repin" -> {
                recovery.apply(this::prepareRepin);
                recovery.apply(Repin::replaceIdentity);
            }
            case "accept-growth" -> recovery.apply(Repin::acceptGrowth);
            case "unpin-windows" -> recovery.apply(Repin::unpinWindows);
            default ->
                throw new IllegalArgumentException(
                        "unknown action '" + action
                                + "': expected apply, retry, skip, dead-letter, resume, set-aside, reseed, move-input, complete-transaction, repin, accept-growth or unpin-windows");
        }
        recovery.printSummary();
        return ExitCodes.SUCCESS;
    }

    /** Returns whether a task is halted or blocked. */
    private boolean printReport() {
        Recovery recovery = createRecovery(/* isPlanOnly= */ true);
        boolean isHalted = recovery.printHalts();
        describeReplacement().ifPresent(cause -> System.out.println("Do not resume: " + cause + "."));
        System.out.println("The next steps of 'attest recover apply' (docs/runbook.md):");
        try {
            applyDefaultPlan(recovery, /* isPlanOnly= */ true);
            recovery.printSummary();
            isHalted |= recovery.hasSteps();
        } catch (IllegalStateException e) {
            System.out.println(e.getMessage());
            isHalted = true;
        }
        try (RecordActions records = new RecordActions(connection, true)) {
            return records.printFailures() || isHalted;
        }
    }

    private void applyDefaultPlan(Recovery recovery, boolean isPlanOnly) {
        if (stateDirectory == null) {
            prepareResume(isPlanOnly);
            recovery.resumeTasks();
            return;
        }
        recovery.apply(this::prepareRepin);
        if (!recovery.recoverDisk(getApplicationDirectory())) {
            System.out.println("Run this command on the other disks, and then on this one again.");
        }
    }

    private ResultPolicy createPolicy() {
        return new ResultPolicy(mayRepeatResults, maySkipResults, isMatchConfirmed, mayExpireLate);
    }

    private Recovery createRecovery(boolean isPlanOnly) {
        return new Recovery(
                new KafkaRecoveryEnvironment(connection),
                Set.copyOf(acceptedHashes),
                partitions,
                createPolicy(),
                isPlanOnly);
    }

    /** Without identity records, the halts of a cut-over are lost too, so no resume would follow. */
    private void prepareRepin(DamagedLog log) {
        if (log.getTopics().outputs().isEmpty()) {
            requireNoSuccessor();
        }
    }

    private void prepareResume(boolean isPlanOnly) {
        requireNoSuccessor();
        if (!isPlanOnly) {
            try (KafkaCluster cluster = new KafkaCluster(connection)) {
                Successors.releaseOrphanedFence(cluster, getApplicationId(), System.out::println);
            }
        }
    }

    private void requireNoSuccessor() {
        if (!mayRepeatResults) {
            describeReplacement().ifPresent(cause -> {
                throw new RefusalException(cause + ", or pass --repeat-results");
            });
        }
    }

    private Optional<String> describeReplacement() {
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            return Successors.describeReplacement(cluster, getApplicationId());
        }
    }

    private String getApplicationId() {
        return connection.createConfig().getApplicationId();
    }

    private Path getApplicationDirectory() {
        if (stateDirectory == null) {
            throw new IllegalArgumentException(action + " needs --state-directory");
        }
        Path directory = stateDirectory.resolve(getApplicationId());
        if (!Files.isDirectory(directory)) {
            throw new IllegalArgumentException(directory + " does not exist");
        }
        return directory;
    }
}
