package dev.attest.bench.nexmark;

import dev.attest.bench.jobs.JobDeployment;
import dev.attest.bench.jobs.ResultReader;
import dev.attest.bench.nexmark.Query.Source;
import dev.attest.bench.system.SystemUnderTest;
import dev.attest.bench.testbed.Host;
import dev.attest.bench.testbed.Testbed;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** One new worker of one system, and the input and the checked results of its query. */
final class QueryRun implements AutoCloseable {
    /** {@code perSecond} counts from a backlog's commit to its last result, or the CPU time if that is more. */
    record Rates(double perSecond, double perCpuSecond) {}

    private final Testbed testbed;
    private final String applicationId;
    private final int partitionCount;
    private final JobDeployment deployment;
    private final ResultReader reader;
    private final QueryModel model;
    private final Results results;
    private final EventGenerator generator;
    private KafkaProducer<byte[], byte[]> producer;

    QueryRun(Testbed testbed, SystemUnderTest system, Query query, String applicationId, int partitionCount, long seed)
            throws IOException {
        this.testbed = testbed;
        this.applicationId = applicationId;
        this.partitionCount = partitionCount;
        Map<String, Integer> inputs = new HashMap<>();
        Stream.of(Source.values())
                .filter(query::reads)
                .forEach(source ->
                        inputs.put(source.getTopic(applicationId), source == Source.SIDE ? 1 : partitionCount));
        deployment = new JobDeployment(
                testbed,
                inputs,
                Query.getResultTopic(applicationId),
                partitionCount,
                directory -> Stream.concat(
                                system
                                        .createLibraryCommand(AttestQueries.class, StreamsQueries.class, directory)
                                        .stream(),
                                Stream.of("application.id=" + applicationId, "job.query=" + query))
                        .toList());
        reader = deployment.openResults();
        model = new QueryModel(query);
        results = new Results(query);
        generator = new EventGenerator(query, model, this::sendEvent, seed);

        producer = createProducer(Map.of("linger.ms", 100));
        generator.writeSideTable();
        producer.close();
        producer = createProducer(Map.of(
                "linger.ms", 100, "transactional.id", "input-of-" + applicationId, "transaction.timeout.ms", 600_000));
        producer.initTransactions();
        deployment.startWorker();
    }

    private KafkaProducer<byte[], byte[]> createProducer(Map<String, Object> settings) {
        Map<String, Object> properties = new HashMap<>(settings);
        properties.put("bootstrap.servers", testbed.getCluster().getBootstrapServers());
        properties.put("compression.type", "lz4");
        properties.put("batch.size", 64 << 10);
        return new KafkaProducer<>(properties, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private void sendEvent(
            Source source, @Nullable Integer partition, long timeMs, byte @Nullable [] key, byte[] value) {
        // A failure surfaces in the commit, or as a missing result.
        var unused = producer.send(new ProducerRecord<>(source.getTopic(applicationId), partition, timeMs, key, value));
    }

    double getCpuSeconds() {
        return Host.getCpuSeconds(deployment.getWorker());
    }

    void confineToOneCore() {
        testbed.getWorkerCores().confineProcess(deployment.getWorker().getHandle());
    }

    Rates runBacklog(long minEventCount) {
        producer.beginTransaction();
        long eventCount = generator.writeBacklog(minEventCount, partitionCount);
        producer.flush();
        double startCpuSeconds = getCpuSeconds();
        long startNanos = System.nanoTime();
        producer.commitTransaction();
        verifyResults(result -> {});
        double cpuSeconds = getCpuSeconds() - startCpuSeconds;
        double wallSeconds = (System.nanoTime() - startNanos) / 1e9;
        return new Rates(eventCount / Math.max(wallSeconds, cpuSeconds), eventCount / cpuSeconds);
    }

    /** Sends events with the clock's timestamps, and returns the median time from there to a committed result. */
    double measureMedianWaitMs(Duration duration) {
        producer.close();
        producer = createProducer(Map.of("linger.ms", 0));
        List<Long> waitsMs = new ArrayList<>();
        Consumer<ConsumerRecord<String, String>> observer =
                result -> waitsMs.add(System.currentTimeMillis() - result.timestamp());
        long endMs = System.currentTimeMillis() + duration.toMillis();
        for (long nextMs = System.currentTimeMillis(); nextMs < endMs; nextMs += EventGenerator.ROUND_MS) {
            generator.writeRound(System.currentTimeMillis());
            do {
                reader.pollResults(Duration.ofMillis(1), observer.andThen(this::addResult));
            } while (System.currentTimeMillis() < nextMs + EventGenerator.ROUND_MS);
        }
        verifyResults(observer);
        return waitsMs.stream().sorted().toList().get(waitsMs.size() / 2);
    }

    private void verifyResults(Consumer<ConsumerRecord<String, String>> observer) {
        var expected = model.getResults().getDigest();
        reader.readUntil(
                () -> results.getDigest().matches(expected), deployment.getWorker(), observer.andThen(this::addResult));
        results.getDigest().requireEqual(expected);
    }

    private void addResult(ConsumerRecord<String, String> result) {
        results.addResult(result.key(), result.value());
    }

    @Override
    public void close() {
        producer.close();
        reader.close();
        deployment.close();
    }
}
