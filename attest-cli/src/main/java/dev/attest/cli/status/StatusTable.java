package dev.attest.cli.status;

import dev.attest.cli.common.TextTable;
import dev.attest.placement.ClusterStatus;
import dev.attest.runtime.Speed;
import dev.attest.runtime.Stall;
import dev.attest.task.Verdict;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Formats a status for a terminal. */
final class StatusTable {
    private StatusTable() {}

    static String formatStatus(StatusView status) {
        TextTable workers =
                new TextTable("WORKER", "ZONE", "RUNNING", "STANDBY", "BROKERS", "UPTIME", "ROLE", "PEER PORT");
        for (StatusView.WorkerRow row : status.workers()) {
            Duration uptime = Duration.ofMillis(row.worker().uptimeMs());
            workers.addRow(
                    row.worker().name(),
                    row.worker().zone(),
                    row.runningCount(),
                    row.standbyCount(),
                    row.brokerCount(),
                    String.format(
                            Locale.ROOT,
                            "%d:%02d:%02d",
                            uptime.toHours(),
                            uptime.toMinutesPart(),
                            uptime.toSecondsPart()),
                    (row.isCoordinator() ? "coordinator" : "member")
                            + (row.worker().isLeaving() ? ", leaving" : "")
                            + (row.worker().isAwaitingAgreement() ? ", upgrade pending" : "")
                            + formatBottleneck(row.worker().bottleneck()),
                    formatPeer(row.worker().peer()));
        }
        boolean hasUnknownLag = status.tasks().stream().anyMatch(task -> task.inputLag() < 0);
        long inputLag = status.tasks().stream()
                .mapToLong(task -> Math.max(0, task.inputLag()))
                .sum();
        return String.format(
                Locale.ROOT,
                "%s: %d of %d tasks running on %d workers, input lag %s%s%s%s%nfeature level %d%s%s%s%n%n%s%n%s",
                status.applicationId(),
                status.countRunningTasks(),
                status.tasks().size(),
                status.workers().size(),
                String.format(Locale.ROOT, hasUnknownLag ? "unknown (at least %,d)" : "%,d", inputLag),
                formatCount(status.countStalledTasks(), "task(s) stalled"),
                formatCount(status.countTasksWithoutStandby(), "task(s) without a caught-up standby"),
                formatLaggingStandbys(status),
                status.upgrade().featureLevel(),
                formatCount(status.countTasksWithoutPartitioner(), "task(s) check no partitioner"),
                formatCount(
                        status.workers().stream()
                                .map(row -> row.worker().peer())
                                .filter(peer -> peer.address() == null || peer.isBlocked())
                                .count(),
                        "worker(s) reachable through Kafka only"),
                status.upgrade().pendingChanges().stream()
                        .map(change -> System.lineSeparator() + change.replaceAll("\\p{Cntrl}", " "))
                        .collect(Collectors.joining()),
                workers,
                formatTasks(status.tasks()) + (status.countStalledTasks() == 0 ? "" : formatStalls(status.tasks())));
    }

    private static String formatBottleneck(@Nullable Speed bottleneck) {
        return bottleneck == null ? "" : ", " + bottleneck.getCause() + ": " + bottleneck.describeCause();
    }

    private static String formatPeer(ClusterStatus.Peer peer) {
        return peer.formatState() + (peer.address() == null ? "" : " at " + peer.address());
    }

    private static String formatLaggingStandbys(StatusView status) {
        long count = status.tasks().stream()
                .flatMap(task -> task.standbys().stream())
                .filter(standby -> !standby.isCaughtUp())
                .count();
        return formatCount(count, "standby(s) not caught up");
    }

    private static String formatCount(long count, String subject) {
        return count == 0 ? "" : ", " + count + " " + subject;
    }

    private static String formatStalls(List<TaskRow> tasks) {
        TextTable table = new TextTable("STALLED", "FOR", "CAUSE", "DETAIL");
        for (TaskRow task : tasks) {
            Stall stall = task.stall();
            if (stall != null) {
                table.addRow(
                        "task " + task.partition(),
                        stall.durationMs() < 0 ? null : stall.durationMs() / 1000 + " s",
                        stall.cause(),
                        stall.detail());
            }
        }
        return System.lineSeparator() + table;
    }

    private static String formatTasks(List<TaskRow> tasks) {
        TextTable table = new TextTable("TASK", "PHASE", "WORKER", "LAG", "STANDBYS", "VERDICT", "REASON");
        for (TaskRow task : tasks) {
            Verdict verdict = task.verdict();
            table.addRow(
                    task.partition(),
                    task.phase() + (task.restoredPercent() < 0 ? "" : " " + task.restoredPercent() + "%"),
                    task.worker(),
                    task.inputLag() < 0 ? null : task.inputLag(),
                    task.standbys().stream().map(StatusTable::formatStandby).collect(Collectors.joining(", ")),
                    verdict == null ? null : verdict.kind(),
                    verdict == null ? null : verdict.reason());
        }
        return table.toString();
    }

    private static String formatStandby(TaskRow.Standby standby) {
        if (standby.isCaughtUp()) {
            return standby.worker();
        }
        if (standby.transfer() != null) {
            return standby.worker() + " (transfer " + standby.transfer().getPercent() + "%)";
        }
        return standby.worker() + " (" + standby.phase()
                + (standby.changelogLag() > 0 ? ", lag " + standby.changelogLag() : "") + ")";
    }
}
