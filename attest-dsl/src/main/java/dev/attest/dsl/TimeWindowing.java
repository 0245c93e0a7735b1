package dev.attest.dsl;

import dev.attest.api.Window;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import java.time.Duration;
import java.util.function.BinaryOperator;

/** Tumbling and hopping windows, as a {@link WindowStore}. */
record TimeWindowing(TimeWindows windows) implements Windowing {
    static final String COMBINER_LAYOUT = "the windows of a combiner";

    /** A combiner sends a larger aggregate at once and begins another, so that each fits in a record of its stage. */
    private static final int MAX_PARTIAL_BYTES = 128 << 10;

    @Override
    public <K, V, A> WindowResults<K, A> addSteps(WindowAggregation<K, V, A> aggregation) {
        long graceMs = aggregation.extendGraceMs(windows.grace());
        BinaryOperator<A> merger = aggregation.merger();
        // Hopping windows could send more partial aggregates than they have records.
        KStream<K, V> unstaged = merger != null && windows.advance().equals(windows.size())
                ? aggregation.input().bypassStage()
                : null;
        if (merger == null || unstaged == null) {
            return addWindows(aggregation.requirePartitioned(), graceMs, "", Integer.MAX_VALUE);
        }

        String name = aggregation.name();
        String label = aggregation.label();
        var combiner = new WindowAggregation<>(
                unstaged,
                aggregation.operation(),
                name + "-combiner",
                label,
                aggregation.update(),
                merger,
                aggregation.serde());
        // A handler's record precedes the receiver's handlers of the same time, so the grace period need not grow.
        KStream<K, A> partials = addWindows(combiner, graceMs, COMBINER_LAYOUT, MAX_PARTIAL_BYTES)
                .toStream()
                .addStage(label, name + "-partials");
        Update<K, A, A> merge =
                (key, partial, previous) -> previous == null ? partial : merger.apply(previous, partial);
        return addWindows(
                new WindowAggregation<>(
                        partials, aggregation.operation(), name, label, merge, merger, aggregation.serde()),
                graceMs,
                "windows that merge the results of a combiner",
                Integer.MAX_VALUE);
    }

    @SuppressWarnings("NullAway") // The store passes the initial value, null, only to the updater.
    private <K, V, A> WindowResults<K, A> addWindows(
            WindowAggregation<K, V, A> aggregation, long graceMs, String layout, int maxValueBytes) {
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
        aggregation.describeStore(store, layout);
        Update<K, V, A> update = aggregation.update();
        long sizeMs = windows.size().toMillis();
        long advanceMs = windows.advance().toMillis();

        WindowResults<K, A> results = aggregation.addHandler(
                store,
                (builder, receivers) -> builder.addWindows(store, task -> receivers.apply(task)::acceptResult),
                graceMs + 1,
                store);
        boolean isCombiner = maxValueBytes < Integer.MAX_VALUE;
        Step<K, V> receiving = aggregation.addReceivingStep(
                (task, lateOutput) -> {
                    WindowStore<K, A> open = task.getWindowStore(store);
                    Sink<K, V> late = lateOutput.openSink(task);
                    WindowResults.Receiver<K, A> overflow = isCombiner
                            ? WindowResults.createReceiver(results.getHandler().openSuccessors(task))
                            : (key, window, partial) -> {};
                    // Only the store knows which windows a migration has kept closed or open.
                    int[] updateCount = new int[1];
                    return (key, value, timestampMs, headers) -> {
                        updateCount[0] = 0;
                        open.update(
                                key,
                                timestampMs,
                                () -> null,
                                previous -> {
                                    updateCount[0]++;
                                    return update.computeValue(key, value, previous);
                                },
                                maxValueBytes,
                                // The window's end can be further ahead than the stage's topic accepts.
                                partial ->
                                        overflow.acceptResult(key, new Window(timestampMs, timestampMs + 1), partial));
                        long firstIndex = Math.max(0, timestampMs - sizeMs + advanceMs) / advanceMs;
                        if (timestampMs < 0 || updateCount[0] <= timestampMs / advanceMs - firstIndex) {
                            late.accept(key, value, timestampMs, headers);
                        }
                    };
                },
                store);
        if (isCombiner) {
            receiving.addBranch(results.getHandler());
        }
        return results;
    }
}
