package dev.attest.cli.state;

import dev.attest.changelog.ChainCheck;
import dev.attest.cli.common.TextTable;
import dev.attest.store.TaskReport;
import java.nio.file.Path;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "inspect",
        description = "Shows the evidence in each task's directory. Needs no broker, and changes nothing.")
public final class InspectCommand implements Runnable {
    @Option(names = "--state-directory", paramLabel = "DIRECTORY", required = true)
    Path stateDirectory = Path.of("");

    @Override
    public void run() {
        TextTable table = new TextTable("APPLICATION", "TASK", "EVIDENCE", "FILES", "BYTES", "INPUT OFFSETS", "DETAIL");
        int taskCount = 0;
        for (ApplicationDirectory directory : ApplicationDirectory.listApplications(stateDirectory)) {
            for (int partition : directory.listPartitions()) {
                addRow(
                        table,
                        directory.getApplicationId(),
                        directory.createInspector().inspectTask(partition));
                taskCount++;
            }
        }
        System.out.print(taskCount == 0 ? "No task has files in " + stateDirectory + "/<application ID>/\n" : table);
    }

    private static void addRow(TextTable table, String applicationId, TaskReport report) {
        TaskReport.Content content = report.content();
        if (content == null) {
            table.addRow(
                    applicationId,
                    report.partition(),
                    report.evidence().kind(),
                    null,
                    null,
                    null,
                    report.evidence().detail());
            return;
        }
        table.addRow(
                applicationId,
                report.partition(),
                report.evidence().kind(),
                content.stores().stream()
                        .mapToInt(TaskReport.StoreContent::fileCount)
                        .sum(),
                content.stores().stream()
                        .mapToLong(TaskReport.StoreContent::diskBytes)
                        .sum(),
                content.commit().header().progress().positions().entrySet().stream()
                        .map(input -> input.getKey() + "=" + input.getValue().offset())
                        .collect(Collectors.joining(",")),
                ChainCheck.describe(content.commit()) + " of cluster "
                        + content.identity().clusterId() + (content.isComplete() ? "" : "; an interrupted rebuild"));
    }
}
