package dev.attest.dsl;

import dev.attest.api.Topic;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.Serde;

/**
 * A stream in tumbling or hopping windows, whose aggregates need no merger. If tumbling windows have one, or count or reduce, and
 * their input would pass a stage other than that of {@link KStream#repartition}, each task first aggregates its own records. It
 * then sends one partial aggregate for each key and window.
 */
public final class TimeWindowedStream<K, V> extends WindowedStream<K, V> {
    private final TimeWindows windows;

    TimeWindowedStream(KStream<K, V> stream, TimeWindows windows) {
        super(stream, new TimeWindowing(windows));
        this.windows = windows;
    }

    @Override
    public TimeWindowedStream<K, V> sideOutputLateData(Topic<K, V> topic) {
        return new TimeWindowedStream<>(getStream().sideOutputLateData(topic), windows);
    }

    /** Aggregates the values of each window, in the order of their calls. */
    public <A> WindowResults<K, A> aggregate(
            String name, Supplier<A> initializer, Aggregator<? super K, ? super V, A> aggregator, Serde<A> serde) {
        return addAggregation("aggregate", name, Update.startWith(initializer, aggregator), null, serde);
    }
}
