package dev.attest.cli.status;

import dev.attest.control.UpgradeStatus;
import dev.attest.control.WorkerId;
import dev.attest.placement.ClusterStatus;
import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** A cluster of 2,048 tasks on 160 workers, in which task 5 rebuilds, task 9 is halted, task 13's worker is down, and tasks 30 and 31 have not advanced for 12 s and 1 s. */
final class SampleStatus {
    static final String MARKUP = "<img src=x onerror=\"document.title='changed'\">";
    static final int TASK_COUNT = 2048;
    static final int WORKER_COUNT = 160;

    private SampleStatus() {}

    static StatusView createStatus() {
        List<ClusterStatus.Worker> workers = IntStream.range(0, WORKER_COUNT)
                .mapToObj(index -> new ClusterStatus.Worker(
                        new WorkerId(new UUID(index, 0), new UUID(index, 1)),
                        index == 7 ? MARKUP : "worker-" + index,
                        "zone-" + index % 3,
                        1,
                        3_725_000,
                        0,
                        false,
                        false,
                        new ClusterStatus.Peer("127.0.0.1:" + (7000 + index), false),
                        null))
                .toList();
        List<ClusterStatus.Task> tasks = IntStream.range(0, TASK_COUNT)
                .mapToObj(partition -> createTask(partition, workers))
                .toList();
        return StatusView.createView(
                "payments",
                new ClusterStatus(
                        workers.get(0).id(),
                        workers,
                        tasks,
                        new UpgradeStatus(2, List.of("A new store waits for worker-3.")),
                        List.of("payments")),
                partition -> 100L,
                Map.of(13, 700L, 30, 900L));
    }

    private static ClusterStatus.Task createTask(int partition, List<ClusterStatus.Worker> workers) {
        ClusterStatus.Worker worker = workers.get(partition % WORKER_COUNT);
        ClusterStatus.Copy owner = switch (partition) {
            case 5 ->
                createCopy(
                        worker, partition, PhaseName.ACQUIRING, 600, new Verdict(Verdict.Kind.REBUILD, "no manifest"));
            case 13 -> new ClusterStatus.Copy(new WorkerId(new UUID(-1, 0), new UUID(-1, 1)), null, null);
            default ->
                createCopy(
                        worker, partition, PhaseName.RUNNING, 0, new Verdict(Verdict.Kind.REPLAY, "3 commits behind"));
        };
        ClusterStatus.Copy standby = createCopy(
                workers.get((partition + 1) % WORKER_COUNT),
                partition,
                partition == 20 ? PhaseName.RESTORING : PhaseName.STANDBY,
                partition == 21 ? 5_000 : 0,
                null);
        return new ClusterStatus.Task(
                partition, partition % 12, owner, List.of(standby), partition == 9 ? MARKUP + "\033[2J" : null);
    }

    private static ClusterStatus.Copy createCopy(
            ClusterStatus.Worker worker, int partition, PhaseName phase, long changelogLag, Verdict verdict) {
        return new ClusterStatus.Copy(
                worker.id(),
                worker,
                new CopyReport(
                        partition,
                        phase,
                        500,
                        changelogLag,
                        partition % 100,
                        verdict,
                        false,
                        0,
                        1000,
                        findStall(partition),
                        partition == 40,
                        phase == PhaseName.RESTORING && partition == 20 ? new TransferProgress(100, 80, 0) : null,
                        false));
    }

    private static Stall findStall(int partition) {
        return switch (partition) {
            case 30 -> new Stall(Stall.Cause.INPUT_UNREACHABLE, "cannot fetch payments-30", 12_000);
            case 31 -> new Stall(Stall.Cause.COMMIT_PENDING, "slow", 1_000);
            default -> null;
        };
    }
}
