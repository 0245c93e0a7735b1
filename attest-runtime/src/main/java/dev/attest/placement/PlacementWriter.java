package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.membership.MembershipContext;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Appends placements, at most one per task at a time, and shows them as current until they have been read back. */
final class PlacementWriter {
    private record Write(Placement placement, CompletableFuture<Long> offset) {}

    private final MembershipContext context;
    private final Map<Integer, Write> writes = new HashMap<>();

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
            }
        }
    }

    TaskControl getTask(int partition) {
        TaskControl task = context.control().getTask(partition);
        Write write = writes.get(partition);
        return write == null ? task : new TaskControl(new Logged<>(write.placement(), -1), task.claims(), task.halt());
    }

    /** Returns false, and writes nothing, while the task's previous write is unfinished. */
    boolean write(Placement placement) {
        if (writes.containsKey(placement.partition())) {
            return false;
        }
        writes.put(
                placement.partition(),
                new Write(placement, context.ownership().writer().append(placement)));
        return true;
    }
}
