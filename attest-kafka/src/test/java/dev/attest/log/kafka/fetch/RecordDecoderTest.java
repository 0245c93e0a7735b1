package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import dev.attest.log.FetchedRecords;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Input batches that are small on the wire and would be costly, or impossible, to decode. */
class RecordDecoderTest {
    private static final SimpleRecord SMALL = new SimpleRecord(new byte[3]);
    private static final int MAX_RECORD_BYTES = 16 << 20;

    private final RecordDecoder decoder = new RecordDecoder(RecordDecoder.Policy.createForInput(0));
    private int yieldCount;

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void recordWithTooManyHeadersIsAPlaceholderBetweenItsNeighbors(CompressionType codec) throws IOException {
        for (int headerCount : List.of(FetchedRecords.MAX_HEADER_COUNT + 1, 1_000_000)) {
            assertThat(decodeAll(encode(codec, SMALL, createWithHeaders(headerCount), SMALL), 0))
                    .containsExactly("0: 3 bytes", "1: the record has more than 10000 headers", "2: 3 bytes");
        }
        assertThat(decodeAll(encode(codec, createWithHeaders(FetchedRecords.MAX_HEADER_COUNT)), 0))
                .containsExactly("0: 1 bytes");
    }

    @ParameterizedTest
    @EnumSource(CompressionType.class)
    void oversizedRecordIsSkippedInBoundedSteps(CompressionType codec) throws IOException {
        MemoryRecords batch = encode(
                codec,
                SMALL,
                new SimpleRecord(new byte[2 * MAX_RECORD_BYTES]),
                new SimpleRecord(new byte[1 << 20]),
                SMALL);

        assertThat(decodeAll(batch, 0))
                .containsExactly(
                        "0: 3 bytes",
                        "1: the record has 33554441 bytes, and the limit is 16777216",
                        "2: 1048576 bytes",
                        "3: 3 bytes");
        assertThat(yieldCount).isGreaterThanOrEqualTo(3);
        assertThat(decodeAll(batch, 3)).containsExactly("3: 3 bytes");
    }

    @Test
    void zstdBatchWithALargeWindowHasLimitedContent() throws IOException {
        var large = new SimpleRecord(new byte[12 << 20]);
        assertThat(decodeAll(
                        MemoryRecords.withRecords(Compression.zstd().level(20).build(), large, large, large, SMALL), 0))
                .hasSize(4)
                .startsWith("0: 12582912 bytes", "1: 12582912 bytes", "2: 12582912 bytes")
                .last()
                .asString()
                .contains("offsets 3 to 3", "window above");
    }

    @Test
    void oversizedLegacyBatchIsAPlaceholder() throws IOException {
        List<CommittedBatches> pieces = new ArrayList<>();
        new BatchFilter()
                .filterBatches(
                        MemoryRecords.withRecords(
                                (byte) 1, Compression.gzip().build(), new SimpleRecord(new byte[MAX_RECORD_BYTES])),
                        List.of(),
                        0,
                        pieces::add);
        assertThat(pieces.get(0).bytes()).hasSizeLessThan(100);
        assertThat(decodeAll(
                        MemoryRecords.readableRecords(
                                ByteBuffer.wrap(pieces.get(0).bytes())),
                        0))
                .singleElement()
                .asString()
                .contains("malformed");
    }

    @Test
    void snappyBlockCannotDeclareMoreThanItCanHold() throws IOException {
        MemoryRecords batch = encode(CompressionType.SNAPPY, SMALL, SMALL);
        int frameAndLengthBytes = 20;
        ByteUtils.writeUnsignedVarint(
                Integer.MAX_VALUE,
                batch.buffer().position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD + frameAndLengthBytes));

        assertThat(decodeAll(batch, 0)).singleElement().asString().contains("1: offsets 0 to 1", "2147483647 bytes");
    }

    @Test
    void anyContentGivesIncreasingOffsetsAndLeavesTheNextBatchReadable() throws IOException {
        int placeholderCount = 0;
        for (int seed = 0; seed < 20_000; seed++) {
            Random random = new Random(seed);
            ByteBuffer bytes = ByteBuffer.allocate(1_000)
                    .put(encode(CompressionType.NONE, SMALL, createWithHeaders(3), SMALL, SMALL)
                            .buffer());
            int end = bytes.position();
            bytes.position(random.nextInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, end - 4));
            ByteUtils.writeVarint(random.nextInt() >> random.nextInt(32), bytes);
            bytes.position(end)
                    .put(MemoryRecords.withRecords(4, Compression.NONE, SMALL).buffer());

            List<String> decoded = decodeAll(MemoryRecords.readableRecords(bytes.flip()), random.nextInt(3));

            assertThat(decoded).as("seed %d", seed).endsWith("4: 3 bytes");
            assertThat(decoded.stream().map(line -> line.substring(0, line.indexOf(':'))))
                    .as("seed %d: %s", seed, decoded)
                    .isSorted()
                    .doesNotHaveDuplicates()
                    .contains("3");
            placeholderCount += decoded.toString().contains("malformed") ? 1 : 0;
        }
        assertThat(placeholderCount).isGreaterThan(10_000);
    }

    static MemoryRecords encode(CompressionType codec, SimpleRecord... records) {
        return MemoryRecords.withRecords(Compression.of(codec).build(), records);
    }

    static RecordDecoder.Source openSource(RecordDecoder decoder, byte[] batches, long startOffset) {
        return decoder
        .new Source(
                new TopicPartition("topic", 0),
                new CommittedBatches(batches, startOffset, new InputPosition(1_000_000, 0)));
    }

    private static SimpleRecord createWithHeaders(int headerCount) {
        Header[] headers = new Header[headerCount];
        Arrays.fill(headers, new RecordHeader("", null));
        return new SimpleRecord(0, null, new byte[1], headers);
    }

    private List<String> decodeAll(MemoryRecords batches, long startOffset) throws IOException {
        RecordDecoder.Source source = openSource(decoder, Utils.toArray(batches.buffer()), startOffset);
        List<String> lines = new ArrayList<>();
        while (!source.isFinished()) {
            Cursor.Batch batch = source.decodeNext(RecordDecoder.MAX_TARGET_BYTES);
            if (batch == null) {
                yieldCount++;
                continue;
            }
            String defect = batch.records().getDefect();
            batch.records()
                    .forEach(record -> lines.add(record.offset() + ": "
                            + (defect != null ? defect : record.serializedValueSize() + " bytes")));
        }
        return lines;
    }
}
