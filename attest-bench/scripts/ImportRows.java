import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Writes CSV files of payment IDs, or checks that a sample of them are duplicates after their import. Arguments: write
 * ROW_COUNT DIRECTORY FILE_COUNT, or check ROW_COUNT BOOTSTRAP.
 */
public final class ImportRows {
    private static final int MERCHANT_COUNT = 9_000_000;
    private static final int SAMPLE_COUNT = 20_000;

    private record Row(String merchant, UUID paymentId, long ageMs) {}

    public static void main(String[] args) {
        long rowCount = Long.parseLong(args[1]);
        if (args[0].equals("check")) {
            checkSample(rowCount, args[2]);
            return;
        }
        int fileCount = Integer.parseInt(args[3]);
        IntStream.range(0, fileCount)
                .parallel()
                .forEach(index -> writeRows(
                        Path.of(args[2], "ids-" + index + ".csv"),
                        rowCount * index / fileCount,
                        rowCount * (index + 1) / fileCount));
    }

    /** The fifth power of a uniform number approximates a Zipf distribution with exponent 0.8. */
    private static Row createRow(long index) {
        var random = new SplittableRandom(index);
        return new Row(
                "merchant-" + (int) (MERCHANT_COUNT * Math.pow(random.nextDouble(Math.pow(MERCHANT_COUNT, -0.2), 1), 5)),
                new UUID(random.nextLong(), random.nextLong()),
                random.nextLong(Duration.ofDays(6).toMillis()));
    }

    private static void writeRows(Path file, long firstIndex, long endIndex) {
        long nowMs = System.currentTimeMillis();
        try (var writer = Files.newBufferedWriter(file)) {
            writer.write("merchant_id,payment_id,timestamp_ms\n");
            for (long index = firstIndex; index < endIndex; index++) {
                Row row = createRow(index);
                writer.write(row.merchant() + "," + row.paymentId() + "," + (nowMs - row.ageMs()) + "\n");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void checkSample(long rowCount, String bootstrap) {
        try (var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", bootstrap), new StringSerializer(), new StringSerializer())) {
            for (long index = 0; index < SAMPLE_COUNT; index++) {
                Row row = createRow(index * rowCount / SAMPLE_COUNT);
                String payment = "{\"payment_id\":\"" + row.paymentId() + "\",\"merchant_id\":\"" + row.merchant()
                        + "\",\"amount_minor\":1,\"currency\":\"EUR\"}";
                producer.send(new ProducerRecord<>("payments", row.merchant(), payment));
            }
        }
        Map<String, Object> config = Map.of(
                "bootstrap.servers", bootstrap, "isolation.level", "read_committed", "auto.offset.reset", "earliest");
        try (var consumer = new KafkaConsumer<>(config, new StringDeserializer(), new StringDeserializer())) {
            consumer.assign(consumer.partitionsFor("merchant-totals").stream()
                    .map(info -> new TopicPartition(info.topic(), info.partition()))
                    .toList());
            long deadlineNanos = System.nanoTime() + Duration.ofMinutes(3).toNanos();
            for (int resultCount = 0; resultCount < SAMPLE_COUNT; ) {
                if (System.nanoTime() > deadlineNanos) {
                    throw new IllegalStateException("got " + resultCount + " of " + SAMPLE_COUNT + " results");
                }
                for (var result : consumer.poll(Duration.ofSeconds(1))) {
                    if (!result.value().contains("\"duplicate\"")) {
                        throw new IllegalStateException("expected a duplicate, but got " + result.value());
                    }
                    resultCount++;
                }
            }
        }
    }
}
