package dev.attest.dsl;

import dev.attest.api.TaskContext;
import java.time.Duration;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serde;

/** A join of two streams. A record joins the stored records of the other side, and is stored until its own window closes. */
final class StreamJoin<K, V, W, R> {
    enum Kind {
        INNER("join"),
        LEFT("leftJoin"),
        OUTER("outerJoin");

        private final String operation;

        Kind(String operation) {
            this.operation = operation;
        }
    }

    /** One input. Its record matches those of the other one from {@code beforeMs} earlier to {@code afterMs} later. */
    private record Input<K, T>(
            String name,
            KStream<K, T> stream,
            JoinSide<K, T> side,
            long beforeMs,
            long afterMs,
            boolean keepsUnmatched) {}

    private final Graph graph;
    private final String label;
    private final Serde<K> keySerde;
    private final long inputDelayMs;
    private final long graceMs;
    private final Step<K, R> results;
    private final LongSupplier extraDelayMs;
    private final Shape<K, R> shape;

    StreamJoin(
            Kind kind,
            String name,
            KStream<K, V> leftStream,
            KStream<K, W> rightStream,
            BiFunction<? super V, ? super W, ? extends R> joiner,
            JoinWindows windows) {
        graph = leftStream.getGraph();
        label = graph.createLabel(kind.operation, name);
        rightStream.checkBuilder(graph, label);
        keySerde = (leftStream.getShape().keySerde() == null ? rightStream : leftStream).getKeySerde(label);
        inputDelayMs =
                Math.max(leftStream.getShape().delayMs(), rightStream.getShape().delayMs());
        graceMs = windows.grace().toMillis() + inputDelayMs;
        extraDelayMs = leftStream.getShape().combineExtraDelays(rightStream.getShape());
        results = new Step<>("results(" + name + ")");

        long beforeMs = windows.before().toMillis();
        long afterMs = windows.after().toMillis();
        Input<K, V> left = createInput(name + "-left", leftStream, beforeMs, afterMs, kind != Kind.INNER);
        Input<K, W> right = createInput(name + "-right", rightStream, afterMs, beforeMs, kind == Kind.OUTER);
        addSteps(left, right, joiner);
        addSteps(right, left, (rightValue, leftValue) -> joiner.apply(leftValue, rightValue));
        long storedDelayMs = Math.max(
                left.keepsUnmatched() ? left.side().getDelayMs() : inputDelayMs,
                right.keepsUnmatched() ? right.side().getDelayMs() : inputDelayMs);
        // A record can find a match until that one's window closes.
        long delayMs = Math.max(left.side().getDelayMs(), right.side().getDelayMs());
        Shape<K, R> staged = new Shape<>(
                keySerde,
                null,
                Shape.ALL_TRAITS,
                storedDelayMs,
                () -> delayMs - storedDelayMs + extraDelayMs.getAsLong(),
                left.stream().getShape().sources());
        shape = left.stream().getShape().has(Shape.Trait.STAGED)
                        || right.stream().getShape().has(Shape.Trait.STAGED)
                ? staged
                : staged.without(Shape.Trait.STAGED);
    }

    KStream<K, R> getResults() {
        return new KStream<>(graph, results, shape);
    }

    private <T> Input<K, T> createInput(
            String name, KStream<K, T> stream, long beforeMs, long afterMs, boolean keepsUnmatched) {
        KStream<K, T> input = stream.withKeySerde(keySerde).requirePartitioned(label, name);
        JoinSide<K, T> side = new JoinSide<>(
                graph,
                label,
                name,
                keySerde,
                input.getShape().requireValueSerde(label),
                input.getShape().sources(),
                afterMs,
                graceMs);
        return new Input<>(name, input, side, beforeMs, afterMs, keepsUnmatched);
    }

    @SuppressWarnings("NullAway") // Only the joiner of a left or outer join receives null.
    private <T, U> void addSteps(
            Input<K, T> own, Input<K, U> other, BiFunction<? super T, ? super U, ? extends R> joiner) {
        Step<K, R> step = new Step<K, R>(label)
                .addResources(own.side().listStores())
                .addResources(other.side().listStores())
                .addBranch(results);
        LateOutput<K, T> late = own.stream().addLateOutput(step);
        own.stream().getStep().addSuccessor(step, task -> openSink(task, own, other, joiner, late));

        Step<K, R> handler = new Step<K, R>("timers(" + own.name() + ")")
                .addResources(own.side().listStores())
                .markTerminal();
        if (own.keepsUnmatched()) {
            handler.addBranch(results);
        }
        graph.addCaller(
                Graph.CallerKind.HANDLER,
                handler,
                null,
                builder -> builder.addTimers(own.side().getTimerSpec(), task -> {
                            var buffer = own.side().openBuffer(task);
                            Sink<K, R> next = results.openSuccessors(task);
                            return new SkippableHandler<>((key, timeMs, hasResults) -> {
                                for (JoinSide.Entry<T> entry : buffer.closeEntries(key, timeMs)) {
                                    if (hasResults && entry.awaitsMatch() && own.keepsUnmatched()) {
                                        long timestampMs = timeMs - own.side().getDelayMs();
                                        next.accept(
                                                key,
                                                joiner.apply(entry.value(), null),
                                                timestampMs,
                                                new RecordHeaders());
                                    }
                                }
                            });
                        })
                        .delayHandler(
                                own.side().getTimerSpec(),
                                Duration.ofMillis(extraDelayMs.getAsLong()),
                                Duration.ofMillis(inputDelayMs)));
    }

    private <T, U> Sink<K, T> openSink(
            TaskContext task,
            Input<K, T> own,
            Input<K, U> other,
            BiFunction<? super T, ? super U, ? extends R> joiner,
            LateOutput<K, T> lateOutput) {
        var ownBuffer = own.side().openBuffer(task);
        var otherBuffer = other.side().openBuffer(task);
        Sink<K, R> next = results.openSuccessors(task);
        Sink<K, T> late = lateOutput.openCountingSink(task);
        return (key, value, timestampMs, headers) -> {
            Graph.requirePart(key, "key", label);
            Graph.requirePart(value, "value", label);
            if (timestampMs < 0
                    || timestampMs < task.getHandlerTimeMs(own.side().getTimerSpec()) - graceMs) {
                late.accept(key, value, timestampMs, headers);
            }
            if (timestampMs < 0) {
                return;
            }

            var matches = otherBuffer.matchEntries(
                    key, timestampMs - own.beforeMs(), Math.addExact(timestampMs, own.afterMs()));
            ownBuffer.addEntry(
                    key, timestampMs, new JoinSide.Entry<>(value, own.keepsUnmatched() && matches.isEmpty()));
            for (var match : matches) {
                next.accept(
                        key,
                        joiner.apply(value, match.getValue().value()),
                        Math.max(timestampMs, match.getKey().timeMs()),
                        headers);
            }
        };
    }
}
