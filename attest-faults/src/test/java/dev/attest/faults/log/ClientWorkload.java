package dev.attest.faults.log;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.attest.config.AttestConfig;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.TransactionWriter;
import dev.attest.log.kafka.KafkaLog;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/**
 * Calls every operation of a {@link Log} continuously through a {@link VirtualCluster}, and compares the results with
 * what a client of the real broker reads.
 */
final class ClientWorkload implements AutoCloseable {
    /** Enough for fetch sessions on each virtual broker. */
    private static final int PARTITION_COUNT = 30;

    /** Far above any sum of the client's timeouts, and far below {@code metadata.max.age.ms}. */
    private static final Duration RECOVERY_TIMEOUT = Duration.ofSeconds(60);

    private record Append(int partition, long offset, String value) {}

    private final KafkaFixture fixture;
    private final Log directLog;
    private final Log log;
    private final LogReader reader;
    private final UUID inputId;
    private final ExecutorService executor = Executors.newCachedThreadPool();
    private final Map<String, AtomicLong> successCounts = new TreeMap<>();
    private final Queue<Throwable> violations = new ConcurrentLinkedQueue<>();
    private final AtomicLong valueCount = new AtomicLong();

    private final Queue<Append> acknowledgedAppends = new ConcurrentLinkedQueue<>();
    private final Queue<Append> fetchedAppends = new ConcurrentLinkedQueue<>();
    private final List<Cursor> cursors = new CopyOnWriteArrayList<>();
    private final AtomicLongArray fetchedOffsets = new AtomicLongArray(PARTITION_COUNT);
    private final AtomicLongArray listedOffsets = new AtomicLongArray(PARTITION_COUNT);
    private final Queue<String> acknowledgedCommits = new ConcurrentLinkedQueue<>();

    /** Whether the faults so far permit a cursor to fail, or a topic to be described as absent. */
    volatile boolean expectsFatalErrors;

    private volatile boolean isStopped;
    private @Nullable UUID unfencedSession;

    ClientWorkload(LocalCluster real, VirtualCluster virtual) {
        fixture = new KafkaFixture(real.getBootstrapServers());
        real.createTopic(fixture.getInput(0).topic(), PARTITION_COUNT);
        real.createTopic(fixture.getOutput(0).topic(), 1);
        directLog = fixture.openLog();
        inputId = Objects.requireNonNull(describeInput(directLog)).id();
        fixture.settings.putAll(
                Map.of(
                        "bootstrap.servers", "127.0.0.1:" + virtual.bootstrapPort,
                        "security.protocol", "SASL_PLAINTEXT",
                        "sasl.mechanism", "PLAIN",
                        "sasl.jaas.config",
                                "org.apache.kafka.common.security.plain.PlainLoginModule required username=test password=test;"));
        log = KafkaLog.connect(AttestConfig.of(fixture.settings), fixture.topics.applicationId());
        reader = log.openReader(LogReader.Purpose.INPUT);
        IntStream.range(0, PARTITION_COUNT).forEach(partition -> cursors.add(openCursor(partition)));
        startLoop("append", this::appendRecord);
        startLoop("fetch", this::pollCursors);
        startLoop("offset lookup", this::listOffsets);
        startLoop("describe", this::checkDescription);
        startLoop("commit and fence", this::runSession);
    }

    /** Waits until each operation has started and succeeded, and has seen a new record in every partition. */
    void waitForProgress() {
        Map<String, Long> previousCounts = new HashMap<>();
        successCounts.forEach((name, count) -> previousCounts.put(name, count.get()));
        long[] offsets = new long[PARTITION_COUNT];
        Arrays.setAll(offsets, partition -> fixture.append(directLog, fixture.getInput(partition), "direct"));
        await().pollInterval(Duration.ofMillis(20))
                .atMost(RECOVERY_TIMEOUT)
                .failFast(() -> assertThat(violations).isEmpty())
                .untilAsserted(() -> {
                    for (int partition = 0; partition < PARTITION_COUNT; partition++) {
                        assertThat(fetchedOffsets.get(partition))
                                .as("fetched offset of partition %d", partition)
                                .isGreaterThan(offsets[partition]);
                        assertThat(listedOffsets.get(partition))
                                .as("listed offset of partition %d", partition)
                                .isGreaterThan(offsets[partition]);
                    }
                    successCounts.forEach((name, count) ->
                            assertThat(count.get()).as(name).isGreaterThan(previousCounts.get(name) + 1));
                    assertThat(listStalls()).isEmpty();
                });
    }

    void waitForStall(String expectedText) {
        await().atMost(RECOVERY_TIMEOUT)
                .failFast(() -> assertThat(violations).isEmpty())
                .untilAsserted(
                        () -> assertThat(listStalls()).as("stalls").anyMatch(stall -> stall.contains(expectedText)));
    }

    /** Stops the operations, and checks their results against the real broker's logs. */
    void verifyResults() throws InterruptedException {
        List<Append> expectedAppends = List.copyOf(acknowledgedAppends);
        waitForProgress();
        isStopped = true;
        executor.shutdown();
        assertThat(executor.awaitTermination(RECOVERY_TIMEOUT.toSeconds(), TimeUnit.SECONDS))
                .isTrue();
        assertThat(violations).isEmpty();
        Set<Append> fetched = Set.copyOf(fetchedAppends);
        assertThat(expectedAppends).as("acknowledged appends").allMatch(fetched::contains);
        assertThat(fetchedAppends.stream().map(Append::value).filter(value -> !value.equals("direct")))
                .as("appended values")
                .doesNotHaveDuplicates();
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            int index = partition;
            assertThat(fetchedAppends.stream()
                            .filter(append -> append.partition() == index)
                            .map(Append::offset)
                            .toList())
                    .as("fetched offsets")
                    .isEqualTo(LongStream.range(0, fetchedOffsets.get(partition))
                            .boxed()
                            .toList());
        }
        if (unfencedSession != null) {
            directLog.fence(unfencedSession).join();
        }
        List<String> outputs = fixture.readThroughBarrier(directLog, fixture.getOutput(0));
        assertThat(outputs)
                .as("committed values")
                .doesNotHaveDuplicates()
                .doesNotContain("fenced")
                .containsSubsequence(acknowledgedCommits)
                .isEqualTo(fixture.readThroughBarrier(directLog, fixture.getChangelog(2)));
    }

    @Override
    public void close() {
        isStopped = true;
        executor.shutdownNow();
        log.close();
        fixture.close();
    }

    private List<String> listStalls() {
        return cursors.stream()
                .map(Cursor::getStall)
                .filter(Objects::nonNull)
                .map(Object::toString)
                .toList();
    }

    private void startLoop(String name, Runnable operation) {
        AtomicLong successCount = new AtomicLong();
        successCounts.put(name, successCount);
        executor.execute(() -> {
            while (!isStopped) {
                try {
                    operation.run();
                    successCount.incrementAndGet();
                } catch (RuntimeException | AssertionError e) {
                    if (!(e instanceof CompletionException && e.getCause() instanceof LogException)) {
                        violations.add(e);
                        return;
                    }
                }
                Utils.sleep(10);
            }
        });
    }

    private void appendRecord() {
        long number = valueCount.incrementAndGet();
        int partition = (int) (number % PARTITION_COUNT);
        String value = Long.toString(number);
        long offset = log.append(fixture.getInput(partition), null, LogFixture.encode(value))
                .join();
        acknowledgedAppends.add(new Append(partition, offset, value));
    }

    private Cursor openCursor(int partition) {
        return reader.openCursor(
                fixture.getInput(partition), new InputPosition(fetchedOffsets.get(partition), -1), () -> {});
    }

    private void pollCursors() {
        for (int partition = 0; partition < PARTITION_COUNT; partition++) {
            Cursor cursor = cursors.get(partition);
            try {
                for (Cursor.Batch batch = cursor.poll(); batch != null; batch = cursor.poll()) {
                    for (var record : batch.records()) {
                        fetchedAppends.add(new Append(partition, record.offset(), new String(record.value(), UTF_8)));
                    }
                    fetchedOffsets.set(partition, batch.next().offset());
                }
            } catch (LogException e) {
                if (!expectsFatalErrors) {
                    throw e;
                }
                cursor.close();
                cursors.set(partition, openCursor(partition));
            }
        }
    }

    private void listOffsets() {
        CompletableFuture.allOf(IntStream.range(0, PARTITION_COUNT)
                        .mapToObj(partition -> log.getOffsets(fixture.getInput(partition))
                                .thenAccept(range -> listedOffsets.set(partition, range.end())))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
    }

    private LogDescription.@Nullable Topic describeInput(Log source) {
        String topic = fixture.getInput(0).topic();
        return source.describeTopics(List.of(topic)).join().topics().get(topic);
    }

    private void checkDescription() {
        LogDescription.Topic topic = describeInput(log);
        if (topic != null || !expectsFatalErrors) {
            assertThat(topic).isNotNull();
            assertThat(topic.id()).isEqualTo(inputId);
            assertThat(topic.getPartitionCount()).isEqualTo(PARTITION_COUNT);
        }
    }

    /** Like a worker, it fences a failed session before it starts the next one. */
    private void runSession() {
        if (unfencedSession != null) {
            log.fence(unfencedSession).join();
        }
        UUID session = UUID.randomUUID();
        unfencedSession = session;
        try (TransactionWriter writer = log.openWriter(session).join()) {
            for (int count = 0; count < 3; count++) {
                String value = Long.toString(valueCount.incrementAndGet());
                commit(writer, value).join();
                acknowledgedCommits.add(value);
            }
            log.fence(session).join();
            unfencedSession = null;
            assertThatThrownBy(commit(writer, "fenced")::join).hasCauseInstanceOf(LogException.class);
        }
    }

    private CompletableFuture<long[]> commit(TransactionWriter writer, String value) {
        return writer.commit(
                List.of(LogFixture.createRecord(fixture.getOutput(0), value)),
                List.of(LogFixture.createRecord(fixture.getChangelog(2), value)));
    }
}
