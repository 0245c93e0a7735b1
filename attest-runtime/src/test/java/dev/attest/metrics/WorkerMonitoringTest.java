package dev.attest.metrics;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.config.AttestConfig;
import dev.attest.control.WorkerId;
import dev.attest.log.Traffic;
import dev.attest.membership.WorkerReport;
import dev.attest.runtime.Stall;
import dev.attest.store.TransferProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.task.Verdict;
import dev.attest.worker.WorkerStatus;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class WorkerMonitoringTest {
    private final WorkerHealth health =
            new WorkerHealth(AttestConfig.of(Map.of("bootstrap.servers", "localhost:1", "application.id", "test")));

    @Test
    void isLiveButNotReadyWhileItCannotCommitOrRestores() {
        for (WorkerStatus status : List.of(
                createStatus(0, 60_000, PhaseName.RUNNING),
                createStatus(0, 0, PhaseName.RESTORING),
                createStatus(0, 0, PhaseName.HALTED))) {
            assertThat(health.findLivenessProblem(status)).isEmpty();
            assertThat(health.findReadinessProblem(status)).isPresent();
        }
        assertThat(health.findReadinessProblem(createStatus(0, 100, PhaseName.RUNNING)))
                .isEmpty();
    }

    @Test
    void isNotReadyUntilTheWarmUpEnds() {
        WorkerStatus warm = createStatus(0, 0, PhaseName.STANDBY);
        CopyReport pending = warm.report().copies().get(0).withWarmUpPending(true);

        assertThat(health.findReadinessProblem(createStatus(0, 0, pending)))
                .contains("task 3 is waiting for the warm-up");
        assertThat(health.findReadinessProblem(warm)).isEmpty();
    }

    @Test
    void isReadyWhileATaskWaitsForAHandover() {
        WorkerStatus running = createStatus(0, 0, PhaseName.RUNNING);
        CopyReport waiting = running.report().copies().get(0).withStall(new Stall(Stall.Cause.HANDOVER, "", 60_000));

        assertThat(health.findReadinessProblem(createStatus(0, 0, waiting))).isEmpty();
    }

    @Test
    void isReadyWhileATaskWaitsForTheUpgradeOfOtherWorkers() {
        WorkerStatus running = createStatus(0, 0, PhaseName.RUNNING);
        CopyReport waiting =
                running.report().copies().get(0).withStall(new Stall(Stall.Cause.UPGRADE_PENDING, "", 60_000));

        assertThat(health.findReadinessProblem(createStatus(0, 0, waiting))).isEmpty();
    }

    @Test
    void isNotLiveWhileAThreadIsStuck() {
        assertThat(health.findLivenessProblem(createStatus(60_000, 60_000, PhaseName.RUNNING)))
                .isPresent();
    }

    @Test
    void countsVerdictsByReasonAndRemovesTheMetersOfAClosedTask() {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        WorkerMetrics metrics = new WorkerMetrics(registry);
        metrics.bindStatus(() -> createStatus(0, 0, PhaseName.RUNNING));
        metrics.onTransition(3, PhaseName.CLOSED, PhaseName.ACQUIRING);
        metrics.onWipe(3, "bad checksum");
        metrics.onVerdict(3, new Verdict(Verdict.Kind.REBUILD, "bad checksum"));

        assertThat(registry.get("attest.verdicts")
                        .tag("reason", "damaged_or_too_old")
                        .counter()
                        .count())
                .isEqualTo(1);
        assertThat(registry.get("attest.task.input.lag")
                        .tag("task", "3")
                        .gauge()
                        .value())
                .isEqualTo(42);
        assertThat(registry.get("attest.kafka.received.bytes")
                        .tag("client", "control")
                        .functionCounter()
                        .count())
                .isEqualTo(700);
        assertThat(registry.get("attest.tasks.without.standby").gauge().value()).isEqualTo(7);
        assertThat(registry.get("attest.tasks").tag("phase", "RUNNING").gauge().value())
                .isEqualTo(1);
        metrics.onTransition(3, PhaseName.RUNNING, PhaseName.CLOSED);
        assertThat(registry.find("attest.task.input.lag").gauges()).isEmpty();
    }

    @Test
    void publishesTheProgressAndOutcomeOfTransfers() {
        SimpleMeterRegistry registry = new SimpleMeterRegistry();
        WorkerMetrics metrics = new WorkerMetrics(registry);
        WorkerStatus restoring = createStatus(0, 0, PhaseName.RESTORING);
        CopyReport copy = restoring.report().copies().get(0);
        metrics.bindStatus(() -> createStatus(0, 0, copy.withTransfer(new TransferProgress(30, 20, 10))));
        metrics.onTransferEnd(3, false);

        assertThat(List.of("transfers", "transfer.size", "transfer.received", "transfer.verified"))
                .map(name -> registry.get("attest." + name).gauge().value())
                .containsExactly(1.0, 30.0, 20.0, 10.0);
        assertThat(registry.counter("attest.transfers.ended", "outcome", "failed")
                        .count())
                .isEqualTo(1);
    }

    private static WorkerStatus createStatus(long unresponsiveMs, long stalledMs, PhaseName phase) {
        return createStatus(
                unresponsiveMs, stalledMs, CopyReport.createWithoutStall(3, phase, 10, 0, 42, null, false, 0, 0));
    }

    private static WorkerStatus createStatus(long unresponsiveMs, long stalledMs, CopyReport copy) {
        return new WorkerStatus(
                new WorkerId(new UUID(1, 1), new UUID(2, 2)),
                true,
                null,
                unresponsiveMs,
                new WorkerReport(stalledMs, false, List.of(copy), null),
                7,
                Map.of("control", new Traffic(5, 600, 700)));
    }
}
