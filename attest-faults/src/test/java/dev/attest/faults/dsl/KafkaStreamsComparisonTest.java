package dev.attest.faults.dsl;

import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.dsl.Operation.Category;
import dev.attest.faults.dsl.Operation.Kind;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.kstream.JoinWindows;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.KTable;
import org.apache.kafka.streams.kstream.SessionWindows;
import org.apache.kafka.streams.kstream.SlidingWindows;
import org.apache.kafka.streams.kstream.TimeWindows;
import org.apache.kafka.streams.kstream.Windowed;
import org.apache.kafka.streams.state.BuiltInDslStoreSuppliers;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Compares the final results of each operation with those of Kafka Streams' test driver. docs/dsl.md lists the differences. */
class KafkaStreamsComparisonTest {
    private static final Set<Kind> OWN_LATE_RECORD_RULES =
            Set.of(Kind.SLIDING, Kind.SESSIONS, Kind.INNER_JOIN, Kind.LEFT_JOIN, Kind.OUTER_JOIN);

    @TempDir
    Path directory;

    private final Map<Windowed<String>, Long> windowSums = new HashMap<>();

    @ParameterizedTest
    @EnumSource(
            names = {"DEDUPLICATE", "PROCESS", "COUNT_TABLE_JOIN"},
            mode = EnumSource.Mode.EXCLUDE)
    void operationHasTheSameResults(Kind kind) {
        for (long seed = 0; seed < Long.getLong("attest.seeds", 4); seed++) {
            boolean hasLateRecords = seed % 2 == 1 && !OWN_LATE_RECORD_RULES.contains(kind);
            Pipeline pipeline = new PipelineGenerator(seed, seed % 4 < 2 ? 0 : 1_800_000_000_000L, hasLateRecords)
                    .drawSingleOperation(kind);
            if (kind == Kind.SLIDING && pipeline.operations().get(0).firstMs() == 0) {
                // Kafka Streams throws at the first record of a window of one millisecond.
                continue;
            }
            if (kind.readsRows()) {
                pipeline = sortStreamTimestamps(pipeline);
            }

            assertThat(selectComparable(PipelineDriver.runPipeline(pipeline, seed), kind))
                    .as("seed %d: %s", seed, pipeline)
                    .isNotEmpty()
                    .containsExactlyInAnyOrderElementsOf(selectComparable(runKafkaStreams(pipeline), kind));
        }
    }

    /** Kafka Streams gives a record that is out of order a later row. {@link DslModelTest} covers such records. */
    private static Pipeline sortStreamTimestamps(Pipeline pipeline) {
        return new Pipeline(
                pipeline.taskCount(),
                pipeline.inputCounts(),
                pipeline.extractsTimestamps(),
                pipeline.isRightRepartitioned(),
                pipeline.operations(),
                pipeline.inputs().stream()
                        .map(event -> event.topic().equals(Pipeline.LEFT)
                                ? new Event(
                                        event.topic(),
                                        event.key(),
                                        event.value(),
                                        event.callTimeMs(),
                                        event.callTimeMs())
                                : event)
                        .toList(),
                pipeline.endTimeMs());
    }

    /** Kafka Streams has no late output, and gives a running aggregate the largest timestamp of its records. */
    private static List<String> selectComparable(List<String> outputs, Kind kind) {
        boolean isAggregate = Set.of(Kind.COUNT, Kind.REDUCE, Kind.AGGREGATE).contains(kind);
        return outputs.stream()
                .filter(output -> output.startsWith(Pipeline.RESULTS))
                .map(output -> isAggregate ? output.substring(0, output.indexOf('@')) : output)
                .toList();
    }

    private List<String> runKafkaStreams(Pipeline pipeline) {
        StreamsBuilder builder = new StreamsBuilder();
        Operation operation = pipeline.operations().get(0);
        windowSums.clear();
        addStep(builder, builder.stream(Pipeline.LEFT), operation).to(Pipeline.RESULTS);

        Properties properties = new Properties();
        properties.putAll(Map.of(
                StreamsConfig.STATE_DIR_CONFIG,
                directory.toString(),
                StreamsConfig.DEFAULT_KEY_SERDE_CLASS_CONFIG,
                Serdes.StringSerde.class,
                StreamsConfig.DEFAULT_VALUE_SERDE_CLASS_CONFIG,
                Serdes.LongSerde.class,
                StreamsConfig.DSL_STORE_SUPPLIERS_CLASS_CONFIG,
                BuiltInDslStoreSuppliers.InMemoryDslStoreSuppliers.class,
                StreamsConfig.InternalConfig.EMIT_INTERVAL_MS_KSTREAMS_OUTER_JOIN_SPURIOUS_RESULTS_FIX,
                0L));
        List<Event> results = new ArrayList<>();
        try (TopologyTestDriver driver = new TopologyTestDriver(builder.build(), properties)) {
            for (Event input : pipeline.inputs()) {
                driver.createInputTopic(
                                input.topic(),
                                Serdes.String().serializer(),
                                Serdes.Long().serializer())
                        .pipeInput(input.key(), input.value(), input.timestampMs());
            }
            driver.createOutputTopic(
                            Pipeline.RESULTS,
                            Serdes.String().deserializer(),
                            Serdes.Long().deserializer())
                    .readRecordsToList()
                    .forEach(record -> results.add(
                            new Event(Pipeline.RESULTS, record.key(), record.value(), record.timestamp(), 0)));
        }
        return pipeline.describeOutputs(
                operation.kind().category == Category.WINDOWS ? listWindowResults(operation.kind()) : results.stream());
    }

    /** Sliding windows and sessions include their end there. */
    private Stream<Event> listWindowResults(Kind kind) {
        return windowSums.entrySet().stream().map(entry -> {
            long endMs = entry.getKey().window().end() + (kind == Kind.SLIDING || kind == Kind.SESSIONS ? 1 : 0);
            long value = Functions.summarizeWindow(entry.getKey().window().start(), endMs, entry.getValue());
            return new Event(Pipeline.RESULTS, entry.getKey().key(), value, endMs - 1, 0);
        });
    }

    private KStream<String, Long> addStep(StreamsBuilder builder, KStream<String, Long> stream, Operation operation) {
        Duration first = ofMillis(operation.firstMs());
        Duration second = ofMillis(operation.secondMs());
        Duration grace = ofMillis(operation.graceMs());
        JoinWindows range = JoinWindows.ofTimeDifferenceAndGrace(first, grace).after(second);
        return switch (operation.kind()) {
            case FILTER -> stream.filter((key, value) -> Functions.isKept(value));
            case MAP_VALUES -> stream.mapValues(value -> value + 3);
            case FLAT_MAP_VALUES -> stream.flatMapValues(value -> Functions.splitValue(value));
            case MERGE -> stream.merge(builder.stream(Pipeline.RIGHT));
            case KEY_BY ->
                stream.selectKey((key, value) -> Functions.selectKey(value)).repartition();
            case MAP -> stream.map((key, value) -> KeyValue.pair(Functions.selectKey(value), value));
            case FLAT_MAP ->
                stream.flatMap((key, value) -> Functions.splitValue(value).stream()
                        .map(part -> KeyValue.pair(Functions.selectKey(part), part))
                        .toList());
            case COUNT -> stream.groupByKey().count().toStream();
            case REDUCE -> stream.groupByKey().reduce(Functions::combineValues).toStream();
            case AGGREGATE ->
                stream.groupByKey()
                        .aggregate(() -> 7L, (key, value, sum) -> Functions.combineValues(sum, value))
                        .toStream();
            case TABLE_JOIN -> stream.join(builder.<String, Long>table(Pipeline.ROWS), Functions::combineValues);
            case TABLE_LEFT_JOIN ->
                stream.leftJoin(builder.<String, Long>table(Pipeline.ROWS), Functions::combineValues);
            case GLOBAL_JOIN ->
                stream.join(
                        builder.<String, Long>globalTable(Pipeline.ROWS),
                        (key, value) -> Functions.selectKey(value),
                        Functions::combineValues);
            case GLOBAL_LEFT_JOIN ->
                stream.leftJoin(
                        builder.<String, Long>globalTable(Pipeline.ROWS),
                        (key, value) -> Functions.selectKey(value),
                        Functions::combineValues);
            case TUMBLING ->
                recordWindows(stream.groupByKey()
                        .windowedBy(TimeWindows.ofSizeAndGrace(first, grace))
                        .reduce(Long::sum));
            case HOPPING ->
                recordWindows(stream.groupByKey()
                        .windowedBy(TimeWindows.ofSizeAndGrace(first, grace).advanceBy(second))
                        .reduce(Long::sum));
            case SLIDING ->
                recordWindows(stream.groupByKey()
                        .windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(first, grace))
                        .reduce(Long::sum));
            case SESSIONS ->
                recordWindows(stream.groupByKey()
                        .windowedBy(SessionWindows.ofInactivityGapAndGrace(first, grace))
                        .reduce(Long::sum));
            case INNER_JOIN ->
                stream.join(builder.<String, Long>stream(Pipeline.RIGHT), Functions::combineValues, range);
            case LEFT_JOIN ->
                stream.leftJoin(builder.<String, Long>stream(Pipeline.RIGHT), Functions::combineValues, range);
            case OUTER_JOIN ->
                stream.outerJoin(builder.<String, Long>stream(Pipeline.RIGHT), Functions::combineValues, range);
            default -> throw new IllegalArgumentException("Kafka Streams has no " + operation.kind());
        };
    }

    /** Keeps the last update of each window. A merged session's is null. */
    private KStream<String, Long> recordWindows(KTable<Windowed<String>, Long> windows) {
        return windows.toStream()
                .peek((window, sum) -> windowSums.compute(window, (same, previous) -> sum))
                .selectKey((window, sum) -> window.key());
    }
}
