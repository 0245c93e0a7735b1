package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.log.LogReader;
import dev.attest.log.PositionLostException;
import dev.attest.log.Topics;
import dev.attest.program.AppliedSettings;
import dev.attest.program.CallTimeoutException;
import dev.attest.program.ErasureQueue;
import dev.attest.program.EventTimeState;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.program.StageOffsets;
import dev.attest.program.TimeReport;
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
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Assembles one running task, whose {@link CallOrder} selects its calls, and collects what they stage. */
final class TaskExecution implements Execution {
    private final Application application;
    private final ExecutionContext context;
    private final String applicationId;
    private final TaskScope scope;
    private final List<InputRunner<?, ?>> inputs = new ArrayList<>();

    private final List<ResizeGate> resizeGates = new ArrayList<>();
    private final List<OtherHashEvidence> otherHashes = new ArrayList<>();
    private final TableGate tables;
    private final RecordCalls calls;
    private final Slices slices;
    private final ErasureRunner erasures;

    /** False in a dry run, which therefore orders no stage. */
    private final boolean hasStageBuffer;

    private final boolean hasStartedInReplay;

    /** The {@link #inputs}, and then the runners of the ordered stages. */
    private volatile List<InputRunner<?, ?>> runners = inputs;

    // Created by the first slice, because they read the store.
    private @Nullable Scheduler scheduler;
    private @Nullable CallOrder order;

    private InputProgress drainedProgress;
    private volatile @Nullable ProcessingException timeout;

    TaskExecution(Application application, Topics topics, List<StoreDefinition> definitions, ExecutionContext context) {
        this.application = application;
        this.context = context;
        applicationId = topics.applicationId();
        drainedProgress = context.progress();
        scope = new TaskScope(application, topics, InputPhase.applyWindows(context.progress(), definitions), context);
        String deadLetterTopic = application.deadLetterTopic();
        DeadLetters deadLetters = deadLetterTopic == null
                ? null
                : new DeadLetters(
                        scope.createDestination(deadLetterTopic, Partitioning.SAME_AS_INPUT), scope.getOutputs());
        hasStartedInReplay = !drainedProgress.fields().isEmpty() && ReplayExpectation.isPending(drainedProgress);
        calls = new RecordCalls(scope);
        slices = new Slices(scope, context.clock());
        erasures = new ErasureRunner(application, applicationId, scope, inputs, context);
        hasStageBuffer = definitions.contains(BufferKeys.STORE);
        boolean isOrdered = hasStageBuffer && application.hasOrderedStages();
        int mergedCount = 0;
        for (Application.InputBinding<?, ?> binding : application.inputs()) {
            mergedCount += binding.mode() == InputMode.MERGED ? 1 : 0;
        }
        for (Application.InputBinding<?, ?> binding : application.inputs()) {
            addInput(
                    binding,
                    isOrdered || (binding.mode() == InputMode.MERGED && mergedCount > 1),
                    definitions,
                    deadLetters);
        }
        tables = new TableGate(inputs, definitions, isOrdered, scope, context);
        // Starts the first reading of the brokers' clock together with the first fetch.
        var unused = context.queries().getBrokerTimeLowerBoundMs();
    }

    /** Adds a runner for each partition of {@code binding}. {@code isMerged} says that other inputs wait for it. */
    private void addInput(
            Application.InputBinding<?, ?> binding,
            boolean isMerged,
            List<StoreDefinition> definitions,
            @Nullable DeadLetters deadLetters) {
        InputPartitions partitions =
                scope.getInputLayout().getPartitions(binding.topic().resolveName(applicationId));
        // No key moves to a lone task, and the application writes its managed topics by their pinned count.
        ResizeGate resizeGate = null;
        if (application.partitionCheck() == null
                && scope.getTaskCount() > 1
                && !binding.topic().isManaged()
                && !binding.topic().hasAnyPartitionCount()) {
            resizeGate = new ResizeGate(
                    partitions, scope.getTaskCount(), binding.topic().hasCustomPartitioner(), context);
            resizeGates.add(resizeGate);
        }
        OtherHashEvidence otherHash = null;
        if (scope.getTaskCount() > 1 && binding.topic().hasAnyPartitionCount()) {
            otherHash = new OtherHashEvidence(partitions.getTopic(), scope.getTaskCount(), context);
            otherHashes.add(otherHash);
        }
        InputRunner<?, ?> first = null;
        for (TopicPartition partition : partitions.listPartitions()) {
            var queue = new InputQueue(
                    partition,
                    binding,
                    partitions.getPartitionCount(),
                    isMerged || partitions.listPartitions().size() > 1,
                    context);
            queue.setPlannedReplay(new PlannedReplay(queue, application, definitions, context));
            scope.addHandover(queue);
            var checks = new InputChecks(
                    application,
                    binding,
                    scope.getInputLayout(),
                    queue,
                    resizeGate,
                    otherHash,
                    scope.getTime(),
                    context);
            InputRunner<?, ?> runner = first == null
                    ? new InputRunner<>(binding, queue, checks, scope, deadLetters)
                    : first.createAddedRunner(queue, checks);
            first = first == null ? runner : first;
            inputs.add(runner);
        }
    }

    @Override
    public boolean processInput() {
        if (timeout != null) {
            throw timeout;
        }

        if (order == null) {
            order = createOrder();
            scope.startStoreTimes();
        }
        context.queries()
                .getSettingsGate()
                .publishSettings(context.partition(), new AppliedSettings(application.settings()));
        scope.getAccess().enter();
        try {
            if (scope.getInputLayout().isOutdated()) {
                return false;
            }
            if (tables.pollReload()) {
                return tables.runSlice();
            }
            StatePartitionCheck partitionCheck = scope.findPartitionCheck();
            boolean hasWorked = partitionCheck != null && partitionCheck.scanSlice();
            if (!scope.getMigrations().isComplete()) {
                slices.setUndrainedWork(scope.getMigrations().movePage(scope) || slices.hasUndrainedWork());
                hasWorked = true;
            }
            resizeGates.forEach(ResizeGate::checkEvidence);
            ResizeGate.shareEvidence(resizeGates, context.queries().getPartitionerCandidates());
            for (InputRunner<?, ?> input : runners) {
                input.getChecks().resetTimestampLimit();
            }
            scope.setRemovalApplied(false);
            hasWorked |= order.runSlices();
            return purgeHistory(order.getMinCallTimeMs()) || hasWorked;
        } catch (PositionLostException e) {
            if (!tables.getRestart().tryRestart(e)) {
                throw e;
            }
            return true;
        } finally {
            scope.getAccess().exit();
        }
    }

    private boolean purgeHistory(long minCallTimeMs) {
        RowHistory history = scope.findHistory();
        return history != null && slices.runSlice(() -> history.purgeVersion(minCallTimeMs) ? 1 : 0);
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
        for (StageInput stage : listStageInputs()) {
            if (stage.getRunner().getTopic().equals(record.source())) {
                return stage.hasProcessed(record.position());
            }
        }
        return inputs.stream()
                .anyMatch(input -> input.getName().equals(record.source())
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
        for (Stall wait : order == null ? List.<Stall>of() : order.listWaits(nowMs)) {
            if (wait.cause() == Stall.Cause.UPGRADE_PENDING) {
                // A held input has waited longer, for this reason.
                return wait;
            }
            longest = selectLonger(longest, wait);
        }
        return longest == null && order != null ? order.findTimeStall() : longest;
    }

    @Override
    public boolean needsRestart() {
        if (scope.getInputLayout().isOutdated()
                || erasures.needsRestart()
                || tables.getRestart().isCleared()) {
            return true;
        }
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
            if (input.getQueue().hasMovedSinceMark()) {
                slices.setUndrainedWork(true);
            }
        }
        return slices.hasUndrainedWork() || tables.hasWritten();
    }

    @Override
    public long getStagedOutputBytes() {
        return scope.getOutputs().getStagedBytes();
    }

    @Override
    public Staged drain() {
        SortedMap<String, String> attributes = new TreeMap<>(drainedProgress.attributes());
        scope.prepareSeal(attributes);
        for (InputRunner<?, ?> input : inputs) {
            if (!drainedProgress.positions().containsKey(input.getName())) {
                StageOffsets.saveAttribute(input.getName(), Long.MAX_VALUE, attributes);
            }
            input.getQueue().saveAttributes(attributes);
        }
        resizeGates.forEach(gate -> gate.saveAttributes(attributes));
        otherHashes.forEach(evidence -> evidence.saveAttribute(attributes));
        TimeReport report = order == null ? null : order.prepareCommit(attributes);
        InputProgress progress = new InputProgress(
                getPositions(),
                scope.getTime().getStreamTimeMs(),
                drainedProgress.topicIds(),
                Collections.unmodifiableSortedMap(attributes),
                drainedProgress.fields());
        drainedProgress =
                tables.saveAttributes(scope.saveFields(progress), order == null ? 0 : order.getMinCallTimeMs());
        for (InputRunner<?, ?> input : inputs) {
            drainedProgress = input.getQueue().getPlannedReplay().saveField(drainedProgress);
        }
        if (hasStartedInReplay) {
            drainedProgress = ReplayOrder.clearFinished(drainedProgress);
        }
        if (order != null) {
            drainedProgress = new AppliedSettings(application.settings()).saveField(drainedProgress);
        }
        drainedProgress = SkippedInput.removePassed(drainedProgress);
        drainedProgress = scope.getMigrations().saveField(Lookback.removePassed(drainedProgress));
        drainedProgress = tables.getRestart().saveProgress(drainedProgress);
        slices.setUndrainedWork(false);
        inputs.forEach(input -> input.getQueue().markPosition());
        return new Staged(
                scope.getOutputs().drainRecords(),
                drainedProgress,
                report,
                scope.getCounters().drainIncreases());
    }

    @Override
    public ErasureQueue getErasures() {
        return erasures;
    }

    @Override
    public long getInputLag() {
        long lag = 0;
        for (StageInput stage : listStageInputs()) {
            lag += stage.getLag();
        }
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
        return calls.getProcessedCount();
    }

    @Override
    public void close() {
        tables.close();
        inputs.forEach(input -> input.getQueue().close());
    }

    private CallOrder createOrder() {
        boolean isOrdered = hasStageBuffer && application.hasOrderedStages();
        checkBuffersAreRead(isOrdered);
        inputs.forEach(input -> Lookback.checkTopicId(context, input.getName()));
        new AppliedSettings(application.settings()).checkProgress(drainedProgress);
        if (scheduler == null) {
            scheduler = new Scheduler(application, scope, tables);
        }
        TaskParts parts =
                new TaskParts(application, context, scope, inputs, tables, scheduler, calls, slices, erasures);
        CallOrder created =
                isOrdered ? new LogicalTimeOrder(parts, applicationId) : new StreamTimeOrder(parts, hasStageBuffer);
        runners = Stream.concat(
                        inputs.stream(),
                        created.listStageInputs().stream().<InputRunner<?, ?>>map(StageInput::getRunner))
                .toList();
        return created;
    }

    /** The position of an ordered stage does not say which of its records are processed. */
    private void checkBuffersAreRead(boolean isOrdered) {
        EventTimeState state = EventTimeState.findInProgress(drainedProgress);
        for (InputRunner<?, ?> input : inputs) {
            boolean isRead = !isOrdered || input.getChecks().isRepartitionStage();
            if (!isRead
                    && (StageOffsets.hasUnprocessedRecords(drainedProgress, input.getTopic())
                            || (state != null && state.hasReadRange(input.getTopic())))) {
                throw ProcessingException.createRefusal(
                        "the task has buffered records of repartition stage " + input.getTopic()
                                + ", which this version of the application does not buffer. Deploy the previous version, and"
                                + " pause the producers until the input lag is 0 before you deploy this one");
            }
        }
    }

    private List<StageInput> listStageInputs() {
        return order == null ? List.of() : order.listStageInputs();
    }

    /** Positions of topics that are no longer inputs are kept, so that adding one back repeats no record. */
    private SortedMap<String, InputPosition> getPositions() {
        TreeMap<String, InputPosition> positions = new TreeMap<>();
        inputs.forEach(input -> positions.put(input.getName(), input.getQueue().getPosition()));
        listStageInputs().forEach(stage -> positions.put(stage.getRunner().getTopic(), stage.getPosition()));
        positions.values().removeIf(position -> position.offset() == LogReader.EARLIEST);
        drainedProgress.positions().forEach(positions::putIfAbsent);
        return Collections.unmodifiableSortedMap(positions);
    }
}
