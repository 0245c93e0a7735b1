package dev.attest.cli.traffic;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.JobOptions;
import dev.attest.config.KafkaScope;
import dev.attest.control.Agreement;
import dev.attest.control.ControlReader;
import dev.attest.control.ControlView;
import dev.attest.execution.TaskOrigin;
import dev.attest.harness.check.CheckReport;
import dev.attest.harness.check.CheckSettings;
import dev.attest.harness.check.Checker;
import dev.attest.harness.check.WaitRecorder;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.load.PaymentSource;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.migration.ApplicationTasks;
import dev.attest.payments.InputFormat;
import dev.attest.payments.InputFormats;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.BlockingScheduling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        sortOptions = false,
        description = "Checks that every committed input has exactly one result, in order, with the right totals.")
public final class CheckCommand implements Callable<Integer> {
    private static final int MAX_CHECK_COUNT = 3;

    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Mixin
    JobOptions job = new JobOptions();

    @Option(
            names = "--timeout",
            paramLabel = "DURATION",
            description = "Results are missing after this time without progress. Default: 60s.")
    Duration idleTimeout = Duration.ofSeconds(60);

    @Option(
            names = "--readers",
            paramLabel = "N",
            description = "Pairs of reading threads. Default: half of the cores, at most 8.")
    int readerCount = Math.max(1, Math.min(8, Runtime.getRuntime().availableProcessors() / 2));

    @Option(
            names = "--shards",
            paramLabel = "N",
            description = "Checks only the tasks whose number modulo N is --shard.")
    int shardCount = 1;

    @Option(names = "--shard", paramLabel = "INDEX", description = "Default: 0.")
    int shardIndex;

    @Option(
            names = "--follow",
            paramLabel = "DURATION",
            description = "After the history, keeps checking for this time and measures each record's wait.")
    @Nullable
    Duration followDuration;

    @Option(
            names = "--wait-from",
            paramLabel = "ORIGIN",
            description = "${COMPLETION-CANDIDATES}. Default: ${DEFAULT-VALUE}.")
    WaitRecorder.Origin origin = WaitRecorder.Origin.INPUT_VISIBLE;

    @Option(
            names = "--series",
            paramLabel = "FILE",
            description = "With --follow, writes the waits of each second as CSV.")
    @Nullable
    Path seriesFile;

    @Option(
            names = "--imported-count",
            paramLabel = "N",
            description = "The UUIDs of the first N generated payments were imported, without totals.")
    long importedCount;

    @Option(
            names = "--imported-seed",
            paramLabel = "N",
            description = "The seed of those payments; --merchants and --skew describe them too.")
    long importedSeed;

    @Mixin
    WorkloadOptions importedWorkload = new WorkloadOptions();

    private @Nullable RecordedGenerations generations;

    @Override
    public Integer call() throws IOException, InterruptedException {
        CheckReport report = runCheck(followDuration);
        for (int count = 1; !report.isValid() && hasMissedErasure(); count++) {
            if (count == MAX_CHECK_COUNT) {
                System.out.println(
                        "Erasures keep running, and can make right totals look wrong. Check again without them.");
                break;
            }
            System.out.println("An erasure has run during the check. Checking again.");
            report = runCheck(/* duration= */ null);
        }
        System.out.println(report);
        return report.isValid() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    private boolean hasMissedErasure() {
        return generations != null
                && generations.isOutdated(readControl(
                        Topics.createInternal(connection.createConfig().getApplicationId())));
    }

    private ControlView readControl(Topics topics) {
        try (Log log = KafkaLog.connect(connection.createConfig(), topics.applicationId())) {
            return ControlReader.readToEnd(log, topics.getControl(), new BlockingScheduling());
        }
    }

    /** Checks the history, and then follows the topics for {@code duration} unless that is null. */
    private CheckReport runCheck(@Nullable Duration duration) throws IOException, InterruptedException {
        CheckSettings settings = createSettings();
        try (Admin admin = connection.connectAdmin()) {
            Topics topics = Topics.createInternal(connection.createConfig().getApplicationId());
            Set<String> names = ClusterAdmin.getResult(admin.listTopics().names());
            InputFormats formats = InputFormats.PLAIN;
            if (names.contains(topics.getChangelog())) {
                int taskCount = ClusterAdmin.getPartitionCount(admin, topics.getChangelog());
                settings.setTaskCount(taskCount);
                if (names.contains(topics.getControl().topic())) {
                    formats = applyControlTopic(topics, taskCount, settings);
                }
            }
            if (job.inputFormats != null) {
                formats = InputFormats.parseList(job.inputFormats);
            }
            boolean isStrict = names.contains(topics.getChangelog()) && isStrict(topics.applicationId());
            formats = formats.withFormat(isStrict ? InputFormat.WRAPPED_KEY : InputFormat.UNUSUAL_JSON);
            settings.setFormatStartTimes(formats.startTimes().entrySet().stream()
                    .collect(Collectors.toMap(entry -> entry.getKey().getLabel(), Map.Entry::getValue)));
        }
        try (Checker checker = Checker.start(settings)) {
            CheckReport report =
                    duration == null ? checker.checkAllInputs(idleTimeout) : checker.checkHistory(idleTimeout);
            if (duration != null) {
                WaitRecorder waits = checker.startRecordingWaits(origin);
                System.out.println("History checked; measuring waits.");
                Thread.sleep(duration.toMillis());
                report = checker.checkAllInputs(idleTimeout);
                reportWaits(waits);
            }
            return report;
        }
    }

    /** Judges by the first task. A task that continues the backup of a strict application is not recognised. */
    private boolean isStrict(String applicationId) {
        try (ChangelogSource changelog = new ChangelogSource(
                KafkaLog.connect(connection.createConfig(), applicationId), applicationId, BlockingScheduling::new)) {
            return TaskOrigin.predatesLevel5(ApplicationTasks.readLastProgress(changelog, 0));
        }
    }

    /** Gives {@code settings} the start position and the erasures of the application, and returns its formats. */
    private InputFormats applyControlTopic(Topics topics, int taskCount, CheckSettings settings) {
        ControlView control = readControl(topics);
        Agreement agreement = control.getAgreement();
        if (agreement == null || !agreement.getDefinition().isInput(job.inputTopic)) {
            return InputFormats.PLAIN;
        }
        generations = new RecordedGenerations(control, topics.applicationId(), job.inputTopic, taskCount);
        settings.setGenerations(generations).setFirstOffsets(generations.getStartOffsets());
        return InputFormats.fromSettings(agreement.getDefinition().settings().byName());
    }

    private CheckSettings createSettings() {
        if (shardIndex < 0 || shardIndex >= shardCount) {
            throw new IllegalArgumentException(
                    "--shard (" + shardIndex + ") must be from 0 to below --shards (" + shardCount + ")");
        }
        CheckSettings settings = new CheckSettings(connection.getBootstrapServers(), job.inputTopic, job.outputTopic)
                .addClientProperties(connection.getClientProperties(KafkaScope.CONSUMER))
                .setWindow(job.window)
                .setPartitioner(job.partitioner.toString())
                .setReaderCount(readerCount)
                .setPartitionFilter(partition -> partition % shardCount == shardIndex);
        if (importedCount > 0) {
            PaymentSource imported = new PaymentSource(importedWorkload.createWorkload(importedSeed));
            settings.setPreloadedIds(
                    (merchantId, paymentId) -> imported.containsPayment(importedCount, merchantId, paymentId));
        }
        return settings;
    }

    private void reportWaits(WaitRecorder waits) throws IOException {
        WaitRecorder.Summary total = waits.summarizeAll();
        System.out.printf(
                Locale.ROOT,
                "Wait of %,d records: p50 %d ms, p99 %d ms, maximum %d ms%n",
                total.recordCount(),
                total.p50Ms(),
                total.p99Ms(),
                total.maxMs());
        if (seriesFile != null) {
            Stream<String> rows = waits.getSeries(1000).stream()
                    .map(second -> second.startMs() + "," + second.recordCount() + "," + second.p50Ms() + ","
                            + second.p99Ms() + "," + second.maxMs());
            Files.write(
                    seriesFile,
                    Stream.concat(Stream.of("start_epoch_ms,record_count,p50_ms,p99_ms,max_ms"), rows)
                            .toList());
        }
    }
}
