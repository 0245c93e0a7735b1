package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerHandler;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Window;
import java.util.Map;

/**
 * Sliding windows. A record updates the aggregate of its key and millisecond, and a timer for each window merges those that it
 * covers ({@code journal/dsl.md}).
 */
record SlidingWindowing(SlidingWindows windows) implements Windowing {
    @Override
    public <K, V, A> WindowResults<K, A> addSteps(WindowAggregation<K, V, A> definition) {
        WindowAggregation<K, V, A> aggregation = definition.requirePartitioned();
        Steps<K, V, A> steps = new Steps<>(aggregation, windows);
        aggregation.addReceivingStep(steps::openSink, steps.partSpec, steps.timerSpec);
        return aggregation.addHandler(
                steps.timerSpec,
                (builder, receivers) ->
                        builder.addTimers(steps.timerSpec, task -> steps.openHandler(task, receivers.apply(task))),
                steps.delayMs,
                steps.partSpec,
                steps.timerSpec);
    }

    private static final class Steps<K, V, A> {
        final WindowAggregation<K, V, A> aggregation;
        final long differenceMs;

        /** From a window's last millisecond to its timer. */
        final long delayMs;

        final KeyValueSpec<TimedKey<K>, A> partSpec;
        final TimerSpec<K> timerSpec;

        Steps(WindowAggregation<K, V, A> aggregation, SlidingWindows windows) {
            this.aggregation = aggregation;
            differenceMs = windows.timeDifference().toMillis();
            delayMs = aggregation.extendGraceMs(windows.grace()) + 1;
            Graph graph = aggregation.getGraph();
            partSpec = graph.addStore(
                    aggregation.label(),
                    () -> KeyValueSpec.of(
                            aggregation.name(), TimedKey.createSerde(aggregation.getKeySerde()), aggregation.serde()));
            aggregation.describeStore(
                    partSpec, "sliding windows of " + differenceMs + " ms that close after " + delayMs + " ms");
            timerSpec = graph.addStore(
                    aggregation.label(),
                    () -> TimerSpec.of(
                            aggregation.name() + "-sliding-" + differenceMs + "-" + delayMs,
                            aggregation.getKeySerde()));
        }

        Sink<K, V> openSink(TaskContext task, LateOutput<K, V> lateOutput) {
            KeyValueStore<TimedKey<K>, A> parts = task.getKeyValueStore(partSpec);
            Timers<K> timers = task.getTimers(timerSpec);
            Sink<K, V> late = lateOutput.openCountingSink(task);
            return (key, value, timestampMs, headers) -> {
                long timeMs = task.getHandlerTimeMs(timerSpec);
                // The window that starts after the record, whose timer also deletes the record's part.
                long nextCloseMs = Math.addExact(timestampMs, 1 + differenceMs + delayMs);
                if (timestampMs >= 0 && nextCloseMs > timeMs) {
                    TimedKey<K> part = TimedKey.createBound(key, timestampMs);
                    A previous = parts.get(part);
                    parts.put(part, aggregation.update().computeValue(key, value, previous));
                    if (previous == null) {
                        timers.schedule(key, nextCloseMs);
                    }
                }

                long closeMs = Math.max(timestampMs, differenceMs) + delayMs;
                if (timestampMs >= 0 && closeMs > timeMs) {
                    timers.schedule(key, closeMs);
                } else {
                    late.accept(key, value, timestampMs, headers);
                }
            };
        }

        TimerHandler<K> openHandler(TaskContext task, WindowResults.Receiver<K, A> receiver) {
            KeyValueStore<TimedKey<K>, A> parts = task.getKeyValueStore(partSpec);
            return new SkippableHandler<>((key, closeMs, hasResults) -> {
                Window window = new Window(closeMs - delayMs - differenceMs, closeMs - delayMs + 1);
                if (window.startMs() > 0) {
                    TimedKey<K> expired = TimedKey.createBound(key, window.startMs() - 1);
                    if (parts.get(expired) != null) {
                        parts.delete(expired);
                    }
                }
                if (hasResults) {
                    parts.scan(TimedKey.createBound(key, window.startMs()), TimedKey.createBound(key, window.endMs()))
                            .map(Map.Entry::getValue)
                            .reduce(aggregation.requireMerger())
                            .ifPresent(aggregate -> receiver.acceptResult(key, window, aggregate));
                }
            });
        }
    }
}
