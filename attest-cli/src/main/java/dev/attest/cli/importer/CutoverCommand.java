package dev.attest.cli.importer;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.execution.HandoverState;
import dev.attest.payments.Payments;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** {@code attest cutover}. */
@Command(
        name = "cutover",
        description = "Starts an application that waits with --await-cutover at the positions of an imported snapshot.",
        footer = {
            "",
            "With --start-from-group, the tasks follow that group without writing results. Once they have caught up and the old system has stopped, the command fences the group, and results continue exactly at its committed offsets. It can be run again after an interruption."
        })
public final class CutoverCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--input", paramLabel = "TOPIC", description = "Default: ${DEFAULT-VALUE}.")
    String inputTopic = "payments";

    @Option(names = "--positions", paramLabel = "FILE", description = "The snapshot's positions.csv.")
    @Nullable
    Path positionsFile;

    @Option(names = "--start-from-group", paramLabel = "GROUP", description = "The old system's consumer group.")
    @Nullable
    String groupId;

    @Option(
            names = "--old-system-stopped",
            description =
                    "Confirms that the old system has stopped for good. Without --start-from-group, results then start at the snapshot's positions.")
    boolean isOldSystemStopped;

    @Option(
            names = RepeatedImportCheck.OPTION,
            description = "Takes over although the old application can have imported rows that this one lacks.")
    boolean acceptsMissingImports;

    @Option(
            names = Cutover.ACCEPT_DIFFERENT_RESULTS,
            description = "Takes over although the replay has not reproduced the old application's results.")
    boolean acceptsDifferentResults;

    @Option(
            names = Cutover.ACCEPT_PROVISIONAL_RESULTS,
            description = "Takes over although the results in a new output are compared only after they are committed.")
    boolean acceptsProvisionalResults;

    @Option(
            names = Cutover.ACCEPT_SHORTER_WINDOW,
            description = "Takes over although the old application has a longer window.")
    boolean acceptsShorterWindow;

    @Option(
            names = Cutover.SKIP_RESULTS,
            description = "Takes over although payments before the takeover can be left without a result.")
    boolean maySkipResults;

    @Option(
            names = "--from-beginning",
            description = "Starts at offset 0 of a new input topic, which the snapshot does not reflect.")
    boolean isFromBeginning;

    @Option(
            names = "--release-group",
            description = "Only removes the fence, so that consumers can join the group again.")
    boolean isRelease;

    private final PrintWriter output = new PrintWriter(System.out, true, UTF_8);

    @Override
    public Integer call() throws IOException, InterruptedException {
        boolean isValid = positionsFile != null
                ? !isRelease && !isFromBeginning && (groupId != null || isOldSystemStopped)
                : isRelease != isFromBeginning && isRelease == (groupId != null);
        if (!isValid) {
            throw new ConfigurationException(
                    "expected one of: --positions with --start-from-group or --old-system-stopped; --from-beginning; --release-group with --start-from-group");
        }
        try (Admin admin = connection.connectAdmin()) {
            GroupFence fence = groupId == null ? null : new GroupFence(admin, connection, groupId, inputTopic);
            if (!isRelease) {
                runCutover(admin, fence);
            } else if (fence != null) {
                if (Set.of(GroupFence.State.JOINING, GroupFence.State.FENCED).contains(fence.fetchState())) {
                    requireNoPendingHandover(admin);
                    fence.releaseFence();
                }
                output.println("Consumer group " + groupId + " is not fenced any more.");
            }
        } catch (ExecutionException e) {
            throw new KafkaException(
                    "A request to " + connection.getBootstrapServers() + " failed: " + e.getCause(), e);
        }
        return Main.SUCCESS;
    }

    /** A task would apply a final handover beside the old system, once that has restarted. */
    private void requireNoPendingHandover(Admin admin) throws InterruptedException, ExecutionException {
        AttestConfig config = connection.createConfig();
        String importTopic = Payments.IMPORTS.resolveName(config.getApplicationId());
        if (!admin.listTopics().names().get().contains(importTopic)) {
            return;
        }
        long[] ends = InputOffsets.open(admin, importTopic).fetchOffsets(OffsetSpec.latest());
        try (ChangelogSource changelog = TaskReports.openChangelog(config)) {
            for (int partition = 0; partition < ends.length; partition++) {
                InputProgress progress = TaskReports.readLastProgress(changelog, partition);
                InputPosition position = progress.positions().get(importTopic);
                if (!HandoverState.fromProgress(progress, inputTopic).isFinal()
                        && ends[partition] > (position == null ? 0 : position.offset())) {
                    throw new ConfigurationException(
                            "Task " + partition + " has not read topic " + importTopic
                                    + " to its end, and can still take over. Start the workers and finish the cut-over, or abandon it with 'attest reset'");
                }
            }
        }
    }

    private void runCutover(Admin admin, @Nullable GroupFence fence)
            throws IOException, InterruptedException, ExecutionException {
        AttestConfig config = connection.createConfig();
        String applicationId = config.getApplicationId();
        ImportTopic topic = ImportTopic.open(admin, applicationId);
        InputOffsets input = InputOffsets.open(admin, inputTopic);
        topic.checkInput(input.description());
        int partitionCount = input.listPartitions().size();
        List<SnapshotPosition> positions = positionsFile != null
                ? SnapshotPosition.readPositions(positionsFile, partitionCount)
                : IntStream.range(0, partitionCount)
                        .mapToObj(partition -> new SnapshotPosition(partition, 0, 0, "", null))
                        .toList();
        if (positions.stream()
                        .allMatch(row -> row.content() == null
                                && row.nextOffset() == 0
                                && row.topicId().isEmpty())
                && positions.stream().anyMatch(row -> row.streamTimeMs() > 0)) {
            throw new ConfigurationException(
                    positionsFile + " has no position, as after an export before a cut-over. Pass the"
                            + " positions of the snapshot that the exported application had imported, or --from-beginning if the rows reflect no record of topic "
                            + inputTopic);
        }
        try (ReplayCheck replay = new ReplayCheck(connection, input);
                ImportSession session = topic.openSession(connection, ImportTopic.DEFAULT_TIMEOUT, output);
                RangeReader reader = new RangeReader(connection);
                ChangelogSource changelog = TaskReports.openChangelog(config)) {
            TaskReports tasks = new TaskReports(session, changelog, applicationId);
            var options = new Cutover.Options(
                    groupId,
                    isOldSystemStopped,
                    acceptsMissingImports,
                    acceptsDifferentResults,
                    acceptsProvisionalResults,
                    acceptsShorterWindow,
                    maySkipResults);
            try (var recorder = new RunRecorder(connection, tasks, topic, List.of(), /* hasBackup= */ false)) {
                List<SnapshotPosition> translated = ExportedInput.translatePositions(positions, tasks, input, reader);
                new Cutover(config, tasks, input, translated, reader, options, output).runCutover(fence, replay);
                recorder.markSucceeded(List.of());
            }
        }
        output.println("Application " + applicationId + " has taken over topic " + inputTopic + ".");
    }
}
