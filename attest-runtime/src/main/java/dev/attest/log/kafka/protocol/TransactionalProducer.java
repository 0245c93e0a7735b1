package dev.attest.log.kafka.protocol;

import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * One transactional ID, initialised once, on the caller's thread. It never aborts: after any exception the outcome is
 * unknown, and the caller closes it.
 */
public final class TransactionalProducer implements AutoCloseable {
    /**
     * Where a committed transaction is.
     *
     * @param partitionOffsets the offset of its first record in each partition
     */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    public record Offsets(long[] changelogOffsets, Map<TopicPartition, Long> partitionOffsets) {}

    private final ProducerConfig config;
    private final Compression compression;
    private final ToIntFunction<String> batchLimits;
    private final BrokerConnections connections;
    private final CoordinatorClient coordinator;
    private final BatchSender sender;
    private @Nullable ProducerEpoch epoch;

    /** {@code batchLimits} returns the {@code max.message.bytes} of a topic. */
    public TransactionalProducer(Map<String, Object> settings, ToIntFunction<String> batchLimits) {
        Map<String, Object> complete = new HashMap<>(settings);
        complete.put(ProducerConfig.KEY_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        complete.put(ProducerConfig.VALUE_SERIALIZER_CLASS_CONFIG, ByteArraySerializer.class);
        config = new ProducerConfig(complete);
        compression = Compression.of(config.getString(ProducerConfig.COMPRESSION_TYPE_CONFIG))
                .build();
        this.batchLimits = batchLimits;
        connections = new BrokerConnections(config);
        coordinator = new CoordinatorClient(connections, config);
        sender = new BatchSender(connections, config);
    }

    /** Also loads the metadata of {@code topics} , so that the first commit does not wait for it. */
    public void initialise(List<String> topics) throws InterruptedException {
        topics.forEach(connections::addTopic);
        epoch = coordinator.initialise();
    }

    /** Blocks until the transaction, which has at least one record, is committed. Each record names its partition. */
    public Offsets commit(
            Iterable<ProducerRecord<byte[], byte[]>> outputs, List<ProducerRecord<byte[], byte[]>> changelogRecords)
            throws InterruptedException {
        ProducerEpoch current = Objects.requireNonNull(epoch, "the producer is not initialised, or has failed");
        epoch = null;
        TransactionEncoder encoder = new TransactionEncoder(current);
        outputs.forEach(encoder::addRecord);
        int[] sequences = changelogRecords.stream().mapToInt(encoder::addRecord).toArray();
        Map<TopicPartition, PartitionWrite> writes = encoder.finish();
        sender.sendAll(writes.values());
        epoch = coordinator.commit(current);
        long[] changelogOffsets = new long[sequences.length];
        Arrays.setAll(
                changelogOffsets,
                i -> Objects.requireNonNull(writes.get(getPartition(changelogRecords.get(i))))
                        .getOffset(sequences[i]));
        return new Offsets(
                changelogOffsets,
                writes.values().stream()
                        .collect(Collectors.toMap(write -> write.partition, write -> write.getOffset(0))));
    }

    @Override
    public void close() {
        connections.close();
    }

    private static TopicPartition getPartition(ProducerRecord<byte[], byte[]> record) {
        return new TopicPartition(record.topic(), record.partition());
    }

    /** Routes a transaction's records to the encoders of their partitions. */
    private final class TransactionEncoder {
        private final ProducerEpoch transaction;
        private final long nowMs = System.currentTimeMillis();
        private final Map<TopicPartition, BatchEncoder> encoders = new LinkedHashMap<>();

        TransactionEncoder(ProducerEpoch transaction) {
            this.transaction = transaction;
        }

        int addRecord(ProducerRecord<byte[], byte[]> record) {
            TopicPartition partition = getPartition(record);
            BatchEncoder encoder = encoders.get(partition);
            if (encoder == null) {
                connections.addTopic(record.topic());
                encoder = new BatchEncoder(
                        transaction,
                        compression,
                        Math.min(
                                config.getInt(ProducerConfig.BATCH_SIZE_CONFIG),
                                batchLimits.applyAsInt(record.topic())));
                encoders.put(partition, encoder);
            }
            return encoder.addRecord(
                    record.timestamp() == null ? nowMs : record.timestamp(),
                    record.key(),
                    record.value(),
                    record.headers().toArray());
        }

        Map<TopicPartition, PartitionWrite> finish() {
            Map<TopicPartition, PartitionWrite> writes = new LinkedHashMap<>();
            encoders.forEach(
                    (partition, encoder) -> writes.put(partition, new PartitionWrite(partition, encoder.finish())));
            return writes;
        }
    }
}
