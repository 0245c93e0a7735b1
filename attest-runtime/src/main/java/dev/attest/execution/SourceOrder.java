package dev.attest.execution;

import dev.attest.api.InputMode;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Interleaves a task's independent sources by timestamp. A {@link StageBuffer} keeps the task's order of emission, so a
 * source that ran ahead would make the records of the others late.
 */
final class SourceOrder {
    private record SourcePair(InputRunner<?, ?> source, InputRunner<?, ?> other) {}

    /** The lead above which a record gets a {@link TrialCall}. Limits the discarded calls to one per second of timestamps. */
    private static final long TRIAL_LEAD_MS = 1_000;

    private final SourceLimits limits;
    private final Map<SourcePair, CoveringRequest<Long>> endOffsets = new HashMap<>();

    /** The groups for which any source can be waiting. */
    private final Set<MergeGroup> awaitedGroups = new LinkedHashSet<>();

    SourceOrder(SourceLimits limits) {
        this.limits = limits;
    }

    /** Returns whether no record of {@code otherGroup} must precede the first record of {@code source}. */
    boolean admitFirstRecord(InputRunner<?, ?> source, MergeGroup otherGroup) {
        awaitedGroups.add(otherGroup);
        if (otherGroup.isReplayActive() || source.getChecks().getTrialCall().isRequested()) {
            return true;
        }
        for (InputRunner<?, ?> other : otherGroup.listInputs()) {
            if (!limits.isReached(other) && (mustWait(source, other) || requestTrialCall(source, other, otherGroup))) {
                return false;
            }
        }
        return true;
    }

    private boolean mustWait(InputRunner<?, ?> source, InputRunner<?, ?> other) {
        InputQueue queue = other.getQueue();
        if (queue.fill()) {
            long otherTimeMs = other.getChecks().getMergeTimeMs();
            long timeMs = source.getChecks().getMergeTimeMs();
            return (otherTimeMs < timeMs || (otherTimeMs == timeMs && timeMs >= 0 && precedesOnTie(other, source)))
                    && (source.getMode() != InputMode.PRIORITY || !hasGatedRecord(otherTimeMs));
        }
        if (!queue.hasReached(0)) {
            // The handover is pending, and a record of source can complete it.
            return !queue.isCaughtUp();
        }
        CoveringRequest<Long> endOffset = endOffsets.computeIfAbsent(
                new SourcePair(source, other),
                absent -> new CoveringRequest<>(
                        source.getQueue(), "the end of topic " + other.getTopic(), () -> queue.requestEndOffset(null)));
        return !queue.hasReached(endOffset.requireAnswer());
    }

    /**
     * Returns whether {@code source} waits for a trial call of {@code other}, whose first record can precede earlier timestamps.
     * A {@link VersionedTable} waits too, because its rows advance the stream time of depth 0.
     */
    private static boolean requestTrialCall(InputRunner<?, ?> source, InputRunner<?, ?> other, MergeGroup otherGroup) {
        if (other.getMode() != InputMode.UNTIMED || other.getQueue().isEmpty()) {
            return false;
        }
        long timeMs = source.getChecks().getMergeTimeMs();
        return timeMs >= 0
                && other.getChecks().getMergeTimeMs() > timeMs + TRIAL_LEAD_MS
                && otherGroup.selectInput() != null
                && other.getChecks().getTrialCall().requestCall();
    }

    /** Merged inputs go first, because a call reads the rows of its own time. This agrees with each {@link MergeGroup}. */
    private static boolean precedesOnTie(InputRunner<?, ?> first, InputRunner<?, ?> second) {
        boolean isFirstMerged = first.getMode() == InputMode.MERGED;
        return isFirstMerged == (second.getMode() == InputMode.MERGED) ? first.isDeclaredBefore(second) : isFirstMerged;
    }

    /** Returns whether a record up to {@code timeMs} can be waiting for a priority input. All later ones wait for it. */
    private boolean hasGatedRecord(long timeMs) {
        for (MergeGroup group : awaitedGroups) {
            for (InputRunner<?, ?> input : group.listInputs()) {
                if (input.getQueue().fill()
                        && input.getChecks().getMergeTimeMs() <= timeMs
                        && group.selectInput() == null) {
                    return true;
                }
            }
        }
        return false;
    }
}
