package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.StoreSpec;
import dev.attest.program.EventTimeState;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.LogQueries;
import dev.attest.program.LogicalTime;
import dev.attest.program.OrderKey;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordCounts;
import dev.attest.program.RecordId;
import dev.attest.program.TimeReport;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Stall;
import dev.attest.store.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Runs the calls of a job with ordered stages. Each {@link Operator} makes the call with the lowest {@link OrderKey}, once none
 * of its inputs can supply a lower one ({@code journal/logical-time.md}).
 */
final class LogicalTimeOrder implements CallOrder {
    static final Stall UPGRADE_PENDING =
            new Stall(Stall.Cause.UPGRADE_PENDING, "ordered stages need feature level 4. See 'attest upgrade'", 0);

    private final TaskParts parts;
    private final TaskScope scope;
    private final LogQueries queries;
    private final Clock clock;
    private final Callers callers;
    private final DeclaredUses uses;
    private final TaskProgress progress;
    private final StageSender sender;
    private final IdleFloors floors;
    private final StageReader reader;
    private final RowVersions versions;
    private final Level3Buffer formerBuffer;
    private final List<Caller> tableReaders;
    private final List<SourceCaller> heldSources;

    /** No further call that can read a table has a lower key. */
    private OrderKey minReaderKey = OrderKey.MIN;

    /** The operator of the latest call of this slice. It needs no comparison with the others below {@link #rivalKey}. */
    private @Nullable Operator currentOperator;

    /** The lowest key of an available call of any other operator. */
    private OrderKey rivalKey = OrderKey.MIN;

    private @Nullable TimeReport committedReport;
    private boolean isAwaitingDelays;

    LogicalTimeOrder(TaskParts parts, String applicationId) {
        this.parts = parts;
        scope = parts.scope();
        ExecutionContext context = parts.context();
        Application application = parts.application();
        queries = context.queries();
        clock = context.clock();
        EventTimeState committed = Level3Times.loadState(parts);
        callers = new Callers(application, parts.inputs(), parts.scheduler(), committed, context);
        uses = new DeclaredUses(parts, applicationId, callers);
        progress = new TaskProgress(callers, committed, context.progress(), scope.getTime());
        sender = new StageSender(scope.getTransaction(), progress, application.eventTime(), context);
        floors = new IdleFloors(application, callers, scope.getTime(), context);
        reader = new StageReader(
                callers.stages.stream().map(StageCaller::getInput).toList(), clock);
        versions = new RowVersions(context.state().getKeyValueStore(BufferKeys.STORE.name()), scope.getTransaction());
        formerBuffer = new Level3Buffer(parts, reader.listInputs(), versions);
        tableReaders =
                callers.all.stream().filter(caller -> !callers.isTable(caller)).toList();
        heldSources =
                callers.sources.stream().filter(SourceCaller::isHandoverPending).toList();
        scope.getAccess().setUseListener(uses);
        scope.setStageHeaders(sender);
        bindStores();
        callers.sources.forEach(source -> parts.tables().getGapChecks().setOrder(source, sender::getCallKey));
    }

    private void bindStores() {
        for (String name : StoreLayout.listNames(parts.application())) {
            NodeClock storeClock = callers.getClock(EventTimeState.nameStore(name));
            scope.getTime()
                    .getStoreTime(name)
                    .followOperator(() -> storeClock.getKey().getStreamTimeMs());
        }
        for (StoreSpec store : parts.application().stores()) {
            // The readers of a store that only the previous version has materialized can still be behind it.
            if (store instanceof KeyValueSpec<?, ?>
                    && (callers.tables.containsKey(EventTimeState.nameStore(store.name()))
                            || versions.hasVersions(BufferKeys.computeId(StoreLayout.getName(store))))) {
                bindTable(store);
            }
        }
    }

    private void bindTable(StoreSpec store) {
        String node = EventTimeState.nameStore(store.name());
        NodeClock storeClock = callers.getClock(node);
        scope.getTime()
                .getStoreTime(store.name())
                .followReaders(
                        () -> OrderKey.min(storeClock.getKey(), minReaderKey).getStreamTimeMs());
        List<SourceCaller> tableInputs = callers.tables.getOrDefault(node, List.of());
        String storedName = StoreLayout.getName(store);
        VersionedTable table = new VersionedTable(
                storedName,
                scope.getEntries(storedName),
                tableInputs.stream()
                        .flatMap(source -> source.listRunners().stream())
                        .toList(),
                versions,
                new VersionedTable.Keys(sender::getCallKey, storeClock::getKey, () -> minReaderKey));
        scope.getStores().addVersionedTable(storedName, table);
        tableInputs.forEach(source -> parts.tables().getGapChecks().setVersions(source, table));
    }

    @Override
    public boolean runSlices() {
        if (!queries.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            return false;
        }
        if (!formerBuffer.isConverted()) {
            return parts.slices().runSlice(formerBuffer::convertEntries);
        }
        var unused = uses.requireGraph();
        progress.beginSlice(queries);
        Slices slices = parts.slices();
        isAwaitingDelays = !scope.pollHandlerDelays(progress.getHighestTime().ms());
        if (isAwaitingDelays) {
            commitChangedReport();
            return false;
        }
        boolean hasWorked = slices.runSlice(() -> reader.runStep(progress.getBufferBytes(), /* maySpill= */ false));
        callers.stages.forEach(stage -> stage.pollWatermark(queries.getWatermarks()));
        callers.all.forEach(caller -> caller.refreshHead(clock));
        currentOperator = null;
        hasWorked |= slices.runSlice(this::runNextCall);
        minReaderKey = tableReaders.stream().map(Caller::getCallKey).reduce(OrderKey.MAX, OrderKey::min);
        hasWorked |= slices.runSlice(
                () -> versions.purgeVersion(minReaderKey) || parts.scheduler().runNextPurge() ? 1 : 0);
        // The watermark that releases the waiting records applies only after the further ones.
        hasWorked = hasWorked || slices.runSlice(() -> reader.runStep(progress.getBufferBytes(), /* maySpill= */ true));
        hasWorked |= floors.readAhead(progress.getBufferBytes());
        floors.awaitIdleTime(callers.all);
        floors.requestFloors(progress.getStopTime());
        progress.raiseHighestTime(floors.getAwaitedTime());
        for (SourceCaller source : callers.sources) {
            // A floor need not change a promise, and a crash must not undo it.
            if (source.pollRaisedFloor()) {
                slices.setUndrainedWork(true);
            }
        }
        commitChangedReport();
        return hasWorked;
    }

    private void commitChangedReport() {
        if (!parts.slices().hasUndrainedWork()) {
            parts.slices()
                    .setUndrainedWork(!progress.createReport(uses.requireGraph(), queries.getWatermarks())
                            .equals(committedReport));
        }
    }

    /** Of the operators that can run, the one with the lowest key goes first. Returns the units of work. */
    private long runNextCall() {
        while (true) {
            Caller next = currentOperator == null ? null : selectRunnable(currentOperator);
            if (next == null || !next.getHead().isBefore(rivalKey)) {
                next = selectOperator();
            }
            Operator nextOperator = currentOperator;
            if (next == null || nextOperator == null) {
                return 0;
            }
            long units = tryCall(next, nextOperator, next.getCallKey());
            if (units == 0 && next instanceof InputCaller input && input.isReady()) {
                currentOperator = null;
                units = runPrecedingRecord(input);
            }
            if (units > 0) {
                return units;
            }
            next.deferCall();
        }
    }

    /** Sets {@link #currentOperator} and {@link #rivalKey}, and returns the runnable caller with the lowest key. */
    private @Nullable Caller selectOperator() {
        Caller next = null;
        currentOperator = null;
        List<Operator> operators = uses.requireGraph().listOperators();
        for (Operator operator : operators) {
            Caller caller = selectRunnable(operator);
            if (caller != null && (next == null || caller.getHead().isBefore(next.getHead()))) {
                currentOperator = operator;
                next = caller;
            }
        }
        rivalKey = OrderKey.MAX;
        for (Operator operator : operators) {
            Caller rival = operator.equals(currentOperator) ? null : operator.findFirstReady();
            rivalKey = rival == null ? rivalKey : OrderKey.min(rivalKey, rival.getHead());
        }
        return next;
    }

    private @Nullable Caller selectRunnable(Operator operator) {
        Caller caller = operator.selectCaller();
        if (caller == null || !caller.getHead().time().isBefore(progress.getStopTime())) {
            return null;
        }
        Caller blocker = operator.getBlocker();
        if (blocker != null) {
            if (!blocker.isReady() && caller instanceof SourceCaller source && !source.isTimedByEmission()) {
                floors.awaitFloor(source);
                if (blocker instanceof StageCaller) {
                    floors.addLeadingSource(source);
                }
            }
            return null;
        }
        // A pending handover holds the watermark back, and can need any further record.
        return operator.isThrottled() && heldSources.stream().noneMatch(Caller::isAwaitingHandover) ? null : caller;
    }

    /** Runs a record for which a priority input or a replay makes {@code gated} wait, ahead of its own time. */
    private long runPrecedingRecord(InputCaller gated) {
        for (SourceCaller source : callers.sources) {
            if (!source.equals(gated)
                    && (source.getRunner().getMode() == InputMode.PRIORITY || gated.isReplayActive())) {
                source.refreshHead(clock);
                Operator operator = uses.requireGraph().getOperator(source);
                OrderKey key = OrderKey.max(
                        operator.computeLowerBound(), source.getClock().getKey());
                long units = source.isReady() ? tryCall(source, operator, key) : 0;
                if (units > 0) {
                    return units;
                }
            }
        }
        return 0;
    }

    /** Returns the units of work, or 0 if the call must wait. */
    private long tryCall(Caller caller, Operator operator, OrderKey key) {
        long units = 1;
        try {
            if (caller instanceof InputCaller input) {
                if (!input.admitHead()) {
                    return 0;
                }
                units = callProcessor(input, operator, key);
            } else {
                beginCall(caller, operator, key, null);
                if (operator.usesTable) {
                    parts.tables().admitHandler(key.getStreamTimeMs());
                } else {
                    parts.tables().getGapChecks().beginCall(null);
                }
                parts.scheduler().runFirst(((HandlerCaller) caller).getSchedule());
                completeCall(operator, key);
            }
        } catch (PendingAnswerException e) {
            if (!e.equals(PendingAnswerException.REPETITION)) {
                caller.beginWait(e, clock);
                return 0;
            }
        } finally {
            uses.endCall();
            scope.endStep();
        }
        // The handlers come first: until the caller's head advances, it covers the timers that the call has scheduled.
        for (int index = 0; index < operator.callers.size(); index++) {
            if (operator.callers.get(index) instanceof HandlerCaller handler) {
                handler.refreshHead(clock);
            }
        }
        caller.refreshHead(clock);
        return units;
    }

    private long callProcessor(InputCaller caller, Operator operator, OrderKey key) {
        InputRunner<?, ?> runner = caller.getRunner();
        SourceCaller source = caller instanceof SourceCaller found ? found : null;
        boolean isUntimed = source != null && source.isTimedByEmission();
        boolean isDelayed = checkDelay(caller);
        beginCall(caller, operator, key, isUntimed ? source : null);
        if (operator.usesTable) {
            parts.tables().admitRecord(runner);
        } else {
            parts.tables().getGapChecks().beginCall(runner);
        }
        runner.getChecks().beginFirstRecord();
        if (source != null && !isUntimed) {
            // A priority record can run ahead of its time.
            scope.getTime().raiseWriteTime(source.getHead().time().ms());
            progress.raiseHighestTime(source.getHead().time());
        }
        long units = parts.calls().processFirst(runner);
        caller.completeCall();
        if (source != null && isUntimed) {
            scope.getTime().raiseStreamTime(source.getMaxTimestampMs());
            completeCall(operator, createUntimedKey(source, source.getCommonTimestampMs()));
        } else {
            completeCall(operator, key);
        }
        if (isDelayed) {
            progress.countDelayedRecord();
        }
        return units;
    }

    /** Returns whether a floor has passed the head of {@code source}, unless the application forbids that. */
    private boolean checkDelay(InputCaller source) {
        boolean isDelayed = source.isHeadDelayed();
        if (isDelayed && parts.application().eventTime().requiresDeterminism()) {
            RecordId record = new RecordId(
                    source.getRunner().getName(),
                    scope.getPartition(),
                    source.getRunner().getQueue().getFirstOffset());
            FailurePolicy.Removal removal = scope.getFailurePolicy().getRemoval();
            if (removal == null || !removal.record().equals(record)) {
                throw new ProcessingException(record, source.createDelayFailure());
            }
        }
        return isDelayed;
    }

    /** Leaves the floor out, which depends on the schedule even if no record is delayed. */
    private static OrderKey createUntimedKey(SourceCaller source, long timestampMs) {
        return OrderKey.max(
                source.getClock().getKey(), new OrderKey(LogicalTime.fromTimestamp(timestampMs), source.getIndex()));
    }

    private void beginCall(Caller caller, Operator operator, OrderKey key, @Nullable SourceCaller untimedSource) {
        scope.resumeStep(caller.takeAnsweredWait());
        OrderKey visibleKey =
                untimedSource == null ? key : createUntimedKey(untimedSource, untimedSource.getMaxTimestampMs());
        scope.getTime()
                .beginOrderedCall(
                        visibleKey.getStreamTimeMs(),
                        (untimedSource == null ? caller.getHead() : visibleKey).getStreamTimeMs(),
                        untimedSource != null);
        uses.beginCall(caller, operator);
        sender.beginCall(operator, key, untimedSource);
    }

    private void completeCall(Operator operator, OrderKey key) {
        operator.recordCall(key);
        progress.recordCall(key.time());
        scope.getTime().raiseStreamTime(key.getStreamTimeMs());
    }

    @Override
    public List<StageInput> listStageInputs() {
        return reader.listInputs();
    }

    @Override
    public List<Stall> listWaits(long nowMs) {
        if (!queries.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            return List.of(UPGRADE_PENDING);
        }
        return Stream.concat(
                        callers.all.stream().map(caller -> caller.findStall(nowMs)),
                        Stream.ofNullable(reader.findStall(nowMs)))
                .filter(Objects::nonNull)
                .toList();
    }

    @Override
    public @Nullable Stall findTimeStall() {
        if (isAwaitingDelays) {
            return new Stall(
                    Stall.Cause.STAGE_PENDING,
                    "new delays or grace periods of windows and timers wait until all tasks run",
                    0);
        }
        OperatorGraph graph = uses.findGraph();
        Caller awaited = graph == null ? null : findAwaitedInput(graph);
        if (awaited == null) {
            return null;
        }
        String description = awaited instanceof StageCaller stage && !stage.isLimitedByFloor()
                ? queries.getWatermarks().describeWait(stage.getTopic())
                : "event time waits until " + awaited.getNode()
                        + " has a later record, or has none and the brokers' clock"
                        + " less the maximum delay has passed the next call";
        return new Stall(Stall.Cause.STAGE_PENDING, description, 0);
    }

    private @Nullable Caller findAwaitedInput(OperatorGraph graph) {
        LogicalTime highestTime = LogicalTime.max(
                progress.getHighestTime(), queries.getWatermarks().getHighestTime());
        for (Operator operator : graph.listOperators()) {
            Caller first = operator.selectCaller();
            if (first != null && !highestTime.isBefore(first.getHead().time())) {
                if (operator.getBlocker() != null) {
                    return operator.getBlocker();
                }
                for (SendWindow output : operator.outputs) {
                    if (output.isFull()) {
                        return output.getStage();
                    }
                }
            }
        }
        return Stream.<Caller>concat(
                        callers.sources.stream().filter(source -> source.getBlockedTimestampMs() >= 0),
                        callers.stages.stream()
                                .filter(stage -> !stage.getInput().isEmpty()))
                .findFirst()
                .orElse(null);
    }

    @Override
    public long getMinCallTimeMs() {
        return minReaderKey.getStreamTimeMs();
    }

    @Override
    public @Nullable TimeReport prepareCommit(Map<String, String> attributes) {
        OperatorGraph graph = uses.findGraph();
        if (graph == null) {
            return null;
        }
        TimeReport report = progress.createReport(graph, queries.getWatermarks());
        Map<String, EventTimeState.Source> sources = new HashMap<>();
        callers.sources.forEach(source -> source.saveStates(sources));
        for (StageCaller stage : callers.stages) {
            if (stage.hasFloors()) {
                sources.put(stage.getTopic(), new EventTimeState.Source(0, stage.getPassedTime()));
            }
            stage.raisePromise(Objects.requireNonNull(report.promises().get(stage.getTopic())));
            stage.getInput().saveAttribute(attributes);
        }
        new EventTimeState(
                        callers.getLastKeys(),
                        sources,
                        callers.stages.stream().collect(Collectors.toMap(StageCaller::getTopic, StageCaller::getState)),
                        report.highestTime())
                .saveAttribute(attributes);
        RecordCounts.saveDelayedCount(progress.getDelayedCount(), attributes);
        Level3Times.removeAttributes(attributes);
        committedReport = report;
        return report;
    }
}
