package dev.attest.dsl;

import dev.attest.api.Topic;
import java.util.function.BinaryOperator;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/** A stream whose records are grouped by key and window. An aggregate of null makes its record bad. */
public sealed class WindowedStream<K, V> permits TimeWindowedStream {
    private final KStream<K, V> stream;
    private final Windowing windowing;

    WindowedStream(KStream<K, V> stream, Windowing windowing) {
        this.stream = stream;
        this.windowing = windowing;
    }

    /** Writes each record that misses a closed window to {@code topic}. Such records are counted in any case. */
    public WindowedStream<K, V> sideOutputLateData(Topic<K, V> topic) {
        return new WindowedStream<>(stream.sideOutputLateData(topic), windowing);
    }

    /** Counts the records of each window. */
    public final WindowResults<K, Long> count(String name) {
        return addAggregation(
                "count", name, (key, value, count) -> count == null ? 1 : count + 1, Long::sum, Serdes.Long());
    }

    /** Combines the values of each window with {@code reducer}, which must be associative and commutative. */
    public final WindowResults<K, V> reduce(String name, BinaryOperator<V> reducer) {
        return addAggregation(
                "reduce",
                name,
                (key, value, previous) -> previous == null ? value : reducer.apply(previous, value),
                reducer,
                stream.getShape().requireValueSerde("reduce(" + name + ")"));
    }

    /**
     * Aggregates the values of each window.
     *
     * @param merger combines the aggregates of two parts of a window, and may change and return the first
     */
    public final <A> WindowResults<K, A> aggregate(
            String name,
            Supplier<A> initializer,
            Aggregator<? super K, ? super V, A> aggregator,
            BinaryOperator<A> merger,
            Serde<A> serde) {
        return addAggregation("aggregate", name, Update.startWith(initializer, aggregator), merger, serde);
    }

    final KStream<K, V> getStream() {
        return stream;
    }

    final <A> WindowResults<K, A> addAggregation(
            String operation, String name, Update<K, V, A> update, @Nullable BinaryOperator<A> merger, Serde<A> serde) {
        String label = stream.getGraph().createLabel(operation, name);
        Update<K, V, A> checked = (key, value, previous) ->
                Graph.requirePart(update.computeValue(key, value, previous), "aggregate", label);
        return windowing.addSteps(new WindowAggregation<>(stream, operation, name, label, checked, merger, serde));
    }
}
