package dev.attest.api;

import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * An immutable description of a job: its topics, stores and processing logic. Build one with {@link #builder}, and run
 * it with {@link dev.attest.Attest#start}.
 *
 * <p>The job runs as one task per input partition number. Each task has its own processors and its own share of every
 * store, so all inputs must have the same partition count and be partitioned by the same key.
 *
 * @param stores the stores that have no handler
 * @param deadLetterTopic the topic for bad records, or null if they halt their task
 * @param allowsDryRuns see {@link ApplicationBuilder#allowDryRuns}
 * @param partitionCheck see {@link ApplicationBuilder#checkPartitioning}
 * @param maxIdleDelay see {@link ApplicationBuilder#advanceTimeWhenIdle}; null if only records advance stream time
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
        @Nullable Duration maxIdleDelay) {

    /** Describes an application without a {@link PartitionCheck} or queries. */
    public Application(
            List<InputBinding<?, ?>> inputs,
            List<OutputBinding> outputs,
            List<StoreSpec> stores,
            List<TimerBinding<?>> timers,
            List<WindowBinding<?, ?>> windows,
            @Nullable String deadLetterTopic,
            boolean allowsDryRuns) {
        this(inputs, outputs, stores, timers, windows, deadLetterTopic, allowsDryRuns, null, List.of(), null);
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
    /** An input and the factory of its processors. */
    public record InputBinding<K, V>(
            Topic<K, V> topic, InputMode mode, Function<TaskContext, Processor<K, V>> factory) {
        /** See {@link Processors#declareTable}. */
        public boolean isTable() {
            return factory instanceof Processors.TableFactory;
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

    /** Windows and the factory of their handlers. */
    public record WindowBinding<K, V>(WindowSpec<K, V> spec, Function<TaskContext, WindowHandler<K, V>> factory) {}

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
}
