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
                losses[partition] = computeLoss(losses[partition], previous, nowMs);
            }
            // Until it runs, a faster copy can take the task again. Afterwards only balancing does, which must not be
            // undone.
            if (owner != null
                    && owner.directoryId().equals(findDirectoryId(partition))
                    && detector.isRunning(owner, partition)) {
                losses[partition] = null;
            }
            owners[partition] = owner == null ? previous : owner;
        }
    }

    private @Nullable Loss computeLoss(@Nullable Loss earlier, WorkerId previous, long nowMs) {
        if (earlier != null && nowMs < earlier.expiryMs()) {
            return earlier;
        }
        return detector.isActive(previous, nowMs) ? null : new Loss(previous.directoryId(), nowMs + PRECEDENCE_MS);
    }

    @Nullable
    UUID findDirectoryId(int partition) {
        Loss loss = losses[partition];
        return loss == null ? null : loss.directoryId();
    }
}
