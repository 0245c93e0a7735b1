package dev.attest.placement.plan;

import dev.attest.control.TaskControl;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * One task as the planner sees it.
 *
 * @param isAcquisitionOverdue whether its owner and claims have been the same for longer than a short replay takes
 * @param isReleaseOverdue whether its owner and claims have been the same for longer than any release takes
 * @param weight its share of the load; the mean is about 1
 * @param leader equal for the tasks whose transactions touch the same brokers
 * @param formerDirectoryId the directory whose worker lost it by failing or leaving
 * @param move the move that the previous plan returned for it
 */
public record TaskState(
        TaskControl control,
        boolean isAcquisitionOverdue,
        boolean isReleaseOverdue,
        double weight,
        int leader,
        @Nullable UUID formerDirectoryId,
        @Nullable Move move) {}
