package dev.attest.bench.peer.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import de.siegmar.fastcsv.writer.CsvWriter;
import dev.attest.bench.peer.PaymentRules;
import dev.attest.bench.peer.StateKeys;
import dev.attest.harness.cluster.ClusterAdmin;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/**
 * Reads the changelogs of a running {@link StreamsPayments} into files for {@code attest import}. Changelogs name no input
 * offset, and advance while they are read. The results that were committed meanwhile bring both stores to one known offset.
 */
@Command(
        name = "streams-dump",
        aliases = "streams-snapshot",
        mixinStandardHelpOptions = true,
        description =
                "Writes the state of the running Kafka Streams peer as files for 'attest import' and 'attest cutover'.")
public final class StreamsSnapshot implements Callable<Integer> {
    private static final int CURRENCY_LENGTH = 3;
    private static final long MAX_CLOCK_SKEW_MS = 3_600_000;

    @Mixin
    SnapshotOptions options = new SnapshotOptions();

    @Option(
            names = "--output",
            paramLabel = "TOPIC",
            description = "Has the input's partition count. Default: ${DEFAULT-VALUE}.")
    String outputTopic = "merchant-totals";

    private final ObjectMapper mapper = new ObjectMapper();

    /** The current partition's totals, by merchant ID and currency. */
    private final Map<List<String>, byte[]> totals = new HashMap<>();

    private long streamTimeSeconds;
    private long nextOffset;

    @Override
    public Integer call() throws IOException {
        try (Stream<Path> files = Files.list(Files.createDirectories(options.directory))) {
            if (files.findAny().isPresent()) {
                throw new IllegalArgumentException(
                        "--directory is " + options.directory + "; expected a new or empty directory");
            }
        }
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                options.bootstrapServers,
                "group.id",
                options.applicationId,
                "enable.auto.commit",
                false,
                "isolation.level",
                "read_committed",
                "auto.offset.reset",
                "none",
                "allow.auto.create.topics",
                false,
                "fetch.max.wait.ms",
                20,
                "max.poll.records",
                10_000);
        List<String> positions = new ArrayList<>(List.of("partition,next_offset,stream_time_ms"));
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer());
                Admin admin = Admin.create(Map.of("bootstrap.servers", options.bootstrapServers))) {
            int partitionCount = ClusterAdmin.getPartitionCount(admin, options.inputTopic);
            if (ClusterAdmin.getPartitionCount(admin, outputTopic) != partitionCount) {
                throw new IllegalArgumentException(
                        "topic " + outputTopic + " must have " + partitionCount + " partitions, like the input");
            }
            for (int partition = 0; partition < partitionCount; partition++) {
                writePartition(consumer, admin, partition);
                positions.add(partition + "," + nextOffset + "," + 1000 * streamTimeSeconds);
                System.out.println("Partition " + partition + ": the state before offset " + nextOffset);
            }
        }
        Files.write(options.getPositionsFile(), positions);
        return 0;
    }

    /** The order of the reads matters: each covers every transaction of which an earlier one has seen a part. */
    private void writePartition(KafkaConsumer<byte[], byte[]> consumer, Admin admin, int partition) throws IOException {
        totals.clear();
        streamTimeSeconds = 0;
        TopicPartition input = new TopicPartition(options.inputTopic, partition);
        TopicPartition output = new TopicPartition(outputTopic, partition);
        long firstResultOffset =
                Objects.requireNonNull(consumer.endOffsets(List.of(output)).get(output));
        writeFile("ids", partition, List.of("merchant_id", "payment_id", "timestamp_ms"), ids -> {
            readToEnd(
                    consumer,
                    admin,
                    new TopicPartition(options.getChangelogTopic(StreamsState.TOTALS_STORE), partition),
                    -1,
                    this::readTotal);
            // Tombstones remove only expired IDs, which an import drops too.
            readToEnd(
                    consumer,
                    admin,
                    new TopicPartition(options.getChangelogTopic(StreamsState.SEEN_STORE), partition),
                    -1,
                    record -> {
                        if (record.value() != null) {
                            ids.accept(
                                    StateKeys.decodeSeenKey(record.key()),
                                    List.of(1000 * StreamsState.decodeTimestamp(record.value())));
                        }
                    });
            OffsetAndMetadata committed = consumer.committed(Set.of(input)).get(input);
            nextOffset = committed != null
                    ? committed.offset()
                    : Objects.requireNonNull(
                            consumer.beginningOffsets(List.of(input)).get(input));
            readToEnd(consumer, admin, output, firstResultOffset, record -> readResult(record, ids));
        });
        writeFile(
                "totals",
                partition,
                List.of("merchant_id", "currency", "total_minor", "payment_count"),
                rows -> totals.forEach((key, value) -> rows.accept(
                        key,
                        List.of(
                                ByteBuffer.wrap(value).getLong(0),
                                ByteBuffer.wrap(value).getLong(Long.BYTES)))));
    }

    private void readTotal(ConsumerRecord<byte[], byte[]> record) {
        byte[] key = record.key();
        if (Arrays.equals(key, StateKeys.createStreamTimeKey())) {
            streamTimeSeconds = ByteBuffer.wrap(record.value()).getLong();
        } else if (key.length > CURRENCY_LENGTH) {
            int merchantLength = key.length - CURRENCY_LENGTH;
            totals.put(
                    List.of(
                            new String(key, 0, merchantLength, UTF_8),
                            new String(key, merchantLength, CURRENCY_LENGTH, UTF_8)),
                    record.value());
        }
    }

    /** Repeats an ID that the changelog had too. An import keeps the first row. */
    private void readResult(ConsumerRecord<byte[], byte[]> record, BiConsumer<List<String>, List<Long>> ids) {
        JsonNode result;
        try {
            result = mapper.readTree(record.value());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        nextOffset = Math.max(nextOffset, result.required("offset").asLong() + 1);
        long nowMs = System.currentTimeMillis();
        boolean isValid = record.timestamp() >= 0 && record.timestamp() <= nowMs + MAX_CLOCK_SKEW_MS;
        streamTimeSeconds = Math.max(streamTimeSeconds, isValid ? record.timestamp() / 1000 : 0);
        if (result.required("status").asText().equals("accepted")) {
            String merchant = new String(record.key(), UTF_8);
            ids.accept(
                    List.of(merchant, result.required("payment_id").asText()),
                    List.of(Math.max(
                            1000 * streamTimeSeconds,
                            isValid && record.timestamp() >= PaymentRules.MIN_PLAUSIBLE_TIMESTAMP_MS ? 0 : nowMs)));
            totals.put(
                    List.of(merchant, result.required("currency").asText()),
                    PaymentRules.encodeTotal(
                            result.required("total_minor").asLong(),
                            result.required("payment_count").asLong()));
        }
    }

    /** Reads from {@code startOffset}, or from the log start if that is -1, until every transaction that is open now has ended. */
    private static void readToEnd(
            KafkaConsumer<byte[], byte[]> consumer,
            Admin admin,
            TopicPartition partition,
            long startOffset,
            Consumer<ConsumerRecord<byte[], byte[]>> action) {
        long endOffset = ClusterAdmin.getResult(admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .offset();
        consumer.assign(List.of(partition));
        if (startOffset < 0) {
            consumer.seekToBeginning(List.of(partition));
        } else {
            consumer.seek(partition, startOffset);
        }
        while (consumer.position(partition) < endOffset) {
            consumer.poll(Duration.ofMillis(100)).forEach(action);
        }
    }

    /** {@code source} supplies the text and the numbers of each row. A file without rows is deleted. */
    private void writeFile(
            String kind, int partition, List<String> columns, Consumer<BiConsumer<List<String>, List<Long>>> source)
            throws IOException {
        Path file = options.getRowFile(kind, partition);
        AtomicBoolean hasRows = new AtomicBoolean();
        try (CsvWriter writer =
                CsvWriter.builder().build(new GZIPOutputStream(Files.newOutputStream(file), 64 << 10))) {
            writer.writeRecord(Stream.concat(columns.stream(), Stream.of("partition", "export_version"))
                    .toList());
            source.accept((text, numbers) -> {
                hasRows.set(true);
                writer.writeRecord(Stream.of(text, numbers, List.of(partition, 1))
                        .flatMap(List::stream)
                        .map(Object::toString)
                        .toList());
            });
        }
        if (!hasRows.get()) {
            Files.delete(file);
        }
    }
}
