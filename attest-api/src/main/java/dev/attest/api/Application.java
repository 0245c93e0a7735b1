package dev.attest.api;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.SortedMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a job: its topics, stores and processing logic. Build one with {@link #builder}, and run
 * it with {@link dev.attest.Attest#start}.
 *
 * <p>The job runs as one task per input partition number. Each task has its own processors and its own share of every
 * store, so all inputs must be partitioned by the same key, and start with the same partition count.
 *
 * @param stores the stores that have no handler
 * @param deadLetterTopic the topic for bad records, or null if they halt their task
 * @param allowsDryRuns see {@link ApplicationBuilder#allowDryRuns}
 * @param partitionCheck see {@link ApplicationBuilder#checkPartitioning}
 * @param maxIdleDelay see {@link ApplicationBuilder#advanceTimeWhenIdle}; null if only records advance stream time
 * @param settings see {@link ApplicationBuilder#addSetting(String, String)}
 */
public record Application(
        List<InputBinding<?, ?>> inputs,
        List<OutputBinding> outputs,
        List<StoreSpec> stores,
        List<TimerBinding<?>> timers,
        List<WindowBinding<?, ?>> windows,
        @Nullable String deadLetterTopic,
        boolean allowsDryRuns,
        @Nullable PartitionCheckBinding<?> partitionCheck,
        List<QuerySpec<?, ?>> queries,
        @Nullable Duration maxIdleDelay,
        EventTimeSpec eventTime,
        SortedMap<String, Setting> settings,
        StateLifecycle lifecycle) {

    /** Describes an application without settings or a {@link StateLifecycle}. */
    public Application(
            List<InputBinding<?, ?>> inputs,
            List<OutputBinding> outputs,
            List<StoreSpec> stores,
            List<TimerBinding<?>> timers,
            List<WindowBinding<?, ?>> windows,
            @Nullable String deadLetterTopic,
            boolean allowsDryRuns,
            @Nullable PartitionCheckBinding<?> partitionCheck,
            List<QuerySpec<?, ?>> queries,
            @Nullable Duration maxIdleDelay,
            EventTimeSpec eventTime) {
        this(
                inputs,
                outputs,
                stores,
                timers,
                windows,
                deadLetterTopic,
                allowsDryRuns,
                partitionCheck,
                queries,
                maxIdleDelay,
                eventTime,
                Collections.emptySortedMap(),
                StateLifecycle.NONE);
    }

    /** Describes an application with the {@linkplain EventTimeSpec#DEFAULT default} order. */
    public Application(
            List<InputBinding<?, ?>> inputs,
            List<OutputBinding> outputs,
            List<StoreSpec> stores,
            List<TimerBinding<?>> timers,
            List<WindowBinding<?, ?>> windows,
            @Nullable String deadLetterTopic,
            boolean allowsDryRuns,
            @Nullable PartitionCheckBinding<?> partitionCheck,
            List<QuerySpec<?, ?>> queries,
            @Nullable Duration maxIdleDelay) {
        this(
                inputs,
                outputs,
                stores,
                timers,
                windows,
                deadLetterTopic,
                allowsDryRuns,
                partitionCheck,
                queries,
                maxIdleDelay,
                EventTimeSpec.DEFAULT);
    }

    /** Describes an application without a {@link PartitionCheck} or queries. */
    public Application(
            List<InputBinding<?, ?>> inputs,
            List<OutputBinding> outputs,
            List<StoreSpec> stores,
            List<TimerBinding<?>> timers,
            List<WindowBinding<?, ?>> windows,
            @Nullable String deadLetterTopic,
            boolean allowsDryRuns) {
        this(
                inputs,
                outputs,
                stores,
                timers,
                windows,
                deadLetterTopic,
                allowsDryRuns,
                null,
                List.of(),
                null,
                EventTimeSpec.DEFAULT);
    }

    /** Describes an application without dry runs. */
    public Application(
            List<InputBinding<?, ?>> inputs,
            List<OutputBinding> outputs,
            List<StoreSpec> stores,
            List<TimerBinding<?>> timers,
            List<WindowBinding<?, ?>> windows,
            @Nullable String deadLetterTopic) {
        this(inputs, outputs, stores, timers, windows, deadLetterTopic, false);
    }
    /** An input, the factory of its processors, and its start. */
    public record InputBinding<K, V>(
            Topic<K, V> topic, InputMode mode, Function<TaskContext, Processor<K, V>> factory, StartPosition start) {
        /** Describes an input that starts at its oldest record. */
        public InputBinding(Topic<K, V> topic, InputMode mode, Function<TaskContext, Processor<K, V>> factory) {
            this(topic, mode, factory, StartPosition.OLDEST);
        }

        InputBinding<K, V> withStart(StartPosition position) {
            return new InputBinding<>(topic, mode, factory, position);
        }

        /** See {@link Processors#declareTable}. */
        public boolean isTable() {
            return factory instanceof Processors.TableFactory;
        }

        /** See {@link Processors#forwardTable}. */
        public boolean isForwardedTable() {
            return factory instanceof Processors.ForwardingFactory;
        }

        /** Returns the stage of {@link Processors#forwardTable}, or null for any other processor. */
        public @Nullable Topic<K, V> findForwardingStage() {
            return factory instanceof Processors.ForwardingFactory<K, V> forwarding ? forwarding.stage() : null;
        }

        /** Returns the store of {@link Processors#materialize}, or null for any other processor. */
        public @Nullable KeyValueSpec<K, V> findMaterializedStore() {
            return factory instanceof Processors.MaterializingFactory<K, V> materializing
                    ? materializing.table()
                    : null;
        }
    }

    /** An output and its partitioning. */
    public record OutputBinding(Topic<?, ?> topic, Partitioning partitioning, boolean mayBeCompacted) {
        public OutputBinding(Topic<?, ?> topic, Partitioning partitioning) {
            this(topic, partitioning, true);
        }
    }

    /** Timers and the factory of their handlers. */
    public record TimerBinding<K>(TimerSpec<K> spec, Function<TaskContext, TimerHandler<K>> factory) {}

    /** Windows and the factories of their handlers. */
    public record WindowBinding<K, V>(
            WindowSpec<K, V> spec,
            Function<TaskContext, WindowHandler<K, V>> factory,
            @Nullable Function<TaskContext, LateRecordHandler<K>> lateFactory) {
        /** Describes windows without a late-record handler. */
        public WindowBinding(WindowSpec<K, V> spec, Function<TaskContext, WindowHandler<K, V>> factory) {
            this(spec, factory, null);
        }
    }

    /** The arguments of {@link ApplicationBuilder#checkPartitioning}. */
    public record PartitionCheckBinding<K>(
            Partitioner partitioner,
            KeyValueSpec<K, ?> store,
            Function<K, byte[]> toInputKey,
            List<WindowedSetSpec<?, ?>> sets) {}

    /** Starts an empty description. */
    public static ApplicationBuilder builder() {
        return new ApplicationBuilder();
    }

    /** Returns whether {@code input} is a repartition stage, which means that its topic is also an output. */
    public boolean isStage(InputBinding<?, ?> input) {
        return outputs.stream()
                .anyMatch(output -> output.topic().isManaged() == input.topic().isManaged()
                        && output.topic().name().equals(input.topic().name()));
    }

    /** Returns whether the application has repartition stages, and runs its calls in the order of their logical time. */
    public boolean hasOrderedStages() {
        List<InputMode> stageModes =
                inputs.stream().filter(this::isStage).map(InputBinding::mode).toList();
        return !stageModes.isEmpty()
                && stageModes.size() < inputs.size()
                && !stageModes.contains(InputMode.PRIORITY)
                && !stageModes.contains(InputMode.HELD)
                && dependsOnTime();
    }

    private boolean dependsOnTime() {
        return !timers.isEmpty()
                || !windows.isEmpty()
                || eventTime.maxDelay() != null
                || !eventTime.feedbackDelays().isEmpty()
                || stores.stream()
                        .anyMatch(store -> !(store instanceof KeyValueSpec<?, ?> spec) || spec.timeToLive() != null)
                || inputs.stream()
                        .anyMatch(input -> input.mode() == InputMode.MERGED && input.findMaterializedStore() != null);
    }
}
