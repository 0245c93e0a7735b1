package dev.attest.cli.state;

import dev.attest.api.CommittedState;
import dev.attest.api.QueryResult;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.JobOptions;
import dev.attest.cli.Main;
import dev.attest.cli.TotalsJson;
import dev.attest.config.AttestConfig;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.payments.Payments;
import dev.attest.payments.Total;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.store.CommittedRecord;
import dev.attest.store.engine.KeyValueReplay;
import java.io.IOException;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.util.SortedMap;
import java.util.concurrent.Callable;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "get",
        description =
                "Prints one merchant's committed totals as JSON, from the changelog or from a worker. Exits with 1 if it has none.")
public final class GetCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(
            names = "--partition",
            paramLabel = "N",
            description = "The merchant's input partition. Default: that of the Java producer's default partitioner.")
    @Nullable
    Integer givenPartition;

    @Option(names = "--search", description = "Tries every partition, for merchants that another partitioner placed.")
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
            return Main.SUCCESS;
        }
        AttestConfig config = connection.createReachableConfig();
        ApplicationProgram program =
                new ApplicationProgram(new JobOptions().createApplication(), config.getApplicationId());
        try (ChangelogSource source = new ChangelogSource(
                KafkaLog.connect(config, config.getApplicationId()),
                config.getApplicationId(),
                BlockingScheduling::new)) {
            int partitionCount = source.getPartitionCount();
            int firstPartition = choosePartition(partitionCount);
            for (int step = 0; step < (isSearch ? partitionCount : 1); step++) {
                int partition = (firstPartition + step) % partitionCount;
                KeyValueReplay replay = replayTotals(source, partition);
                CommittedState state = program.openCommittedState(replay, replay.getLastCommit());
                SortedMap<String, Total> totals = Payments.readTotals(state, merchant);
                if (!totals.isEmpty()) {
                    System.out.println(TotalsJson.formatTotals(
                            merchant,
                            new QueryResult<>(partition, state.getCommitSequence(), state.getInputOffsets(), totals)));
                    return Main.SUCCESS;
                }
            }
            throw new IllegalStateException("merchant " + merchant + " has no accepted payment in "
                    + (isSearch
                            ? "any partition"
                            : "partition " + firstPartition
                                    + "; if another partitioner placed it, use --partition or --search"));
        }
    }

    private int choosePartition(int partitionCount) {
        if (givenPartition == null) {
            return Utils.toPositive(Utils.murmur2(merchant.getBytes(StandardCharsets.UTF_8))) % partitionCount;
        }
        if (givenPartition < 0 || givenPartition >= partitionCount) {
            throw new IllegalArgumentException(
                    "--partition must be from 0 to " + (partitionCount - 1) + ", not " + givenPartition);
        }
        return givenPartition;
    }

    private static KeyValueReplay replayTotals(ChangelogSource source, int partition) {
        Changelog changelog = source.openChangelog(partition);
        KeyValueReplay replay = new KeyValueReplay();
        long logStart = source.getOffsets(partition).start();
        CommittedRecord last = source.findLastCommit(partition);
        changelog.checkLogStart(logStart, last == null ? null : last.record().getHeader());
        if (last != null) {
            ChainCheck chain = new ChainCheck(changelog.partition(), null);
            source.readCommits(partition, KeyValueReplay.findStartOffset(last.record()), last.offset() + 1, commit -> {
                chain.accept(commit);
                replay.apply(commit);
            });
        }
        return replay;
    }
}
