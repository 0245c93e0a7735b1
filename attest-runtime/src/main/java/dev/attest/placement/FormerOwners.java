package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Remembers which directory lost each task because its worker failed or left, so that balancing restores the earlier
 * placement when the worker returns. The deputies follow it too. It is only a preference, so it is not stored.
 */
final class FormerOwners {
    private static final long UPDATE_INTERVAL_MS = 200;

    /** A worker that has been away for this long no longer precedes one that loses the task later. */
    private static final long PRECEDENCE_MS = 600_000;

    /** A task that moves again this soon after its return was taken by a faster copy, not by balancing. */
    private static final long RETURN_PRECEDENCE_MS = 30_000;

    private record Loss(UUID directoryId, long expiryMs) {}

    private final PlacementContext context;
    private final FailureDetector detector;
    private final @Nullable WorkerId[] owners;
    private final @Nullable Loss[] losses;
    private long nextUpdateMs = Long.MIN_VALUE;

    FormerOwners(PlacementContext context, FailureDetector detector) {
        this.context = context;
        this.detector = detector;
        owners = new WorkerId[context.taskCount()];
        losses = new Loss[context.taskCount()];
    }

    void updateIfDue(long nowMs) {
        if (nowMs < nextUpdateMs) {
            return;
        }
        nextUpdateMs = nowMs + UPDATE_INTERVAL_MS;
        for (int partition = 0; partition < owners.length; partition++) {
            Logged<Placement> placement = context.control().getTask(partition).placement();
            WorkerId owner = placement == null ? null : placement.value().owner();
            WorkerId previous = owners[partition];
            if (owner != null && previous != null && !owner.equals(previous)) {
                losses[partition] = computeLoss(losses[partition], previous, owner, nowMs);
            }
            owners[partition] = owner == null ? previous : owner;
        }
    }

    private @Nullable Loss computeLoss(@Nullable Loss earlier, WorkerId previous, WorkerId owner, long nowMs) {
        Loss loss = earlier != null && nowMs < earlier.expiryMs() ? earlier : null;
        boolean wasCutOff = previous.equals(context.worker())
                && nowMs - detector.getLastOutageMs() < context.settings().progressTimeoutMs();
        if (loss == null && (wasCutOff || !detector.isActive(previous, nowMs))) {
            loss = new Loss(previous.directoryId(), nowMs + PRECEDENCE_MS);
        }
        return loss != null && loss.directoryId().equals(owner.directoryId())
                ? new Loss(loss.directoryId(), Math.min(loss.expiryMs(), nowMs + RETURN_PRECEDENCE_MS))
                : loss;
    }

    @Nullable
    UUID findDirectoryId(int partition) {
        Loss loss = losses[partition];
        return loss == null ? null : loss.directoryId();
    }
}
