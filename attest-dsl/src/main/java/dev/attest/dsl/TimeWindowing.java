package dev.attest.dsl;

import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import java.time.Duration;

/** Tumbling and hopping windows, as a {@link WindowStore}. */
record TimeWindowing(TimeWindows windows) implements Windowing {
    @Override
    @SuppressWarnings("NullAway") // The store passes the initial value, null, only to the updater.
    public <K, V, A> WindowResults<K, A> addSteps(WindowAggregation<K, V, A> aggregation) {
        long graceMs = aggregation.extendGraceMs(windows.grace());
        WindowSpec<K, A> store = aggregation
                .getGraph()
                .addStore(
                        aggregation.label(),
                        () -> new WindowSpec<>(
                                aggregation.name(),
                                aggregation.getKeySerde(),
                                aggregation.serde(),
                                windows.size(),
                                windows.advance(),
                                Duration.ofMillis(graceMs)));
        Update<K, V, A> update = aggregation.update();
        long sizeMs = windows.size().toMillis();
        long advanceMs = windows.advance().toMillis();

        aggregation.addReceivingStep(
                (task, lateOutput) -> {
                    WindowStore<K, A> open = task.getWindowStore(store);
                    Sink<K, V> late = lateOutput.openSink(task);
                    return (key, value, timestampMs, headers) -> {
                        open.update(
                                key, timestampMs, () -> null, previous -> update.computeValue(key, value, previous));
                        long firstStartMs = Math.max(0, timestampMs - sizeMs + advanceMs) / advanceMs * advanceMs;
                        if (timestampMs < 0 || firstStartMs + sizeMs + graceMs <= task.getStreamTimeMs()) {
                            late.accept(key, value, timestampMs, headers);
                        }
                    };
                },
                store);
        return aggregation.addHandler(
                (builder, receivers) -> builder.addWindows(store, task -> receivers.apply(task)::acceptResult),
                graceMs + 1,
                store);
    }
}
