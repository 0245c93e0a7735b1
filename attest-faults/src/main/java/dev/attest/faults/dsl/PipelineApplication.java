package dev.attest.faults.dsl;

import static java.time.Duration.ofMillis;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Partitioning;
import dev.attest.api.Topic;
import dev.attest.dsl.JoinWindows;
import dev.attest.dsl.KStream;
import dev.attest.dsl.KeyValue;
import dev.attest.dsl.ProcessorContext;
import dev.attest.dsl.SessionWindows;
import dev.attest.dsl.SlidingWindows;
import dev.attest.dsl.StreamProcessor;
import dev.attest.dsl.StreamsBuilder;
import dev.attest.dsl.TimeWindows;
import dev.attest.dsl.WindowedStream;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serdes;

/** Writes a {@link Pipeline} in the DSL. */
public final class PipelineApplication {
    private static final String TIME_HEADER = "time";
    private static final String PARTITION_HEADER = "partition";
    private static final long EXTRACTOR_LEAD_MS = 600_000;
    private static final long PARTITION_LEAD_MS = 200_000;
    private static final Topic<String, Long> LATE = createTopic(Pipeline.LATE);

    private final StreamsBuilder builder = new StreamsBuilder();
    private final Pipeline pipeline;

    private PipelineApplication(Pipeline pipeline) {
        this.pipeline = pipeline;
    }

    public static Topic<String, Long> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.Long());
    }

    /** Returns a job whose stages, if it has any, are ordered. */
    public static Application buildApplication(Pipeline pipeline) {
        ApplicationBuilder builder =
                new PipelineApplication(pipeline).addSteps().toApplicationBuilder();
        Application application = builder.build();
        return application.inputs().stream().anyMatch(application::isStage)
                ? builder.setMaxDelay(Duration.ZERO).build()
                : application;
    }

    /** The Kafka timestamps of the records for an extractor put one partition after the other, and would close every window. */
    public static ProducerRecord<String, Long> createRecord(Pipeline pipeline, Event input) {
        boolean isExtracted = pipeline.extractsTimestamps() && input.topic().equals(Pipeline.LEFT);
        int partition = PipelineGenerator.selectPartition(input.key(), pipeline.getPartitionCount(input.topic()));
        return new ProducerRecord<>(
                input.topic(),
                partition,
                isExtracted
                        ? input.callTimeMs() + EXTRACTOR_LEAD_MS + PARTITION_LEAD_MS * partition
                        : input.timestampMs(),
                input.key(),
                input.value(),
                List.of(
                        new RecordHeader(TIME_HEADER, Serdes.Long().serializer().serialize("", input.timestampMs())),
                        new RecordHeader(PARTITION_HEADER, new byte[] {(byte) partition})));
    }

    /** Returns the input partition of a record of the late topic, which keeps its headers. */
    public static int readInputPartition(ConsumerRecord<byte[], byte[]> lateRecord) {
        return lateRecord.headers().lastHeader(PARTITION_HEADER).value()[0];
    }

    private StreamsBuilder addSteps() {
        Topic<String, Long> left = createInput(Pipeline.LEFT);
        KStream<String, Long> stream = pipeline.extractsTimestamps()
                ? builder.stream(
                        left,
                        record -> ByteBuffer.wrap(record.getHeaders()
                                        .lastHeader(TIME_HEADER)
                                        .value())
                                .getLong())
                : builder.stream(left);
        for (int index = 0; index < pipeline.operations().size(); index++) {
            stream = addStep(stream, pipeline.operations().get(index), "step" + index)
                    .withKeySerde(Serdes.String())
                    .withValueSerde(Serdes.Long());
        }
        stream.to(createTopic(Pipeline.RESULTS), Partitioning.SAME_AS_INPUT);
        return builder;
    }

    private KStream<String, Long> addStep(KStream<String, Long> stream, Operation operation, String name) {
        Duration first = ofMillis(operation.firstMs());
        Duration second = ofMillis(operation.secondMs());
        Duration grace = ofMillis(operation.graceMs());
        JoinWindows range = new JoinWindows(first, second, grace);
        Topic<String, Long> rows = createInput(Pipeline.ROWS);
        return switch (operation.kind()) {
            case FILTER -> stream.filter((key, value) -> Functions.isKept(value));
            case MAP_VALUES -> stream.mapValues(value -> value + 3);
            case FLAT_MAP_VALUES -> stream.flatMapValues(Functions::splitValue);
            case MERGE -> stream.merge(builder.stream(createTopic(Pipeline.RIGHT)));
            case KEY_BY -> stream.keyBy(name, Functions::selectKey, Serdes.String());
            case MAP -> stream.map((key, value) -> rekeyValue(value));
            case FLAT_MAP ->
                stream.flatMap((key, value) -> Functions.splitValue(value).stream()
                        .map(PipelineApplication::rekeyValue)
                        .toList());
            case DEDUPLICATE -> stream.deduplicate(name, Functions::selectId, Serdes.Long(), first);
            case COUNT -> stream.count(name).toStream();
            case REDUCE -> stream.reduce(name, Functions::combineValues).toStream();
            case AGGREGATE ->
                stream.aggregate(
                                name, () -> 7L, (key, value, sum) -> Functions.combineValues(sum, value), Serdes.Long())
                        .toStream();
            case PROCESS -> {
                var store = KeyValueSpec.of(name, Serdes.String(), Serdes.Long());
                yield stream.processWithTimers(
                        name, context -> new LastRecordFinder(context, store, operation.firstMs()), store);
            }
            case TABLE_JOIN -> stream.join(name, builder.table(rows), Functions::combineValues);
            case TABLE_LEFT_JOIN -> stream.leftJoin(name, builder.table(rows), Functions::combineValues);
            case COUNT_TABLE_JOIN -> stream.join(name, builder.stream(rows).count("counts"), Functions::combineValues);
            case GLOBAL_JOIN ->
                stream.join(
                        name,
                        builder.globalTable(rows),
                        (key, value) -> Functions.selectKey(value),
                        Functions::combineValues);
            case GLOBAL_LEFT_JOIN ->
                stream.leftJoin(
                        name,
                        builder.globalTable(rows),
                        (key, value) -> Functions.selectKey(value),
                        Functions::combineValues);
            case TUMBLING -> sumWindows(stream.windowedBy(TimeWindows.ofSizeAndGrace(first, grace)), name);
            case HOPPING ->
                sumWindows(
                        stream.windowedBy(
                                TimeWindows.ofSizeAndGrace(first, grace).advanceBy(second)),
                        name);
            case SLIDING -> sumWindows(stream.windowedBy(SlidingWindows.ofTimeDifferenceAndGrace(first, grace)), name);
            case SESSIONS -> sumWindows(stream.windowedBy(SessionWindows.ofInactivityGapAndGrace(first, grace)), name);
            case INNER_JOIN -> stream.sideOutputLateData(LATE).join(name, readRight(), Functions::combineValues, range);
            case LEFT_JOIN ->
                stream.sideOutputLateData(LATE).leftJoin(name, readRight(), Functions::combineValues, range);
            case OUTER_JOIN ->
                stream.sideOutputLateData(LATE).outerJoin(name, readRight(), Functions::combineValues, range);
        };
    }

    private Topic<String, Long> createInput(String name) {
        return pipeline.inputCounts().containsKey(name) ? createTopic(name).withAnyPartitionCount() : createTopic(name);
    }

    private static KeyValue<String, Long> rekeyValue(long value) {
        return KeyValue.pair(Functions.selectKey(value), value);
    }

    private KStream<String, Long> readRight() {
        KStream<String, Long> right = builder.stream(createTopic(Pipeline.RIGHT));
        return (pipeline.isRightRepartitioned() ? right.repartition("right-stage") : right).sideOutputLateData(LATE);
    }

    private static KStream<String, Long> sumWindows(WindowedStream<String, Long> windows, String name) {
        return windows.sideOutputLateData(LATE)
                .reduce(name, Long::sum)
                .toStream((key, window, sum) -> Functions.summarizeWindow(window.startMs(), window.endMs(), sum));
    }

    /** Forwards a record once its key has had no other for {@code timeoutMs}. */
    private static final class LastRecordFinder implements StreamProcessor<String, Long> {
        private final ProcessorContext<Long> context;
        private final KeyValueStore<String, Long> store;
        private final long timeoutMs;

        LastRecordFinder(ProcessorContext<Long> context, KeyValueSpec<String, Long> spec, long timeoutMs) {
            this.context = context;
            this.timeoutMs = timeoutMs;
            store = context.getTask().getKeyValueStore(spec);
        }

        @Override
        public void process(String key, Long value) {
            Long previousDueMs = store.get(key + "/due");
            if (previousDueMs != null) {
                context.cancelTimer(previousDueMs);
            }
            long dueMs = context.getTask().getStreamTimeMs() + timeoutMs;
            context.scheduleTimer(dueMs);
            store.put(key + "/due", dueMs);
            store.put(key, value);
        }

        @Override
        public void onTimer(String key, long timeMs) {
            context.forward(Objects.requireNonNull(store.get(key)));
        }
    }
}
