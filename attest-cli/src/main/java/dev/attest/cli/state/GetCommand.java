package dev.attest.cli.state;

import dev.attest.api.CommittedState;
import dev.attest.api.Partitioner;
import dev.attest.api.QueryResult;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ControlSnapshot;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.cli.common.ScratchDirectory;
import dev.attest.cli.common.TotalsJson;
import dev.attest.config.AttestConfig;
import dev.attest.control.Agreement;
import dev.attest.control.CandidateSet;
import dev.attest.control.ControlView;
import dev.attest.execution.ApplicationProgram;
import dev.attest.execution.PartialErasures;
import dev.attest.execution.ReplayExpectation;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.RunningWorkerCheck;
import dev.attest.recovery.TaskSnapshot;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.CommittedRecord;
import dev.attest.store.StateDirectory;
import dev.attest.store.engine.KeyValueReplay;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description =
                "Prints one merchant's committed totals as JSON, from the changelog or from a worker. Exits with 1 if it has none, or totals in several partitions.")
public final class GetCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--partition",
            paramLabel = "N",
            description = "The merchant's input partition. Default: each one that can have the merchant.")
    @Nullable
    Integer givenPartition;

    @Option(names = "--search", description = "Reads every partition, whatever the application's partitioner.")
    boolean isSearch;

    @Option(
            names = "--url",
            paramLabel = "URL",
            description = "Asks the query port of any worker, as in http://127.0.0.1:8080, instead of Kafka.")
    @Nullable
    URI url;

    @Parameters(paramLabel = "MERCHANT")
    String merchant = "";

    @Override
    public Integer call() throws IOException {
        if (url != null) {
            System.out.println(new TotalsClient(url).fetchTotals(merchant, givenPartition));
            return ExitCodes.SUCCESS;
        }
        AttestConfig config = connection.createReachableConfig();
        ApplicationProgram program =
                new ApplicationProgram(new JobOptions().createApplication(), config.getApplicationId());
        try (ChangelogSource source = new ChangelogSource(
                KafkaLog.connect(config, config.getApplicationId()),
                config.getApplicationId(),
                BlockingScheduling::new,
                new SnapshotService(config.getSnapshotSettings()))) {
            ControlSnapshot control = readControlTopic(source, program.getTopics());
            List<Integer> partitions = listPartitions(source, control);
            List<QueryResult<SortedMap<String, Total>>> results = new ArrayList<>();
            for (int partition : partitions) {
                if (control != null) {
                    StaleStateCheck.requireLastCommit(source, control, partition);
                }
                QueryResult<SortedMap<String, Total>> result =
                        source.retryAfterTruncation(partition, () -> replayTotals(source, program, partition));
                if (!result.value().isEmpty()) {
                    results.add(result);
                }
            }
            if (results.isEmpty()) {
                throw new IllegalStateException("merchant " + merchant + " has no accepted payment in "
                        + (isSearch || givenPartition == null ? "any partition" : "partition " + givenPartition));
            }
            if (results.size() > 1) {
                throw new IllegalStateException("merchant " + merchant + " has separate totals in partitions "
                        + results.stream().map(QueryResult::partition).toList() + "; name one with --partition");
            }
            System.out.println(TotalsJson.formatTotals(merchant, results.get(0)));
            return ExitCodes.SUCCESS;
        }
    }

    private List<Integer> listPartitions(ChangelogSource source, @Nullable ControlSnapshot control) {
        int partitionCount = getTaskCount(source, control);
        if (givenPartition != null && (givenPartition < 0 || givenPartition >= partitionCount)) {
            throw new IllegalArgumentException(
                    "--partition must be from 0 to " + (partitionCount - 1) + ", not " + givenPartition);
        }
        if (givenPartition != null && !isSearch) {
            return List.of(givenPartition);
        }
        Partitioner hash = isSearch || control == null ? null : findPartitioner(partitionCount, control.getView());
        return hash == null
                ? IntStream.range(0, partitionCount).boxed().toList()
                : List.of(hash.selectPartition(merchant.getBytes(StandardCharsets.UTF_8), partitionCount));
    }

    /** The partitions that were added to a changelog belong to no task. */
    private int getTaskCount(ChangelogSource source, @Nullable ControlSnapshot control) {
        int pinnedCount = control == null
                ? 0
                : RunningWorkerCheck.getTaskCount(connection.createConfig().getApplicationId(), control.getView());
        if (pinnedCount > source.getPartitionCount()) {
            throw new IllegalStateException("the changelog has " + source.getPartitionCount()
                    + " partitions, but the application has " + pinnedCount + " tasks. See docs/runbook.md");
        }
        return pinnedCount == 0 ? source.getPartitionCount() : pinnedCount;
    }

    private static @Nullable ControlSnapshot readControlTopic(ChangelogSource source, Topics topics) {
        if (source.getLog()
                .describeTopics(List.of(topics.getControl().topic()))
                .join()
                .topics()
                .isEmpty()) {
            return null;
        }
        return new ControlSnapshot(source.getLog(), topics);
    }

    /** Returns a hash that agrees with every merchant of the application, or null if none is known to. */
    private static @Nullable Partitioner findPartitioner(int taskCount, ControlView control) {
        Agreement agreement = control.getAgreement();
        if (agreement == null || agreement.getDefinition().partitioner() == Partitioner.ANY) {
            return null;
        }
        CandidateSet candidates = control.getCandidateSet(agreement.getCandidateEpoch());
        return candidates.findUnseededPartition(0) < taskCount
                ? null
                : candidates.getHashes().stream().findFirst().orElse(null);
    }

    private QueryResult<SortedMap<String, Total>> replayTotals(
            ChangelogSource source, ApplicationProgram program, int partition) {
        Changelog changelog = source.openChangelog(partition);
        KeyValueReplay replay = new KeyValueReplay();
        long logStart = source.getOffsets(partition).start();
        CommittedRecord last = source.findConfirmedCommit(partition);
        changelog.checkLogStart(logStart, last == null ? null : last.record().getHeader());
        if (last != null) {
            if (ReplayExpectation.isPending(last.record().getHeader().progress())) {
                throw new IllegalStateException("task " + partition
                        + " has not reproduced the results of its lost commits. See docs/runbook.md");
            }
            if (PartialErasures.isPending(last.record().getHeader().progress())) {
                throw new IllegalStateException("task " + partition + " has not finished an erasure. Try again later");
            }
            if (KeyValueReplay.findStartOffset(last.record()) < logStart) {
                return rebuildTotals(source, program, partition);
            }
            ChainCheck chain = new ChainCheck(changelog.partition(), null);
            source.readCommits(partition, KeyValueReplay.findStartOffset(last.record()), last.offset() + 1, commit -> {
                chain.accept(commit);
                replay.apply(commit);
            });
        }
        return readTotals(program.openCommittedState(replay, replay.getLastCommit()), partition);
    }

    /** Starts from a snapshot, because the changelog is truncated past its last sweep of the totals. */
    private QueryResult<SortedMap<String, Total>> rebuildTotals(
            ChangelogSource source, ApplicationProgram program, int partition) {
        try (ScratchDirectory scratch = ScratchDirectory.create();
                StateDirectory directory = ScratchDirectory.lockDirectory(scratch.path());
                TaskSnapshot task = TaskSnapshot.rebuildTask(source, partition, directory, program.getStores())) {
            return readTotals(program.openCommittedState(task.getReader(), task.getCommit()), partition);
        }
    }

    private QueryResult<SortedMap<String, Total>> readTotals(CommittedState state, int partition) {
        return new QueryResult<>(
                partition, state.getCommitSequence(), state.getInputOffsets(), Payments.readTotals(state, merchant));
    }
}
