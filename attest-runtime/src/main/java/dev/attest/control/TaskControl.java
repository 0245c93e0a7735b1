package dev.attest.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live control records of one task. Immutable.
 *
 * @param claims in offset order
 */
public record TaskControl(
        @Nullable Logged<ControlRecord.Placement> placement,
        List<Logged<ControlRecord.Claim>> claims,
        ControlRecord.@Nullable Halt halt,
        @Nullable Logged<ControlRecord.RecordDecision> decision) {
    public static final TaskControl EMPTY = new TaskControl(null, List.of(), null);

    /** Describes a task without a decision. */
    public TaskControl(
            @Nullable Logged<ControlRecord.Placement> placement,
            List<Logged<ControlRecord.Claim>> claims,
            ControlRecord.@Nullable Halt halt) {
        this(placement, claims, halt, null);
    }

    public boolean isOwner(WorkerId worker) {
        return placement != null && worker.equals(placement.value().owner());
    }

    public boolean isStandby(WorkerId worker) {
        return placement != null && placement.value().standbys().contains(worker);
    }
}
