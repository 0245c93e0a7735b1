package dev.attest.bench.peer.streams;

import static java.nio.charset.StandardCharsets.UTF_8;

import de.siegmar.fastcsv.reader.CsvReader;
import de.siegmar.fastcsv.reader.NamedCsvRecord;
import dev.attest.bench.peer.PaymentRules;
import dev.attest.bench.peer.StateKeys;
import dev.attest.harness.cluster.ClusterAdmin;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/** The way back: writes the changelogs and the committed offsets from which a new {@link StreamsPayments} starts. */
@Command(
        name = "streams-restore",
        mixinStandardHelpOptions = true,
        description = "Prepares a new application ID of the Kafka Streams peer from the files of 'attest export'.")
public final class StreamsRestore implements Callable<Integer> {
    @Mixin
    SnapshotOptions options = new SnapshotOptions();

    @Override
    public Integer call() throws IOException {
        List<NamedCsvRecord> positions;
        try (var reader = CsvReader.builder().ofNamedCsvRecord(options.getPositionsFile())) {
            positions = reader.stream().toList();
        }
        Map<String, Object> settings = Map.of("bootstrap.servers", options.bootstrapServers);
        try (Admin admin = Admin.create(settings);
                var producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer())) {
            ClusterAdmin.getResult(admin.createTopics(Stream.of(StreamsState.SEEN_STORE, StreamsState.TOTALS_STORE)
                            .map(store -> new NewTopic(
                                            options.getChangelogTopic(store),
                                            Optional.of(positions.size()),
                                            Optional.empty())
                                    .configs(Map.of("cleanup.policy", "compact")))
                            .toList())
                    .all());
            Stream.of(StreamsState.SEEN_STORE, StreamsState.TOTALS_STORE)
                    .forEach(store ->
                            ClusterAdmin.waitForLeaders(admin, options.getChangelogTopic(store), positions.size()));
            CompletableFuture<Boolean> failure = new CompletableFuture<>();
            Map<TopicPartition, OffsetAndMetadata> offsets = new HashMap<>();
            for (NamedCsvRecord position : positions) {
                int partition = (int) getNumber(position, "partition");
                offsets.put(
                        new TopicPartition(options.inputTopic, partition),
                        new OffsetAndMetadata(getNumber(position, "next_offset")));
                writeChangelogs(partition, getNumber(position, "stream_time_ms"), record -> {
                    var unused = producer.send(
                            record,
                            (metadata, error) -> Optional.ofNullable(error).ifPresent(failure::completeExceptionally));
                });
            }
            producer.flush();
            if (failure.isDone()) {
                failure.join();
            }
            ClusterAdmin.getResult(admin.alterConsumerGroupOffsets(options.applicationId, offsets)
                    .all());
        }
        return 0;
    }

    private void writeChangelogs(int partition, long streamTimeMs, Consumer<ProducerRecord<byte[], byte[]>> sender)
            throws IOException {
        String idTopic = options.getChangelogTopic(StreamsState.SEEN_STORE);
        String totalTopic = options.getChangelogTopic(StreamsState.TOTALS_STORE);
        sender.accept(new ProducerRecord<>(
                totalTopic,
                partition,
                StateKeys.createStreamTimeKey(),
                ByteBuffer.allocate(Long.BYTES).putLong(streamTimeMs / 1000).array()));
        readRows(
                options.getRowFile("ids", partition),
                row -> sender.accept(new ProducerRecord<>(
                        idTopic,
                        partition,
                        StateKeys.encodeSeenKey(getBytes(row, "merchant_id"), getBytes(row, "payment_id")),
                        StoreWriter.encodeTimestamp(getNumber(row, "timestamp_ms") / 1000))));
        readRows(
                options.getRowFile("totals", partition),
                row -> sender.accept(new ProducerRecord<>(
                        totalTopic,
                        partition,
                        StateKeys.encodeTotalKey(getBytes(row, "merchant_id"), getBytes(row, "currency")),
                        PaymentRules.encodeTotal(getNumber(row, "total_minor"), getNumber(row, "payment_count")))));
    }

    /** A task without rows has no file. */
    private static void readRows(Path file, Consumer<NamedCsvRecord> action) throws IOException {
        if (Files.exists(file)) {
            try (var reader =
                    CsvReader.builder().ofNamedCsvRecord(new GZIPInputStream(Files.newInputStream(file), 64 << 10))) {
                reader.forEach(action);
            }
        }
    }

    private static byte[] getBytes(NamedCsvRecord row, String column) {
        return row.getField(column).getBytes(UTF_8);
    }

    private static long getNumber(NamedCsvRecord row, String column) {
        return Long.parseLong(row.getField(column));
    }
}
