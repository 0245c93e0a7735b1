package dev.attest.dsl;

import dev.attest.api.Window;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serde;

/** The final aggregate of each window, once it has closed. A result has the window's last millisecond as its timestamp, and no headers. */
public final class WindowResults<K, A> {
    record Result<A>(Window window, A aggregate) {}

    /** The handler of the closed windows. */
    @FunctionalInterface
    interface Receiver<K, A> {
        void acceptResult(K key, Window window, A aggregate);
    }

    private final KStream<K, Result<A>> results;
    private final Serde<A> serde;

    /** {@code handler} passes on the results, whose aggregates have {@code serde}. */
    WindowResults(Graph graph, Step<K, Result<A>> handler, Shape<K, ?> shape, Serde<A> serde) {
        results = new KStream<>(graph, handler, shape.withValueSerde(null));
        this.serde = serde;
    }

    Step<K, Result<A>> getHandler() {
        return results.getStep();
    }

    static <K, A> Receiver<K, A> createReceiver(Sink<K, Result<A>> next) {
        return (key, window, aggregate) ->
                next.accept(key, new Result<>(window, aggregate), window.endMs() - 1, new RecordHeaders());
    }

    /** Returns the aggregates under the keys of their records. */
    public KStream<K, A> toStream() {
        return this.<A>toStream((key, window, aggregate) -> aggregate).withValueSerde(serde);
    }

    /** Returns the results of {@code mapper} under the keys of their records. */
    public <R> KStream<K, R> toStream(WindowMapper<? super K, ? super A, ? extends R> mapper) {
        return results.addStep(
                new Step<>(results.getGraph().createLabel("toStream")),
                results.getShape().<R>withValueSerde(null),
                (task, next) -> (key, result, timestampMs, headers) -> next.accept(
                        key, mapper.mapResult(key, result.window(), result.aggregate()), timestampMs, headers));
    }
}
