package dev.attest.placement.plan;

import dev.attest.control.TaskControl;
import org.jspecify.annotations.Nullable;

/**
 * One task as the planner sees it.
 *
 * @param isReleaseOverdue whether its owner and claims have been the same for longer than any release takes
 * @param weight its share of the load; the mean is about 1
 * @param leader the broker that leads its changelog partition, or -1
 * @param move the move that the previous plan returned for it
 */
public record TaskState(
        TaskControl control,
        boolean isReleaseOverdue,
        double weight,
        int leader,
        @Nullable Move move) {}
