package dev.attest.metrics;

import dev.attest.config.AttestConfig;
import dev.attest.membership.SpeedReport;
import dev.attest.runtime.Stall;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import dev.attest.worker.WorkerStatus;
import java.util.Optional;

/** Liveness and readiness, derived from a worker's progress. */
public final class WorkerHealth {
    private final long progressTimeoutMs;

    public WorkerHealth(AttestConfig config) {
        progressTimeoutMs = config.getWorkerSettings().progressTimeoutMs();
    }

    /**
     * Returns why the process should be restarted: one of its threads is stuck in a step. A Kafka outage, a rebuild or
     * a halt is no such reason, since a restart would not end it.
     */
    public Optional<String> findLivenessProblem(WorkerStatus status) {
        return status.unresponsiveMs() > progressTimeoutMs
                ? Optional.of("a thread has not finished a step for " + status.unresponsiveMs() + " ms")
                : Optional.empty();
    }

    /**
     * Returns why a rolling restart should not go on to the next worker: this one is not a member, is too slow, does not commit, or
     * has a copy that is stalled, is halted, still reads its changelog or awaits the warm-up.
     */
    public Optional<String> findReadinessProblem(WorkerStatus status) {
        if (status.fault() != null) {
            return Optional.of(status.fault());
        }
        if (!status.hasJoined() || status.report().isLeaving()) {
            return Optional.of(status.hasJoined() ? "the worker is leaving" : "the worker has not joined");
        }
        SpeedReport speed = status.report().speed();
        if (speed != null
                && speed.findBottleneck() != null
                && (speed.waitMs() > progressTimeoutMs
                        || status.report().copies().stream().noneMatch(copy -> copy.phase() == PhaseName.RUNNING))) {
            return Optional.of("the worker is too slow for its tasks: "
                    + speed.speed().getCause() + ": " + speed.speed().describeCause());
        }
        for (CopyReport copy : status.report().copies()) {
            Stall stall = copy.stall();
            if (stall != null
                    && stall.cause() != Stall.Cause.BACKLOG
                    && stall.cause() != Stall.Cause.HANDOVER
                    && stall.cause() != Stall.Cause.STAGE_PENDING
                    // A rolling upgrade that waits for readiness would never reach the level.
                    && stall.cause() != Stall.Cause.UPGRADE_PENDING
                    && (stall.durationMs() > progressTimeoutMs || isUnready(copy))) {
                return Optional.of("task " + copy.partition() + " is " + copy.phase() + " and has not advanced for "
                        + stall.durationMs() + " ms: " + stall.cause() + ": " + stall.detail());
            }
        }
        if (status.report().stalledMs() > progressTimeoutMs) {
            return Optional.of("no progress for " + status.report().stalledMs() + " ms");
        }
        return findLivenessProblem(status)
                .or(() -> status.report().copies().stream()
                        .filter(WorkerHealth::isUnready)
                        .findFirst()
                        .map(copy -> "task " + copy.partition() + " is "
                                + (copy.isWarmUpPending() ? "waiting for the warm-up" : copy.phase())));
    }

    private static boolean isUnready(CopyReport copy) {
        return switch (copy.phase()) {
            case RESTORING, ACQUIRING, HALTED -> true;
            case STANDBY -> copy.isWarmUpPending();
            case RUNNING, SUSPENDED, CLOSED -> false;
        };
    }
}
