package dev.attest.execution;

import dev.attest.program.LogQueries;
import dev.attest.program.ProcessingException;
import dev.attest.program.TimeReport;
import dev.attest.runtime.Stall;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Runs the calls of a job without ordered stages: the due timers of its one stream time, and then the next record. */
final class StreamTimeOrder implements CallOrder {
    private final TaskParts parts;
    private final TaskScope scope;
    private final TaskTime time;
    private final Scheduler scheduler;
    private final LogQueries queries;
    private final ErasureRunner erasures;
    private final List<MergeGroup> groups;
    private final @Nullable IdleTime idleTime;

    /** Not null while the task has records that the previous version of the application has ordered. */
    private @Nullable FormerStages formerStages;

    private long idleTargetMs;

    StreamTimeOrder(TaskParts parts, boolean hasStageBuffer) {
        this.parts = parts;
        scope = parts.scope();
        time = scope.getTime();
        scheduler = parts.scheduler();
        erasures = parts.erasures();
        queries = parts.context().queries();
        groups = MergeGroup.createGroups(parts.inputs());
        Duration maxIdleDelay = parts.application().maxIdleDelay();
        idleTime = maxIdleDelay == null
                ? null
                : new IdleTime(
                        maxIdleDelay,
                        parts.inputs().stream().map(InputRunner::getQueue).toList(),
                        scope.getInputLayout(),
                        time,
                        parts.context());
        formerStages = hasStageBuffer ? new FormerStages(parts) : null;
    }

    @Override
    public boolean runSlices() {
        var unused = scope.pollHandlerDelays(0);
        FormerStages former = formerStages;
        if (former != null && !former.isComplete()) {
            return former.runSlice(input -> scheduler.runNextDue() ? 1 : processRecord(input));
        }
        boolean hasWorked = false;
        for (MergeGroup group : groups) {
            hasWorked |= !scope.isRemovalApplied()
                    && group.pollWait(scope)
                    && parts.slices().runSlice(() -> runStep(group));
        }
        return hasWorked || advanceIdleTime();
    }

    private boolean advanceIdleTime() {
        long timeMs = idleTime == null ? IdleTime.NONE : idleTime.pollTimeMs(scheduler.findNextHandlerTimeMs());
        if (timeMs <= time.getStreamTimeMs()) {
            return false;
        }
        idleTargetMs = timeMs;
        return true;
    }

    private long runStep(MergeGroup group) {
        try {
            if (erasures.isSuspended()) {
                return 0;
            }
            long erasureUnits = erasures.isActive() ? erasures.runStep() : 0;
            if (erasureUnits > 0) {
                return erasureUnits;
            }
            if (scheduler.runNextDue()) {
                return 1;
            }
            if (idleTargetMs > time.getStreamTimeMs()) {
                scheduler.advanceTime(idleTargetMs);
                return 1;
            }
            InputRunner<?, ?> input = queries.isDraining() && !group.isNeededToDrain()
                    ? null
                    : group.selectInput(erasures.findHoldingPosition());
            if (erasures.isActive()) {
                input = input == null ? null : erasures.admitInput(input);
                // The selection can have passed the markers before an erasure's position.
                return input == null ? erasures.runStep() : processRecord(input);
            }
            return input == null ? 0 : processRecord(input);
        } catch (PendingAnswerException e) {
            group.beginWait(e, parts.context().clock().getMonotonicMs());
            return 0;
        } finally {
            scope.endStep();
        }
    }

    /** Processes the input's first record, or first what its timestamp makes due. Returns the units of work done. */
    private long processRecord(InputRunner<?, ?> input) {
        parts.tables().admitRecord(input);
        long previousTimeMs = time.getStreamTimeMs();
        input.getChecks().beginFirstRecord();
        if (time.getStreamTimeMs() > previousTimeMs && scheduler.advanceTime(time.getStreamTimeMs())) {
            return 1;
        }
        try {
            return erasures.isActive()
                    ? erasures.runGuardedCall(input, () -> parts.calls().processFirst(input))
                    : parts.calls().processFirst(input);
        } catch (ProcessingException | PendingAnswerException e) {
            time.setStreamTimeMs(previousTimeMs);
            throw e;
        }
    }

    @Override
    public List<StageInput> listStageInputs() {
        return formerStages == null ? List.of() : formerStages.listInputs();
    }

    @Override
    public List<Stall> listWaits(long nowMs) {
        List<Stall> waits = new ArrayList<>(0);
        Stall erasure = erasures.findStall(nowMs);
        if (erasure != null) {
            waits.add(erasure);
        }
        for (MergeGroup group : groups) {
            Stall wait = group.findStall(nowMs);
            if (wait != null) {
                waits.add(wait);
            }
        }
        return formerStages == null || formerStages.isComplete() ? waits : formerStages.listWaits(nowMs);
    }

    @Override
    public long getMinCallTimeMs() {
        return time.getStreamTimeMs();
    }

    @Override
    public @Nullable TimeReport prepareCommit(Map<String, String> attributes) {
        if (formerStages != null) {
            formerStages.saveAttributes(attributes);
            formerStages = formerStages.isComplete() ? null : formerStages;
        }
        return null;
    }
}
