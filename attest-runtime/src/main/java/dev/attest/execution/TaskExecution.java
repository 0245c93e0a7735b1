package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Stall;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides what one task does next: a due timer or the next record of an input, in slices of bounded work. */
final class TaskExecution implements Execution {
    private static final long MAX_CLOCK_SKEW_MS = 3_600_000;
    /** The work of a slice, in units of one small record or one timer. */
    private static final int SLICE_UNITS = 512;

    private static final int VALUE_BYTES_PER_UNIT = 256;
    /** Ends the slice of a slow processor early. */
    private static final long SLICE_TIMEOUT_MS = 2;

    private static final int UNITS_PER_CLOCK_READ = 32;

    private final Application application;
    private final Clock clock;
    private final TaskScope scope;
    private final List<InputRunner<?, ?>> inputs = new ArrayList<>();
    private final List<MergeGroup> groups;
    private @Nullable Scheduler scheduler;

    private InputProgress drainedProgress;
    private boolean hasUndrainedWork;
    private long processedCount;
    /** The latest plausible timestamp, as of a clock reading in the current call of {@link #processInput}. */
    private long timestampLimitMs;

    TaskExecution(Application application, Topics topics, List<StoreDefinition> definitions, ExecutionContext context) {
        this.application = application;
        clock = context.clock();
        drainedProgress = context.progress();
        scope = new TaskScope(application, topics, definitions, context);
        String deadLetterTopic = application.deadLetterTopic();
        DeadLetters deadLetters = deadLetterTopic == null
                ? null
                : new DeadLetters(
                        scope.createDestination(deadLetterTopic, Partitioning.SAME_AS_INPUT), scope.getOutputs());
        for (Application.InputBinding<?, ?> binding : application.inputs()) {
            String topic = binding.topic().resolveName(topics.applicationId());
            inputs.add(new InputRunner<>(binding, topic, new InputQueue(topic, context), scope, deadLetters));
        }
        groups = MergeGroup.createGroups(inputs);
    }

    @Override
    public boolean processInput() {

        if (scheduler == null) {
            scheduler = new Scheduler(application, scope);
        }
        timestampLimitMs = 0;
        boolean hasWorked = false;
        for (MergeGroup group : groups) {
            hasWorked |= processSlice(group, scheduler);
        }
        return hasWorked;
    }

    @Override
    public void setFailurePolicy(FailurePolicy policy) {
        scope.setFailurePolicy(policy);
    }

    @Override
    public boolean hasPassed(RecordId record) {
        if (!record.isInputRecord()) {
            return scheduler != null && scheduler.hasPassed(record);
        }
        return inputs.stream()
                .anyMatch(input -> input.getTopic().equals(record.source())
                        && input.getQueue().getPosition().offset() > record.position());
    }

    @Override
    public @Nullable RecordId findCurrentRecord() {
        return inputs.stream()
                .map(InputRunner::findCurrentRecord)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    @Override
    public @Nullable Stall findInputStall(long nowMs) {
        Stall longest = null;
        for (InputRunner<?, ?> input : inputs) {
            Stall stall = input.getQueue().findStall(nowMs);
            if (stall != null && (longest == null || stall.durationMs() > longest.durationMs())) {
                longest = stall;
            }
        }
        return longest;
    }

    @Override
    public boolean hasStagedProgress() {
        for (InputRunner<?, ?> input : inputs) {
            hasUndrainedWork |= input.getQueue().hasMovedSinceMark();
        }
        return hasUndrainedWork;
    }

    @Override
    public long getStagedOutputBytes() {
        return scope.getOutputs().getStagedBytes();
    }

    @Override
    public Staged drain() {
        drainedProgress = getProgress();
        hasUndrainedWork = false;
        inputs.forEach(input -> input.getQueue().markPosition());
        return new Staged(scope.getOutputs().drainRecords(), drainedProgress);
    }

    @Override
    public long getInputLag() {
        long lag = 0;
        for (InputRunner<?, ?> input : inputs) {
            lag += input.getQueue().getLag();
        }
        return lag;
    }

    @Override
    public boolean isCaughtUp() {
        for (InputRunner<?, ?> input : inputs) {
            if (!input.getQueue().isCaughtUp()) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long getProcessedCount() {
        return processedCount;
    }

    @Override
    public void close() {
        inputs.forEach(input -> input.getQueue().close());
    }

    private boolean processSlice(MergeGroup group, Scheduler dueWork) {
        // The clock is first read after the first step, because most calls on a worker with many tasks find no work.
        long deadlineMs = Long.MAX_VALUE;
        long units = 0;
        long nextClockRead = 1;
        while (units < SLICE_UNITS) {
            long stepUnits = dueWork.runNextDue() ? 1 : processNextRecord(group, dueWork);
            if (stepUnits == 0) {
                break;
            }
            hasUndrainedWork = true;
            units += stepUnits;
            if (units >= nextClockRead) {
                long nowMs = clock.getMonotonicMs();
                if (nowMs >= deadlineMs) {
                    break;
                }
                deadlineMs = Math.min(deadlineMs, nowMs + SLICE_TIMEOUT_MS);
                nextClockRead = Math.min(2 * units, units + UNITS_PER_CLOCK_READ);
            }
        }
        return units > 0;
    }

    /** Processes the group's next record, or first what its timestamp makes due. Returns the units of work done. */
    private long processNextRecord(MergeGroup group, Scheduler dueWork) {
        InputRunner<?, ?> input = group.selectInput();
        if (input == null) {
            return 0;
        }
        InputQueue queue = input.getQueue();
        long timestampMs = queue.getFirstTimestampMs();
        int valueBytes = queue.getRecords().getValueLength(queue.getFirstIndex());
        long previousTimeMs = scope.getStreamTimeMs();
        if (timestampMs > previousTimeMs && input.getMode() != InputMode.UNTIMED && isPlausible(timestampMs)) {
            scope.setStreamTimeMs(timestampMs);
            if (dueWork.runNextDue()) {
                return 1;
            }
        }
        boolean isRemoved;
        try {
            isRemoved = input.processFirst();
        } catch (ProcessingException e) {
            scope.setStreamTimeMs(previousTimeMs);
            throw e;
        }
        processedCount++;
        return isRemoved ? SLICE_UNITS : 1L + valueBytes / VALUE_BYTES_PER_UNIT;
    }

    private boolean isPlausible(long timestampMs) {
        if (timestampMs > timestampLimitMs) {
            timestampLimitMs = clock.getEpochMs() + MAX_CLOCK_SKEW_MS;
        }
        return timestampMs <= timestampLimitMs;
    }

    /** Positions of topics that are no longer inputs are kept, so that adding one back repeats no record. */
    private InputProgress getProgress() {
        SortedMap<String, InputPosition> positions = new TreeMap<>(drainedProgress.positions());
        for (InputRunner<?, ?> input : inputs) {
            InputPosition position = input.getQueue().getPosition();
            if (position.offset() != LogReader.EARLIEST) {
                positions.put(input.getTopic(), position);
            }
        }
        return new InputProgress(Collections.unmodifiableSortedMap(positions), scope.getStreamTimeMs());
    }
}
