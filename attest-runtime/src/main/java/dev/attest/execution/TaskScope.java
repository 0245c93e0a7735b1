package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.Handover;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.PartitionCheck;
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
import dev.attest.log.Topics;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.ProcessingException;
import dev.attest.program.RecordId;
import dev.attest.runtime.Request;
import dev.attest.runtime.Stall;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The {@link TaskContext} of one execution: its stream time, and its stores and outputs under one transaction. */
final class TaskScope implements TaskContext {
    private final Application application;
    private final String applicationId;
    private final ExecutionContext context;
    private final int taskCount;
    private final RecordTransaction transaction = new RecordTransaction();
    private final StagedOutputs outputs = new StagedOutputs(transaction);
    private final Map<String, KeyValueBuffer> entriesByName = new HashMap<>();
    private final Map<String, PendingMembers> membersByName = new HashMap<>();
    private final Map<String, Handover> handoversByTopic = new HashMap<>();
    private final LookupGraph lookups = new LookupGraph();
    private final List<String> inputTopics;
    private final TypedStores stores;
    private final TaskTime time;
    private final OutputPartitionCounts outputPartitionCounts;
    private final @Nullable StatePartitionCheck partitionCheck;
    private final RecordId auxiliaryId;
    private boolean isInAuxiliaryCall;
    private boolean isRemovalApplied;
    private @Nullable InputChecks currentInput;
    private @Nullable SourceCalls sourceCalls;
    private @Nullable Set<String> handlerLookups;
    private @Nullable StageDepths stageDepths;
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
        taskCount = Destination.describeTopic(context, topics.inputs().get(0)).getPartitionCount();
        time = new TaskTime(context.progress(), transaction);
        time.setOwnTimeCheck(() -> requireAttributes("an UNTIMED input's write to a store that expires"));
        outputPartitionCounts = new OutputPartitionCounts(context);
        stores = new TypedStores(applicationId, definitions, this::getEntries, time, getAccess());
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
        getAccess().notifyUseListener();
        return time.getVisibleTimeMs();
    }

    @Override
    public long getWriteTimeMs() {
        // A TrialCall may read this: it is at least the record's timestamp, which no overtaken record exceeds.
        return time.getWriteTimeMs();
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
        Handover handover = handoversByTopic.get(input.resolveName(applicationId));
        if (handover == null) {
            throw new IllegalArgumentException(
                    "the application does not declare the input " + input.resolveName(applicationId));
        }
        return handover;
    }

    void addHandover(String topic, InputQueue handover) {
        handover.setHandoverCheck(() -> {
            getAccess().checkAccess();
            requireAttributes("the handover of topic " + topic);
        });
        handover.setUseListener(getAccess()::notifyUseListener);
        handover.setReplayedResults(new ReplayedResults(topic, context.progress(), transaction));
        if (handover.getExpectation() != null) {
            time.setReplayedInput(handover);
        }
        handoversByTopic.put(topic, handover);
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
                lookups.recordOutput(name);
                return outputs.openOutput(topic, createDestination(name, output.partitioning()));
            }
        }
        throw new IllegalArgumentException("the application does not declare the output " + name);
    }

    @Override
    public <K, V> KeyValueStore<K, V> getKeyValueStore(KeyValueSpec<K, V> spec) {
        recordLookup(spec);
        return stores.openKeyValueStore(spec);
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
                stores.bind(spec, spec.keySerde()),
                stores.bind(spec, spec.memberSerde()),
                definition.windowSeconds(),
                time.getStoreTime(spec.name()));
    }

    @Override
    public <K> Timers<K> getTimers(TimerSpec<K> spec) {
        lookups.recordStore(spec.name());
        return stores.openTimers(spec);
    }

    @Override
    public <K, V> WindowStore<K, V> getWindowStore(WindowSpec<K, V> spec) {
        lookups.recordStore(spec.name());
        return stores.openWindowStore(spec);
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
    void resumeStep(PendingAnswerException wait) {
        answeredWait = wait;
    }

    /** Follows each record and each due entry, whatever its outcome. */
    void endStep() {
        currentInput = null;
        lookups.replaceCaller(null);
        answeredWait = null;
        time.endRecord();
    }

    void setSourceCalls(SourceCalls calls) {
        sourceCalls = calls;
    }

    void setStageDepths(StageDepths depths) {
        stageDepths = depths;
    }

    LookupGraph getLookups() {
        return lookups;
    }

    private void recordLookup(StoreSpec store) {
        lookups.recordStore(store.name());
        if (handlerLookups != null) {
            handlerLookups.add(store.name());
        } else if (sourceCalls != null) {
            sourceCalls.recordLookup(store.name(), currentInput);
        }
    }

    /** While {@code storeNames} is not null, it collects the lookups of a handler's factory, whose depth is unknown. */
    void setHandlerLookups(@Nullable Set<String> storeNames) {
        handlerLookups = storeNames;
    }

    /** Records that a handler of depth 0 uses {@code storeNames}. */
    void recordHandlerLookups(Set<String> storeNames) {
        if (sourceCalls != null) {
            storeNames.forEach(sourceCalls::recordHandlerLookup);
        }
    }

    /** See {@link SourceCalls#checkStageRecord}. */
    void checkStageRecord(String topic, long timestampMs) {
        if (sourceCalls != null) {
            sourceCalls.checkStageRecord(topic, timestampMs, currentInput);
        }
    }

    /** Returns the index of {@code topic} among the declared inputs, or -1. */
    int findInputIndex(String topic) {
        return inputTopics.indexOf(topic);
    }

    /** Returns the origin of the current call's records in {@code topic}, or null without a {@link StageOrder}. */
    @Nullable
    StageOrigin findOrigin(String topic) {
        StreamClocks clocks = time.getClocks();
        return stageDepths == null
                ? null
                : stageDepths.assignSourceId(
                        topic,
                        StageOrigin.create(
                                clocks.getDepth() + 1,
                                getPartition(),
                                currentInput == null ? 0 : currentInput.getInputId(),
                                stageDepths.findLayoutId(),
                                time.getDueTimeMs()));
    }

    boolean isRecordRepartitioned() {
        return currentInput != null && currentInput.isRepartitionStage();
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

    /** Ends the call until commits keep the attribute that {@code subject} needs. */
    void requireAttributes(String subject) {
        if (!context.queries().canCommitAttributes()) {
            throw transaction.interruptCall(new PendingAnswerException(
                    "feature level 2, which " + subject + " needs. See 'attest upgrade'",
                    context.queries()::canCommitAttributes,
                    Stall.Cause.UPGRADE_PENDING));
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
        for (StoreSpec store : application.stores()) {
            TaskTime.StoreTime storeTime = time.getStoreTime(store.name());
            if (store instanceof WindowedSetSpec<?, ?> && storeTime.isOwn()) {
                context.state().setExpiryTimeMs(store.name(), storeTime.getTimeMs());
            }
        }
        time.saveAttributes(attributes);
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

    TypedStores getStores() {
        return stores;
    }

    Destination createDestination(String topic, Partitioning partitioning) {
        return new Destination(topic, partitioning, context, taskCount, this);
    }

    /** Routes all writes to the store {@code name} through a new queue. Must precede every other use of that store. */
    DueQueue openQueue(String name) {
        DueQueue queue = new DueQueue(context.state().getKeyValueStore(name), Scans.FIRST_KEY, null);
        entriesByName.put(name, new PendingEntries(queue, transaction));
        return queue;
    }

    /** Calls a user's factory. If it throws, the task halts. */
    <T> T callFactory(Function<TaskContext, T> factory, String subject, LookupGraph.Caller caller) {
        LookupGraph.Caller previous = lookups.replaceCaller(caller);
        try {
            return callReadOnly(
                    () -> Objects.requireNonNull(factory.apply(this), "the factory returned null"),
                    () -> "creating the " + subject);
        } finally {
            lookups.replaceCaller(previous);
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

    KeyValueBuffer getEntries(String name) {
        return entriesByName.computeIfAbsent(
                name, absent -> new PendingEntries(context.state().getKeyValueStore(name), transaction));
    }
}
