package dev.attest.cli.state;

import dev.attest.cli.common.ConnectionOptions;
import dev.attest.cli.common.ControlSnapshot;
import dev.attest.cli.common.ExitCodes;
import dev.attest.cli.common.TextTable;
import dev.attest.config.AttestConfig;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.CopyAudit;
import dev.attest.recovery.LogAudit;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.task.Verdict;
import dev.attest.task.Verdict.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "verify",
        description =
                "Audits a stopped worker's disk against the log, and changes neither. Exits with 1 unless every task is REUSE or REPLAY.")
public final class VerifyCommand implements Callable<Integer> {
    @Mixin
    ConnectionOptions connection = new ConnectionOptions();

    @Option(names = "--state-directory", paramLabel = "DIRECTORY", required = true)
    Path stateDirectory = Path.of("");

    @Option(names = "--deep", description = "Also reads every block and checks the digests.")
    boolean isDeep;

    @Override
    public Integer call() {
        AttestConfig config = connection.createReachableConfig();
        ApplicationDirectory directory = ApplicationDirectory.listApplications(stateDirectory).stream()
                .filter(candidate -> candidate.getApplicationId().equals(config.getApplicationId()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        stateDirectory + " has no directory of application " + config.getApplicationId()));
        List<Integer> partitions = directory.listPartitions();
        List<Verdict> verdicts;
        try (ChangelogSource source = new ChangelogSource(
                KafkaLog.connect(config, config.getApplicationId()),
                config.getApplicationId(),
                BlockingScheduling::new)) {
            ControlSnapshot control = readControl(source.getLog(), Topics.createInternal(config.getApplicationId()));
            try (LogAudit audit = new LogAudit(source, control.getView(), control.getDescription())) {
                verdicts = partitions.parallelStream()
                        .map(partition -> addSharedHalt(
                                CopyAudit.auditAfterMarkers(directory.createInspector(), source, partition, isDeep),
                                () -> Optional.ofNullable(control.findHaltReason(partition))
                                        .or(() -> source.retryAfterTruncation(
                                                partition,
                                                () -> Optional.ofNullable(audit.findHaltReason(partition))))))
                        .toList();
            }
        }
        TextTable table = new TextTable("TASK", "VERDICT", "REASON");
        for (int index = 0; index < partitions.size(); index++) {
            table.addRow(
                    partitions.get(index),
                    verdicts.get(index).kind(),
                    verdicts.get(index).reason());
        }
        long usableCount = verdicts.stream()
                .filter(verdict -> verdict.kind() == Kind.REUSE || verdict.kind() == Kind.REPLAY)
                .count();
        System.out.println(table + "\n" + usableCount + " of " + verdicts.size() + " task directories match the log.");
        return usableCount == verdicts.size() ? ExitCodes.SUCCESS : ExitCodes.FAILURE;
    }

    private static ControlSnapshot readControl(Log log, Topics topics) {
        String name = topics.getControl().topic();
        if (log.describeTopics(List.of(name)).join().topics().isEmpty()) {
            throw new IllegalStateException("topic " + name + " does not exist, so every task halts");
        }
        return new ControlSnapshot(log, topics);
    }

    /** Keeps the finding on the files, since it tells which disk can reseed the log. */
    private static Verdict addSharedHalt(Verdict ofCopy, Supplier<Optional<String>> sharedHalt) {
        String haltReason = ofCopy.kind() == Kind.HALT ? null : sharedHalt.get().orElse(null);
        return haltReason == null
                ? ofCopy
                : new Verdict(Kind.HALT, haltReason + " (otherwise " + ofCopy.kind() + ": " + ofCopy.reason() + ")");
    }
}
