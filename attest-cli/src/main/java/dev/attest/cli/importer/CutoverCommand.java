package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.status.StatusSource;
import dev.attest.config.ConfigurationException;
import dev.attest.migration.Cutover;
import dev.attest.migration.CutoverRequest;
import dev.attest.migration.GroupTakeover;
import dev.attest.migration.OldSystem;
import dev.attest.migration.Risk;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code attest cutover}. */
@Command(
        name = "cutover",
        description = "Starts an application that waits with --await-cutover at the positions of an imported dump.",
        footer = {
            "",
            "With --start-from-group, the tasks follow that group without writing results. Once they have caught up and the old system has stopped, the command fences the group, and results continue exactly at its committed offsets. It can be run again after an interruption."
        })
public final class CutoverCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--input", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    String inputTopic = "payments";

    @Option(names = "--positions", paramLabel = "FILE", description = "The dump's positions.csv.")
    @Nullable
    Path positionsFile;

    @Option(names = "--start-from-group", paramLabel = "GROUP", description = "The old system's consumer group.")
    @Nullable
    String groupId;

    @Option(
            names = "--old-system-stopped",
            description =
                    "Confirms that the old system has stopped for good. Without --start-from-group, results then start at the dump's positions.")
    boolean isOldSystemStopped;

    @Option(
            names = CutoverRequest.IMPORTS,
            arity = "1..*",
            paramLabel = "FILE",
            description = "The files that must be imported. Required unless a backup is imported, which lists its own.")
    @Nullable
    List<Path> expectedImports;

    @Option(names = CutoverRequest.NO_IMPORTS, description = "Confirms that the application needs no imported file.")
    boolean needsNoImports;

    @Option(
            names = CutoverRequest.OLD_INPUT_DRAINED,
            description =
                    "Confirms that the backup reflects every payment of an old input that is deleted or on another cluster.")
    boolean isOldInputDrained;

    @Option(
            names = "--accept",
            paramLabel = "HASH",
            description = "Accepts exactly the losses that a refused run has printed. Repeat it for each refused step.")
    Set<String> acceptedHashes = new HashSet<>();

    @Option(
            names = "--accept-missing-imports",
            description = "Takes over although the old application can have imported rows that this one lacks.")
    boolean acceptsMissingImports;

    @Option(
            names = "--accept-different-results",
            description = "Takes over although the replay has not reproduced the old application's results.")
    boolean acceptsDifferentResults;

    @Option(
            names = "--accept-provisional-results",
            description = "Takes over although the results in a new output are compared only after they are committed.")
    boolean acceptsProvisionalResults;

    @Option(
            names = "--repeat-results",
            description = "Takes over although the output has results of payments that get new ones.")
    boolean repeatsResults;

    @Option(
            names = "--accept-shorter-window",
            description = "Takes over although the old application has a longer window.")
    boolean acceptsShorterWindow;

    @Option(
            names = "--accept-missing-erasures",
            description = "Takes over although an erasure since the backup is not repeated.")
    boolean acceptsMissingErasures;

    @Option(
            names = "--late-expiry",
            description = "Takes over although a repeated import lets replayed IDs expire late.")
    boolean acceptsLateExpiry;

    @Option(
            names = "--skip-results",
            description = "Takes over although payments before the takeover can be left without a result.")
    boolean maySkipResults;

    @Option(
            names = "--from-beginning",
            description = "Starts at offset 0 of a new input topic, which the dump does not reflect.")
    boolean isFromBeginning;

    @Option(
            names = "--release-group",
            description = "Only removes the fence, so that consumers can join the group again.")
    boolean isRelease;

    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

    @Override
    public Integer call() {
        boolean isValid = positionsFile != null
                ? !isRelease && !isFromBeginning && (groupId != null || isOldSystemStopped)
                : isRelease != isFromBeginning && isRelease == (groupId != null);
        if (!isValid) {
            throw new ConfigurationException(
                    "expected one of: --positions with --start-from-group or --old-system-stopped; --from-beginning; --release-group with --start-from-group");
        }
        if (needsNoImports && expectedImports != null) {
            throw new ConfigurationException(
                    "expected at most one of " + CutoverRequest.IMPORTS + " and " + CutoverRequest.NO_IMPORTS);
        }
        try (KafkaCluster cluster = new KafkaCluster(connection)) {
            OldSystem oldSystem =
                    groupId == null ? null : new KafkaOldSystem(cluster, groupId, inputTopic, output::println);
            if (isRelease && groupId != null) {
                GroupTakeover.releaseGroup(cluster, cluster.getApplicationId(), inputTopic, groupId);
                output.println("Consumer group " + groupId + " is not fenced any more.");
                return ExitCodes.SUCCESS;
            }
            try (StatusSource status = new StatusSource(connection.createConfig())) {
                StallFilter stalls = new StallFilter();
                Cutover.runCutover(
                        cluster,
                        createRequest(cluster.getApplicationId()),
                        oldSystem,
                        () -> stalls.describeStalledTask(status),
                        output);
            }
        }
        return ExitCodes.SUCCESS;
    }

    private CutoverRequest createRequest(String applicationId) {
        Map<Risk, Boolean> options = Map.of(
                Risk.SKIPPED_RESULTS,
                maySkipResults,
                Risk.DIFFERENT_RESULTS,
                acceptsDifferentResults,
                Risk.MISSING_IMPORTS,
                acceptsMissingImports,
                Risk.PROVISIONAL_RESULTS,
                acceptsProvisionalResults,
                Risk.REPEATED_RESULTS,
                repeatsResults,
                Risk.MISSING_ERASURES,
                acceptsMissingErasures,
                Risk.LATE_EXPIRY,
                acceptsLateExpiry,
                Risk.SHORTER_WINDOW,
                acceptsShorterWindow);
        return new CutoverRequest(
                applicationId,
                inputTopic,
                positionsFile,
                needsNoImports ? List.of() : expectedImports,
                isOldSystemStopped,
                isOldInputDrained,
                options.entrySet().stream()
                        .filter(Map.Entry::getValue)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()),
                acceptedHashes);
    }
}
