package dev.attest.cli.state;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import dev.attest.api.CommittedState;
import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.JobOptions;
import dev.attest.cli.Main;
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
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Map;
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
                "Prints one merchant's committed totals as JSON, from the changelog. Exits with 1 if it has none.")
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

    @Parameters(paramLabel = "MERCHANT")
    String merchant = "";

    @Override
    public Integer call() throws IOException {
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
                    printTotals(partition, state, totals);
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

    private void printTotals(int partition, CommittedState state, SortedMap<String, Total> totals) throws IOException {
        StringWriter text = new StringWriter();
        try (JsonGenerator json = new JsonFactory().createGenerator(text)) {
            json.setHighestNonEscapedChar(126);
            json.writeStartObject();
            json.writeStringField("merchant", merchant);
            json.writeArrayFieldStart("totals");
            for (Map.Entry<String, Total> total : totals.entrySet()) {
                json.writeStartObject();
                json.writeStringField("currency", total.getKey());
                json.writeNumberField("total_minor", total.getValue().totalMinor());
                json.writeNumberField("payment_count", total.getValue().paymentCount());
                json.writeEndObject();
            }
            json.writeEndArray();
            json.writeNumberField("partition", partition);
            json.writeNumberField("commit", state.getCommitSequence());
            json.writeObjectFieldStart("next_input_offsets");
            for (Map.Entry<String, Long> input : state.getInputOffsets().entrySet()) {
                json.writeNumberField(input.getKey(), input.getValue());
            }
        }
        System.out.println(text);
    }
}
