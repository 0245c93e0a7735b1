package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.program.DrainLimit;
import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Request;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Runs one task's part of the rounds of the {@link DrainLimit}, and stops its sources at that limit. */
final class SourceDrain {
    private final List<InputRunner<?, ?>> inputs;
    private final List<InputRunner<?, ?>> sources;
    private final SourceLimits limits;
    private final DrainLimit limit;
    private final int taskCount;
    private final ExecutionContext context;
    private @Nullable List<Request<Long>> endOffsets;
    private int round = -1;
    private long requestAtMs;

    SourceDrain(
            List<InputRunner<?, ?>> inputs, List<InputRunner<?, ?>> sources, int taskCount, ExecutionContext context) {
        this.inputs = inputs;
        this.sources = sources;
        this.taskCount = taskCount;
        this.context = context;
        limits = new SourceLimits(sources.stream().map(InputRunner::getTopic).toList(), context);
        limit = context.queries().getDrainLimit();
    }

    void pollRound() {
        if (!context.queries().isDraining()) {
            return;
        }
        long nowMs = context.clock().getMonotonicMs();
        int currentRound = limit.joinRound();
        if (round != currentRound) {
            round = currentRound;
            requestAtMs = nowMs + limit.getRoundDelayMs();
            endOffsets = null;
        }
        if (endOffsets == null && nowMs >= requestAtMs) {
            endOffsets = sources.stream()
                    .map(source -> source.getQueue().requestEndOffset(null))
                    .toList();
        }
        if (endOffsets != null && hasReachedEnds(endOffsets)) {
            limit.completeRound(round, context.partition(), taskCount);
        }
    }

    private boolean hasReachedEnds(List<Request<Long>> ends) {
        try {
            for (int index = 0; index < sources.size(); index++) {
                InputQueue queue = sources.get(index).getQueue();
                Request<Long> end = ends.get(index);
                boolean isHandoverPending = !queue.hasReached(0) && queue.isCaughtUp();
                if (!limits.isReached(sources.get(index))
                        && !isHandoverPending
                        && !(end.poll() && queue.hasReached(end.getResult()))) {
                    return false;
                }
            }
            return true;
        } catch (PendingAnswerException e) {
            // A timestamp needs the brokers' clock, whose answer wakes the task.
            return false;
        }
    }

    /** Returns whether the first record of {@code input} may be processed. */
    boolean admitFirstRecord(InputRunner<?, ?> input) {
        if (!limits.isReached(input)) {
            return true;
        }
        if (input.getMode() == InputMode.PRIORITY
                && inputs.stream().anyMatch(other -> other.getQueue().fill() && !limits.isReached(other))) {
            // The other record can wait for this one, which advances stream time past the stopped sources.
            limit.resetLimit();
            return !limits.isReached(input);
        }
        return false;
    }

    /** A source's processor can write a later timestamp than its record's, which the other sources must then reach. */
    void recordStageTimestamp(InputRunner<?, ?> input, long timestampMs) {
        if (context.queries().isDraining() && sources.size() > 1 && sources.contains(input)) {
            limit.requireTime(timestampMs);
        }
    }
}
