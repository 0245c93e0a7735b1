package dev.attest.faults.chaos;

import static dev.attest.faults.chaos.Waits.waitUntil;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.Attest;
import dev.attest.RunningWorker;
import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import dev.attest.config.AttestConfig;
import dev.attest.faults.KnownBug;
import dev.attest.faults.Large;
import dev.attest.faults.process.CommandResult;
import dev.attest.faults.process.Transactions;
import dev.attest.harness.cluster.BrokerOptions;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.metrics.WorkerMetrics;
import dev.attest.payments.Payments;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.IsolationLevel;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator resolves failed records with {@code attest recover}, while the worker keeps running. */
@Large
class FailedRecordIT {
    @TempDir
    static Path directory;

    @AutoClose
    static LocalCluster cluster;

    private final SimpleMeterRegistry registry = new SimpleMeterRegistry();
    private final Set<String> failingValues = ConcurrentHashMap.newKeySet();
    private final Map<String, Long> firstAttemptNanos = new ConcurrentHashMap<>();
    private final CountDownLatch hangEnd = new CountDownLatch(1);
    private final AtomicInteger hangCount = new AtomicInteger();
    private long progressTimeoutMs = 10_000;
    private String applicationId;

    @BeforeAll
    static void startBroker() {
        cluster = LocalCluster.start(directory, 1, BrokerOptions.createForTests());
    }

    @Test
    void operatorRetriesSkipsAndDeadLettersExactlyTheFailedRecord() {
        createTopics("manual");
        failingValues.addAll(List.of("retried", "skipped", "copied", "timer of last"));
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first", "retried", "skipped", "copied", "last");
            waitUntil(() -> assertThat(runAttest(0, "status")).contains("HALTED", "FAILED_RECORD", "offset 1:"));
            assertThat(runAttest(0, "status", "--json")).contains("\"input_lag\":4,");
            waitUntil(() -> assertThat(registry.get("attest.task.input.lag")
                            .tag("task", "0")
                            .gauge()
                            .value())
                    .isEqualTo(4));
            assertThat(runAttest(1, "recover")).contains("offset 1:", "skip --partition");
            sendValues(1, "other task");
            waitUntil(() -> assertThat(readValues("output")).containsExactlyInAnyOrder("first", "other task"));
            assertThat(runAttest(2, "recover", "skip", "--partition=1")).contains("no failed record");
            assertThat(runAttest(2, "recover", "skip", "--partition=0", "--topic=manual-input", "--offset=4"))
                    .contains("is blocked by");
            assertThat(runAttest(0, "recover", "skip", "--partition=0", "--dry-run"))
                    .contains("Would skip");

            double failureCount =
                    registry.get("attest.record.failures").counter().count();
            assertThat(runAttest(1, "recover", "retry")).contains("Still blocked");
            assertThat(registry.get("attest.record.failures").counter().count()).isGreaterThan(failureCount);
            failingValues.remove("retried");
            waitForFailure("offset 2:");
            runAttest(0, "recover", "skip", "--partition=0");
            waitForFailure("offset 3:");
            runAttest(0, "recover", "dead-letter", "--partition=0", "--dead-letter-topic=manual-letters");
            waitForFailure("#timers");
            runAttest(0, "recover", "skip", "--partition=0");
            sendValues(0, "after");

            waitUntil(() -> assertThat(readValues("output"))
                    .containsExactlyInAnyOrder("first", "other task", "retried", "last", "after"));
            assertThat(readValues("letters")).containsExactly("copied");
            assertThat(countRemovals("SKIPPED")).isEqualTo(3);
        }
    }

    @Test
    void operatorRemovesFailedRecordsOfABufferedStage() {
        createTopics("staged");
        failingValues.addAll(List.of("skipped", "copied"));
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        Topic<String, String> output = Topic.of("staged-output", Serdes.String(), Serdes.String());
        AtomicInteger partition = new AtomicInteger();
        sendValues(0, "first", "skipped", "copied", "last");
        try (RunningWorker unused = startWorker(Application.builder()
                .addOutput(output)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(
                        Topic.of("staged-input", Serdes.String(), Serdes.String()),
                        InputMode.UNTIMED,
                        Processors.forward(stage))
                .addRepartition(stage, task -> record -> {
                    partition.set(task.getPartition());
                    failIfListed(record.requireValue());
                    task.getOutput(output).emit(record.getKey(), record.getValue());
                })
                .build())) {
            waitForFailure("cannot handle skipped");
            runAttest(0, "recover", "skip", "--partition=" + partition);
            waitForFailure("cannot handle copied");
            runAttest(0, "recover", "dead-letter", "--partition=" + partition, "--dead-letter-topic=staged-letters");

            waitUntil(() -> assertThat(readValues("output")).containsExactly("first", "last"));
            assertThat(readValues("letters")).containsExactly("copied");
        }
    }

    @Test
    void operatorCopiesOnlyASkippedRecordAndOnlyOnce() {
        createTopics("copy");
        String letters = "--dead-letter-topic=copy-letters";
        failingValues.addAll(List.of("copied", "next", "recovering"));
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first", "copied", "next");
            sendValues(1, "recovering");
            waitForFailure("offset 1:");
            assertThat(runAttest(2, "recover", "dead-letter", "--partition=0", "--dead-letter-topic=copy-output"))
                    .contains("reads or writes");
        }
        assertThat(runAttest(2, "recover", "dead-letter", "--partition=0", "--topic=copy-input", "--offset=0", letters))
                .contains("already processed");
        assertThat(runAttest(1, "recover", "dead-letter", "--partition=0", "--topic=copy-input", "--offset=1", letters))
                .contains("Not copied yet");
        assertThat(readValues("letters")).isEmpty();
        runAttest(1, "recover", "dead-letter", "--partition=1", "--topic=copy-input", "--offset=0", letters);
        // As if that command was interrupted before its skip.
        appendControlRecord("decision/1", null);
        failingValues.remove("recovering");

        try (RunningWorker unused = startWorker(createBuilder().build())) {
            waitForFailure("offset 2:");
            assertThat(runAttest(1, "recover")).contains("Not copied yet");
            assertThat(runAttest(1, "recover", "dead-letter", "--partition=0,1", letters))
                    .contains("Copied topic copy-input, partition 0", "partition 1, offset 0 was processed");
            // As if that command was interrupted after its copy.
            appendControlRecord(
                    "dead-letter/0",
                    new Transactions(cluster, applicationId)
                            .readTopic("copy-control", IsolationLevel.READ_COMMITTED).stream()
                                    .filter(record -> new String(record.key(), UTF_8).equals("dead-letter/0"))
                                    .findFirst()
                                    .orElseThrow()
                                    .value());
            runAttest(0, "recover", "dead-letter", "--partition=0", letters);
            assertThat(readValues("letters")).containsExactly("copied");
            assertThat(readValues("output")).containsExactlyInAnyOrder("first", "recovering");
            waitForFailure("offset 2:");
        }
    }

    private void appendControlRecord(String key, byte[] value) {
        Map<String, Object> settings = Map.of("bootstrap.servers", cluster.getBootstrapServers());
        try (var producer = new KafkaProducer<>(settings, new StringSerializer(), new ByteArraySerializer())) {
            var unused = producer.send(new ProducerRecord<>(applicationId + "-control", key, value));
        }
    }

    @Test
    void onlyAnOperatorDeadLettersABriefOrRetriableFailure() {
        createTopics("automatic");
        failingValues.add("retriable");
        try (RunningWorker unused = startWorker(
                createBuilder().setDeadLetterTopic("automatic-letters").build())) {
            sendValues(0, IntStream.range(0, 1_000).mapToObj(index -> "brief").toArray(String[]::new));
            sendValues(0, "retriable", "last");
            waitUntil(() -> assertThat(runAttest(0, "status")).contains("HALTED", "offset 1000:"));
            assertThat(readValues("letters")).isEmpty();

            runAttest(0, "recover", "dead-letter", "--partition=0");

            waitUntil(() -> assertThat(readValues("output")).hasSize(1_001).endsWith("last"));
            waitUntil(() -> assertThat(readValues("letters")).containsExactly("retriable"));
            assertThat(countRemovals("DEAD_LETTERED")).isOne();
        }
    }

    @Test
    void outputThatTheBrokerBeginsToRefuseHaltsOnlyItsTaskUntilTheLimitIsRaised() {
        createTopics("lowered");
        String largeValue =
                Stream.generate(() -> UUID.randomUUID().toString()).limit(5_000).collect(Collectors.joining());
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first");
            waitUntil(() -> assertThat(readValues("output")).hasSize(1));
            setOutputLimit(50_000);
            sendValues(0, largeValue);
            sendValues(1, "other task");

            waitForFailure("offset 1:");
            waitUntil(() -> assertThat(readValues("output")).containsExactly("first", "other task"));

            setOutputLimit(1_000_000);
            waitUntil(() -> assertThat(readValues("output")).hasSize(3));
        }
    }

    @Test
    void statusNamesTheRecordOnWhichAProcessorHangs() {
        createTopics("hanging");
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first", "hang");

            waitUntil(() -> assertThat(runAttest(0, "status"))
                    .contains("PROCESSOR_HANGING", "topic hanging-input, partition 0, offset 1 has not returned"));
            hangEnd.countDown();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"hang", "spin", "loop", "timer"})
    void callThatNeverReturnsBlocksOnlyItsTaskAndNoLaterOwner(String value) {
        createTopics("endless-" + value);
        progressTimeoutMs = 3_000;
        try {
            try (RunningWorker unused = startWorker(createBuilder().build())) {
                sendValues(0, "first", value, "last");
                waitUntil(() -> assertThat(hangCount).hasValue(value.equals("loop") ? 2 : 1));
                waitForFailure("an earlier call timed out");
                sendValues(1, "other task");
                waitUntil(() -> assertThat(readValues("output")).contains("first", "other task"));
            }
            hangCount.set(0);
            try (RunningWorker unused = startWorker(createBuilder().build())) {
                sendValues(1, "next owner");
                waitUntil(() -> assertThat(readValues("output")).contains("next owner"));
                waitForFailure("an earlier call timed out");
                runAttest(0, "recover", "skip", "--partition=0");
                waitUntil(() -> assertThat(readValues("output"))
                        .filteredOn(result -> !result.equals("timer"))
                        .containsExactlyInAnyOrder("first", "other task", "next owner", "last"));
                assertThat(hangCount).hasValue(0);
            }
        } finally {
            hangEnd.countDown();
        }
    }

    @Test
    @KnownBug("results after the hang has ended")
    void recordOfAHangThatOutlastsItsWorkerIsRetried() {
        createTopics("outlasting");
        progressTimeoutMs = 2_000;
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first", "hang", "last");
            waitForFailure("an earlier call timed out");
        } finally {
            hangEnd.countDown();
        }

        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(1, "next owner");
            waitUntil(() -> assertThat(readValues("output")).contains("next owner"));
            await().atMost(Duration.ofSeconds(10))
                    .untilAsserted(() -> assertThat(readValues("output"))
                            .as("results after the hang has ended")
                            .contains("hang", "last"));
        }
    }

    @Test
    void resultAboveTheSegmentSizeFailsOnlyItsRecord() {
        createTopics("segment");
        setOutputLimit(4 << 20);
        setTopicConfig("output", "segment.bytes", 1 << 20);
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, " ".repeat(2 << 20));
            sendValues(1, "other task");

            waitForFailure("RecordTooLargeException");
            waitUntil(() -> assertThat(readValues("output")).containsExactly("other task"));
        }
    }

    @Test
    void seriesOfShortCallsIsNotAbandoned() {
        createTopics("short");
        progressTimeoutMs = 2_000;
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        sendValues(0, Collections.nCopies(12, "slow").toArray(String[]::new));
        try (RunningWorker unused = startWorker(createDeserializingJob(value -> {
            threads.add(Thread.currentThread());
            new CompletableFuture<>()
                    .completeOnTimeout(value, 500, TimeUnit.MILLISECONDS)
                    .join();
        }))) {
            waitUntil(() -> assertThat(readValues("output")).hasSize(12));
            assertThat(threads).noneMatch(thread -> thread.getName().endsWith("abandoned"));
        }
    }

    @Test
    void skipCommitsBeforeTheNextCallHangs() {
        createTopics("twice");
        progressTimeoutMs = 2_000;
        CompletableFuture<Void> end = new CompletableFuture<>();
        sendValues(0, "hang", "hang", "last");
        try (RunningWorker unused = startWorker(createDeserializingJob(value -> {
            if (value.equals("hang")) {
                end.join();
            }
        }))) {
            for (int offset = 0; offset < 2; offset++) {
                waitForFailure("offset " + offset + ":.*an earlier call timed out");
                runAttest(0, "recover", "skip", "--partition=0");
            }
            waitUntil(() -> assertThat(readValues("output")).containsExactly("last"));
        } finally {
            end.complete(null);
        }
    }

    @Test
    void factoryThatHangsIsHeldUntilItReturns() {
        createTopics("factory");
        progressTimeoutMs = 2_000;
        CompletableFuture<Void> end = new CompletableFuture<>();
        Topic<String, String> output = Topic.of("factory-output", Serdes.String(), Serdes.String());
        sendValues(0, "first");
        try (RunningWorker unused = startWorker(Application.builder()
                .addOutput(output)
                .addInput(Topic.of("factory-input", Serdes.String(), Serdes.String()), task -> {
                    if (task.getPartition() == 0) {
                        end.join();
                    }
                    return Processors.forward(output).apply(task);
                })
                .build())) {
            waitForFailure("factory-or.*an earlier call timed out");
            sendValues(1, "other task");
            waitUntil(() -> assertThat(readValues("output")).containsExactly("other task"));
            end.complete(null);
            waitUntil(() -> assertThat(readValues("output")).containsExactly("other task", "first"));
        } finally {
            end.complete(null);
        }
    }

    @Test
    void abandonedCallThatReturnsHasNoEffectAndIsRetried() {
        createTopics("late");
        progressTimeoutMs = 3_000;
        try (RunningWorker unused = startWorker(createBuilder().build())) {
            sendValues(0, "first", "hang", "last");
            waitForFailure("an earlier call timed out");
            hangEnd.countDown();
            waitUntil(() -> assertThat(readValues("output")).containsExactly("first", "hang", "last"));
        }
    }

    @Test
    void skippedAndUndecodablePaymentsAreRejected() {
        createTopics("payments");
        Application payments = Payments.createApplication("payments-input", "payments-output", Duration.ofDays(7));
        String format = "{\"payment_id\":\"%s\",\"amount_minor\":1,\"currency\":\"EUR\"}";
        try (RunningWorker unused = startWorker(payments)) {
            sendValues(0, format.formatted("a"), " ".repeat(20 << 20));
            waitUntil(() -> assertThat(readValues("output")).hasSize(2));
            assertThat(countRemovals("REJECTED")).isOne();
        }
        sendValues(0, format.formatted("b"), format.formatted("c"));
        runAttest(0, "recover", "skip", "--partition=0", "--topic=payments-input", "--offset=2");

        try (RunningWorker unused = startWorker(payments)) {
            waitUntil(() -> assertThat(readValues("output"))
                    .satisfiesExactly(
                            result -> assertThat(result).contains("accepted"),
                            result -> assertThat(result).contains("rejected", "\"offset\":1}"),
                            result ->
                                    assertThat(result).contains("rejected", "skipped by an operator", "\"offset\":2}"),
                            result -> assertThat(result).contains("accepted", "\"payment_count\":2")));
        }
    }

    @Test
    void paymentWith30MillionHeadersGetsOneRejectedResult() {
        createTopics("headers");
        try (var producer = createProducer()) {
            var unused = producer.send(new ProducerRecord<>(
                    "headers-input", 0, "key", "{}", Collections.<Header>nCopies(30_000_000, new RecordHeader("", (byte
                                    [])
                            null))));
        }
        sendValues(0, " ".repeat(20 << 20), "{\"payment_id\":\"a\",\"amount_minor\":1,\"currency\":\"EUR\"}");
        try (RunningWorker unused =
                startWorker(Payments.createApplication("headers-input", "headers-output", Duration.ofDays(7)))) {
            waitUntil(() -> assertThat(readValues("output"))
                    .satisfiesExactly(
                            result -> assertThat(result).contains("rejected", "60000014 bytes"),
                            result -> assertThat(result).contains("rejected", "bytes"),
                            result -> assertThat(result).contains("accepted")));
        }
        sendValues(0, " ".repeat(20 << 20), "null");
        runAttest(0, "recover", "skip", "--partition=0", "--topic=headers-input", "--offset=3");
        try (RunningWorker unused =
                startWorker(Payments.createApplication("headers-input", "headers-output", Duration.ofDays(7)))) {
            waitUntil(() -> assertThat(readValues("output")).hasSize(5));
            assertThat(readValues("output").get(3)).contains("rejected", "skipped by an operator");
            assertThat(readValues("output").get(4)).contains("\"offset\":4}");
        }
    }

    @Test
    void inputTimestampThatTheOutputRefusesFailsOnlyItsRecord() {
        createTopics("future");
        String key = "message.timestamp.after.max.ms";
        setTopicConfig("input", key, Long.MAX_VALUE);
        try (var producer = createProducer()) {
            var unused = producer.send(
                    new ProducerRecord<>("future-input", 0, System.currentTimeMillis() + 86_400_000, "key", "{}"));
        }
        Stream.of("input", "output").forEach(suffix -> setTopicConfig(suffix, key, 3_600_000));
        sendValues(1, "{}");
        try (RunningWorker unused =
                startWorker(Payments.createApplication("future-input", "future-output", Duration.ofDays(7)))) {
            waitForFailure("offset 0:");
            waitUntil(() -> assertThat(readValues("output")).hasSize(1));
            runAttest(0, "recover", "skip", "--partition=0");
            waitUntil(() -> assertThat(readValues("output"))
                    .hasSize(2)
                    .anyMatch(result -> result.contains("skipped by an operator")));
        }
    }

    /** Forwards each value, and sets a timer that is due at once. */
    private ApplicationBuilder createBuilder() {
        Topic<String, String> input = Topic.of(applicationId + "-input", Serdes.String(), Serdes.String());
        Topic<String, String> output = Topic.of(applicationId + "-output", Serdes.String(), Serdes.String());
        TimerSpec<String> timers = TimerSpec.of("reminders", Serdes.String());
        return Application.builder()
                .addOutput(output)
                .addTimers(timers, task -> (value, timeMs) -> {
                    failIfListed("timer of " + value);
                    if (value.equals("time")) {
                        hangCount.incrementAndGet();
                        hangEnd.await();
                    }
                })
                .addInput(input, task -> record -> {
                    String value = record.requireValue();
                    task.getOutput(output).emit(record.getKey(), value);
                    task.getTimers(timers).schedule(value.substring(0, 4), 0);
                    failIfListed(value);
                    long firstNanos = firstAttemptNanos.computeIfAbsent(value, unused -> System.nanoTime());
                    if (value.equals("brief") && System.nanoTime() - firstNanos < TimeUnit.SECONDS.toNanos(1)) {
                        throw new IllegalStateException("the service restarts");
                    }
                    if (Set.of("hang", "spin", "loop").contains(value)) {
                        hangCount.incrementAndGet();
                    }
                    while (value.equals("spin") && hangEnd.getCount() > 0) {
                        Thread.onSpinWait();
                    }
                    while (value.equals("loop") && hangEnd.getCount() > 0) {
                        task.getTimers(timers).schedule(value, 0);
                    }
                    if (value.equals("hang")) {
                        hangEnd.await();
                    }
                });
    }

    private Application createDeserializingJob(Consumer<String> onDeserialize) {
        var values = Serdes.serdeFrom(new StringSerializer(), (topic, bytes) -> {
            String value = new String(bytes, UTF_8);
            onDeserialize.accept(value);
            return value;
        });
        Topic<String, String> output = Topic.of(applicationId + "-output", Serdes.String(), Serdes.String());
        return Application.builder()
                .addOutput(output)
                .addInput(Topic.of(applicationId + "-input", Serdes.String(), values), Processors.forward(output))
                .build();
    }

    private void failIfListed(String value) {
        if (failingValues.contains(value)) {
            throw new TransientException("cannot handle " + value);
        }
    }

    private void createTopics(String id) {
        applicationId = id;
        Stream.of("input", "output", "letters").forEach(suffix -> cluster.createTopic(id + "-" + suffix, 2));
    }

    private void setOutputLimit(int limitBytes) {
        setTopicConfig("output", "max.message.bytes", limitBytes);
    }

    private void setTopicConfig(String suffix, String key, long value) {
        ConfigResource topic = new ConfigResource(ConfigResource.Type.TOPIC, applicationId + "-" + suffix);
        ConfigEntry limit = new ConfigEntry(key, Long.toString(value));
        ClusterAdmin.getResult(cluster.getAdmin()
                .incrementalAlterConfigs(Map.of(topic, List.of(new AlterConfigOp(limit, AlterConfigOp.OpType.SET))))
                .all());
        waitUntil(() -> assertThat(ClusterAdmin.getResult(cluster.getAdmin()
                                .describeConfigs(List.of(topic))
                                .all())
                        .get(topic)
                        .get(limit.name())
                        .value())
                .isEqualTo(limit.value()));
    }

    private RunningWorker startWorker(Application application) {
        AttestConfig config = AttestConfig.of(Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "application.id",
                applicationId,
                "progress.timeout.ms",
                progressTimeoutMs,
                "state.dir",
                directory.resolve("state")));
        WorkerMetrics metrics = new WorkerMetrics(registry);
        RunningWorker worker = Attest.start(application, config, metrics);
        metrics.bindStatus(worker::getStatus);
        return worker;
    }

    private double countRemovals(String outcome) {
        return registry.get("attest.records.removed")
                .tag("outcome", outcome)
                .counter()
                .count();
    }

    private void waitForFailure(String detail) {
        waitUntil(() -> assertThat(runAttest(0, "status")).containsPattern("FAILED_RECORD.*" + detail));
    }

    private String runAttest(int expectedExitCode, String... arguments) {
        Stream<String> connection =
                Stream.of("--bootstrap-server=" + cluster.getBootstrapServers(), "--application-id=" + applicationId);
        return CommandResult.runAttest(
                        Stream.concat(Stream.of(arguments), connection).toArray(String[]::new))
                .requireExitCode(expectedExitCode);
    }

    private KafkaProducer<String, String> createProducer() {
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                cluster.getBootstrapServers(),
                "compression.type",
                "gzip",
                "max.request.size",
                100 << 20,
                "buffer.memory",
                100 << 20);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    private void sendValues(int partition, String... values) {
        try (var producer = createProducer()) {
            for (String value : values) {
                var unused = producer.send(new ProducerRecord<>(applicationId + "-input", partition, "key", value));
            }
        }
    }

    private List<String> readValues(String suffix) {
        return new Transactions(cluster, applicationId)
                .readTopic(applicationId + "-" + suffix, IsolationLevel.READ_COMMITTED).stream()
                        .map(record -> new String(record.value(), UTF_8))
                        .toList();
    }
}
