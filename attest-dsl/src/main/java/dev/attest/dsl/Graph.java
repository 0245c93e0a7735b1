package dev.attest.dsl;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.EventTimeSpec;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Resource;
import dev.attest.api.StoreDescription;
import dev.attest.api.StoreSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serde;
import org.jspecify.annotations.Nullable;

/** The steps of one {@link StreamsBuilder}, and their translation to the processor API. */
final class Graph {
    /** Of calls with equal times, those of a lower kind run first. */
    enum CallerKind {
        TABLE,
        SOURCE,
        STAGE,
        HANDLER
    }

    /**
     * A step that begins a call.
     *
     * @param input its topic, or null for a handler
     * @param declaration adds it to an application
     */
    record Caller(
            CallerKind kind, Step<?, ?> step, @Nullable Topic<?, ?> input, Consumer<ApplicationBuilder> declaration) {
        /** Returns the steps that run in its calls. */
        Set<Step<?, ?>> listSteps() {
            Set<Step<?, ?>> steps = new LinkedHashSet<>();
            collectSteps(step, steps);
            return steps;
        }

        private static void collectSteps(Step<?, ?> step, Set<Step<?, ?>> steps) {
            if (steps.add(step)) {
                step.listSuccessors().forEach(successor -> collectSteps(successor, steps));
            }
        }

        List<Resource> listResources() {
            return listSteps().stream()
                    .flatMap(each -> each.getResources().stream())
                    .distinct()
                    .toList();
        }
    }

    private record Output(Topic<?, ?> topic, Partitioning partitioning, List<Shape<?, ?>> streams) {}

    private enum Hash {
        MURMUR2,
        PRODUCER
    }

    private final List<Caller> callers = new ArrayList<>();
    private final Set<String> stepNames = new HashSet<>();
    private final Map<String, StoreSpec> stores = new LinkedHashMap<>();
    private final List<StoreDescription> descriptions = new ArrayList<>();
    private final Map<String, Output> outputs = new LinkedHashMap<>();
    private final Set<String> hashedOutputs = new HashSet<>();
    private final Map<String, List<Shape<?, ?>>> writtenStreams = new HashMap<>();
    private final List<Map.Entry<String, Shape<?, ?>>> unstagedInputs = new ArrayList<>();
    private final Map<KeyValueSpec<?, ?>, Topic<?, ?>> tableTopics = new HashMap<>();
    private final List<Map.Entry<KeyValueSpec<?, ?>, Shape<?, ?>>> lookups = new ArrayList<>();
    private final Map<String, Integer> countsByOperation = new HashMap<>();

    /** Whether a result depends on the order of two inputs, although the job may have no store that depends on time. */
    private boolean needsOrder;

    static IllegalArgumentException createError(String label, String reason) {
        return new IllegalArgumentException("step " + label + " " + reason);
    }

    /** Returns {@code part} of the current record, or makes that record bad in the name of the step {@code label}. */
    static <T> T requirePart(@Nullable T part, String partName, String label) {
        if (part == null) {
            throw new IllegalArgumentException("the record's " + partName + " is null in step " + label);
        }
        return part;
    }

    /** Returns the result of {@code definition}, whose refusal then names the step. */
    static <T> T define(String label, Supplier<T> definition) {
        try {
            return definition.get();
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException("step " + label + " is invalid: " + e.getMessage(), e);
        }
    }

    /** Topics with equal results are the same in Kafka, whatever their Serdes are. */
    static String identifyTopic(Topic<?, ?> topic) {
        return topic.resolveName("<application.id>");
    }

    /** Returns the label of a step without state, such as {@code filter#2}. */
    String createLabel(String operation) {
        return operation + "#" + countsByOperation.merge(operation, 1, Integer::sum);
    }

    /** Reserves {@code name}, and returns the label of its step. */
    String createLabel(String operation, String name) {
        String label = operation + "(" + name + ")";
        if (!stepNames.add(name)) {
            throw createError(label, "has the name of another step");
        }
        return label;
    }

    void addCaller(
            CallerKind kind, Step<?, ?> step, @Nullable Topic<?, ?> input, Consumer<ApplicationBuilder> declaration) {
        if (input != null && findReader(input) != null) {
            throw createError(
                    step.getLabel(),
                    "reads a topic that another step reads. Read it once, and use that stream or table several times");
        }
        callers.add(new Caller(kind, step, input, declaration));
    }

    private @Nullable Caller findReader(Topic<?, ?> topic) {
        return callers.stream()
                .filter(caller ->
                        caller.input() != null && identifyTopic(caller.input()).equals(identifyTopic(topic)))
                .findFirst()
                .orElse(null);
    }

    /** Defines a store of the step {@code label}. Timers and windows also need a handler. */
    <S extends StoreSpec> S addStore(String label, Supplier<S> definition) {
        S store = define(label, definition);
        StoreSpec existing = stores.putIfAbsent(store.name(), store);
        if (existing != null && !existing.equals(store)) {
            throw createError(label, "defines store " + store.name() + ", which another step defines differently");
        }
        return store;
    }

    /** Records what the entries of {@code store} mean. The texts are stored, so they must be the same in every release. */
    void describeStore(StoreSpec store, String operation, Serde<?> keySerde, Serde<?> valueSerde, String layout) {
        describeStore(new StoreDescription(
                store.name(),
                operation,
                keySerde,
                valueSerde,
                layout,
                null,
                List.of(),
                !layout.equals(TimeWindowing.COMBINER_LAYOUT)));
    }

    void describeStore(StoreDescription description) {
        descriptions.add(description);
    }

    /** Records that {@code store} has the latest rows of {@code input}. */
    void describeTable(StoreSpec store, Topic<?, ?> input) {
        descriptions.add(new StoreDescription(
                store.name(), "", input.keySerde(), input.valueSerde(), "", input, List.of(), !isBroadcast(input)));
    }

    void addOutput(String label, Topic<?, ?> topic, Partitioning partitioning) {
        Output existing = outputs.putIfAbsent(identifyTopic(topic), new Output(topic, partitioning, new ArrayList<>()));
        if (existing != null && existing.partitioning() != partitioning) {
            throw createError(
                    label,
                    "partitions its topic by " + partitioning + ", and another step by " + existing.partitioning());
        }
    }

    /** Partitions the output {@code topic} by its keys, because a step writes it from other tasks than theirs. */
    void requireKeyHash(Topic<?, ?> topic) {
        hashedOutputs.add(identifyTopic(topic));
    }

    /** Declares that a step writes the records of {@code stream} to {@code topic}. */
    void addWriter(Topic<?, ?> topic, Shape<?, ?> stream) {
        writtenStreams
                .computeIfAbsent(identifyTopic(topic), absent -> new ArrayList<>())
                .add(stream);
    }

    /** Returns the longest delay of the results that the job writes to {@code topic}. The graph is complete, and has no cycle. */
    long computeWriterDelayMs(Topic<?, ?> topic) {
        return writtenStreams.getOrDefault(identifyTopic(topic), List.of()).stream()
                .mapToLong(Shape::computeTotalDelayMs)
                .max()
                .orElse(0);
    }

    private boolean isBroadcast(Topic<?, ?> topic) {
        Output output = outputs.get(identifyTopic(topic));
        return output != null && output.partitioning() == Partitioning.BROADCAST;
    }

    boolean isOutput(Topic<?, ?> topic) {
        return outputs.containsKey(identifyTopic(topic));
    }

    /** Returns whether the job places some keys of {@code stream} by murmur2, and a producer places others, so far as it is declared. */
    boolean hasTwoHashes(Shape<?, ?> stream) {
        return streamHashes(stream, new HashSet<>()).distinct().count() > 1;
    }

    private Stream<Hash> streamHashes(Shape<?, ?> stream, Set<Object> visitedTopics) {
        return stream.has(Shape.Trait.STAGED)
                ? Stream.of(Hash.MURMUR2)
                : stream.sources().stream()
                        .filter(topic -> visitedTopics.add(identifyTopic(topic)))
                        .flatMap(topic -> streamHashes(topic, visitedTopics));
    }

    /** A {@link Partitioning#SAME_AS_INPUT} output keeps the tasks, and so the hashes, of the streams that write it. */
    private Stream<Hash> streamHashes(Topic<?, ?> topic, Set<Object> visitedTopics) {
        Output output = outputs.get(identifyTopic(topic));
        if (output == null || output.partitioning() == Partitioning.BROADCAST) {
            return Stream.of(Hash.PRODUCER);
        } else if (output.partitioning() == Partitioning.KEY_HASH || hashedOutputs.contains(identifyTopic(topic))) {
            return Stream.of(Hash.MURMUR2);
        }
        return output.streams().stream()
                .flatMap(stream -> !stream.has(Shape.Trait.PARTITIONED_BY_EACH_HASH)
                        ? Stream.of(Hash.PRODUCER)
                        : stream.has(Shape.Trait.PARTITIONED)
                                ? streamHashes(stream, visitedTopics)
                                : Stream.of(Hash.values()));
    }

    /** Declares that the output {@code topic} gets records from the tasks of {@code stream}. */
    void addOrigin(Topic<?, ?> topic, Shape<?, ?> stream) {
        Objects.requireNonNull(outputs.get(identifyTopic(topic))).streams().add(stream);
    }

    /** Declares that the stateful step {@code label} reads {@code stream} without a stage. A later step can still write one of its sources. */
    void requireOneHash(String label, Shape<?, ?> stream) {
        unstagedInputs.add(Map.entry(label, stream));
    }

    /** Declares that {@code store} has the rows of {@code topic}, directly or through a stage. */
    void addTableTopic(KeyValueSpec<?, ?> store, Topic<?, ?> topic) {
        tableTopics.put(store, topic);
    }

    /** Declares that the records of {@code stream} read {@code table} as of their timestamps. */
    void addLookup(KeyValueSpec<?, ?> table, Shape<?, ?> stream) {
        lookups.add(Map.entry(table, stream));
    }

    /** An aggregate or a delayed result is written at a later time than its timestamp, so its history would hide it from its readers. */
    private void retainRows(ApplicationBuilder builder) {
        for (var lookup : lookups) {
            Topic<?, ?> topic = tableTopics.get(lookup.getKey());
            if (topic != null && computeWriterDelayMs(topic) == 0) {
                builder.retainRows(
                        lookup.getKey(), Duration.ofMillis(lookup.getValue().computeTotalDelayMs()));
            }
        }
    }

    void requireOrder() {
        needsOrder = true;
    }

    ApplicationBuilder compile() {
        List<Caller> sorted = sortCallers();
        for (Caller caller : sorted) {
            for (Step<?, ?> step : caller.listSteps()) {
                if (step.isDeadEnd()) {
                    throw createError(step.getLabel(), "has no effect. End its stream with to() or foreach()");
                }
            }
        }
        new CycleCheck(sorted).refuseCycles();
        for (var input : unstagedInputs) {
            if (hasTwoHashes(input.getValue())) {
                throw createError(
                        input.getKey(),
                        "reads the merge of a source and a topic that the job writes, which can have one key in two tasks. Call"
                                + " repartition() after the merge, or declare the to() of that topic before the merge");
            }
        }

        ApplicationBuilder builder = Application.builder();
        for (StoreSpec store : stores.values()) {
            if (store instanceof KeyValueSpec<?, ?> keyValue) {
                builder.addStore(keyValue);
            } else if (store instanceof WindowedSetSpec<?, ?> set) {
                builder.addStore(set);
            }
        }
        descriptions.forEach(builder::describeStore);
        retainRows(builder);
        callers.stream()
                .filter(caller -> caller.step().isOmitted())
                .forEach(caller -> outputs.remove(identifyTopic(Objects.requireNonNull(caller.input()))));
        outputs.forEach((name, output) -> builder.addOutput(
                output.topic(), hashedOutputs.contains(name) ? Partitioning.KEY_HASH : output.partitioning()));
        for (Caller caller : sorted) {
            caller.declaration().accept(builder);
            builder.uses(caller.listResources().toArray(Resource[]::new));
        }
        boolean hasStage = callers.stream()
                .anyMatch(caller -> caller.input() != null && outputs.containsKey(identifyTopic(caller.input())));
        return needsOrder && hasStage ? builder.setMaxDelay(EventTimeSpec.DEFAULT_MAX_DELAY) : builder;
    }

    private List<Caller> sortCallers() {
        return streamCallers().sorted(Comparator.comparing(Caller::kind)).toList();
    }

    private Stream<Caller> streamCallers() {
        return callers.stream().filter(caller -> !caller.step().isOmitted());
    }

    /** Returns each caller, and below it the steps that run in its calls. */
    String describe() {
        StringBuilder text = new StringBuilder();
        streamCallers().forEach(caller -> describeStep(caller.step(), 0, text));
        return text.toString();
    }

    private static void describeStep(Step<?, ?> step, int depth, StringBuilder text) {
        List<String> storeNames = step.getResources().stream()
                .filter(StoreSpec.class::isInstance)
                .map(store -> ((StoreSpec) store).name())
                .toList();
        text.append("  ".repeat(depth))
                .append(step.getLabel())
                .append(storeNames.isEmpty() ? "" : " " + storeNames)
                .append('\n');
        step.listSuccessors().forEach(successor -> describeStep(successor, depth + 1, text));
    }
}
