package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.log.FetchedRecords;
import dev.attest.program.ExecutionContext;
import dev.attest.program.RecordId;
import dev.attest.program.StageOffsets;
import dev.attest.runtime.Stall;
import dev.attest.store.KeyValueBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Merges the records that all tasks send through the repartition stages by timestamp, however unevenly those tasks lag
 * ({@code journal/stage-order.md}). A stage's records go into a {@link StageBuffer}, from which the {@link StageLevel} of
 * their depth takes them. A depth waits only for lower ones, and buffering waits for none, so there is no deadlock.
 */
final class StageOrder {
    private interface Step {
        long run(Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord);
    }

    private final Application application;
    private final TaskScope scope;
    private final ExecutionContext context;
    private final StreamClocks clocks;
    private final List<InputRunner<?, ?>> sources;
    private final List<InputRunner<?, ?>> stages;
    private final List<InputRunner<?, ?>> bufferedStages;

    /** The sources of depth 1. */
    private final MergeGroup waitingSources;

    private final boolean hasIndependentSource;
    private final TableDepth tableDepth;
    private final SourceCalls sourceCalls;
    private final SourceLimits limits;
    private final SourceOrder sourceOrder;
    private final HeldSources heldSources;
    private final SharedTime sharedTime;
    private final StageDepths depths;
    private final DepthInference inference;
    private final List<MergeGroup> sourceGroups = new ArrayList<>();
    private final List<StageLevel> levels = new ArrayList<>();
    private final Map<MergeGroup, Step> steps = new LinkedHashMap<>();

    /** The indexes of the stages whose buffers must be emptied before any other step. */
    private final Deque<Integer> abandonedStages = new ArrayDeque<>();

    /** The sources of depth 0 whose factories must show their store lookups before any call. */
    private final Deque<InputRunner<?, ?>> unprobedSources = new ArrayDeque<>();

    private boolean mayHaveMovedStages = true;
    private boolean wereTablesAtDepth0;
    private long idleTimeMs;

    StageOrder(Application application, List<InputRunner<?, ?>> inputs, TaskScope scope, ExecutionContext context) {
        this.application = application;
        this.scope = scope;
        this.context = context;
        clocks = scope.getTime().getClocks();
        stages = inputs.stream()
                .filter(input -> input.getChecks().isRepartitionStage())
                .toList();
        sources = inputs.stream().filter(input -> !stages.contains(input)).toList();
        bufferedStages = stages.stream()
                .<InputRunner<?, ?>>map(stage -> stage.createBufferedRunner(application, context))
                .toList();
        limits = new SourceLimits(listTopics(sources.stream()), context);
        sourceOrder = new SourceOrder(limits);
        heldSources = new HeldSources(sources, context.progress());
        // The stages need a source at depth 0, and a held one can depend on a merged one.
        hasIndependentSource =
                (hasSource(InputMode.UNTIMED) || hasSource(InputMode.UNMERGED)) && !hasSource(InputMode.HELD);
        waitingSources = new MergeGroup(streamSources(1).toList(), inputs);
        var layout =
                new StageDepths.Layout(listTopics(stages.stream()), listTopics(streamSources(1)), countStageDepths());
        tableDepth = new TableDepth(waitingSources.listInputs(), layout.computeId(), context.progress());
        if (!tableDepth.listTables().isEmpty()) {
            streamSources(0)
                    .filter(source -> source.getBinding().findMaterializedStore() == null)
                    .forEach(unprobedSources::add);
        }
        sourceCalls = new SourceCalls(tableDepth, stages, scope);
        scope.setSourceCalls(sourceCalls);
        int maxSourceDepth = StageDepths.hasRaisedSource(layout, context.progress()) ? 1 : 0;
        scope.getTime().addDepths(countStageDepths(), maxSourceDepth, context.progress());
        clocks.setUnwrittenDepth(hasTimedSourceAtDepth0() && !hasSource(InputMode.UNTIMED) ? 0 : 1);
        depths = new StageDepths(layout, listTopics(inputs.stream()), clocks, scope.getLookups(), context.progress());
        scope.setStageDepths(depths);
        inference = new DepthInference(application, inputs, this::findSourceDepth, depths, scope);
        sharedTime = new SharedTime(countFeedingDepths(), listTopics(inputs.stream()), this::findLocalTimeMs, context);

        addSourceGroup(new MergeGroup(
                streamSources(0)
                        .filter(source -> source.getMode() == InputMode.MERGED)
                        .toList(),
                inputs));
        addSourceGroup(waitingSources);
        for (InputRunner<?, ?> source : sources) {
            if (source.getMode() != InputMode.MERGED) {
                addSourceGroup(new MergeGroup(List.of(source), inputs));
            }
        }
        for (InputRunner<?, ?> stage : stages) {
            MergeGroup group = new MergeGroup(List.of(stage), inputs);
            steps.put(group, (dueWork, action) -> bufferRecord(group));
            if (StageOffsets.hasAbandonedRecords(context.progress(), stage.getTopic())) {
                abandonedStages.add(stages.indexOf(stage));
            }
        }
        steps.put(
                new MergeGroup(List.of(), List.of()),
                (dueWork, action) -> sharedTime.runStep(dueWork) + tableDepth.runStep());
        for (int depth = 0; depth <= clocks.getMaxDepth(); depth++) {
            addLevel(depth);
        }
        addVersionedTables();
    }

    private void addSourceGroup(MergeGroup group) {
        sourceGroups.add(group);
        steps.put(group, (dueWork, action) -> isAtDepth0(group) ? runSources(group, dueWork, action) : 0);
    }

    private void addVersionedTables() {
        RowVersions versions = VersionedTable.addTables(sources, scope, context);
        steps.put(
                new MergeGroup(List.of(), List.of()),
                (dueWork, action) -> versions.purgeVersion(clocks.getTimeMs(clocks.getMaxDepth())) ? 1 : 0);
    }

    /** Returns whether the stages of {@code application} can be buffered. A gate or a handover needs an input's position. */
    static boolean isSupported(Application application) {
        List<InputMode> modes = application.inputs().stream()
                .filter(input -> StageTime.isStage(application, input))
                .map(Application.InputBinding::mode)
                .toList();
        return !modes.isEmpty()
                && modes.size() < application.inputs().size()
                && !modes.contains(InputMode.PRIORITY)
                && !modes.contains(InputMode.HELD);
    }

    /** Returns whether a store of {@code application} depends on stream time. */
    static boolean usesTime(Application application) {
        return !application.timers().isEmpty()
                || !application.windows().isEmpty()
                || application.stores().stream()
                        .anyMatch(store -> !(store instanceof KeyValueSpec<?, ?> spec) || spec.timeToLive() != null);
    }

    private void addLevel(int depth) {
        KeyValueBuffer store = context.state().getKeyValueStore(StageBuffer.DEFINITION.name());
        List<StageLevel.Stage> levelStages = new ArrayList<>();
        for (int index = 0; index < stages.size(); index++) {
            TopicPartition partition = new TopicPartition(stages.get(index).getTopic(), context.partition());
            levelStages.add(new StageLevel.Stage(
                    bufferedStages.get(index), stages.get(index).getQueue(), new StageBuffer(store, partition, depth)));
        }
        MergeGroup group = new MergeGroup(List.of(), List.of());
        StageLevel level = new StageLevel(
                depth,
                levelStages,
                clocks,
                limits,
                depth == 1 ? waitingSources : group,
                () -> !isAtDepth0(waitingSources),
                timeMs -> createBarrier(depth, timeMs),
                context.progress());
        levels.add(level);
        steps.put(group, (dueWork, action) -> {
            clocks.setDepth(depth);
            return level.runStep(() -> findTargetTimeMs(depth, dueWork), dueWork, action);
        });
    }

    /** Without a timed source, depth 0 needs a cycle only to run its handlers before depth 1 passes them. */
    private long findTargetTimeMs(int depth, Scheduler dueWork) {
        long timeMs = findLatestTimeMs();
        return depth > 0 || hasTimedSourceAtDepth0() || dueWork.findNextHandlerTimeMs(0) <= timeMs ? timeMs : 0;
    }

    /**
     * Each lower depth takes one round. With handlers it takes a second one, because the records of the first can advance
     * their receivers' time, whose handlers can then write to a stage.
     */
    private InputBarrier createBarrier(int depth, long timeMs) {
        List<InputBarrier.Round> rounds = new ArrayList<>();
        for (int lower = 0; lower < depth; lower++) {
            boolean runsHandlers = hasHandlers() && (lower > 0 || hasTimedSourceAtDepth0());
            long handlerTimeMs = lower < sharedTime.getDepthCount() ? timeMs : InputBarrier.NO_HANDLERS;
            rounds.add(new InputBarrier.Round(
                    listTopics(Stream.concat(
                            streamSources(lower), (lower == 0 ? tableDepth.listTables() : stages).stream())),
                    lower,
                    handlerTimeMs));
            if (runsHandlers) {
                rounds.add(new InputBarrier.Round(listTopics(stages.stream()), lower, handlerTimeMs));
            }
        }
        List<InputQueue> queues = (depth == 0
                        ? Stream.concat(streamSources(0), tableDepth.listTables().stream())
                        : stages.stream())
                .map(InputRunner::getQueue)
                .toList();
        return new InputBarrier(rounds, queues, limits::pollOffsets, heldSources, tableDepth, context);
    }

    private boolean hasHandlers() {
        return !application.timers().isEmpty() || !application.windows().isEmpty();
    }

    /** Returns the number of depths, from 0 on, whose handlers can write records of a higher depth. */
    private int countFeedingDepths() {
        return hasHandlers() ? countStageDepths() : 0;
    }

    /** Returns the highest depth that a stage's record can have. */
    private int countStageDepths() {
        return stages.size() + (waitingSources.listInputs().isEmpty() ? 0 : 1);
    }

    /** A {@code materialize} input need not wait, because it is a {@link VersionedTable}. */
    private Stream<InputRunner<?, ?>> streamSources(int depth) {
        return sources.stream()
                .filter(source -> depth
                        == (isMergedBesideIndependentSource(source)
                                        && source.getBinding().findMaterializedStore() == null
                                ? 1
                                : 0));
    }

    private int findSourceDepth(String topic) {
        if (listTopics(stages.stream()).contains(topic)) {
            return LookupGraph.UNKNOWN_DEPTH;
        }
        return listTopics(streamSources(1)).contains(topic) && !tableDepth.isAtDepth0() ? 1 : 0;
    }

    private boolean isMergedBesideIndependentSource(InputRunner<?, ?> source) {
        return hasIndependentSource && source.getMode() == InputMode.MERGED;
    }

    private boolean hasSource(InputMode mode) {
        return sources.stream().anyMatch(source -> source.getMode() == mode);
    }

    private boolean hasTimedSourceAtDepth0() {
        for (InputRunner<?, ?> source : sources) {
            if (isTimedAtDepth0(source)) {
                return true;
            }
        }
        return false;
    }

    private boolean isTimedAtDepth0(InputRunner<?, ?> source) {
        return source.getMode() != InputMode.UNTIMED && !isMergedBesideIndependentSource(source);
    }

    private boolean isAtDepth0(MergeGroup sourceGroup) {
        return !sourceGroup.equals(waitingSources) || tableDepth.isAtDepth0();
    }

    private static List<String> listTopics(Stream<InputRunner<?, ?>> inputs) {
        return inputs.map(InputRunner::getTopic).toList();
    }

    /** Returns the arguments for {@link #runStep}. */
    List<MergeGroup> listGroups() {
        return List.copyOf(steps.keySet());
    }

    /** Returns the runners that call the processors of the stages. */
    List<InputRunner<?, ?>> listBufferedRunners() {
        return bufferedStages;
    }

    /** Does one step of finding the depths, which precedes every call of a processor or handler. Returns whether it did. */
    boolean prepareDepths(Scheduler dueWork) {
        if (!unprobedSources.isEmpty()) {
            clocks.setDepth(0);
            unprobedSources.getFirst().probeFactory();
            unprobedSources.removeFirst();
            return true;
        }
        if (wereTablesAtDepth0 != tableDepth.isAtDepth0()) {
            wereTablesAtDepth0 = tableDepth.isAtDepth0();
            inference.invalidateDepths();
            // A barrier that has passed did not wait for the tables.
            levels.get(0).endCycle();
        }
        if (!inference.runStep(dueWork)) {
            return false;
        }
        mayHaveMovedStages = true;
        resetCycles();
        return true;
    }

    private void resetCycles() {
        List<Long> offsets = IntStream.range(0, stages.size())
                .mapToObj(this::getProcessedOffset)
                .toList();
        levels.forEach(level -> level.resetCycle(offsets));
    }

    /** Does one step of {@code group}, and returns its units of work. */
    long runStep(MergeGroup group, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord) {
        if (!abandonedStages.isEmpty()) {
            discardAbandonedRecord();
            return 1;
        }
        long units = mayHaveMovedStages ? moveBufferedRecord() : 0;
        mayHaveMovedStages = units > 0;
        return units > 0 ? units : Objects.requireNonNull(steps.get(group)).run(dueWork, processRecord);
    }

    /** Moves one record to the provisional depth of its stage, and returns the units of work. */
    private long moveBufferedRecord() {
        for (int index = 0; index < stages.size(); index++) {
            int target = depths.findProvisionalDepth(stages.get(index).getTopic());
            for (int depth = 1; target > 0 && depth < levels.size(); depth++) {
                StageBuffer buffer = levels.get(depth).getBuffer(index);
                if (depth != target && !buffer.isEmpty()) {
                    resetCycles();
                    return TaskExecution.computeUnits(
                            buffer.moveFirst(levels.get(target).getBuffer(index)));
                }
            }
        }
        return 0;
    }

    private boolean hasBufferedRecords(String topic) {
        int index = listTopics(stages.stream()).indexOf(topic);
        return levels.stream().anyMatch(level -> !level.getBuffer(index).isEmpty());
    }

    private void discardAbandonedRecord() {
        levels.stream()
                .map(level -> level.getBuffer(abandonedStages.getFirst()))
                .filter(buffer -> !buffer.isEmpty())
                .findFirst()
                .ifPresentOrElse(StageBuffer::removeFirst, abandonedStages::removeFirst);
    }

    private long runSources(MergeGroup group, Scheduler dueWork, ToLongFunction<InputRunner<?, ?>> processRecord) {
        clocks.setDepth(0);
        if (sourceCalls.runRequiredHandler(dueWork)) {
            return 1;
        }
        boolean isStopped = context.queries().isDraining()
                && !group.isNeededToDrain()
                && group.listInputs().stream().allMatch(limits::isReached);
        InputRunner<?, ?> source = isStopped ? null : group.selectInput();
        if (source == null) {
            return 0;
        }
        for (MergeGroup other : sourceGroups) {
            if (isAtDepth0(other) && !other.equals(group) && !sourceOrder.admitFirstRecord(source, other)) {
                return 0;
            }
        }
        if (isTimedAtDepth0(source)
                && dueWork.moveUnwrittenStoreToDepth0(source.getChecks().getMergeTimeMs())) {
            // At feature level 2 this record fired that handler, which its own input can have scheduled.
            return 1;
        }
        return sourceCalls.processRecord(source, dueWork, processRecord);
    }

    private long bufferRecord(MergeGroup group) {
        for (StageLevel level : levels) {
            if (level.defersBuffering()) {
                return 0;
            }
        }
        InputRunner<?, ?> stage = group.selectInput();
        if (stage == null) {
            return 0;
        }
        long timeMs = stage.getChecks().getUndisputedMergeTimeMs();
        FetchedRecords records = stage.getQueue().getRecords();
        ConsumerRecord<byte[], byte[]> record = records.get(stage.getQueue().getFirstIndex());
        StageOrigin origin = StageOrigin.extractOrigin(record.headers());
        if (depths.correctDepth(stage.getTopic(), origin, this::hasBufferedRecords)) {
            mayHaveMovedStages = true;
            return 1;
        }
        heldSources.recordOrigin(origin);
        levels.get(depths.assignDepth(stage.getTopic(), origin))
                .getBuffer(stages.indexOf(stage))
                .addRecord(record, records.getDefect(), origin.sourceId(), timeMs, origin.dueTimeMs());
        stage.getQueue().removeFirst();
        return TaskExecution.computeUnits(record.serializedValueSize());
    }

    /** Returns the stream time that every depth will reach. */
    long findLatestTimeMs() {
        return sharedTime.findLatestTimeMs();
    }

    private long findLocalTimeMs() {
        return levels.stream()
                .mapToLong(StageLevel::getBufferedTimeMs)
                .reduce(Math.max(idleTimeMs, clocks.getTimeMs(0)), Math::max);
    }

    void setIdleTimeMs(long timeMs) {
        idleTimeMs = timeMs;
    }

    /** Returns whether {@code record} is of a stage, and can be unprocessed whatever the position is. */
    boolean mayBeBuffered(RecordId record) {
        int index = listTopics(stages.stream()).indexOf(record.source());
        return index >= 0 && record.position() >= getProcessedOffset(index);
    }

    /** Returns an upper bound of the number of buffered records, and at least 1 while a depth's time is behind. */
    long getLag() {
        long lag = 0;
        for (int index = 0; index < stages.size(); index++) {
            lag += Math.max(0, stages.get(index).getQueue().getPosition().offset() - getProcessedOffset(index));
        }
        return Math.max(lag, levels.stream().anyMatch(StageLevel::isInCycle) ? 1 : 0);
    }

    private long getProcessedOffset(int stageIndex) {
        return levels.stream()
                .mapToLong(level -> level.getProcessedOffset(stageIndex))
                .reduce(Long.MAX_VALUE, Math::min);
    }

    @Nullable
    Stall findStall() {
        return levels.stream()
                .map(StageLevel::findStall)
                .filter(Objects::nonNull)
                .findFirst()
                .orElse(null);
    }

    void saveAttributes(Map<String, String> attributes) {
        depths.saveAttribute(attributes);
        tableDepth.saveAttribute(attributes);
        heldSources.saveAttributes(attributes);
        sharedTime.saveAttribute(attributes);
        for (int index = 0; index < stages.size(); index++) {
            int stageIndex = index;
            if (!abandonedStages.contains(index)) {
                StageOffsets.unmarkRemovedStage(stages.get(index).getTopic(), attributes);
            }
            StageOffsets.saveAttribute(
                    stages.get(index).getTopic(),
                    levels.stream()
                            .map(level -> level.getProcessedOffset(stageIndex))
                            .toList(),
                    stages.get(index).getQueue().getPosition().offset(),
                    attributes);
        }
    }
}
