package dev.attest.cli.importer;

import dev.attest.cli.ConnectionOptions;
import dev.attest.config.KafkaScope;
import dev.attest.harness.load.PaymentSource;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.producer.Producer;

/** Imports the IDs of generated payments without a file, to fill the state for a load test. */
public final class GeneratedImport {
    private static final Duration STAMP_SPAN = Duration.ofDays(6);
    private static final int PACING_INTERVAL = 1_024;

    private GeneratedImport() {}

    /** Returns once Kafka has the IDs. Their stamps are spread evenly over the last six days. */
    public static void sendIds(
            ConnectionOptions connection, PaymentSource source, long firstIndex, long count, double idsPerSecond)
            throws InterruptedException, ExecutionException {
        try (Admin admin = Admin.create(connection.getClientProperties(KafkaScope.ADMIN));
                Producer<byte[], byte[]> producer = ImportCommand.createProducer(connection)) {
            ImportTopic topic =
                    ImportTopic.open(admin, connection.createConfig().getApplicationId());
            ImportWriter sender = new ImportWriter(
                    producer, topic.description().name(), topic.getPartitionCount(), Partitioner.MURMUR2, null);
            long firstStampMs = System.currentTimeMillis() - STAMP_SPAN.toMillis();
            long startNanos = System.nanoTime();
            for (long sentCount = 0; sentCount < count; sentCount++) {
                if (sentCount % PACING_INTERVAL == 0) {
                    LockSupport.parkNanos(startNanos + (long) (1e9 * sentCount / idsPerSecond) - System.nanoTime());
                }
                byte[] merchant = source.getMerchantId(firstIndex + sentCount).getBytes(StandardCharsets.UTF_8);
                byte[] paymentId = source.getPaymentId(firstIndex + sentCount).getBytes(StandardCharsets.UTF_8);
                sender.selectBatch(merchant, null)
                        .addId(
                                merchant,
                                paymentId,
                                firstStampMs + (long) (STAMP_SPAN.toMillis() * ((double) sentCount / count)));
            }
            sender.flushBatches();
        } catch (InvalidRowException e) {
            throw new IllegalStateException("a generated row has no partition field", e);
        }
    }
}
