package dev.attest.payments;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Output;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Timers;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.api.WindowedSetSpec;
import dev.attest.execution.ApplicationProgram;
import dev.attest.log.Cursor;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.program.Execution;
import dev.attest.program.ExecutionContext;
import dev.attest.program.LogQueries;
import dev.attest.program.Program;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Request;
import dev.attest.store.CommitRecord;
import dev.attest.store.CommittedRecord;
import dev.attest.store.CopyRole;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.StateDirectory;
import dev.attest.store.StoreOptions;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import dev.attest.store.engine.StateDirectories;
import dev.attest.store.io.LocalFileSystem;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;

/**
 * Times each feature of the library on one task, with the real store and without Kafka. Checkpoints and merges run on the
 * same thread, so they are included. Arguments: a scratch directory, the record count, the key count, then feature names.
 */
public final class LibraryBenchmark {
    private static final int RECORDS_PER_COMMIT = Integer.getInteger("recordsPerCommit", 5_000);
    private static final long START_MS = 1_700_000_000_000L;
    private static final Serde<byte[]> BYTES = Serdes.ByteArray();
    private static final Topic<byte[], byte[]> INPUT = Topic.of("input", BYTES, BYTES);
    private static final Topic<byte[], byte[]> OUTPUT = Topic.of("output", BYTES, BYTES);

    private final long recordCount;
    private final int keyCount;
    private final SplittableRandom random = new SplittableRandom(1);
    private final Queue<Cursor.Batch> batches = new ArrayDeque<>();

    private LibraryBenchmark(long recordCount, int keyCount) {
        this.recordCount = recordCount;
        this.keyCount = keyCount;
    }

    public static void main(String[] arguments) throws IOException {
        for (String feature : List.of(arguments).subList(3, arguments.length)) {
            new LibraryBenchmark(Long.parseLong(arguments[1]), Integer.parseInt(arguments[2]))
                    .runFeature(feature, Files.createTempDirectory(Path.of(arguments[0]), feature));
        }
    }

    /** Each record is 1 ms after the previous one. Entries live for {@code keyCount} ms, so about as many are pending. */
    private Application createApplication(String feature) {
        var lifetime = Duration.ofMillis(keyCount);
        var table = KeyValueSpec.of("table", BYTES, Serdes.Long());
        var expiring = table.withTimeToLive(lifetime);
        var seen = WindowedSetSpec.of("seen", BYTES, BYTES, Duration.ofDays(7));
        var timers = TimerSpec.of("timers", BYTES);
        var tumbling = WindowSpec.tumbling("windows", BYTES, Serdes.Long(), lifetime, Duration.ZERO);
        var windows = feature.equals("hopping") ? tumbling.withAdvance(lifetime.dividedBy(4)) : tumbling;
        ApplicationBuilder builder = Application.builder().addOutput(OUTPUT);
        builder = switch (feature) {
            case "payments" -> null;
            case "forward" -> builder.addInput(INPUT, Processors.forward(OUTPUT));
            case "deduplicate" ->
                builder.addStore(seen)
                        .addInput(
                                INPUT,
                                Processors.deduplicate(seen, InputRecord::requireValue, Processors.forward(OUTPUT)));
            case "count" -> builder.addStore(table).addInput(INPUT, task -> countRecords(task, table));
            case "time-to-live" -> builder.addStore(expiring).addInput(INPUT, task -> countRecords(task, expiring));
            case "scan" ->
                builder.addStore(table).addInput(INPUT, task -> {
                    KeyValueStore<byte[], Long> store = task.getKeyValueStore(table);
                    return record -> store.put(
                            record.requireKey(),
                            store.scan(record.getKey(), null).limit(5).count());
                });
            case "timers" ->
                builder.addInput(INPUT, task -> {
                            Timers<byte[]> scheduled = task.getTimers(timers);
                            return record ->
                                    scheduled.schedule(record.requireKey(), record.getTimestampMs() + keyCount);
                        })
                        .addTimers(timers, task -> {
                            Output<byte[], byte[]> output = task.getOutput(OUTPUT);
                            return (key, timeMs) -> output.emit(key, null);
                        });
            case "tumbling", "hopping" ->
                builder.addInput(INPUT, task -> {
                            WindowStore<byte[], Long> store = task.getWindowStore(windows);
                            return record -> store.update(
                                    record.requireKey(), record.getTimestampMs(), () -> 0L, count -> count + 1);
                        })
                        .addWindows(windows, task -> {
                            Output<byte[], byte[]> output = task.getOutput(OUTPUT);
                            return (key, window, count) -> output.emit(key, null);
                        });
            case "dead-letter" ->
                builder.setDeadLetterTopic("output").addInput(INPUT, task -> record -> {
                    throw new IOException("bad record");
                });
            default -> throw new IllegalArgumentException("unknown feature " + feature);
        };
        return builder == null ? Payments.createApplication("input", "output", Duration.ofDays(7)) : builder.build();
    }

    private static Processor<byte[], byte[]> countRecords(TaskContext task, KeyValueSpec<byte[], Long> spec) {
        KeyValueStore<byte[], Long> store = task.getKeyValueStore(spec);
        return record ->
                store.put(record.requireKey(), Objects.requireNonNullElse(store.get(record.requireKey()), 0L) + 1);
    }

    private void runFeature(String feature, Path path) {
        Program program = new ApplicationProgram(createApplication(feature), "benchmark");
        try (StateDirectory directory = StateDirectories.open(
                        new LocalFileSystem(), path, StoreOptions.forMemoryBudget(1 << 30), Runnable::run, random);
                TaskStore store = directory.openTask(new TaskIdentity("cluster", new UUID(1, 1), 0))) {
            store.setRole(CopyRole.OWNER);
            WriteBuffer buffer = store.openWriteBuffer(program.getStores());
            Execution execution = startExecution(program, buffer);
            long processingNs = 0;
            long commitNs = 0;
            long outputCount = 0;
            // The first half warms the compiler up and fills the state.
            for (long offset = -recordCount; offset < recordCount; offset += RECORDS_PER_COMMIT) {
                batches.add(createBatch(offset + recordCount));
                long startNs = getCpuNs();
                while (execution.processInput()) {}
                long processedNs = getCpuNs();
                Execution.Staged staged = execution.drain();
                CommitRecord record = buffer.seal(new UUID(2, 2), 0, staged.progress());
                record.encodeParts(1 << 20);
                store.apply(new CommittedRecord(record, record.getHeader().sequence()));
                store.runMaintenance(System.nanoTime() / 1_000_000);
                if (offset >= 0) {
                    processingNs += processedNs - startNs;
                    commitNs += getCpuNs() - processedNs;
                    outputCount += staged.outputs().size();
                }
            }
            System.out.printf(
                    "%-13s processing %6d ns, commit and background %6d ns, %.2f outputs per record%n",
                    feature, processingNs / recordCount, commitNs / recordCount, (double) outputCount / recordCount);
            store.wipe();
        }
    }

    /** Excludes garbage collection, and time lost to other processes. */
    private static long getCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }

    private Cursor.Batch createBatch(long firstOffset) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (long offset = firstOffset; offset < firstOffset + RECORDS_PER_COMMIT; offset++) {
            byte[] key = ("merchant-" + random.nextInt(keyCount)).getBytes(UTF_8);
            byte[] value = ("{\"payment_id\":\"" + new UUID(random.nextLong(), random.nextLong())
                            + "\",\"amount_minor\":" + random.nextInt(100_000) + ",\"currency\":\"EUR\"}")
                    .getBytes(UTF_8);
            records.add(new ConsumerRecord<>(
                    "input",
                    0,
                    offset,
                    START_MS + offset,
                    TimestampType.CREATE_TIME,
                    key.length,
                    value.length,
                    key,
                    value,
                    new RecordHeaders(),
                    Optional.of(0)));
        }
        return new Cursor.Batch(records, new InputPosition(firstOffset + RECORDS_PER_COMMIT, 0));
    }

    private Execution startExecution(Program program, WriteBuffer buffer) {
        SortedMap<String, LogDescription.Topic> topics = new TreeMap<>();
        program.getTopics()
                .listAll()
                .forEach(name -> topics.put(name, new LogDescription.Topic(new UUID(1, 1), List.of(0), 1 << 20)));
        LogReader reader = new LogReader() {
            @Override
            public Cursor openCursor(TopicPartition partition, InputPosition start, Runnable wakeup) {
                return new QueueCursor(partition.topic().equals("input") ? batches : new ArrayDeque<>());
            }

            @Override
            public void close() {}
        };
        return program.startExecution(new ExecutionContext(
                0,
                buffer,
                InputProgress.INITIAL,
                reader,
                new LogDescription("cluster", topics),
                Clock.SYSTEM,
                () -> {},
                (LogQueries) Proxy.newProxyInstance(
                        LogQueries.class.getClassLoader(),
                        new Class<?>[] {LogQueries.class},
                        (proxy, method, arguments) -> switch (method.getName()) {
                            case "getBrokerTimeLowerBoundMs" -> System.currentTimeMillis();
                            case "getPinnedPartitionCount" -> 1;
                            case "probePartitionCounts" ->
                                new Request<>(
                                        "probe",
                                        new BlockingScheduling(),
                                        () -> CompletableFuture.completedFuture(true));
                            default -> InvocationHandler.invokeDefault(proxy, method, arguments);
                        })));
    }

    private record QueueCursor(Queue<Batch> queue) implements Cursor {
        @Override
        public Batch poll() {
            return queue.poll();
        }

        @Override
        public long getEndOffset() {
            return 0;
        }

        @Override
        public void close() {}
    }
}
