package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.log.LogReader;
import dev.attest.log.Topics;
import dev.attest.program.CallTimeoutException;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.LogQueries;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Stall;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Decides what one task does next: a due timer or the next record of an input, in slices of bounded work. */
final class TaskExecution implements Execution {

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
    private final TableGate tables;
    private final List<MergeGroup> groups;
    private final LogQueries queries;
    private final @Nullable IdleTime idleTime;
    private final @Nullable StageTime stageTime;
    private final @Nullable StageOrder stageOrder;
    private final SourceDrain sourceDrain;

    /** The rows that a previous version's {@link StageOrder} has kept, if this version has none. */
    private final @Nullable RowVersions remainingVersions;

    /** The {@link #inputs}, and then the runners of buffered records. */
    private final List<InputRunner<?, ?>> runners = new ArrayList<>();

    /** The records that the latest {@link #processInput} has processed under a {@link StageOrder}. */
    private final List<RecordId> recentRecords = new ArrayList<>();

    private @Nullable Scheduler scheduler;

    private InputProgress drainedProgress;
    private boolean hasUndrainedWork;
    private long processedCount;
    private long idleTargetMs;
    private volatile @Nullable ProcessingException timeout;

    TaskExecution(Application application, Topics topics, List<StoreDefinition> definitions, ExecutionContext context) {
        this.application = application;
        clock = context.clock();
        queries = context.queries();
        drainedProgress = context.progress();
        scope = new TaskScope(application, topics, InputPhase.applyWindows(context.progress(), definitions), context);
        String deadLetterTopic = application.deadLetterTopic();
        DeadLetters deadLetters = deadLetterTopic == null
                ? null
                : new DeadLetters(
                        scope.createDestination(deadLetterTopic, Partitioning.SAME_AS_INPUT), scope.getOutputs());
        boolean hasBuffer = definitions.contains(StageBuffer.DEFINITION);
        boolean isOrdered = hasBuffer && StageOrder.isSupported(application);
        if (!isOrdered) {
            scope.getTime().removeDepths(context.progress());
        }
        int mergedCount = 0;
        for (Application.InputBinding<?, ?> binding : application.inputs()) {
            mergedCount += binding.mode() == InputMode.MERGED ? 1 : 0;
        }
        for (Application.InputBinding<?, ?> binding : application.inputs()) {
            String topic = binding.topic().resolveName(topics.applicationId());
            boolean isMerged = isOrdered || (binding.mode() == InputMode.MERGED && mergedCount > 1);
            InputQueue queue = new InputQueue(topic, binding, isMerged, context);
            queue.setPlannedReplay(new PlannedReplay(queue, application, definitions, context));
            scope.addHandover(topic, queue);
            var checks =
                    new InputChecks(application, binding, topic, queue, scope.getTime(), context, scope.getTaskCount());
            InputRunner<?, ?> input = new InputRunner<>(binding, topic, queue, checks, scope, deadLetters);
            inputs.add(input);
        }
        tables = new TableGate(inputs, isOrdered, scope, context);
        stageOrder = isOrdered ? new StageOrder(application, inputs, scope, context) : null;
        List<InputRunner<?, ?>> sources = inputs.stream()
                .filter(input -> !input.getChecks().isRepartitionStage())
                .toList();
        sourceDrain = new SourceDrain(inputs, sources, scope.getTaskCount(), context);
        remainingVersions = hasBuffer && !isOrdered ? VersionedTable.addTables(sources, scope, context) : null;
        groups = stageOrder == null ? MergeGroup.createGroups(inputs) : stageOrder.listGroups();
        runners.addAll(inputs);
        runners.addAll(stageOrder == null ? List.of() : stageOrder.listBufferedRunners());
        List<InputQueue> queues = inputs.stream().map(InputRunner::getQueue).toList();
        stageTime = !isOrdered && StageTime.isApplicable(application, scope.getTaskCount())
                ? new StageTime(scope.getTime(), () -> InputBarrier.createForAllInputs(topics, queues, context))
                : null;
        idleTime = application.maxIdleDelay() == null
                ? null
                : new IdleTime(
                        application.maxIdleDelay(),
                        () -> InputBarrier.createForAllInputs(topics, queues, context),
                        context.queries(),
                        clock);
        // Starts the first reading of the brokers' clock together with the first fetch.
        var unused = context.queries().getBrokerTimeLowerBoundMs();
    }

    @Override
    public boolean processInput() {
        if (timeout != null) {
            throw timeout;
        }

        if (scheduler == null) {
            checkBuffersAreRead();
            scheduler = new Scheduler(application, scope, tables);
        }
        scope.getAccess().enter();
        try {
            if (tables.pollReload()) {
                return tables.runSlice();
            }
            StatePartitionCheck partitionCheck = scope.findPartitionCheck();
            boolean hasWorked = partitionCheck != null && partitionCheck.scanSlice();
            for (InputRunner<?, ?> input : runners) {
                input.getChecks().resetTimestampLimit();
            }
            recentRecords.clear();
            if (stageTime != null) {
                idleTargetMs = Math.max(idleTargetMs, stageTime.pollTimeMs());
            }
            if (stageOrder != null) {
                sourceDrain.pollRound();
            }
            scope.setRemovalApplied(false);
            for (MergeGroup group : groups) {
                hasWorked |= !scope.isRemovalApplied() && group.pollWait(scope) && processSlice(group, scheduler);
            }
            return hasWorked || advanceIdleTime(scheduler);
        } finally {
            scope.getAccess().exit();
        }
    }

    @Override
    public boolean checksPartitioning() {
        StatePartitionCheck partitionCheck = scope.findPartitionCheck();
        return partitionCheck != null && partitionCheck.isEnforced();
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
        if (stageOrder != null && stageOrder.mayBeBuffered(record)) {
            return recentRecords.contains(record);
        }
        return inputs.stream()
                .anyMatch(input -> input.getTopic().equals(record.source())
                        && input.getQueue().getPosition().offset() > record.position());
    }

    @Override
    public @Nullable RecordId findCurrentRecord() {
        RecordId auxiliary = scope.findAuxiliaryCall();
        if (auxiliary != null) {
            return auxiliary;
        }
        return runners.stream()
                .map(InputRunner::findCurrentRecord)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(scheduler == null ? null : scheduler.findCurrentEntry());
    }

    @Override
    public long requestYield(Thread thread) {
        return scope.getAccess().requestYield(thread);
    }

    @Override
    public @Nullable ProcessingException abandonCall(Thread thread) {
        RecordId record = findCurrentRecord();
        if (record == null || !scope.getAccess().getRevocation().tryRevoke(thread, scope.getAccess())) {
            return null;
        }
        timeout = new ProcessingException(record, new CallTimeoutException(thread));
        return timeout;
    }

    @Override
    public @Nullable Stall findInputStall(long nowMs) {
        Stall reload = tables.findStall(nowMs);
        if (reload != null) {
            return reload;
        }
        Stall longest = null;
        for (InputRunner<?, ?> input : inputs) {
            longest = selectLonger(longest, input.getQueue().findStall(nowMs));
        }
        for (MergeGroup group : groups) {
            Stall wait = group.findStall(nowMs);
            if (wait != null && wait.cause() == Stall.Cause.UPGRADE_PENDING) {
                // A held input has waited longer, for this reason.
                return wait;
            }
            longest = selectLonger(longest, wait);
        }
        return longest == null && stageOrder != null ? stageOrder.findStall() : longest;
    }

    @Override
    public boolean needsRestart() {
        for (InputRunner<?, ?> input : inputs) {
            if (input.getQueue().getPlannedReplay().needsRestart()) {
                return true;
            }
        }
        return false;
    }

    @Override
    public boolean hasFailingFetch() {
        for (InputRunner<?, ?> input : inputs) {
            if (input.getQueue().hasFailingFetch()) {
                return true;
            }
        }
        return false;
    }

    private static @Nullable Stall selectLonger(@Nullable Stall first, @Nullable Stall second) {
        return first == null || (second != null && second.durationMs() > first.durationMs()) ? second : first;
    }

    @Override
    public boolean hasStagedProgress() {
        if (timeout != null) {
            return false;
        }
        for (InputRunner<?, ?> input : inputs) {
            hasUndrainedWork |= input.getQueue().hasMovedSinceMark();
        }
        return hasUndrainedWork || tables.hasWritten();
    }

    @Override
    public long getStagedOutputBytes() {
        return scope.getOutputs().getStagedBytes();
    }

    @Override
    public Staged drain() {
        drainedProgress = tables.saveAttributes(getProgress()).withFields(drainedProgress.fields());
        for (InputRunner<?, ?> input : inputs) {
            drainedProgress = input.getQueue().getPlannedReplay().saveField(drainedProgress);
        }
        hasUndrainedWork = false;
        inputs.forEach(input -> input.getQueue().markPosition());
        return new Staged(scope.getOutputs().drainRecords(), drainedProgress);
    }

    @Override
    public long getInputLag() {
        long lag = stageOrder == null ? 0 : stageOrder.getLag();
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
        tables.close();
        inputs.forEach(input -> input.getQueue().close());
    }

    /** An input's position is past its buffered records, which only a {@link StageOrder} with that stage reads. */
    private void checkBuffersAreRead() {
        for (InputRunner<?, ?> input : inputs) {
            if (StageOffsets.hasUnprocessedRecords(drainedProgress, input.getTopic())
                    && (stageOrder == null || !input.getChecks().isRepartitionStage())) {
                String reason = "the task has buffered records of repartition stage " + input.getTopic()
                        + ", which this version of the application does not buffer. Deploy the previous version, and"
                        + " pause the producers until the input lag is 0 before you deploy this one";
                throw new ProcessingException(reason, new IllegalStateException(reason));
            }
        }
    }

    private boolean advanceIdleTime(Scheduler dueWork) {
        long timeMs =
                idleTime != null && isCaughtUp() ? idleTime.pollTimeMs(dueWork.findNextHandlerTimeMs()) : IdleTime.NONE;
        if (timeMs != IdleTime.NONE
                && timeMs > TimeJumpCheck.computeLimitMs(scope.getTime(), queries.getWorkerTimeMs(clock))) {
            // This time has passed whichever clock is right.
            timeMs = queries.getWorkerTimeMs(clock)
                    - Objects.requireNonNull(application.maxIdleDelay()).toMillis();
        }
        if (timeMs <= (stageOrder == null ? scope.getTime().getStreamTimeMs() : stageOrder.findLatestTimeMs())) {
            return false;
        }
        if (stageOrder == null) {
            idleTargetMs = timeMs;
        } else {
            stageOrder.setIdleTimeMs(timeMs);
        }
        return true;
    }

    private boolean processSlice(MergeGroup group, Scheduler dueWork) {
        // The clock is first read after the first step, because most calls on a worker with many tasks find no work.
        long deadlineMs = Long.MAX_VALUE;
        long units = 0;
        long nextClockRead = 1;
        while (units < SLICE_UNITS) {
            long stepUnits = runStep(group, dueWork);
            if (stepUnits == 0) {
                break;
            }
            hasUndrainedWork = true;
            units += stepUnits;
            if (scope.isRemovalApplied() || scope.getAccess().isOverdue()) {
                break;
            }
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

    private long runStep(MergeGroup group, Scheduler dueWork) {
        try {
            if ((stageOrder != null && stageOrder.prepareDepths(dueWork)) || dueWork.runNextDue()) {
                return 1;
            }
            if (idleTargetMs > scope.getTime().getStreamTimeMs()) {
                dueWork.advanceTime(idleTargetMs);
                return 1;
            }
            if (stageOrder != null) {
                return stageOrder.runStep(
                        group,
                        dueWork,
                        input -> sourceDrain.admitFirstRecord(input) ? processRecord(input, dueWork) : 0);
            }
            if (remainingVersions != null
                    && remainingVersions.purgeVersion(scope.getTime().getStreamTimeMs())) {
                return 1;
            }
            InputRunner<?, ?> input = queries.isDraining() && !group.isNeededToDrain() ? null : group.selectInput();
            return input == null ? 0 : processRecord(input, dueWork);
        } catch (PendingAnswerException e) {
            group.beginWait(e, clock.getMonotonicMs());
            return 0;
        } finally {
            scope.endStep();
        }
    }

    /** Processes the input's first record, or first what its timestamp makes due. Returns the units of work done. */
    private long processRecord(InputRunner<?, ?> input, Scheduler dueWork) {
        tables.admitRecord(input);
        InputQueue queue = input.getQueue();
        long offset = queue.getFirstOffset();

        int valueBytes = queue.getRecords().getValueLength(queue.getFirstIndex());
        long previousTimeMs = scope.getTime().getStreamTimeMs();
        input.getChecks().beginFirstRecord();
        if (scope.getTime().getStreamTimeMs() > previousTimeMs
                && dueWork.advanceTime(scope.getTime().getStreamTimeMs())) {
            return 1;
        }
        scope.beginRecord(input.getChecks());
        if (stageOrder != null || remainingVersions != null) {
            boolean isMergedAtDepth1 = input.getMode() == InputMode.MERGED
                    && !input.getChecks().isRepartitionStage()
                    && scope.getTime().getClocks().getDepth() > 0;
            scope.getTime()
                    .setTieIndex(isMergedAtDepth1 ? scope.findInputIndex(input.getTopic()) : TaskTime.AFTER_ALL_INPUTS);
        }
        if (stageOrder != null) {
            scope.getTime().getClocks().setCause(Set.of(input.getTopic()));
            scope.getLookups().replaceCaller(scope.getLookups().getProcessor(input.getTopic()));
        }
        boolean isRemoved;
        boolean isSample = queue.getPredictor().beginRecord();
        if (isSample) {
            scope.getTransaction().predictor = queue.getPredictor();
        }
        try {
            isRemoved = input.processFirst();
        } catch (ProcessingException | PendingAnswerException e) {
            input.discardPreparedRecords();
            scope.getTime().setStreamTimeMs(previousTimeMs);
            throw e;
        } finally {
            scope.getTransaction().predictor = null;
        }
        if (isSample) {
            queue.getPredictor().announceBatch();
        }
        scope.getTime().completeRecord();
        processedCount++;
        scope.setRemovalApplied(isRemoved);
        if (stageOrder != null) {
            sourceDrain.recordStageTimestamp(input, scope.getTime().getMaxStageTimestampMs());
            recentRecords.add(new RecordId(input.getTopic(), scope.getPartition(), offset));
        }
        return computeUnits(valueBytes);
    }

    static long computeUnits(int valueBytes) {
        return 1L + valueBytes / VALUE_BYTES_PER_UNIT;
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
        SortedMap<String, String> attributes = new TreeMap<>(drainedProgress.attributes());
        scope.prepareSeal(attributes);
        inputs.forEach(input -> StageOffsets.markRemovedStage(drainedProgress, input.getTopic(), attributes));
        if (stageOrder != null) {
            stageOrder.saveAttributes(attributes);
        }
        runners.forEach(input -> input.getChecks().saveAttributes(attributes));
        inputs.forEach(input -> input.getQueue().saveAttributes(attributes));
        return new InputProgress(
                Collections.unmodifiableSortedMap(positions),
                scope.getTime().getStreamTimeMs(),
                drainedProgress.topicIds(),
                Collections.unmodifiableSortedMap(attributes));
    }
}
