package dev.attest.cli.status;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.placement.ClusterStatus;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StatusFormatTest {
    private final StatusView status = SampleStatus.createStatus();

    @Test
    void showsRebuildProgressAndNoControlCharactersInTheTable() {
        assertThat(StatusTable.formatStatus(status))
                .startsWith("payments: 2045 of 2048 tasks running on 160 workers")
                .containsPattern("\nworker-0 +zone-0 +13 +12 +3 +1:02:05 +coordinator +open at 127.0.0.1:7000\n")
                .containsPattern("\n5 +ACQUIRING 40% +worker-5 +5 +worker-6 +REBUILD +no manifest\n")
                .containsPattern("\n13 +WORKER_DOWN ")
                .contains(", 2 standby(s) not caught up\n", "worker-22 (STANDBY, lag 5000)")
                .doesNotContain("\033");
    }

    @Test
    void showsTheProgressOfATransfer() {
        assertThat(StatusTable.formatStatus(status)).contains("worker-21 (transfer 40%)");
        assertThat(StatusJson.formatStatus(status)).contains("""
                "transfer":{"total_bytes":100,"received_bytes":80,"verified_bytes":0}""");
    }

    @Test
    void writesTheDocumentedJsonFields() {
        assertThat(StatusJson.formatStatus(status)).contains("""
                "tasks":[{"partition":0,"phase":"RUNNING","worker":"worker-0","verdict":"REPLAY",\
                "reason":"3 commits behind","input_lag":0,""");
    }

    @Test
    void showsStallsMeasuredLagsAndMissingStandbysInEveryFormat() {
        assertThat(StatusTable.formatStatus(status))
                .contains(
                        ", 3 task(s) stalled, 2 task(s) without a caught-up standby",
                        "feature level 2, 1 task(s) check no partitioner\nA new store waits")
                .containsPattern("\n13 +WORKER_DOWN +\\S+ +700 ")
                .containsPattern("\ntask 13 +- +NO_LIVE_OWNER ")
                .containsPattern("\ntask 30 +12 s +INPUT_UNREACHABLE +cannot fetch payments-30");
        assertThat(StatusJson.formatStatus(status))
                .contains(
                        "\"stalled_tasks\":3,\"tasks_without_standby\":2",
                        "\"input_lag\":900,\"stall_cause\":\"INPUT_UNREACHABLE\"");
        assertThat(StatusMetrics.formatStatus(status))
                .contains(
                        "attest_task_input_lag{task=\"13\"} 700.0",
                        "attest_tasks_stalled{cause=\"HALTED\"} 1.0",
                        "attest_tasks_without_standby 2.0");
    }

    @Test
    void showsAPendingDefinitionAsTheCauseOfAMissingOwner() {
        WorkerId id = new WorkerId(new UUID(1, 0), new UUID(1, 1));
        ClusterStatus cluster = new ClusterStatus(
                id,
                List.of(new ClusterStatus.Worker(
                        id, "w", "", 1, 0, 0, false, true, new ClusterStatus.Peer(null, false), null)),
                List.of(new ClusterStatus.Task(0, 0, null, List.of(), null)),
                new UpgradeStatus(3, List.of()),
                List.of());
        StatusView view = StatusView.createView("payments", cluster, partition -> 0L, Map.of());

        assertThat(StatusTable.formatStatus(view)).contains("coordinator, upgrade pending", "UPGRADE_PENDING");
        assertThat(StatusMetrics.formatStatus(view)).contains("attest_tasks_stalled{cause=\"UPGRADE_PENDING\"} 1.0");
    }

    @Test
    void doesNotAddAnUnknownLagAsZero() {
        ClusterStatus cluster = new ClusterStatus(
                null,
                List.of(),
                List.of(
                        new ClusterStatus.Task(0, 0, null, List.of(), null),
                        new ClusterStatus.Task(1, 0, null, List.of(), null)),
                new UpgradeStatus(2, List.of()),
                List.of());

        assertThat(StatusTable.formatStatus(StatusView.createView("payments", cluster, partition -> 0L, Map.of(1, 7L))))
                .contains("input lag unknown (at least 7)");
    }

    @Test
    void countsATaskWhoseStandbyIsNotPlacedYet() {
        ClusterStatus cluster = new ClusterStatus(
                null,
                List.of(),
                List.of(new ClusterStatus.Task(0, 0, null, List.of(), null)),
                new UpgradeStatus(2, List.of()),
                List.of());

        assertThat(StatusView.createView("payments", cluster, partition -> 0L, Map.of())
                        .countTasksWithoutStandby())
                .isOne();
    }
}
