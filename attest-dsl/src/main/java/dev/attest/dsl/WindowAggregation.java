package dev.attest.dsl;

import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import java.time.Duration;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/**
 * An aggregate over windows, and the two steps that every kind of windows has: one that receives the records, and a handler.
 *
 * @param merger null only for tumbling and hopping windows
 */
record WindowAggregation<K, V, A>(
        KStream<K, V> input,
        String operation,
        String name,
        String label,
        Update<K, V, A> update,
        @Nullable BinaryOperator<A> merger,
        Serde<A> serde) {
    Graph getGraph() {
        return input.getGraph();
    }

    /** Returns this aggregation behind a stage, if its input needs one. */
    WindowAggregation<K, V, A> requirePartitioned() {
        return new WindowAggregation<>(
                input.requirePartitioned(label, name), operation, name, label, update, merger, serde);
    }

    BinaryOperator<A> requireMerger() {
        return Objects.requireNonNull(merger, "only tumbling and hopping windows can have no merger");
    }

    Serde<K> getKeySerde() {
        return input.getKeySerde(label);
    }

    /** Records that {@code store} has the aggregates, arranged as {@code layout} says. */
    void describeStore(StoreSpec store, String layout) {
        getGraph().describeStore(store, operation, getKeySerde(), serde, layout);
    }

    /** Extends {@code grace}, so that the results of earlier windows and joins are on time. */
    long extendGraceMs(Duration grace) {
        return grace.toMillis() + input.getShape().delayMs();
    }

    /** Connects the sinks of {@code factory} to the input. They receive no null key. */
    Step<K, V> addReceivingStep(BiFunction<TaskContext, LateOutput<K, V>, Sink<K, V>> factory, Resource... stores) {
        Step<K, V> step = new Step<K, V>(label).addResources(stores).markTerminal();
        LateOutput<K, V> late = input.addLateOutput(step);
        input.getStep().addSuccessor(step, task -> {
            Sink<K, V> sink = factory.apply(task, late);
            return (key, value, timestampMs, headers) ->
                    sink.accept(Graph.requirePart(key, "key", label), value, timestampMs, headers);
        });
        return step;
    }

    /** {@code declaration} adds the handler of {@code handled}, whose results appear {@code delayMs} after their timestamps. */
    WindowResults<K, A> addHandler(
            StoreSpec handled,
            BiConsumer<ApplicationBuilder, Function<TaskContext, WindowResults.Receiver<K, A>>> declaration,
            long delayMs,
            Resource... stores) {
        Step<K, WindowResults.Result<A>> handler =
                new Step<K, WindowResults.Result<A>>("results(" + name + ")").addResources(stores);
        getGraph().addCaller(Graph.CallerKind.HANDLER, handler, null, builder -> {
            declaration.accept(builder, task -> WindowResults.createReceiver(handler.openSuccessors(task)));
            Duration extraDelay =
                    Duration.ofMillis(input.getShape().extraDelayMs().getAsLong());
            if (handled instanceof TimerSpec<?> timers) {
                builder.delayHandler(
                        timers, extraDelay, Duration.ofMillis(input.getShape().delayMs()));
            } else {
                builder.delayHandler(handled, extraDelay);
            }
        });
        return new WindowResults<>(getGraph(), handler, input.getShape().withDelayMs(delayMs), serde);
    }
}
