package dev.attest.cli.state;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.cli.ConnectionOptions;
import dev.attest.cli.Main;
import dev.attest.cli.TextTable;
import dev.attest.config.AttestConfig;
import dev.attest.log.OffsetRange;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Evidence;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.engine.TaskInspector;
import dev.attest.task.Verdict;
import dev.attest.task.Verdict.Kind;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicLong;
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
        AttestConfig config = connection.createConfig();
        ApplicationDirectory directory = ApplicationDirectory.listApplications(stateDirectory).stream()
                .filter(candidate -> candidate.getApplicationId().equals(config.getApplicationId()))
                .findFirst()
                .orElseThrow(() -> new IllegalArgumentException(
                        stateDirectory + " has no directory of application " + config.getApplicationId()));
        List<Integer> partitions = directory.listPartitions();
        List<Verdict> verdicts;
        try (ChangelogSource source = new ChangelogSource(config)) {
            verdicts = partitions.parallelStream()
                    .map(partition -> auditTask(directory.createInspector(), source, partition))
                    .toList();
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
        return usableCount == verdicts.size() ? Main.SUCCESS : Main.FAILURE;
    }

    private Verdict auditTask(TaskInspector inspector, ChangelogSource source, int partition) {
        if (partition >= source.getPartitionCount()) {
            return new Verdict(Kind.HALT, "the changelog has only " + source.getPartitionCount() + " partitions");
        }
        TaskIdentity identity = source.getIdentity(partition);
        TaskReport report = isDeep ? inspector.verifyTaskContent(identity) : inspector.verifyTask(identity);
        if (report.evidence().kind() == Evidence.Kind.FOREIGN) {
            return new Verdict(Kind.HALT, report.evidence().detail());
        }
        try {
            return compareWithLog(report, source.openChangelog(partition));
        } catch (LogDamageException e) {
            return new Verdict(Kind.HALT, String.valueOf(e.getMessage()));
        }
    }

    private static Verdict compareWithLog(TaskReport report, Changelog changelog) {
        // The log start is read first: it never passes the rebuild start of a later commit.
        OffsetRange range = ChangelogSource.getOffsets(changelog);
        CommittedRecord last = ChangelogSource.findLastCommit(changelog);
        changelog.checkLogStart(
                range.start(), last == null ? null : last.record().getHeader());
        TaskReport.Content content = report.content();
        if (content == null) {
            return new Verdict(Kind.REBUILD, report.evidence().detail());
        }
        String commit = ChainCheck.describe(content.commit());
        long offset = content.commit().offset();
        if (offset < range.start()) {
            return new Verdict(Kind.REBUILD, commit + " is older than the log start, offset " + range.start());
        }
        ChainCheck chain = new ChainCheck(changelog.partition(), content.commit());
        AtomicLong laterCount = new AtomicLong();
        if (offset < range.end()) {
            ChangelogSource.readCommits(
                    changelog, offset, offset + 1, next -> laterCount.addAndGet(chain.accept(next) ? 1 : 0));
        }
        chain.checkAnchored();
        if (!content.isComplete()) {
            return new Verdict(Kind.REBUILD, "an interrupted rebuild can resume from " + commit);
        }
        return laterCount.get() == 0
                ? new Verdict(Kind.REUSE, commit + " is the last one")
                : new Verdict(Kind.REPLAY, commit + " is " + laterCount + " commit(s) behind");
    }
}
