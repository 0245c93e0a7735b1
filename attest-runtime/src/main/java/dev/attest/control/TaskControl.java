package dev.attest.control;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The live control records of one task. Immutable.
 *
 * @param claims in offset order
 * @param isPlacementDerived whether the placement follows from a {@link Succession} that the coordinator has not recorded yet
 */
public record TaskControl(
        @Nullable Logged<ControlRecord.Placement> placement,
        List<Logged<ControlRecord.Claim>> claims,
        ControlRecord.@Nullable Halt halt,
        @Nullable Logged<ControlRecord.RecordDecision> decision,
        boolean isPlacementDerived) {
    public static final TaskControl EMPTY = new TaskControl(null, List.of(), null);

    /** Describes a task without a decision. */
    public TaskControl(
            @Nullable Logged<ControlRecord.Placement> placement,
            List<Logged<ControlRecord.Claim>> claims,
            ControlRecord.@Nullable Halt halt) {
        this(placement, claims, halt, null, false);
    }

    TaskControl withPlacement(@Nullable Logged<ControlRecord.Placement> next, boolean isDerived) {
        return new TaskControl(next, claims, halt, decision, isDerived);
    }

    public boolean isOwner(WorkerId worker) {
        return placement != null && worker.equals(placement.value().owner());
    }

    public boolean isStandby(WorkerId worker) {
        return placement != null && placement.value().standbys().contains(worker);
    }
}
