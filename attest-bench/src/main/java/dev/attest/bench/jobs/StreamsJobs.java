package dev.attest.bench.jobs;

import dev.attest.bench.peer.PeerArguments;
import dev.attest.bench.peer.streams.JobsRocksDbTuning;
import dev.attest.bench.peer.streams.StreamsPayments;
import java.time.Duration;
import java.util.Map;
import java.util.Properties;
import java.util.function.Consumer;
import java.util.function.Function;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.kstream.Consumed;
import org.apache.kafka.streams.kstream.KStream;
import org.apache.kafka.streams.kstream.Materialized;
import org.apache.kafka.streams.kstream.Produced;
import org.apache.kafka.streams.kstream.Repartitioned;
import org.apache.kafka.streams.processor.PunctuationType;
import org.apache.kafka.streams.processor.api.Processor;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.ProcessorSupplier;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.state.KeyValueBytesStoreSupplier;
import org.apache.kafka.streams.state.KeyValueStore;
import org.apache.kafka.streams.state.StoreBuilder;
import org.apache.kafka.streams.state.Stores;
import org.apache.kafka.streams.state.WindowStore;

/**
 * Runs a {@link JobKind} on Kafka Streams with exactly-once processing. Each argument is {@code name=value}: a property of
 * Kafka Streams or of the {@link JobSpec}, or a flag that selects the stores: {@code job.in.memory}, {@code job.cache} or
 * {@code job.window.store}.
 */
public final class StreamsJobs {
    private static final Serde<String> TEXT = Serdes.String();

    /** Up to this, the sums fit the record cache, where a key-value store is the faster one. */
    private static final long MAX_CACHED_WINDOW_MS = 100_000;

    private final StreamsBuilder builder = new StreamsBuilder();
    private final JobSpec spec;
    private final boolean isInMemory;
    private final boolean isCached;
    private final boolean hasWindowStore;

    private StreamsJobs(Map<String, String> arguments) {
        spec = JobSpec.extractFrom(arguments);
        isInMemory = removeFlag(arguments, "job.in.memory", false);
        hasWindowStore = removeFlag(arguments, "job.window.store", spec.windowMs() > MAX_CACHED_WINDOW_MS);
        isCached = removeFlag(arguments, "job.cache", spec.kind() != JobKind.SCANS);
    }

    private static boolean removeFlag(Map<String, String> arguments, String name, boolean defaultValue) {
        String text = arguments.remove(name);
        return text == null ? defaultValue : Boolean.parseBoolean(text);
    }

    public static void main(String[] arguments) {
        Map<String, String> overrides = PeerArguments.parse(arguments);
        StreamsJobs jobs = new StreamsJobs(overrides);
        Properties properties = createProperties();
        properties.putAll(overrides);
        jobs.addJob().to(jobs.spec.getResultTopic(), Produced.with(TEXT, TEXT));
        new KafkaStreams(jobs.builder.build(properties), properties).start();
    }

    /** Returns the tuning of all library jobs. */
    public static Properties createProperties() {
        Properties properties = StreamsPayments.createTunedProperties();
        properties.setProperty("enable.transactional.statestores", "false");
        properties.setProperty("topology.optimization", "all");
        properties.setProperty("transaction.timeout.ms", "60000");
        properties.setProperty("rocksdb.config.setter", JobsRocksDbTuning.class.getName());
        return properties;
    }

    private KStream<String, String> addJob() {
        KStream<String, String> events = builder.stream(spec.getEventTopic(), Consumed.with(TEXT, TEXT));
        return switch (spec.kind()) {
            case SCANS -> events.process(supplyProcessor(this::createVelocityRule), addWindowStore("recent"));
            case TIMERS ->
                events.process(supplyProcessor(this::createTimeouts), addStore("deadlines"), addStore("timeouts"));
            case WINDOWS, HOPPING ->
                hasWindowStore
                        ? events.process(supplyProcessor(this::createWindowedSums), addWindowStore("sums"))
                        : events.process(supplyProcessor(this::createKeyValueSums), addStore("sums"));
            case JOINS -> addJoin(events);
            case REPARTITION ->
                events.selectKey((card, value) -> JobKind.getSecondField(value))
                        .repartition(Repartitioned.with(TEXT, TEXT))
                        .process(supplyProcessor(StreamsJobs::createMerchantCounts), addStore("counts"));
        };
    }

    private Consumer<Record<String, String>> createVelocityRule(ProcessorContext<String, String> context) {
        WindowStore<String, Long> recent = context.getStateStore("recent");
        return record -> {
            recent.put(record.key(), Long.valueOf(JobKind.getFirstField(record.value())), record.timestamp());
            int count = 0;
            try (var entries =
                    recent.fetch(record.key(), record.timestamp() - spec.windowMs() + 1, record.timestamp())) {
                for (; count < JobKind.MAX_SCANNED_COUNT && entries.hasNext(); entries.next()) {
                    count++;
                }
            }
            context.forward(record.withValue(Integer.toString(count)));
        };
    }

    /** A timer is a key {@code deadline/card}. The scan of a punctuation starts after the tombstones of the last one. */
    private Consumer<Record<String, String>> createTimeouts(ProcessorContext<String, String> context) {
        KeyValueStore<String, Long> deadlines = context.getStateStore("deadlines");
        KeyValueStore<String, Long> timers = context.getStateStore("timeouts");
        scheduleRanges(context, JobKind.TIMER_RESOLUTION_MS, (fromMs, toMs) -> {
            try (var due = timers.range(Long.toString(fromMs), Long.toString(toMs + 1))) {
                due.forEachRemaining(timer -> {
                    String card = timer.key.substring(timer.key.indexOf('/') + 1);
                    // Unlike delete(), this does not read the old value.
                    timers.put(timer.key, null);
                    deadlines.put(card, null);
                    context.forward(new Record<>(card, "timeout " + timer.value, timer.value));
                });
            }
        });
        return record -> {
            Long pendingMs = deadlines.get(record.key());
            boolean isMatched = pendingMs != null && pendingMs > record.timestamp();
            if (pendingMs != null) {
                timers.put(pendingMs + "/" + record.key(), null);
                context.forward(record.withValue((isMatched ? "matched " : "timeout ") + pendingMs));
            }
            long deadlineMs = JobKind.computeDeadlineMs(record.timestamp(), spec.windowMs());
            deadlines.put(record.key(), isMatched ? null : deadlineMs);
            if (!isMatched) {
                timers.put(deadlineMs + "/" + record.key(), deadlineMs);
            }
        };
    }

    /** Keeps the record cache, unlike the DSL's final results, and needs no second store, unlike its suppression. */
    private Consumer<Record<String, String>> createWindowedSums(ProcessorContext<String, String> context) {
        WindowStore<String, Long> sums = context.getStateStore("sums");
        long sizeMs = spec.windowMs();
        long advanceMs = spec.kind().getAdvanceMs(sizeMs);
        scheduleRanges(context, advanceMs, (fromMs, toMs) -> {
            try (var closed = sums.fetchAll(
                    Math.max(0, fromMs - sizeMs + advanceMs - 1) / advanceMs * advanceMs, toMs - sizeMs)) {
                closed.forEachRemaining(sum -> context.forward(
                        new Record<>(sum.key.key(), sum.key.window().start() + "," + sum.value, toMs)));
            }
        });
        return record -> {
            long amount = Long.parseLong(JobKind.getFirstField(record.value()));
            long timeMs = record.timestamp();
            for (long startMs = timeMs - timeMs % advanceMs; startMs > timeMs - sizeMs; startMs -= advanceMs) {
                Long sum = sums.fetch(record.key(), startMs);
                sums.put(record.key(), sum == null ? amount : sum + amount, startMs);
            }
        };
    }

    /** A sum has the key {@code end/card}. This store's cache is faster than a window store's, but closing costs a tombstone. */
    private Consumer<Record<String, String>> createKeyValueSums(ProcessorContext<String, String> context) {
        KeyValueStore<String, Long> sums = context.getStateStore("sums");
        long sizeMs = spec.windowMs();
        long advanceMs = spec.kind().getAdvanceMs(sizeMs);
        scheduleRanges(context, advanceMs, (fromMs, toMs) -> {
            try (var closed = sums.range(Long.toString(fromMs), Long.toString(toMs + 1))) {
                closed.forEachRemaining(sum -> {
                    int separator = sum.key.indexOf('/');
                    long startMs = Long.parseLong(sum.key, 0, separator, 10) - sizeMs;
                    sums.put(sum.key, null);
                    context.forward(new Record<>(sum.key.substring(separator + 1), startMs + "," + sum.value, toMs));
                });
            }
        });
        return record -> {
            long amount = Long.parseLong(JobKind.getFirstField(record.value()));
            long timeMs = record.timestamp();
            for (long endMs = timeMs - timeMs % advanceMs + sizeMs; endMs > timeMs; endMs -= advanceMs) {
                String key = endMs + "/" + record.key();
                Long sum = sums.get(key);
                sums.put(key, sum == null ? amount : sum + amount);
            }
        };
    }

    private KStream<String, String> addJoin(KStream<String, String> events) {
        var store = Materialized.<String, String>as(
                isInMemory
                        ? Stores.inMemoryKeyValueStore("cards")
                        : Stores.persistentTimestampedKeyValueStore("cards"));
        return events.join(
                builder.table(
                        spec.getTableTopic(),
                        Consumed.with(TEXT, TEXT),
                        isCached ? store : store.withCachingDisabled()),
                (event, card) -> event + "," + JobKind.getFirstField(card));
    }

    private static Consumer<Record<String, String>> createMerchantCounts(ProcessorContext<String, String> context) {
        KeyValueStore<String, Long> counts = context.getStateStore("counts");
        return record -> {
            Long previous = counts.get(record.key());
            long count = previous == null ? 1 : previous + 1;
            counts.put(record.key(), count);
            context.forward(record.withValue(Long.toString(count)));
        };
    }

    private String addStore(String name) {
        KeyValueBytesStoreSupplier supplier =
                isInMemory ? Stores.inMemoryKeyValueStore(name) : Stores.persistentKeyValueStore(name);
        return addStore(Stores.keyValueStoreBuilder(supplier, TEXT, Serdes.Long()));
    }

    private String addStore(StoreBuilder<?> store) {
        builder.addStateStore(isCached ? store.withCachingEnabled() : store);
        return store.name();
    }

    private String addWindowStore(String name) {
        Duration size = spec.getWindow();
        // A sum must outlast its window until the partition's next event.
        Duration retention = spec.kind() == JobKind.SCANS ? size : size.multipliedBy(2);
        // A fetch from the in-memory store visits every timestamp of its range, whatever the key.
        var supplier = isInMemory && spec.kind() != JobKind.SCANS
                ? Stores.inMemoryWindowStore(name, retention, size, false)
                : Stores.persistentWindowStore(name, retention, size, false);
        return addStore(Stores.windowStoreBuilder(supplier, TEXT, Serdes.Long()));
    }

    private interface RangeHandler {
        void handleRange(long fromMs, long toMs);
    }

    /** Passes the stream time since the last call, both ends included, whenever it reaches a multiple of the interval. */
    private static void scheduleRanges(ProcessorContext<?, ?> context, long intervalMs, RangeHandler handler) {
        long[] nextMs = {0};
        context.schedule(Duration.ofMillis(intervalMs), PunctuationType.STREAM_TIME, timeMs -> {
            handler.handleRange(nextMs[0], timeMs);
            nextMs[0] = timeMs + 1;
        });
    }

    private static ProcessorSupplier<String, String, String, String> supplyProcessor(
            Function<ProcessorContext<String, String>, Consumer<Record<String, String>>> factory) {
        return () -> new Processor<>() {
            private Consumer<Record<String, String>> handler = record -> {};

            @Override
            public void init(ProcessorContext<String, String> context) {
                handler = factory.apply(context);
            }

            @Override
            public void process(Record<String, String> record) {
                handler.accept(record);
            }
        };
    }
}
