package dev.attest.dsl;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;

/**
 * Describes a job as streams and tables. Each method that adds a step throws {@link IllegalArgumentException}, with the step's
 * name, if the step cannot work. The functions that are passed to steps run on many threads, and again after a crash.
 */
public final class StreamsBuilder {
    private final Graph graph = new Graph();

    /**
     * Reads {@code topic}, which is partitioned by its key like the other inputs, or {@linkplain Topic#withAnyPartitionCount in any
     * way}. A record's time is its Kafka timestamp.
     */
    public <K, V> KStream<K, V> stream(Topic<K, V> topic) {
        Step<K, V> step = new Step<>("stream(" + topic.name() + ")");
        graph.addCaller(
                Graph.CallerKind.SOURCE,
                step,
                topic,
                builder -> builder.addInput(topic, task -> Inputs.createProcessor(step.openSuccessors(task))));
        return new KStream<>(graph, step, createShape(topic));
    }

    /**
     * Reads {@code topic} with the times that {@code extractor} gives. They take effect at the next repartition, which the
     * first stateful step adds if there is none.
     */
    public <K, V> KStream<K, V> stream(Topic<K, V> topic, TimestampExtractor<K, V> extractor) {
        Step<K, V> step = new Step<>("stream(" + topic.name() + ")");
        graph.addCaller(
                Graph.CallerKind.SOURCE,
                step,
                topic,
                builder -> builder.addInput(
                        topic,
                        InputMode.UNTIMED,
                        task -> Inputs.createProcessor(step.openSuccessors(task), extractor)));
        return new KStream<>(
                graph,
                step,
                Shape.of(topic, () -> requireExtractedDelayMs(step.getLabel(), topic))
                        .withoutPartitioning()
                        .without(Shape.Trait.TIMED));
    }

    /** A record of a topic that the job writes has its sender's time, which can be any distance ahead of an extracted one. */
    private long requireExtractedDelayMs(String label, Topic<?, ?> topic) {
        if (graph.isOutput(topic)) {
            throw Graph.createError(
                    label,
                    "extracts times for windows or a join from a topic that the job writes, whose records have the time of their"
                            + " sender. Give the extractor to the stream that writes the topic, and read this one without it");
        }
        return 0;
    }

    private <K, V> Shape<K, V> createShape(Topic<K, V> topic) {
        Shape<K, V> shape = Shape.of(topic, () -> graph.computeWriterDelayMs(topic));
        return graph.hasTwoHashes(shape) ? shape.without(Shape.Trait.PARTITIONED) : shape;
    }

    /** Keeps the latest value of each key of {@code topic}, which may be compacted, in a store that has the topic's name. */
    public <K, V> KTable<K, V> table(Topic<K, V> topic) {
        String label = graph.createLabel("table", topic.name());
        return topic.hasAnyPartitionCount()
                ? addTable(label, topic, addForwarder(label, topic, Partitioning.KEY_HASH))
                : addTable(label, topic, topic);
    }

    /**
     * Keeps all rows of {@code topic}, which may be compacted and have any partition count, in every task. Each record is copied to
     * each task through the stage {@code <topic>-repartition}, so the table must be small.
     */
    public <K, V> GlobalKTable<K, V> globalTable(Topic<K, V> topic) {
        String label = graph.createLabel("globalTable", topic.name());
        Topic<K, V> stage = addForwarder(label, topic.withAnyPartitionCount(), Partitioning.BROADCAST);
        return new GlobalKTable<>(addTable(label, topic, stage));
    }

    /** Returns a new stage that gets the rows of {@code topic}. */
    private <K, V> Topic<K, V> addForwarder(String label, Topic<K, V> topic, Partitioning partitioning) {
        Topic<K, V> stage = Graph.define(
                label, () -> Topic.managed(topic.name() + "-repartition", topic.keySerde(), topic.valueSerde()));
        graph.addOutput(label, stage, partitioning);
        Step<K, V> step = new Step<K, V>("stream(" + topic.name() + ")")
                .addBranch(new Step<K, V>("to " + label).addResources(stage).markTerminal());
        graph.addCaller(
                Graph.CallerKind.TABLE,
                step,
                topic,
                builder -> builder.addInput(topic, Processors.forwardTable(stage)));
        return stage;
    }

    /** {@code topic} is {@code source}, or the stage that gets its rows. */
    private <K, V> KTable<K, V> addTable(String label, Topic<K, V> source, Topic<K, V> topic) {
        KeyValueSpec<K, V> store =
                graph.addStore(label, () -> KeyValueSpec.of(source.name(), topic.keySerde(), topic.valueSerde()));
        graph.describeTable(store, topic);
        graph.addTableTopic(store, source);
        Step<K, V> step = new Step<K, V>(label).addResources(store).markTerminal();
        graph.addCaller(
                Graph.CallerKind.TABLE,
                step,
                topic,
                builder -> builder.addInput(
                        topic,
                        step.listSuccessors().isEmpty()
                                ? Processors.materialize(store)
                                : Processors.declareTable(task -> {
                                    KeyValueStore<K, V> rows = task.getKeyValueStore(store);
                                    Sink<K, V> next = step.openSuccessors(task);
                                    return Inputs.<K, V>createProcessor((key, value, timestampMs, headers) -> {
                                        rows.put(Graph.requirePart(key, "key", label), value);
                                        next.accept(key, value, timestampMs, headers);
                                    });
                                })));
        return new KTable<>(new KStream<>(graph, step, createShape(topic)), store);
    }

    /** Returns the graph as text: each source, stage and handler, and below it the steps that run in its calls, with their stores. */
    public String describe() {
        return graph.describe();
    }

    /**
     * Returns the job in a new builder, to which settings, queries and processors can be added. Add no step afterwards.
     *
     * @throws IllegalArgumentException if a stream has no effect, or the graph has a cycle
     */
    public ApplicationBuilder toApplicationBuilder() {
        return graph.compile();
    }

    /** Returns the job with default settings. It throws what {@link #toApplicationBuilder} throws. */
    public Application build() {
        return toApplicationBuilder().build();
    }
}
