package dev.attest.faults.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.attest.faults.chaos.ClientHistory.Send;
import dev.attest.faults.process.PaymentsJob;
import dev.attest.harness.check.Result;
import dev.attest.harness.cluster.ChildProcess;
import dev.attest.harness.cluster.ClusterAdmin;
import dev.attest.harness.cluster.Installation;
import dev.attest.harness.cluster.LocalCluster;
import dev.attest.harness.load.PaymentSource;
import dev.attest.harness.load.Workload;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Runs {@code attest import} repeatedly, each time with new IDs and new opening totals for the same merchants. */
final class ImportLoad implements AutoCloseable {
    private static final int IDS_PER_IMPORT = 30_000;
    private static final int MERCHANT_COUNT = 50_000;
    private static final Duration TIMEOUT = Duration.ofMinutes(5);

    /** No generated payment has this currency, so the imported totals change none of the checker's results. */
    private static final String CURRENCY = "CHF";

    private final LocalCluster cluster;
    private final PaymentsJob job;
    private final Path idFile;
    private final Path totalFile;
    private final PaymentSource source;
    private final RecordingProducer producer;
    private final ChildProcess importer;
    private int importCount;

    /** The imported IDs belong to the merchants of {@code workload}, but are not among its IDs. */
    ImportLoad(LocalCluster cluster, PaymentsJob job, Path directory, Workload workload) {
        this.cluster = cluster;
        this.job = job;
        idFile = directory.resolve("ids.csv");
        totalFile = directory.resolve("totals.jsonl");
        source = new PaymentSource(Workload.DEFAULT
                .withSeed(~workload.seed())
                .withMerchants(workload.merchantCount(), workload.skew())
                .withDuplicateShare(0));
        job.setImportedIds((merchantId, paymentId) -> source.containsPayment(Integer.MAX_VALUE, merchantId, paymentId));
        producer = new RecordingProducer(cluster.getBootstrapServers(), job.getInputTopic(), source, null);
        List<String> command = List.of(
                Installation.getLauncher().toString(),
                "import",
                "--bootstrap-server=" + cluster.getBootstrapServers(),
                "--application-id=" + job.getApplicationId(),
                "--input=" + job.getInputTopic(),
                "--progress-directory=" + directory,
                idFile.toString(),
                totalFile.toString());
        importer = new ChildProcess(command, Map.of(), directory.resolve("import.log"), ChildProcess.Lifetime.ATTACHED);
    }

    /** Starts the next import and waits for its first record. Every second one is then killed and started again. */
    void startImport() {
        importCount++;
        writeFiles();
        Backlog backlog = new Backlog(cluster, job);
        String topic = job.getApplicationId() + "-import";
        for (int attempt = 0; attempt <= importCount % 2; attempt++) {
            importer.kill();
            long offsetSum = backlog.sumEndOffsets(topic);
            importer.start();
            ClusterAdmin.waitUntil(
                    "a record in " + topic, () -> backlog.sumEndOffsets(topic) > offsetSum || !importer.isAlive());
        }
    }

    boolean isRunning() {
        return importer.isAlive();
    }

    /** Waits for the import's exit code, and at once sends its IDs as payments. */
    void finishImport() throws InterruptedException {
        assertThat(importer.waitForExit(TIMEOUT)).as(importer::readLog).isZero();
        producer.sendBatch((importCount - 1L) * IDS_PER_IMPORT, IDS_PER_IMPORT);
    }

    /** Sends every imported ID as a payment once more, and returns all sends. */
    List<Send> resendIds() throws InterruptedException {
        for (long index = 0; index < importCount; index++) {
            producer.sendBatch(index * IDS_PER_IMPORT, IDS_PER_IMPORT);
        }
        return producer.getSends();
    }

    /** Adds a payment to each imported total and checks its result. The job's checker cannot be used afterwards. */
    void checkTotals() {
        Map<String, Object> properties =
                Map.of("bootstrap.servers", cluster.getBootstrapServers(), "isolation.level", "read_committed");
        Map<String, Result> results = new HashMap<>();
        try (var consumer = new KafkaConsumer<>(properties, new ByteArrayDeserializer(), new ByteArrayDeserializer());
                var sender = new KafkaProducer<>(properties, new StringSerializer(), new StringSerializer())) {
            consumer.assign(IntStream.range(0, job.getPartitionCount())
                    .mapToObj(index -> new TopicPartition(job.getOutputTopic(), index))
                    .toList());
            consumer.endOffsets(consumer.assignment()).forEach(consumer::seek);
            for (int index = 0; index < MERCHANT_COUNT; index++) {
                String payment =
                        "{\"payment_id\":\"" + index + "\",\"amount_minor\":1,\"currency\":\"" + CURRENCY + "\"}";
                var unused = sender.send(new ProducerRecord<>(job.getInputTopic(), "merchant-" + index, payment));
            }
            await().atMost(TIMEOUT)
                    .pollInSameThread()
                    .pollInterval(Duration.ofMillis(1))
                    .until(() -> {
                        for (var record : consumer.poll(Duration.ofMillis(50))) {
                            Result result = Result.parse(record.value());
                            assertThat(results.put(result.paymentId(), result)).isNull();
                        }
                        return results.size() == MERCHANT_COUNT;
                    });
        }
        for (int index = 0; index < MERCHANT_COUNT; index++) {
            assertThat(results.get(Integer.toString(index)))
                    .extracting(Result::status, Result::totalMinor, Result::paymentCount)
                    .containsExactly(Result.ACCEPTED, (long) index * importCount + 1, importCount + 1L);
        }
    }

    @Override
    public void close() {
        importer.close();
        producer.close();
    }

    private void writeFiles() {
        long nowMs = System.currentTimeMillis();
        Stream<String> ids = LongStream.range((importCount - 1L) * IDS_PER_IMPORT, (long) importCount * IDS_PER_IMPORT)
                .mapToObj(index -> source.getMerchantId(index) + "," + source.getPaymentId(index) + ","
                        + (nowMs - Duration.ofHours(index % 144).toMillis()));
        Stream<String> totals = LongStream.range(0, MERCHANT_COUNT)
                .mapToObj(index -> "{\"merchant_id\":\"merchant-" + index + "\",\"currency\":\"" + CURRENCY
                        + "\",\"total_minor\":" + index * importCount + ",\"payment_count\":" + importCount + "}");
        try {
            Files.write(
                    idFile,
                    Stream.concat(Stream.of("merchant_id,payment_id,timestamp_ms"), ids)
                            .toList());
            Files.write(totalFile, totals.toList());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
