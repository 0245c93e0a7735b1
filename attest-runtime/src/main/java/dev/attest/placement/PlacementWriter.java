package dev.attest.placement;

import dev.attest.control.ControlRecord.Placement;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Appends placements, at most one per task at a time, and shows them as current until they have been read back. */
final class PlacementWriter {
    private record Write(Placement placement, CompletableFuture<Long> offset) {}

    private final PlacementContext context;
    private final Map<Integer, Write> writes = new HashMap<>();

    PlacementWriter(PlacementContext context) {
        this.context = context;
    }

    /** Forgets the writes that have failed or have been read back. */
    void removeFinishedWrites() {
        long position = context.control().getPosition();
        writes.values()
                .removeIf(write -> write.offset().isDone()
                        && (write.offset().isCompletedExceptionally()
                                || write.offset().join() < position));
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
