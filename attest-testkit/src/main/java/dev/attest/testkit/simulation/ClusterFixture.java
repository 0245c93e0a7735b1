package dev.attest.testkit.simulation;

import dev.attest.log.PublishedOffset;
import dev.attest.log.TransactionId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Base64;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Loads the topics that an older release has written, in formats that this one only reads. Each line of a fixture has
 * one of these forms, with bytes in Base64 and {@code -} for null:
 *
 * <pre>
 * cluster ID EPOCH_MS
 * topic NAME PARTITION_COUNT ID
 * group TOPIC PARTITION OFFSET METADATA
 * record|transactional TOPIC PARTITION OFFSET TIMESTAMP KEY VALUE [HEADER_KEY HEADER_VALUE]...
 * commit
 * start TOPIC PARTITION LOG_START_OFFSET
 * producer ID EPOCH
 * marker TOPIC PARTITION OFFSET commit|abort
 * </pre>
 *
 * <p>A {@code producer} line applies to the next {@code record} or {@code marker}, for transactions that keep their producer IDs.
 */
public final class ClusterFixture {

    private static final int MAX_RECORD_BYTES = 1 << 20;

    private ClusterFixture() {}

    /** Replaces the topics that {@code file} names, and advances {@code scheduler} to the time of the fixture. */
    public static void loadFile(Path file, SimulatedCluster cluster, Scheduler scheduler) {
        try {
            SimulatedTransaction transaction = cluster.beginTransaction();
            TransactionId producer = null;
            for (String line : Files.readAllLines(file)) {
                String[] fields = line.split(" ", -1);
                switch (fields[0]) {
                    case "#" -> {}
                    case "cluster" -> {
                        cluster.setClusterId(fields[1]);
                        scheduler.runFor(Long.parseLong(fields[2]) - scheduler.getEpochMs());
                    }
                    case "topic" ->
                        cluster.createTopic(
                                fields[1], Integer.parseInt(fields[2]), MAX_RECORD_BYTES, UUID.fromString(fields[3]));
                    case "group" ->
                        cluster.connect()
                                .publishOffsets(Map.of(
                                        parsePartition(fields),
                                        new PublishedOffset(Long.parseLong(fields[3]), fields[4])));
                    case "start" ->
                        cluster.getPartition(parsePartition(fields)).deleteBefore(Long.parseLong(fields[3]));
                    case "producer" -> {
                        producer = new TransactionId(Long.parseLong(fields[1]), Integer.parseInt(fields[2]));
                        while (cluster.allocateProducerId() < producer.producerId()) {
                            // No new producer may get this ID.
                        }
                    }
                    case "record", "marker" -> {
                        appendEntry(fields, producer, cluster);
                        producer = null;
                    }
                    case "transactional" -> transaction.append(prepareRecord(fields, cluster));
                    case "commit" -> {
                        transaction.commit();
                        scheduler.runUntil(transaction::isComplete, 1_000);
                        transaction = cluster.beginTransaction();
                    }
                    default -> throw new IllegalArgumentException(file + " has an unknown line: " + line);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void appendEntry(String[] fields, @Nullable TransactionId producer, SimulatedCluster cluster) {
        SimulatedPartition partition = cluster.getPartition(parsePartition(fields));
        if (producer == null) {
            cluster.append(prepareRecord(fields, cluster));
        } else if (fields[0].equals("record")) {
            var unused = partition.append(prepareRecord(fields, cluster), producer);
        } else {
            fillOffsets(fields, cluster);
            partition.appendMarker(
                    new TransactionId(producer.producerId(), producer.producerEpoch() + 1),
                    fields[4].equals("commit"),
                    /* coordinatorEpoch= */ 0);
        }
    }

    /** Fills the offsets before an entry that compaction or truncation has removed. */
    private static void fillOffsets(String[] fields, SimulatedCluster cluster) {
        TopicPartition name = parsePartition(fields);
        long offset = Long.parseLong(fields[3]);
        long endOffset = cluster.getPartition(name).getOffsets().end();
        if (endOffset > offset) {
            throw new IllegalArgumentException(
                    name + " ends at offset " + endOffset + ", after the record at " + offset);
        }
        for (long next = endOffset; next < offset; next++) {
            cluster.append(new ProducerRecord<>(
                    name.topic(), name.partition(), "compacted".getBytes(StandardCharsets.UTF_8), null));
        }
    }

    private static ProducerRecord<byte[], byte[]> prepareRecord(String[] fields, SimulatedCluster cluster) {
        fillOffsets(fields, cluster);
        TopicPartition name = parsePartition(fields);
        ProducerRecord<byte[], byte[]> record = new ProducerRecord<>(
                name.topic(),
                name.partition(),
                Long.parseLong(fields[4]),
                parseBytes(fields[5]),
                parseBytes(fields[6]));
        for (int index = 7; index < fields.length; index += 2) {
            record.headers().add(fields[index], parseBytes(fields[index + 1]));
        }
        return record;
    }

    private static TopicPartition parsePartition(String[] fields) {
        return new TopicPartition(fields[1], Integer.parseInt(fields[2]));
    }

    private static byte @Nullable [] parseBytes(String field) {
        return field.equals("-") ? null : Base64.getDecoder().decode(field);
    }
}
