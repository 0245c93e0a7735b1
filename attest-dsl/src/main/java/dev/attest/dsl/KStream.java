package dev.attest.dsl;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Partitioning;
import dev.attest.api.Resource;
import dev.attest.api.TaskContext;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSet;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.function.BiConsumer;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.function.Supplier;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.jspecify.annotations.Nullable;

/**
 * A stream of records. Each method adds a step and leaves this stream as it is, so using it twice gives both steps every record.
 *
 * <p>A step with a {@code name} has state or a topic under that name, so renaming it is a change of the job's definition. It
 * treats a record with a null key as bad. If the key has changed since the last repartition, it first adds the stage {@code
 * <name>-repartition}.
 */
public final class KStream<K, V> {
    private final Graph graph;
    private final Step<K, V> step;
    private final Shape<K, V> shape;
    private final @Nullable Topic<K, V> lateTopic;

    /** Not null for the result of {@link #keyBy}. */
    private final @Nullable KStream<K, V> unstaged;

    KStream(Graph graph, Step<K, V> step, Shape<K, V> shape) {
        this(graph, step, shape, null, null);
    }

    private KStream(
            Graph graph,
            Step<K, V> step,
            Shape<K, V> shape,
            @Nullable Topic<K, V> lateTopic,
            @Nullable KStream<K, V> unstaged) {
        this.graph = graph;
        this.step = step;
        this.shape = shape;
        this.lateTopic = lateTopic;
        this.unstaged = unstaged;
    }

    /** Gives the Serde of the keys, which a step that can change them has dropped. */
    public KStream<K, V> withKeySerde(Serde<K> serde) {
        return new KStream<>(graph, step, shape.withKeySerde(serde), lateTopic, unstaged);
    }

    /** Gives the Serde of the values, which a step that can change them has dropped. */
    public KStream<K, V> withValueSerde(Serde<V> serde) {
        return new KStream<>(graph, step, shape.withValueSerde(serde), lateTopic, unstaged);
    }

    /** Keeps the records for which {@code predicate} is true. */
    public KStream<K, V> filter(BiPredicate<? super K, ? super V> predicate) {
        return addStateless("filter", shape, next -> (key, value, timestampMs, headers) -> {
            if (predicate.test(key, value)) {
                next.accept(key, value, timestampMs, headers);
            }
        });
    }

    /** Replaces each value. */
    public <R> KStream<K, R> mapValues(Function<? super V, ? extends R> mapper) {
        return mapValues((key, value) -> mapper.apply(value));
    }

    /** Replaces each value by a function of the key and the value. */
    public <R> KStream<K, R> mapValues(BiFunction<? super K, ? super V, ? extends R> mapper) {
        return addStateless(
                "mapValues",
                shape.<R>withValueSerde(null),
                next -> (key, value, timestampMs, headers) ->
                        next.accept(key, mapper.apply(key, value), timestampMs, headers));
    }

    /** Replaces each record by one for each value that {@code mapper} returns. */
    public <R> KStream<K, R> flatMapValues(Function<? super V, ? extends Iterable<? extends R>> mapper) {
        return addStateless(
                "flatMapValues", shape.<R>withValueSerde(null), next -> (key, value, timestampMs, headers) -> {
                    for (R result : mapper.apply(value)) {
                        next.accept(key, result, timestampMs, headers);
                    }
                });
    }

    /** Replaces each key and value. */
    public <K2, V2> KStream<K2, V2> map(BiFunction<? super K, ? super V, KeyValue<K2, V2>> mapper) {
        return addStateless("map", shape.<K2, V2>withNewRecords(), next -> (key, value, timestampMs, headers) -> {
            KeyValue<K2, V2> result = mapper.apply(key, value);
            next.accept(result.key(), result.value(), timestampMs, headers);
        });
    }

    /** Replaces each record by any number of others. */
    public <K2, V2> KStream<K2, V2> flatMap(
            BiFunction<? super K, ? super V, ? extends Iterable<KeyValue<K2, V2>>> mapper) {
        return addStateless("flatMap", shape.<K2, V2>withNewRecords(), next -> (key, value, timestampMs, headers) -> {
            for (KeyValue<K2, V2> result : mapper.apply(key, value)) {
                next.accept(result.key(), result.value(), timestampMs, headers);
            }
        });
    }

    /** Replaces each key. The record stays in its task until a step needs it in that of the new key. */
    public <K2> KStream<K2, V> selectKey(BiFunction<? super K, ? super V, ? extends K2> selector) {
        return addStateless(
                "selectKey",
                shape.<K2>withNewKeys(),
                next -> (key, value, timestampMs, headers) ->
                        next.accept(selector.apply(key, value), value, timestampMs, headers));
    }

    /**
     * Replaces each key, and {@linkplain #repartition repartitions} the stream. Tumbling windows that follow directly can send
     * partial aggregates instead; see {@link TimeWindowedStream}.
     */
    public <K2> KStream<K2, V> keyBy(String name, Function<? super V, ? extends K2> selector, Serde<K2> keySerde) {
        KStream<K2, V> keyed =
                this.<K2>selectKey((key, value) -> selector.apply(value)).withKeySerde(keySerde);
        KStream<K2, V> staged = keyed.addStage(graph.createLabel("keyBy", name), name);
        return new KStream<>(graph, staged.step, staged.shape, null, keyed);
    }

    /** Moves each record to the task of its key, through the managed topic {@code name}. A null key stays in its task. */
    public KStream<K, V> repartition(String name) {
        return addStage(graph.createLabel("repartition", name), name);
    }

    /** Returns the records of both streams. It has this stream's Serdes and {@linkplain #sideOutputLateData late topic}, or else those of {@code other}. */
    public KStream<K, V> merge(KStream<K, V> other) {
        Step<K, V> merged = new Step<>(graph.createLabel("merge"));
        other.checkBuilder(graph, merged.getLabel());
        if (lateTopic != null
                && other.lateTopic != null
                && !Graph.identifyTopic(lateTopic).equals(Graph.identifyTopic(other.lateTopic))) {
            throw Graph.createError(
                    merged.getLabel(), "has two topics for late records. Call sideOutputLateData() once, after it");
        }
        step.addSuccessor(merged, merged::openSuccessors);
        other.step.addSuccessor(merged, merged::openSuccessors);
        Shape<K, V> mergedShape = shape.merge(other.shape);
        return new KStream<>(
                graph,
                merged,
                graph.hasTwoHashes(mergedShape) ? mergedShape.without(Shape.Trait.PARTITIONED) : mergedShape,
                lateTopic == null ? other.lateTopic : lateTopic,
                null);
    }

    /** Calls {@code action} at least once for each record, and passes the record on. */
    public KStream<K, V> peek(BiConsumer<? super K, ? super V> action) {
        return addAction("peek", action);
    }

    /** Calls {@code action} at least once for each record. */
    public void foreach(BiConsumer<? super K, ? super V> action) {
        addAction("foreach", action).step.markTerminal();
    }

    /** Writes each record, with its timestamp and headers, to the partition of its key's hash. */
    public void to(Topic<K, V> topic) {
        to(topic, Partitioning.KEY_HASH);
    }

    /** Writes each record, with its timestamp and headers, to the partition that {@code partitioning} selects. */
    public void to(Topic<K, V> topic, Partitioning partitioning) {
        var unused = addOutput("to(" + topic.name() + ")", topic, partitioning);
    }

    /**
     * Drops a record if one with the same key and ID has passed within {@code window} of stream time.
     *
     * @param window a whole number of seconds
     */
    public <M> KStream<K, V> deduplicate(
            String name, Function<? super V, ? extends M> idExtractor, Serde<M> idSerde, Duration window) {
        String label = graph.createLabel("deduplicate", name);
        KStream<K, V> input = requirePartitioned(label, name);
        WindowedSetSpec<K, M> store =
                graph.addStore(label, () -> WindowedSetSpec.of(name, input.getKeySerde(label), idSerde, window));
        Step<K, V> added = new Step<K, V>(label).addResources(store);
        return input.addStep(added, input.shape, (task, next) -> {
            WindowedSet<K, M> seen = task.getWindowedSet(store);
            return (key, value, timestampMs, headers) -> {
                if (seen.add(
                        Graph.requirePart(key, "key", label),
                        Graph.requirePart(idExtractor.apply(value), "ID", label))) {
                    next.accept(key, value, timestampMs, headers);
                }
            };
        });
    }

    /** Counts the records of each key. */
    public KTable<K, Long> count(String name) {
        return addTable("count", name, Serdes.Long(), (key, value, count) -> count == null ? 1 : count + 1);
    }

    /** Combines the values of each key. The first is taken as it is, and a result of null deletes the key. */
    public KTable<K, V> reduce(String name, BinaryOperator<V> reducer) {
        return addTable(
                "reduce",
                name,
                shape.requireValueSerde("reduce(" + name + ")"),
                (key, value, previous) -> previous == null ? value : reducer.apply(previous, value));
    }

    /** Aggregates the values of each key, starting with the result of {@code initializer}. A result of null deletes the key. */
    public <A> KTable<K, A> aggregate(
            String name, Supplier<A> initializer, Aggregator<? super K, ? super V, A> aggregator, Serde<A> serde) {
        return addTable("aggregate", name, serde, Update.startWith(initializer, aggregator));
    }

    /** Keeps the latest value of each key. A null value deletes the key. */
    public KTable<K, V> toTable(String name) {
        return addTable(
                "toTable", name, shape.requireValueSerde("toTable(" + name + ")"), (key, value, previous) -> value);
    }

    /**
     * Runs a processor of your own, whose results keep the key.
     *
     * @param resources the key-value stores, windowed sets and output topics that it uses. Without a store, it also receives
     *     null keys and causes no repartition
     */
    public <R> KStream<K, R> process(
            String name, Function<ProcessorContext<R>, StreamProcessor<K, V>> factory, Resource... resources) {
        return new ProcessStep<>(this, name, factory).addToGraph(/* hasTimers= */ false, resources);
    }

    /** Like {@link #process}, for a processor that {@linkplain ProcessorContext#scheduleTimer schedules timers}. */
    public <R> KStream<K, R> processWithTimers(
            String name, Function<ProcessorContext<R>, StreamProcessor<K, V>> factory, Resource... resources) {
        return new ProcessStep<>(this, name, factory).addToGraph(/* hasTimers= */ true, resources);
    }

    /** Groups the records of each key into tumbling or hopping windows. */
    public TimeWindowedStream<K, V> windowedBy(TimeWindows windows) {
        return new TimeWindowedStream<>(this, windows);
    }

    /** Groups the records of each key into a window for each distinct set of records that lie close together. */
    public WindowedStream<K, V> windowedBy(SlidingWindows windows) {
        return new WindowedStream<>(this, new SlidingWindowing(windows));
    }

    /** Groups the records of each key into sessions. */
    public WindowedStream<K, V> windowedBy(SessionWindows windows) {
        return new WindowedStream<>(this, new SessionWindowing(windows));
    }

    /** Makes the windows or the stream-stream join that are applied to the result write its late records to {@code topic}. */
    public KStream<K, V> sideOutputLateData(Topic<K, V> topic) {
        return new KStream<>(graph, step, shape, topic, unstaged);
    }

    /** Joins each record with its key's row as of the record's time, and drops it if there is none. */
    public <T, R> KStream<K, R> join(
            String name, KTable<K, T> table, BiFunction<? super V, ? super T, ? extends R> joiner) {
        return addKeyLookup("join", name, table, joiner, /* keepsUnmatched= */ false);
    }

    /** Like {@link #join(String, KTable, BiFunction)}, but passes null for a missing row. */
    public <T, R> KStream<K, R> leftJoin(
            String name, KTable<K, T> table, BiFunction<? super V, ? super @Nullable T, ? extends R> joiner) {
        return addKeyLookup("leftJoin", name, table, joiner, /* keepsUnmatched= */ true);
    }

    /** Joins each record with the row of the key that {@code selector} gives, as of the record's time, and drops it if there is none. */
    public <G, T, R> KStream<K, R> join(
            String name,
            GlobalKTable<G, T> table,
            BiFunction<? super K, ? super V, ? extends @Nullable G> selector,
            BiFunction<? super V, ? super T, ? extends R> joiner) {
        return addGlobalLookup("join", name, table, selector, joiner, /* keepsUnmatched= */ false);
    }

    /** Like the inner join with a global table, but passes null for a missing row. */
    public <G, T, R> KStream<K, R> leftJoin(
            String name,
            GlobalKTable<G, T> table,
            BiFunction<? super K, ? super V, ? extends @Nullable G> selector,
            BiFunction<? super V, ? super @Nullable T, ? extends R> joiner) {
        return addGlobalLookup("leftJoin", name, table, selector, joiner, /* keepsUnmatched= */ true);
    }

    /**
     * Joins each pair of records of the two streams that have the same key and lie within {@code windows}. A result has the later
     * of their timestamps. A record with a null value is bad.
     */
    public <W, R> KStream<K, R> join(
            String name,
            KStream<K, W> other,
            BiFunction<? super V, ? super W, ? extends R> joiner,
            JoinWindows windows) {
        return new StreamJoin<K, V, W, R>(StreamJoin.Kind.INNER, name, this, other, joiner, windows).getResults();
    }

    /** Like the inner join, and passes null for a record of this stream whose window closes without a match. */
    public <W, R> KStream<K, R> leftJoin(
            String name,
            KStream<K, W> other,
            BiFunction<? super V, ? super @Nullable W, ? extends R> joiner,
            JoinWindows windows) {
        return new StreamJoin<K, V, W, R>(StreamJoin.Kind.LEFT, name, this, other, joiner, windows).getResults();
    }

    /** Like the inner join, and passes null for a record of either stream whose window closes without a match. */
    public <W, R> KStream<K, R> outerJoin(
            String name,
            KStream<K, W> other,
            BiFunction<? super @Nullable V, ? super @Nullable W, ? extends R> joiner,
            JoinWindows windows) {
        return new StreamJoin<K, V, W, R>(StreamJoin.Kind.OUTER, name, this, other, joiner, windows).getResults();
    }

    Graph getGraph() {
        return graph;
    }

    Step<K, V> getStep() {
        return step;
    }

    Shape<K, V> getShape() {
        return shape;
    }

    Serde<K> getKeySerde(String label) {
        return shape.requireKeySerde(label);
    }

    /** Declares where {@code user} writes the late records of this stream. */
    LateOutput<K, V> addLateOutput(Step<?, ?> user) {
        if (lateTopic != null) {
            graph.addOutput(user.getLabel(), lateTopic, Partitioning.SAME_AS_INPUT);
            graph.addOrigin(lateTopic, shape);
            if (!shape.has(Shape.Trait.PARTITIONED)) {
                graph.requireKeyHash(lateTopic);
            }
            user.addBranch(new Step<K, V>("late(" + lateTopic.name() + ")")
                    .addResources(lateTopic)
                    .markTerminal());
        }
        return new LateOutput<>(lateTopic);
    }

    void checkBuilder(Graph expected, String label) {
        if (!graph.equals(expected)) {
            throw Graph.createError(label, "has inputs of two builders");
        }
    }

    /** Returns this stream with each key in one task, for the stateful step {@code name}. */
    KStream<K, V> requirePartitioned(String label, String name) {
        if (!shape.has(Shape.Trait.PARTITIONED)) {
            KStream<K, V> staged = addStage(label, name + "-repartition");
            // The windows behind a stage that 0.4.0 lacked must not start to combine at the upgrade.
            return shape.has(Shape.Trait.PARTITIONED_BY_EACH_HASH)
                    ? new KStream<>(graph, staged.step, staged.shape.without(Shape.Trait.ONE_OPERATOR), lateTopic, null)
                    : staged;
        }
        graph.requireOneHash(label, shape);
        return this;
    }

    /**
     * Returns these records before the stage that {@link #keyBy} has added or a stateful step would add, or null if there is none or
     * they cannot be aggregated there. That stage is then omitted unless another step reads it.
     */
    @Nullable
    KStream<K, V> bypassStage() {
        KStream<K, V> source = unstaged != null ? unstaged : this;
        if ((unstaged == null && shape.has(Shape.Trait.PARTITIONED))
                || !source.shape.has(Shape.Trait.TIMED)
                || !source.shape.has(Shape.Trait.ONE_OPERATOR)) {
            return null;
        }
        if (unstaged != null) {
            step.omitIf(() -> step.listSuccessors().isEmpty());
        }
        return new KStream<>(graph, source.step, shape.withTraits(source.shape.traits()), lateTopic, null);
    }

    /** {@code factory} receives the sink of the new step's successors. */
    <K2, V2> KStream<K2, V2> addStep(
            Step<K2, V2> added, Shape<K2, V2> addedShape, BiFunction<TaskContext, Sink<K2, V2>, Sink<K, V>> factory) {
        refuseLateTopic(added.getLabel());
        step.addSuccessor(added, task -> factory.apply(task, added.openSuccessors(task)));
        return new KStream<>(graph, added, addedShape);
    }

    private void refuseLateTopic(String label) {
        if (lateTopic != null) {
            throw Graph.createError(
                    label, "has no late records. Call sideOutputLateData() directly before windows or a join");
        }
    }

    private <K2, V2> KStream<K2, V2> addStateless(
            String operation, Shape<K2, V2> addedShape, Function<Sink<K2, V2>, Sink<K, V>> factory) {
        return addStep(new Step<>(graph.createLabel(operation)), addedShape, (task, next) -> factory.apply(next));
    }

    private KStream<K, V> addAction(String operation, BiConsumer<? super K, ? super V> action) {
        return addStateless(operation, shape, next -> (key, value, timestampMs, headers) -> {
            action.accept(key, value);
            next.accept(key, value, timestampMs, headers);
        });
    }

    private Step<K, V> addOutput(String label, Topic<K, V> topic, Partitioning partitioning) {
        graph.addOutput(label, topic, partitioning);
        graph.addWriter(topic, shape);
        graph.addOrigin(topic, shape);
        Step<K, V> writer = new Step<K, V>(label).addResources(topic).markTerminal();
        addStep(writer, shape, (task, next) -> {
            Output<K, V> output = task.getOutput(topic);
            return output::emit;
        });
        return writer;
    }

    KStream<K, V> addStage(String label, String topicName) {
        Serde<K> keySerde = shape.requireKeySerde(label);
        Serde<V> valueSerde = shape.requireValueSerde(label);
        Topic<K, V> topic = Graph.define(label, () -> Topic.managed(topicName, keySerde, valueSerde));
        Step<K, V> reader = new Step<>("stage(" + topicName + ")");
        graph.addCaller(
                Graph.CallerKind.STAGE,
                reader,
                topic,
                builder -> builder.addInput(topic, task -> Inputs.createProcessor(reader.openSuccessors(task))));
        new KStream<>(graph, step, shape)
                .addOutput("to " + reader.getLabel(), topic, Partitioning.KEY_HASH)
                .omitIf(reader::isOmitted);
        return new KStream<>(graph, reader, shape.withTraits(Shape.ALL_TRAITS), lateTopic, null);
    }

    private <A> KTable<K, A> addTable(String operation, String name, Serde<A> serde, Update<K, V, A> update) {
        String label = graph.createLabel(operation, name);
        KStream<K, V> input = requirePartitioned(label, name);
        KeyValueSpec<K, A> store = graph.addStore(label, () -> KeyValueSpec.of(name, input.getKeySerde(label), serde));
        graph.describeStore(store, operation, store.keySerde(), serde, "");
        Step<K, A> added = new Step<K, A>(label).addResources(store).markTerminal();
        KStream<K, A> updates = input.addStep(added, input.shape.withValueSerde(serde), (task, next) -> {
            KeyValueStore<K, A> rows = task.getKeyValueStore(store);
            return (key, value, timestampMs, headers) -> {
                A updated = update.computeValue(key, value, rows.get(Graph.requirePart(key, "key", label)));
                rows.put(key, updated);
                next.accept(key, updated, timestampMs, headers);
            };
        });
        return new KTable<>(updates, store);
    }

    private <T, R> KStream<K, R> addKeyLookup(
            String operation,
            String name,
            KTable<K, T> table,
            BiFunction<? super V, ? super T, ? extends R> joiner,
            boolean keepsUnmatched) {
        String label = graph.createLabel(operation, name);
        KStream<K, V> input =
                shape.keySerde() == null ? withKeySerde(table.getStore().keySerde()) : this;
        return input.requirePartitioned(label, name)
                .addLookup(label, table, (key, value) -> Graph.requirePart(key, "key", label), joiner, keepsUnmatched);
    }

    private <G, T, R> KStream<K, R> addGlobalLookup(
            String operation,
            String name,
            GlobalKTable<G, T> table,
            BiFunction<? super K, ? super V, ? extends @Nullable G> selector,
            BiFunction<? super V, ? super T, ? extends R> joiner,
            boolean keepsUnmatched) {
        String label = graph.createLabel(operation, name);
        KStream<K, V> input = shape.has(Shape.Trait.TIMED) ? this : addStage(label, name + "-repartition");
        return input.addLookup(label, table.getRows(), selector, joiner, keepsUnmatched);
    }

    /** A null result of {@code selector} has no row. */
    @SuppressWarnings("NullAway") // Only the joiner of a left join receives null.
    private <G, T, R> KStream<K, R> addLookup(
            String label,
            KTable<G, T> table,
            BiFunction<? super K, ? super V, ? extends @Nullable G> selector,
            BiFunction<? super V, ? super T, ? extends R> joiner,
            boolean keepsUnmatched) {
        table.toStream().checkBuilder(graph, label);
        graph.requireOrder();
        graph.addLookup(table.getStore(), shape);
        Step<K, R> added = new Step<K, R>(label).addResources(table.getStore());
        return addStep(added, shape.<R>withValueSerde(null), (task, next) -> {
            KeyValueStore<G, T> rows = task.getKeyValueStore(table.getStore());
            return (key, value, timestampMs, headers) -> {
                G rowKey = selector.apply(key, value);
                T row = rowKey == null ? null : rows.getAt(rowKey, timestampMs);
                if (row != null || keepsUnmatched) {
                    next.accept(key, joiner.apply(value, row), timestampMs, headers);
                }
            };
        });
    }
}
