package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.Counter;
import dev.attest.api.CounterSpec;
import dev.attest.api.Handover;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.PartitionCheck;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.program.Erasure;
import dev.attest.program.EventTimeState;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.LogQueries;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Request;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The {@link TaskContext} of one execution: its stream time, and its stores and outputs under one transaction. */
final class TaskScope implements TaskContext {
    private final Application application;
    private final String applicationId;
    private final ExecutionContext context;
    private final int taskCount;
    private final InputLayout inputLayout;
    private final RecordTransaction transaction = new RecordTransaction();
    private final StagedOutputs outputs = new StagedOutputs(transaction);
    private final StagedCounters counters = new StagedCounters(transaction);
    private final Map<String, PendingEntries> entriesByName = new HashMap<>();
    private final Map<String, PendingMembers> membersByName = new HashMap<>();
    private final Map<String, Handover> handoversByName = new HashMap<>();
    private final List<String> inputTopics;
    private final List<StoreDefinition> windowedSets;
    private final StoreMigrations migrations;
    private final TypedStores stores;
    private final @Nullable RowHistory history;
    private final TaskTime time;
    private final TaskOrigin origin;
    private final TimeJumpReporter jumpReporter;
    private final LateRecords lateRecords;
    private final OutputPartitionCounts outputPartitionCounts;
    private final @Nullable StatePartitionCheck partitionCheck;
    private final RecordId auxiliaryId;
    private final @Nullable ErasureTombstones tombstones;
    private boolean isInAuxiliaryCall;
    private boolean isRemovalApplied;
    private boolean areStoreTimesStarted;
    private @Nullable InputChecks currentInput;
    private Destination.@Nullable HeaderSource stageHeaders;
    private @Nullable Request<Long> brokerTimeRequest;
    private @Nullable PendingAnswerException brokerTimeWait;
    private @Nullable PendingAnswerException answeredWait;
    private FailurePolicy failurePolicy = FailurePolicy.WITHOUT_RETRIES;

    TaskScope(Application application, Topics topics, List<StoreDefinition> definitions, ExecutionContext context) {
        this.application = application;
        this.context = context;
        applicationId = topics.applicationId();
        inputTopics = topics.inputs();
        auxiliaryId = new RecordId("call:factory-or-reject-or-priority", context.partition(), 0);
        taskCount = Destination.describeTopic(context, topics.getChangelog()).getPartitionCount();
        inputLayout = new InputLayout(topics, taskCount, context);
        time = new TaskTime(context.progress(), transaction);
        origin = new TaskOrigin(context.progress(), context.queries().getFeatureLevel());
        time.getHandlerDelays().applyVersion(application);
        migrations = new StoreMigrations(
                applicationId,
                application.lifecycle().migrations(),
                context.progress(),
                context.state()::getKeyValueStore,
                name -> definitions.stream()
                        .anyMatch(definition -> definition.name().equals(name)),
                new MigrationSwitch(application, time.getHandlerDelays(), context));
        time.retainStores(StoreLayout.listNames(application));

        lateRecords = new LateRecords(
                context.progress(),
                transaction,
                () -> Optional.ofNullable(currentInput).map(InputChecks::readFirstRecord));
        jumpReporter = new TimeJumpReporter(
                context.partition(), application.stores(), time.getStreamTimeMs(), context.clock());
        outputPartitionCounts = new OutputPartitionCounts(context);
        tombstones = definitions.contains(StoreDefinition.ERASURES)
                ? new ErasureTombstones(getEntries(StoreDefinition.ERASURES.name()))
                : null;
        windowedSets = definitions.stream()
                .filter(definition -> definition.kind() == StoreDefinition.Kind.WINDOWED_SET)
                .toList();
        stores = new TypedStores(
                applicationId, definitions, this::getEntries, migrations::getClosedEndMs, time, getAccess());
        history = definitions.contains(RowHistory.STORE)
                ? new RowHistory(application, stores, this, context.progress())
                : null;
        partitionCheck = application.partitionCheck() == null
                ? null
                : new StatePartitionCheck(application.partitionCheck(), this, taskCount, context);
    }

    @Override
    public int getPartition() {
        return context.partition();
    }

    @Override
    public long getStreamTimeMs() {
        getAccess().beginStreamTimeRead();
        return time.getVisibleTimeMs();
    }

    @Override
    public long getHandlerTimeMs(TimerSpec<?> timers) {
        return time.getHandlerDelays().toHandlerTimeMs(timers.name(), getStreamTimeMs());
    }

    /** Returns whether calls may run, which they may not while the tasks agree on a switch of the {@link HandlerDelays}. */
    boolean pollHandlerDelays(long highestTimeMs) {
        LogQueries queries = context.queries();
        return !time.getHandlerDelays().needsPoll()
                || !queries.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_5)
                || time.getHandlerDelays()
                        .pollSwitch(
                                Math.max(highestTimeMs, time.getLatestTimeMs()),
                                name -> time.getStoreTime(name).getPurgeTimeMs(),
                                stageHeaders == null ? null : queries.getWatermarks());
    }

    @Override
    public boolean predatesFeatureLevel5() {
        return origin.predatesLevel5();
    }

    @Override
    public long getWriteTimeMs() {
        return time.getWriteTimeMs();
    }

    @Override
    public void countLateRecord() {
        getLateRecords().countRecord();
    }

    @Override
    public void raiseWriteTimeToBrokerClock() {
        getAccess().checkAccess();
        if (currentInput == null) {
            throw new IllegalStateException("only process() can raise the write time");
        }
        time.raiseWriteTime(transaction.callInterruptibly(currentInput::requireBrokerTimeMs));
    }

    @Override
    public Handover getHandover(Topic<?, ?> input) {
        return getHandover(input, getPartition());
    }

    @Override
    public Handover getHandover(Topic<?, ?> input, int partition) {
        String topic = input.resolveName(applicationId);
        if (!inputTopics.contains(topic)) {
            throw new IllegalArgumentException("the application does not declare the input " + topic);
        }
        if (partition < 0 || partition % taskCount != getPartition()) {
            throw new IllegalArgumentException(
                    "partition " + partition + " does not belong to task " + getPartition() + " of " + taskCount);
        }
        Handover handover =
                handoversByName.get(InputNames.formatName(new TopicPartition(topic, partition), getPartition()));
        if (handover == null) {
            // The execution ends once the worker has found the partition.
            throw transaction.interruptCall(
                    new PendingAnswerException("partition " + partition + " of topic " + topic, () -> false));
        }
        return handover;
    }

    void addHandover(InputQueue handover) {
        handover.setAccess(getAccess());
        handover.setReplayedResults(new ReplayedResults(handover.getName(), context.progress(), transaction));
        if (handover.getExpectation() != null) {
            time.addReplayedInput(handover);
        }
        handoversByName.put(handover.getName(), handover);
    }

    @Override
    public boolean isErased(byte[] subject) {
        getAccess().checkAccess();
        return tombstones != null && tombstones.hasSubject(applicationId, subject);
    }

    boolean hasTombstone(Erasure erasure) {
        return tombstones != null && tombstones.hasErasure(erasure);
    }

    /** Returns null if the task had no erasure when this execution began. */
    @Nullable
    ErasureTombstones findTombstones() {
        return tombstones;
    }

    @Override
    public PartitionCheck getPartitionCheck() {
        if (partitionCheck == null) {
            throw new IllegalArgumentException("the application does not call checkPartitioning()");
        }
        return partitionCheck;
    }

    @Override
    public <K, V> Output<K, V> getOutput(Topic<K, V> topic) {
        String name = topic.resolveName(applicationId);
        for (Application.OutputBinding output : application.outputs()) {
            if (output.topic().resolveName(applicationId).equals(name)) {
                return outputs.openOutput(topic, createDestination(name, output.partitioning()));
            }
        }
        throw new IllegalArgumentException("the application does not declare the output " + name);
    }

    @Override
    public <K, V> KeyValueStore<K, V> getKeyValueStore(KeyValueSpec<K, V> spec) {
        recordLookup(spec);
        TypedKeyValueStore<K, V> store = stores.openKeyValueStore(spec);
        store.setHistory(history == null ? null : history.findTable(spec));
        return store;
    }

    @Override
    public <K, M> WindowedSet<K, M> getWindowedSet(WindowedSetSpec<K, M> spec) {
        recordLookup(spec);
        StoreDefinition definition = stores.getDefinition(spec.name(), StoreDefinition.Kind.WINDOWED_SET);
        return new TypedWindowedSet<>(
                membersByName.computeIfAbsent(
                        spec.name(),
                        name -> new PendingMembers(
                                context.state().getWindowedSet(name), transaction, definition.windowSeconds())),
                stores.bindKeys(spec, spec.keySerde()),
                stores.bind(spec, spec.memberSerde()),
                definition.windowSeconds(),
                time.getStoreTime(spec.name()));
    }

    @Override
    public <K> Timers<K> getTimers(TimerSpec<K> spec) {
        recordLookup(spec);
        return stores.openTimers(spec);
    }

    @Override
    public <K, V> WindowStore<K, V> getWindowStore(WindowSpec<K, V> spec) {
        recordLookup(spec);
        return stores.openWindowStore(spec, lateRecords);
    }

    @Override
    public Counter getCounter(CounterSpec spec) {
        return counters.getCounter(spec);
    }

    StagedCounters getCounters() {
        return counters;
    }

    OutputPartitionCounts getOutputPartitionCounts() {
        return outputPartitionCounts;
    }

    Iterator<byte[]> iterateKeys(WindowedSetSpec<?, ?> set) {
        return context.state().getWindowedSet(set.name()).iterateKeys();
    }

    TaskTime getTime() {
        return time;
    }

    AccessScope getAccess() {
        return transaction.getAccess();
    }

    InputLayout getInputLayout() {
        return inputLayout;
    }

    int getTaskCount() {
        return taskCount;
    }

    @Nullable
    StatePartitionCheck findPartitionCheck() {
        return partitionCheck;
    }

    void beginRecord(InputChecks input) {
        currentInput = input;
    }

    /** Marks the next step as the repetition of one that {@code wait} has ended. */
    void resumeStep(@Nullable PendingAnswerException wait) {
        answeredWait = wait;
    }

    /** Follows each record and each due entry, whatever its outcome. */
    void endStep() {
        currentInput = null;
        answeredWait = null;
        time.endRecord();
        jumpReporter.recordTime(time.getStreamTimeMs());
    }

    /** Precedes the first step, once each store follows its clock. */
    void startStoreTimes() {
        areStoreTimesStarted = true;
        application.stores().stream()
                .filter(store -> TimeJumpReporter.getLifetimeMs(store) < Long.MAX_VALUE)
                .forEach(store -> {
                    time.getStoreTime(store.name()).startCorrection();
                    time.getClockLead().addLifetime(TimeJumpReporter.getLifetimeMs(store));
                });
    }

    /** Returns {@code progress} with the state of the task's times. */
    InputProgress saveFields(InputProgress progress) {
        LogQueries queries = context.queries();
        return time.saveFields(
                progress,
                queries.getFeatureLevel(),
                queries.getWorkerTimeMs(context.clock()),
                queries.getBrokerTimeLowerBoundMs());
    }

    private void recordLookup(StoreSpec store) {
        getAccess().beginUse(EventTimeState.nameStore(store.name()));
    }

    /** A job with a stage can keep a key in several tasks, as a partial aggregate or as a row of a global table. A set is neither. */
    boolean hasStateInOneTask(String storeNode) {
        return application.inputs().stream().noneMatch(application::isStage)
                || application.lifecycle().descriptions().stream()
                        .anyMatch(store -> store.isPartitioned()
                                && EventTimeState.nameStore(store.name()).equals(storeNode))
                || windowedSets.stream()
                        .anyMatch(set -> EventTimeState.nameStore(set.name()).equals(storeNode));
    }

    boolean isInput(String topic) {
        return inputTopics.contains(topic);
    }

    void setStageHeaders(Destination.HeaderSource source) {
        stageHeaders = source;
    }

    /** Returns null unless the stages are ordered. */
    Destination.@Nullable HeaderSource findStageHeaders() {
        return stageHeaders;
    }

    LateRecords getLateRecords() {
        return lateRecords;
    }

    boolean isRecordRepartitioned() {
        return currentInput != null && currentInput.isRepartitionStage();
    }

    /** See {@link InputPartitions#needsKnownPartitioner}, for the input of the current record. */
    boolean needsKnownPartitioner() {
        return currentInput != null && currentInput.getPartitions().needsKnownPartitioner();
    }

    /** See {@link InputPartitions#findMisrouting}, for the input of the current record. */
    @Nullable
    String findMisrouting(PartitionerEvidence evidence, byte[] key) {
        return currentInput == null
                ? null
                : currentInput.getPartitions().findMisrouting(evidence, Partitioner.HASHES, key);
    }

    CoveringRequest<Boolean> getPartitionCountConfirmation() {
        return Objects.requireNonNull(currentInput, "only a processor can check a key's partition")
                .getPartitionCountConfirmation();
    }

    /** Ends the call unless the topics' settings are newer than its record. A handler that fails is retried instead. */
    void requireCurrentSettings() {
        if (currentInput != null) {
            transaction.callInterruptibly(currentInput.getSettingsRefresh()::requireAnswer);
        }
    }

    /** Returns an earlier reading of the brokers' clock if that has reached {@code sufficientMs}, and else a new one. */
    long readBrokerTimeMs(long sufficientMs) {
        long lowerBoundMs = context.queries().getBrokerTimeLowerBoundMs();
        if (lowerBoundMs >= sufficientMs) {
            return lowerBoundMs;
        }
        if (brokerTimeRequest != null && answeredWait != null && answeredWait.equals(brokerTimeWait)) {
            return brokerTimeRequest.getResult();
        }
        if (brokerTimeWait == null || brokerTimeWait.pollAnswer()) {
            brokerTimeRequest = context.queries().requestBrokerTimeMs();
            brokerTimeWait = new PendingAnswerException("the brokers' clock", brokerTimeRequest::poll);
        }
        throw transaction.interruptCall(brokerTimeWait);
    }

    /** Passes each windowed set's own time to the write buffer, and stores what the next execution needs. */
    void prepareSeal(Map<String, String> attributes) {
        time.updateCorrections();
        for (StoreDefinition set : windowedSets) {
            long expiryTimeMs = areStoreTimesStarted
                    ? time.getStoreTime(set.name()).getDeletionTimeMs(1000 * set.windowSeconds())
                    : 0;
            context.state().setExpiryTimeMs(set.name(), expiryTimeMs);
        }
        time.saveAttributes(attributes);
        origin.saveAttribute(attributes);
        lateRecords.saveAttribute(attributes);
        if (history != null) {
            history.saveAttribute(attributes);
        }
        outputPartitionCounts.saveAttributes(attributes);
        // Keys that get state without the check would be missing from its evidence.
        attributes.remove(StatePartitionCheck.ATTRIBUTE_NAME);
        if (partitionCheck != null) {
            partitionCheck.saveAttributes(attributes);
        }
    }

    /** A removal must commit before the next call, whose hold would replace the operator's decision. */
    boolean isRemovalApplied() {
        return isRemovalApplied;
    }

    void setRemovalApplied(boolean value) {
        isRemovalApplied = value;
    }

    FailurePolicy getFailurePolicy() {
        return failurePolicy;
    }

    void setFailurePolicy(FailurePolicy policy) {
        failurePolicy = policy;
    }

    RecordTransaction getTransaction() {
        return transaction;
    }

    StagedOutputs getOutputs() {
        return outputs;
    }

    StoreMigrations getMigrations() {
        return migrations;
    }

    @Nullable
    RowHistory findHistory() {
        return history;
    }

    TypedStores getStores() {
        return stores;
    }

    Destination createDestination(String topic, Partitioning partitioning) {
        return new Destination(topic, partitioning, context, taskCount, this);
    }

    /** Routes all writes to the store {@code name} through a new queue. Must precede every other use of that store. */
    DueQueue openQueue(String name) {
        DueQueue queue = new DueQueue(migrations.getStore(name), Scans.FIRST_KEY, null);
        entriesByName.put(name, new PendingEntries(queue, transaction));
        return queue;
    }

    /** Calls a user's factory. If it throws, the task halts. */
    <T> T callFactory(Function<TaskContext, T> factory, String subject, String callerNode) {
        getAccess().setFactoryNode(callerNode);
        try {
            return callReadOnly(
                    () -> Objects.requireNonNull(factory.apply(this), "the factory returned null"),
                    () -> "creating the " + subject);
        } finally {
            getAccess().setFactoryNode(null);
        }
    }

    /** Calls user code that may not write. If it throws, the task halts. */
    <T> T callReadOnly(Supplier<T> call, Supplier<String> description) {
        beginAuxiliaryCall();
        try {
            T result = call.get();
            transaction.rethrowStoreFailure();
            transaction.rethrowStoreInterruption();
            return result;
        } catch (Throwable cause) {
            throw new ProcessingException(
                    description.get() + " failed: " + ProcessingException.describeCause(cause),
                    transaction.abort(cause));
        } finally {
            endAuxiliaryCall();
        }
    }

    /** Precedes user code that skipping a record would not avoid, such as a factory. All such calls have one ID. */
    void beginAuxiliaryCall() {
        if (auxiliaryId.equals(failurePolicy.getHeldRecord())) {
            throw new ProcessingException(auxiliaryId, new TransientException(FailurePolicy.HOLD_REASON));
        }
        getAccess().endCall();
        isInAuxiliaryCall = true;
    }

    void endAuxiliaryCall() {
        isInAuxiliaryCall = false;
    }

    /** See {@link dev.attest.program.Execution#findCurrentRecord}. */
    @Nullable
    RecordId findAuxiliaryCall() {
        return isInAuxiliaryCall ? auxiliaryId : null;
    }

    /** See {@link PendingEntries#setKeyGuard}. */
    void setKeyGuard(String name, @Nullable Consumer<byte[]> guard) {
        getEntries(name).setKeyGuard(guard);
    }

    PendingEntries getEntries(String name) {
        return entriesByName.computeIfAbsent(
                name, absent -> new PendingEntries(migrations.getStore(name), transaction));
    }
}
