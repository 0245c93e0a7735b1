package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Resource;
import dev.attest.api.StoreSpec;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Runs a {@link StreamProcessor}. */
final class ProcessStep<K, V, R> {
    private final KStream<K, V> stream;
    private final Graph graph;
    private final String name;
    private final String label;
    private final Function<ProcessorContext<R>, StreamProcessor<K, V>> factory;
    private final Step<K, R> step;
    private @Nullable TimerSpec<K> timerSpec;

    ProcessStep(KStream<K, V> stream, String name, Function<ProcessorContext<R>, StreamProcessor<K, V>> factory) {
        this.stream = stream;
        this.name = name;
        this.factory = factory;
        graph = stream.getGraph();
        label = graph.createLabel("process", name);
        step = new Step<K, R>(label).markTerminal();
    }

    KStream<K, R> addToGraph(boolean hasTimers, Resource... resources) {
        for (Resource resource : resources) {
            declareResource(resource);
        }
        step.addResources(resources);
        boolean isStateful = hasTimers || Stream.of(resources).anyMatch(StoreSpec.class::isInstance);
        KStream<K, V> input = isStateful ? stream.requirePartitioned(label, name) : stream;
        if (hasTimers) {
            addTimers(graph.addStore(label, () -> TimerSpec.of(name + "-timers", input.getKeySerde(label))));
        }

        return input.addStep(step, input.getShape().<R>withValueSerde(null), (task, next) -> {
            Context context = new Context(task, next);
            StreamProcessor<K, V> processor = factory.apply(context);
            return (key, value, timestampMs, headers) -> {
                context.beginRecord(isStateful ? Graph.requirePart(key, "key", label) : key, timestampMs, headers);
                processor.process(key, value);
            };
        });
    }

    private void declareResource(Resource resource) {
        if (resource instanceof Topic<?, ?> topic) {
            graph.addOutput(label, topic, Partitioning.KEY_HASH);
            graph.addWriter(topic, stream.getShape());
        } else if (resource instanceof KeyValueSpec<?, ?> || resource instanceof WindowedSetSpec<?, ?>) {
            graph.addStore(label, () -> (StoreSpec) resource);
        } else {
            throw Graph.createError(
                    label,
                    "cannot use " + ((StoreSpec) resource).name()
                            + ", which needs a handler. Call processWithTimers() or windowedBy() instead");
        }
    }

    private void addTimers(TimerSpec<K> spec) {
        timerSpec = spec;
        step.addResources(spec);
        Step<K, R> handler = new Step<K, R>("timers(" + name + ")").addBranch(step);
        graph.addCaller(
                Graph.CallerKind.HANDLER,
                handler,
                null,
                builder -> builder.addTimers(spec, task -> {
                    Context context = new Context(task, step.openSuccessors(task));
                    StreamProcessor<K, V> processor = factory.apply(context);
                    return (key, timeMs) -> {
                        context.beginRecord(key, timeMs, new RecordHeaders());
                        processor.onTimer(key, timeMs);
                    };
                }));
    }

    @SuppressWarnings("NullAway.Init") // beginRecord() precedes each call of the processor.
    private final class Context implements ProcessorContext<R> {
        private final TaskContext task;
        private final Sink<K, R> next;
        private final @Nullable Timers<K> timers;
        private K key;
        private long timestampMs;
        private Headers headers;

        Context(TaskContext task, Sink<K, R> next) {
            this.task = task;
            this.next = next;
            timers = timerSpec == null ? null : task.getTimers(timerSpec);
        }

        void beginRecord(K recordKey, long recordTimestampMs, Headers recordHeaders) {
            key = recordKey;
            timestampMs = recordTimestampMs;
            headers = recordHeaders;
        }

        @Override
        public TaskContext getTask() {
            return task;
        }

        @Override
        public long getTimestampMs() {
            return timestampMs;
        }

        @Override
        public Headers getHeaders() {
            return headers;
        }

        @Override
        public void forward(R result) {
            next.accept(key, result, timestampMs, headers);
        }

        @Override
        public void scheduleTimer(long timeMs) {
            requireTimers().schedule(key, timeMs);
        }

        @Override
        public void cancelTimer(long timeMs) {
            requireTimers().cancel(key, timeMs);
        }

        private Timers<K> requireTimers() {
            if (timers == null) {
                throw new IllegalStateException("step " + label + " has no timers. Add it with processWithTimers()");
            }
            return timers;
        }
    }
}
