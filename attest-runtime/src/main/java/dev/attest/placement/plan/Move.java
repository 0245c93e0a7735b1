package dev.attest.placement.plan;

import dev.attest.control.WorkerId;
import org.jspecify.annotations.Nullable;

/**
 * A planned move, which completes when {@code target} has caught up as a standby.
 *
 * @param replacedStandby the standby that {@code target} replaces, or null if it becomes the owner
 * @param deferralCount the plans that have not completed it because {@code target} was behind with its input
 */
public record Move(WorkerId target, @Nullable WorkerId replacedStandby, int deferralCount) {}
