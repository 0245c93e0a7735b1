package dev.attest.execution;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Partitioning;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import dev.attest.log.Topics;
import dev.attest.program.ExecutionContext;
import dev.attest.program.FailurePolicy;
import dev.attest.program.ProcessingException;
import dev.attest.store.KeyValueBuffer;
import dev.attest.store.StoreDefinition;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.function.Supplier;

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
    private final TypedStores stores;
    private long streamTimeMs;
    private FailurePolicy failurePolicy = FailurePolicy.WITHOUT_RETRIES;

    TaskScope(Application application, Topics topics, List<StoreDefinition> definitions, ExecutionContext context) {
        this.application = application;
        this.context = context;
        applicationId = topics.applicationId();
        taskCount = Destination.describeTopic(context, topics.inputs().get(0)).getPartitionCount();
        streamTimeMs = context.progress().streamTimeMs();
        stores = new TypedStores(applicationId, definitions, this::getEntries, this::getStreamTimeMs);
    }

    @Override
    public int getPartition() {
        return context.partition();
    }

    @Override
    public long getStreamTimeMs() {
        return streamTimeMs;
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
        return stores.openKeyValueStore(spec);
    }

    @Override
    public <K, M> WindowedSet<K, M> getWindowedSet(WindowedSetSpec<K, M> spec) {
        StoreDefinition definition = stores.getDefinition(spec.name(), StoreDefinition.Kind.WINDOWED_SET);
        return new TypedWindowedSet<>(
                membersByName.computeIfAbsent(
                        spec.name(), name -> new PendingMembers(context.state().getWindowedSet(name), transaction)),
                stores.bind(spec, spec.keySerde()),
                stores.bind(spec, spec.memberSerde()),
                definition.windowSeconds(),
                this::getStreamTimeMs);
    }

    @Override
    public <K> Timers<K> getTimers(TimerSpec<K> spec) {
        return stores.openTimers(spec);
    }

    @Override
    public <K, V> WindowStore<K, V> getWindowStore(WindowSpec<K, V> spec) {
        return stores.openWindowStore(spec);
    }

    void setStreamTimeMs(long timeMs) {
        streamTimeMs = timeMs;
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
        return new Destination(topic, partitioning, context, taskCount);
    }

    /** Routes all writes to the store {@code name} through a new queue. Must precede every other use of that store. */
    DueQueue openQueue(String name) {
        DueQueue queue = new DueQueue(context.state().getKeyValueStore(name));
        entriesByName.put(name, new PendingEntries(queue, transaction));
        return queue;
    }

    /** Calls a user's factory. If it throws, the task halts. */
    <T> T callFactory(Function<TaskContext, T> factory, String subject) {
        return callReadOnly(
                () -> Objects.requireNonNull(factory.apply(this), "the factory returned null"),
                () -> "creating the " + subject);
    }

    /** Calls user code that may not write. If it throws, the task halts. */
    <T> T callReadOnly(Supplier<T> call, Supplier<String> description) {
        try {
            T result = call.get();
            transaction.rethrowStoreFailure();
            transaction.rethrowStoreInterruption();
            return result;
        } catch (Throwable cause) {
            throw new ProcessingException(
                    description.get() + " failed: " + ProcessingException.describeCause(cause),
                    transaction.abort(cause));
        }
    }

    KeyValueBuffer getEntries(String name) {
        return entriesByName.computeIfAbsent(
                name, absent -> new PendingEntries(context.state().getKeyValueStore(name), transaction));
    }
}
