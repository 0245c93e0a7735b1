package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.membership.MembershipContext;
import dev.attest.store.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Appends placements, at most one per task at a time, and shows them as current until they have been read back. At feature
 * level 1 a record cannot hold a target, so it is remembered here for as long as that record is the latest.
 */
final class PlacementWriter {
    private record Write(Placement placement, CompletableFuture<Long> offset) {}

    private final MembershipContext context;
    private final Map<Integer, Write> writes = new HashMap<>();
    private final Map<Integer, Logged<Placement>> written = new HashMap<>();

    PlacementWriter(MembershipContext context) {
        this.context = context;
    }

    /** Ends the writes that have failed or have been read back. */
    void removeFinishedWrites() {
        writes.values().removeIf(write -> write.offset().isCompletedExceptionally());
        for (Write write : List.copyOf(writes.values())) {
            long offset = write.offset().exceptionally(error -> Long.MAX_VALUE).getNow(Long.MAX_VALUE);
            if (offset < context.control().getPosition()) {
                writes.remove(write.placement().partition());
                written.put(write.placement().partition(), new Logged<>(write.placement(), offset));
            }
        }
    }

    TaskControl getTask(int partition) {
        TaskControl task = context.control().getTask(partition);
        Write write = writes.get(partition);
        Logged<Placement> own = write == null ? written.get(partition) : new Logged<>(write.placement(), -1);
        boolean isLatest = write != null
                || (own != null && task.placement() != null && task.placement().offset() == own.offset());
        return isLatest ? new TaskControl(own, task.claims(), task.halt()) : task;
    }

    /** Returns false, and writes nothing, while the task's previous write is unfinished. */
    boolean write(Placement placement) {
        if (writes.containsKey(placement.partition())) {
            return false;
        }
        Placement stored = context.control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_2)
                ? placement
                : new Placement(
                        placement.partition(), placement.owner(), placement.standbys(), placement.revokedClaims());
        writes.put(
                placement.partition(),
                new Write(placement, context.ownership().writer().append(stored)));
        return true;
    }
}
