package dev.attest.bench.jobs;

import dev.attest.bench.testbed.Host;
import dev.attest.harness.cluster.ChildProcess;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Sends records with the clock's timestamps through a {@link StageChain}, and checks the results. One partition stays idle. */
final class StageLoad implements AutoCloseable {
    static final int RECORDS_PER_SECOND = 100;

    private static final int KEY_COUNT = 100_000;
    private static final int VALUE_BYTES = 64;

    private final String topic;
    private final int partitionCount;
    private final ResultReader results;
    private final ChildProcess worker;
    private final SplittableRandom random = new SplittableRandom();
    private final ResultDigest expected = new ResultDigest();
    private final KafkaProducer<String, String> backlogProducer;
    private final KafkaProducer<String, String> liveProducer;

    StageLoad(String bootstrapServers, JobSpec spec, int partitionCount, ResultReader results, ChildProcess worker) {
        topic = spec.getEventTopic();
        this.partitionCount = partitionCount;
        this.results = results;
        this.worker = worker;
        backlogProducer = EventWriter.createBacklogProducer(bootstrapServers, spec);
        liveProducer = new KafkaProducer<>(
                Map.of("bootstrap.servers", bootstrapServers, "linger.ms", 0),
                new StringSerializer(),
                new StringSerializer());
    }

    /** Returns the worker's CPU microseconds for each record. If {@code isOrdered}, each key's results must be in timestamp order. */
    double measureBacklog(int recordCount, boolean isOrdered) {
        backlogProducer.beginTransaction();
        // A failure surfaces in commitTransaction().
        Stream.generate(this::createRecord).limit(recordCount).forEach(record -> {
            var unused = backlogProducer.send(record);
        });
        backlogProducer.flush();
        double startCpuSeconds = Host.getCpuSeconds(worker);
        backlogProducer.commitTransaction();
        Map<String, Long> timestampsMs = new HashMap<>();
        results.verifyResults(expected, worker, result -> {
            if (isOrdered && timestampsMs.merge(result.key(), result.timestamp(), Math::max) > result.timestamp()) {
                throw new IllegalStateException("result " + result + " follows a later one of its key");
            }
        });
        return (Host.getCpuSeconds(worker) - startCpuSeconds) * 1e6 / recordCount;
    }

    /** Returns the sorted times from each record's send to its committed result. */
    List<Long> measureWaitsMs(int recordCount) {
        List<ProducerRecord<String, String>> records =
                Stream.generate(this::createRecord).limit(recordCount).toList();
        CompletableFuture<Void> sender = CompletableFuture.runAsync(() -> records.forEach(record -> {
            // A failure surfaces as a missing result.
            var unused = liveProducer.send(record);
            Host.sleep(Duration.ofSeconds(1).dividedBy(RECORDS_PER_SECOND));
        }));
        List<Long> waitsMs = new ArrayList<>();
        results.verifyResults(expected, worker, result -> waitsMs.add(System.currentTimeMillis() - result.timestamp()));
        sender.join();
        return waitsMs.stream().sorted().toList();
    }

    private ProducerRecord<String, String> createRecord() {
        String key = Integer.toString(random.nextInt(KEY_COUNT));
        byte[] bytes = new byte[VALUE_BYTES / 2];
        random.nextBytes(bytes);
        String value = HexFormat.of().formatHex(bytes);
        expected.addResult(key, value);
        return new ProducerRecord<>(topic, random.nextInt(partitionCount - 1), key, value);
    }

    @Override
    public void close() {
        backlogProducer.close();
        liveProducer.close();
    }
}
