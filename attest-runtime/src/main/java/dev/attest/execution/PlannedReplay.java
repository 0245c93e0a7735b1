package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.Partitioner;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Advances the {@link InputPhase} of one input during one execution. */
final class PlannedReplay {
    private final InputQueue queue;
    private final Runnable wakeup;

    /** Has the windows and the partitioner on which the workers agree now. */
    private final InputPhase currentSettings;

    /** Whether this execution runs with other settings, which end with the replay. */
    private final boolean hasFormerSettings;

    private InputPhase phase;
    private boolean isReplaying;
    private boolean hasChanged;
    private @Nullable InputPhase proposal;
    private @Nullable Request<Long> logEnd;

    PlannedReplay(
            InputQueue queue, Application application, List<StoreDefinition> agreedStores, ExecutionContext context) {
        this.queue = queue;
        wakeup = context.wakeup();
        currentSettings = InputPhase.createReplaying(
                "",
                0,
                agreedStores,
                application.partitionCheck() == null
                        ? Partitioner.ANY
                        : application.partitionCheck().partitioner());
        phase = InputPhase.fromProgress(context.progress(), queue.getName());
        isReplaying = phase.isPlannedReplay();
        hasFormerSettings = isReplaying && !phase.hasSettingsOf(currentSettings);
    }

    /** See {@link dev.attest.api.Handover#setPlan}. */
    void proposePlan(String planId, long endOffset) {
        if (planId.isEmpty()) {
            throw new IllegalArgumentException("planId is empty");
        }
        proposal = isReplaying
                ? phase.withPlan(planId, Math.max(endOffset, phase.endOffset()))
                : currentSettings.withPlan(planId, endOffset);
    }

    /** Follows a step of a handover that was not final. */
    void adoptPlan() {
        if (proposal != null) {
            hasChanged |= !proposal.equals(phase);
            phase = proposal;
            isReplaying = true;
            proposal = null;
        }
    }

    /** Returns whether the task has taken over and is still replaying. It makes the task live at the end of the replay. */
    boolean pollFinalReplay() {
        if (!isReplaying || !queue.hasReached(0)) {
            return false;
        }
        if (logEnd == null) {
            logEnd = queue.requestEndOffset(null);
        }
        // The position passes markers only in a fill. A log that has lost its tail ends the replay earlier.
        var unused = queue.fill();
        if (queue.hasReached(logEnd.poll() ? Math.min(logEnd.getResult(), phase.endOffset()) : phase.endOffset())) {
            phase = phase.finishReplay();
            isReplaying = false;
            hasChanged = true;
            wakeup.run();
        }
        return isReplaying;
    }

    /** Returns whether a new execution must continue, with the agreed settings. */
    boolean needsRestart() {
        return hasFormerSettings && !isReplaying;
    }

    boolean isReplaying() {
        return isReplaying;
    }

    boolean hasChanged() {
        return hasChanged;
    }

    InputProgress saveField(InputProgress progress) {
        boolean needsSave = hasChanged;
        hasChanged = false;
        return needsSave ? phase.replaceField(progress, queue.getName()) : progress;
    }
}
