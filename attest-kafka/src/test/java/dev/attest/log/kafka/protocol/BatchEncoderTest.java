package dev.attest.log.kafka.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.PackedRecords;
import dev.attest.log.TransactionId;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kafka's own decoder is the reference. */
class BatchEncoderTest {
    private static final int MAX_BATCH_BYTES = 20_000;

    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(strings = {"none", "lz4", "zstd", "gzip", "snappy"})
    void batchesDecodeToTheSameRecords(String codec) {
        BatchEncoder encoder = new BatchEncoder(Compression.of(codec).build());
        for (int run = 0; run < 2; run++) {
            assertThat(checkPartition(encoder, MAX_BATCH_BYTES))
                    .as("incompressible batches stay uncompressed")
                    .contains(codec, "none");
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {65_600, 70_000, 140_000, 512 << 10})
    void batchesOfSeveralLz4BlocksDecodeToTheSameRecords(int maxBatchBytes) {
        BatchEncoder encoder = new BatchEncoder(Compression.lz4().build());
        assertThat(checkPartition(encoder, maxBatchBytes)).contains("lz4");
    }

    @ParameterizedTest
    @ValueSource(longs = {-5, Long.MIN_VALUE})
    void negativeTimestampBecomesNoTimestamp(long timestampMs) {
        PackedRecords packed = new PackedRecords();
        packed.addRecord(PARTITION.topic(), PARTITION.partition(), timestampMs, null, new byte[1], new Header[0]);

        List<BatchEncoder.Batch> batches = new BatchEncoder(Compression.NONE)
                .encodeBatches(packed.groupByPartition().get(PARTITION), new TransactionId(7, 3), MAX_BATCH_BYTES);

        assertThat(batches.get(0).records().records())
                .extracting(record -> record.timestamp())
                .containsExactly(RecordBatch.NO_TIMESTAMP);
    }

    /** Returns the codecs of the batches. */
    private Set<String> checkPartition(BatchEncoder encoder, int maxBatchBytes) {
        PackedRecords packed = new PackedRecords();
        List<SimpleRecord> expected = new ArrayList<>();
        for (int sequence = 0; sequence < 1_000; sequence++) {
            long timestampMs = sequence % 100 == 0 ? -1 : (random.nextLong() & Long.MAX_VALUE) >>> random.nextInt(64);
            byte[] key = createBytes(6);
            byte[] value = createBytes(16);
            Header[] headers = IntStream.range(0, random.nextInt(3))
                    .mapToObj(i -> new RecordHeader("h\u00e9ader" + i, createBytes(8)))
                    .toArray(Header[]::new);
            packed.addRecord(PARTITION.topic(), PARTITION.partition(), timestampMs, key, value, headers);
            expected.add(new SimpleRecord(timestampMs, key, value, headers));
        }
        List<SimpleRecord> decoded = new ArrayList<>();
        Set<String> codecs = new HashSet<>();
        for (BatchEncoder.Batch encoded : encoder.encodeBatches(
                packed.groupByPartition().get(PARTITION), new TransactionId(7, 3), maxBatchBytes)) {
            assertThat(encoded.records().batches()).hasSize(1);
            RecordBatch batch = encoded.records().batches().iterator().next();
            batch.ensureValid();
            int firstIndex = decoded.size();
            batch.forEach(record -> {
                assertThat(record.sequence()).isEqualTo(decoded.size());
                decoded.add(new SimpleRecord(record));
            });
            assertThat(encoded.baseSequence()).isEqualTo(firstIndex);
            assertThat(encoded.recordCount()).isEqualTo(decoded.size() - firstIndex);
            assertThat(batch.lastSequence()).isEqualTo(decoded.size() - 1);
            assertThat(batch.maxTimestamp())
                    .isEqualTo(decoded.subList(firstIndex, decoded.size()).stream()
                            .mapToLong(SimpleRecord::timestamp)
                            .max()
                            .orElseThrow());
            assertThat(List.of(batch.producerId(), batch.producerEpoch(), batch.isTransactional()))
                    .isEqualTo(List.of(7L, (short) 3, true));
            assertThat(batch.sizeInBytes() <= maxBatchBytes || batch.countOrNull() == 1)
                    .isTrue();
            int uncompressedBytes = DefaultRecordBatch.sizeInBytes(decoded.subList(firstIndex, decoded.size()));
            assertThat(uncompressedBytes <= maxBatchBytes || batch.countOrNull() == 1)
                    .isTrue();
            codecs.add(batch.compressionType().name);
        }
        assertThat(decoded).isEqualTo(expected);
        return codecs;
    }

    /** Returns null, zeros or random bytes. */
    private byte[] createBytes(int maxLengthBits) {
        byte[] bytes =
                random.nextInt(10) == 0 ? null : new byte[random.nextInt(1 << random.nextInt(maxLengthBits + 1))];
        if (bytes != null && random.nextBoolean()) {
            random.nextBytes(bytes);
        }
        return bytes;
    }
}
