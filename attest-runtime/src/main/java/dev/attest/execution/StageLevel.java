package dev.attest.execution;

import dev.attest.api.InputMode;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Objects;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Processes the records of one {@linkplain StreamClocks depth} in cycles. A cycle notes the records and the time that the
 * task knows, passes an {@link InputBarrier}, processes those records and all earlier ones by merge time, and then advances
 * the depth's stream time to that time.
 */
final class StageLevel {
    /** A stage: its processor, the records that are not buffered yet, and the buffered ones of this depth. */
    record Stage(InputRunner<?, ?> input, InputQueue fetched, StageBuffer buffer) {}

    private record Cycle(
            long timeMs,
            long maxMergeTimeMs,
            List<Long> stageOffsets,
            List<SourceEnd> sourceEnds,
            int drainResetCount,
            InputBarrier barrier) {}

    /** @param stableOffset the last stable offset before the barrier's creation; {@code offset} includes open transactions */
    private record SourceEnd(InputRunner<?, ?> source, long stableOffset, Request<Long> offset) {}

    private final int depth;
    private final List<Stage> stages;
    private final StreamClocks clocks;
    private final SourceLimits limits;
    private final MergeGroup sources;
    private final BooleanSupplier areSourcesWaiting;
    private final LongFunction<InputBarrier> barriers;
    private List<Long> processedOffsets;
    private @Nullable Cycle cycle;
    private boolean hasPassedBarrier;

    /** The time of source records that wait for the handlers of a lower depth, or 0. */
    private long requestedTimeMs;

    /** {@code sources} are merged with the stages while {@code areSourcesWaiting}; {@code barriers} takes a cycle's time. */
    StageLevel(
            int depth,
            List<Stage> stages,
            StreamClocks clocks,
            SourceLimits limits,
            MergeGroup sources,
            BooleanSupplier areSourcesWaiting,
            LongFunction<InputBarrier> barriers,
            InputProgress progress) {
        this.depth = depth;
        this.stages = stages;
        this.clocks = clocks;
        this.limits = limits;
        this.sources = sources;
        this.areSourcesWaiting = areSourcesWaiting;
        this.barriers = barriers;
        processedOffsets = stages.stream()
                .map(stage ->
                        StageOffsets.getProcessedOffset(progress, stage.input().getTopic(), depth))
                .toList();
    }

    StageBuffer getBuffer(int stageIndex) {
        return stages.get(stageIndex).buffer();
    }

    long getProcessedOffset(int stageIndex) {
        return processedOffsets.get(stageIndex);
    }

    /**
     * Returns the largest stream time that a buffered or waiting record will cause, or 0. In an untimed stage only a due time
     * counts: the writing task has reached it, and the barrier must wait for the other tasks' handlers of that time.
     */
    long getBufferedTimeMs() {
        return stages.stream()
                .mapToLong(stage -> stage.input().getMode() == InputMode.UNTIMED
                        ? stage.buffer().getMaxDueTimeMs()
                        : stage.buffer().getMaxTimeMs())
                .reduce(requestedTimeMs, Math::max);
    }

    /** Ends the cycle because records will move between depths. None of them is below its stage's entry in {@code offsets}. */
    void resetCycle(List<Long> offsets) {
        cycle = null;
        hasPassedBarrier = false;
        processedOffsets = offsets;
    }

    boolean isInCycle() {
        return cycle != null;
    }

    /** Returns whether further records can stay in their topics for now without blocking any task's barrier. */
    boolean defersBuffering() {
        return hasPassedBarrier
                || (depth == 1 && cycle != null && cycle.barrier().isInFirstRound());
    }

    @Nullable
    Stall findStall() {
        return cycle == null
                ? null
                : new Stall(Stall.Cause.STAGE_PENDING, cycle.barrier().describeWait(), 0);
    }

    /**
     * Does one step, and returns its units of work.
     *
     * @param latestTimeMs gives the largest stream time that the task knows at any depth
     * @param processRecord processes an input's first record, or first what that makes due
     */
    long runStep(LongSupplier latestTimeMs, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord) {
        if (!hasPassedBarrier) {
            long timeMs = latestTimeMs.getAsLong();
            if (cycle == null && (timeMs > clocks.getTimeMs(depth) || findFirstStage() != null || hasSourceRecord())) {
                cycle = startCycle(timeMs);
            }
            if (findFirstStage() == null
                    && dueWork.findNextHandlerTimeMs() > timeMs
                    && raiseProcessedOffsets(listPositions())) {
                return 1;
            }
            // The barrier must be newer than the ends of the sources.
            hasPassedBarrier = cycle != null
                    && cycle.sourceEnds().stream().allMatch(end -> end.offset().poll())
                    && cycle.barrier().poll();
        }
        return cycle != null && hasPassedBarrier ? continueCycle(cycle, dueWork, processRecord) : 0;
    }

    private Cycle startCycle(long timeMs) {
        return new Cycle(
                timeMs,
                stages.stream()
                        .mapToLong(stage -> stage.buffer().getMaxTimeMs())
                        .reduce(timeMs, Math::max),
                listPositions(),
                sources.listInputs().stream()
                        .map(source ->
                                new SourceEnd(source, source.getQueue().getEndOffset(), source.requestEndOffset()))
                        .toList(),
                limits.getResetCount(),
                barriers.apply(timeMs));
    }

    private long continueCycle(Cycle current, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord) {
        InputRunner<?, ?> source = areSourcesWaiting.getAsBoolean() ? sources.selectInput() : null;
        if (source != null && limits.isReached(source)) {
            source = null;
        }
        boolean isSourceRequired = !hasReachedSourceEnds(current);
        if (current.drainResetCount() != limits.getResetCount()) {
            // The barrier can have skipped the records of sources that have resumed.
            endCycle();
            return 1;
        }
        if (source == null && isSourceRequired) {
            return 0;
        }
        Stage stage = findFirstStage();
        long stageTimeMs = stage == null ? StageBuffer.EMPTY : stage.buffer().getFirstTimeMs();
        long sourceTimeMs =
                source == null ? StageBuffer.EMPTY : source.getChecks().getMergeTimeMs();
        boolean isAfterHandler =
                source != null && sourceTimeMs >= current.barrier().getNextHandlerTimeMs();
        if (source != null && isAfterHandler && sourceTimeMs > requestedTimeMs) {
            requestedTimeMs =
                    Math.max(sourceTimeMs, limits.admitTime(source.getChecks().findLatestFetchedTimeMs()));
        }
        // A record that the barrier does not cover waits for the next cycle.
        isSourceRequired &= source != null && !isAfterHandler && wasStable(current, source);
        if (isSourceRequired || Math.min(stageTimeMs, sourceTimeMs) <= current.maxMergeTimeMs()) {
            if (source != null
                    && (stage == null
                            || sourceTimeMs < stageTimeMs
                            || (sourceTimeMs == stageTimeMs
                                    && !stage.buffer().isFirstBackdated()
                                    && source.isDeclaredBefore(stage.input())))) {
                if (isAfterHandler) {
                    // An untimed stage has later records, so this cycle cannot complete.
                    endCycle();
                    return 1;
                }
                return processRecord.applyAsLong(source);
            }
            return processFirst(Objects.requireNonNull(stage), current, dueWork, processRecord);
        }
        if (current.timeMs() > clocks.getTimeMs(depth)) {
            dueWork.advanceTime(current.timeMs());
        } else {
            raiseProcessedOffsets(current.stageOffsets());
            endCycle();
        }
        return 1;
    }

    void endCycle() {
        cycle = null;
        hasPassedBarrier = false;
    }

    /** Returns whether the barrier is newer than the commit of the first record of {@code source}. */
    private static boolean wasStable(Cycle current, InputRunner<?, ?> source) {
        for (SourceEnd end : current.sourceEnds()) {
            if (end.source().equals(source)) {
                return source.getQueue().getFirstOffset() < end.stableOffset();
            }
        }
        return false;
    }

    private long processFirst(
            Stage stage, Cycle current, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord) {
        if (stage.buffer().isFirstBackdated()) {
            // An earlier cycle can have reached any time below the merge time, so the record always sees the last of
            // them.
            long limitMs = stage.input().getMode() == InputMode.UNTIMED ? current.timeMs() : Long.MAX_VALUE;
            long timeMs = Math.min(stage.buffer().getFirstTimeMs() - 1, limitMs);
            if (timeMs > clocks.getTimeMs(depth)) {
                dueWork.advanceTime(timeMs);
                return 1;
            }
        }
        dueWork.setDueTimeMs(stage.buffer().getFirstDueTimeMs());
        InputQueue queue = stage.input().getQueue();
        queue.setRecords(stage.buffer().readFirst());
        long units = processRecord.applyAsLong(stage.input());
        if (queue.isEmpty()) {
            stage.buffer().removeFirst();
        }
        return units;
    }

    private boolean hasReachedSourceEnds(Cycle current) {
        for (SourceEnd end : current.sourceEnds()) {
            if (!end.source().getQueue().hasReached(end.offset().getResult()) && !limits.isReached(end.source())) {
                return false;
            }
        }
        return true;
    }

    /** Fills every source's queue, which moves its position past transaction markers. */
    private boolean hasSourceRecord() {
        if (!areSourcesWaiting.getAsBoolean()) {
            return false;
        }
        boolean hasRecord = false;
        for (InputRunner<?, ?> source : sources.listInputs()) {
            hasRecord |= source.getQueue().fill() && !limits.isReached(source);
        }
        return hasRecord;
    }

    private @Nullable Stage findFirstStage() {
        Stage first = null;
        long firstTimeMs = StageBuffer.EMPTY;
        for (Stage stage : stages) {
            long timeMs = stage.buffer().getFirstTimeMs();
            if (timeMs < firstTimeMs
                    || (first != null
                            && timeMs == firstTimeMs
                            && stage.buffer().isFirstBackdated()
                            && !first.buffer().isFirstBackdated())) {
                first = stage;
                firstTimeMs = timeMs;
            }
        }
        return first;
    }

    private List<Long> listPositions() {
        return stages.stream()
                .map(stage -> Math.max(0, stage.fetched().getPosition().offset()))
                .toList();
    }

    /** Returns whether any offset has increased. */
    private boolean raiseProcessedOffsets(List<Long> offsets) {
        List<Long> previous = processedOffsets;
        processedOffsets = IntStream.range(0, stages.size())
                .mapToObj(index -> Math.max(previous.get(index), offsets.get(index)))
                .toList();
        return !processedOffsets.equals(previous);
    }
}
