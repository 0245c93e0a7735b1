package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.Cursor;
import dev.attest.store.InputPosition;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.message.FetchResponseData.AbortedTransaction;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.EndTransactionMarker;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.MemoryRecordsBuilder;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

/** Responses that Kafka's own classes encode, through {@link BatchFilter} and {@link RecordDecoder}. */
class BatchFilterTest {
    private static final TopicPartition PARTITION = new TopicPartition("topic", 0);
    private static final int PRODUCER_COUNT = 3;
    private static final int MAX_RECORD_BYTES = 2 << 20;

    private record Entry(long offset, int leaderEpoch, SimpleRecord record) {}

    private record Abort(long producerId, long firstOffset, long markerOffset) {}

    private final BatchFilter filter = new BatchFilter();
    private final RecordDecoder decoder = new RecordDecoder(new RecordDecoder.Policy(MAX_RECORD_BYTES, false));

    @Test
    void returnsExactlyTheCommittedRecordsFromAnyOffsetInResponsesOfAnySize() throws IOException {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            RandomLog log = new RandomLog(random);
            long startOffset = random.nextLong(log.endOffset);
            List<Entry> actual = new ArrayList<>();
            long offset = startOffset;
            while (offset < log.endOffset) {
                for (CommittedBatches piece : log.fetch(offset, random.nextInt(1 << random.nextInt(20)))) {
                    RecordDecoder.Source source = decoder.new Source(PARTITION, piece);
                    while (!source.isFinished()) {
                        Cursor.Batch batch = source.decodeNext(16 << random.nextInt(14));
                        batch.records()
                                .forEach(record -> actual.add(new Entry(
                                        record.offset(),
                                        record.leaderEpoch().orElse(-1),
                                        new SimpleRecord(
                                                record.timestamp(),
                                                record.key(),
                                                record.value(),
                                                record.headers().toArray()))));
                        decoder.recycleArray(batch.records().getArray());
                        offset = batch.next().offset();
                        assertThat(actual).as("seed %d", seed).isEqualTo(log.listCommitted(startOffset, offset));
                        assertThat(batch.next().leaderEpoch()).isEqualTo(log.epochs.get(offset - 1));
                    }
                }
            }
            assertThat(offset).isEqualTo(log.endOffset);
        }
    }

    @Test
    void corruptBatchFailsAfterTheBatchesBeforeIt() {
        ByteBuffer response = ByteBuffer.allocate(1_000);
        for (int offset = 0; offset < 2; offset++) {
            response.put(MemoryRecords.withRecords(offset, Compression.NONE, 7, new SimpleRecord(new byte[10]))
                    .buffer());
        }
        response.put(response.position() - 5, (byte) 1).flip();
        List<CommittedBatches> pieces = new ArrayList<>();
        assertThatThrownBy(
                        () -> filter.filterBatches(MemoryRecords.readableRecords(response), List.of(), 0, pieces::add))
                .isInstanceOf(CorruptRecordException.class);
        assertThat(pieces).extracting(CommittedBatches::next).containsExactly(new InputPosition(1, 7));
    }

    @Test
    void damagedSizeFormatOrChecksummedByteIsRefused() {
        byte[] batch = Utils.toArray(MemoryRecords.withRecords(Compression.NONE, new SimpleRecord(new byte[10]))
                .buffer());
        // No checksum covers the base offset and the leader epoch.
        IntStream.concat(IntStream.range(8 * 8, 8 * 12), IntStream.range(8 * 16, 8 * batch.length))
                .forEach(bit -> {
                    byte[] damaged = batch.clone();
                    damaged[bit / 8] ^= (byte) (1 << bit % 8);
                    MemoryRecords response = MemoryRecords.readableRecords(ByteBuffer.wrap(damaged));
                    List<CommittedBatches> pieces = new ArrayList<>();

                    assertThatThrownBy(() -> filter.filterBatches(response, List.of(), 0, pieces::add), "bit %d", bit)
                            .isInstanceOf(CorruptRecordException.class);
                    assertThat(pieces).isEmpty();
                });
    }

    @Test
    void reusedArrayYieldsNoBatchOfALongerResponse() throws IOException {
        for (int batchCount : List.of(75, 74, 70)) {
            ByteBuffer response = ByteBuffer.allocate(100_000);
            for (int offset = 0; offset < batchCount; offset++) {
                response.put(MemoryRecords.withRecords(
                                offset, Compression.NONE, new SimpleRecord(batchCount, new byte[1_000]))
                        .buffer());
            }
            List<CommittedBatches> pieces = new ArrayList<>();
            filter.filterBatches(MemoryRecords.readableRecords(response.flip()), List.of(), 0, pieces::add);

            Cursor.Batch batch =
                    decoder.new Source(PARTITION, pieces.get(0)).decodeNext(RecordDecoder.MAX_TARGET_BYTES);

            assertThat(batch.records()).hasSize(batchCount).allMatch(record -> record.timestamp() == batchCount);
        }
    }

    @Test
    void highlyCompressedBatchIsDecodedOneRecordAtATime() throws IOException {
        SimpleRecord[] records =
                Collections.nCopies(100, new SimpleRecord(new byte[1 << 20])).toArray(SimpleRecord[]::new);
        RecordDecoder.Source source =
                openSource(MemoryRecords.withRecords(Compression.zstd().build(), records));
        for (int offset = 0; offset < records.length; offset++) {
            Cursor.Batch batch = source.decodeNext(RecordDecoder.MAX_TARGET_BYTES);
            assertThat(batch.records().getArray().length).isLessThan(MAX_RECORD_BYTES);
            assertThat(batch.next().offset()).isEqualTo(offset + 1);
        }
    }

    @Test
    void recordAboveTheSizeLimitIsRefused() {
        RecordDecoder.Source source = openSource(
                MemoryRecords.withRecords(Compression.zstd().build(), new SimpleRecord(new byte[MAX_RECORD_BYTES])));
        assertThatThrownBy(() -> source.decodeNext(1_000)).hasMessageContaining("the limit is " + MAX_RECORD_BYTES);
    }

    @Test
    void smallLz4BatchOfAJavaProducerNeedsNoStream() {
        ByteBuffer batch = MemoryRecords.withRecords(Compression.lz4().build(), new SimpleRecord(new byte[1_000]))
                .buffer();
        byte[] frame = Utils.toArray(batch.position(DefaultRecordBatch.RECORD_BATCH_OVERHEAD));

        assertThat(SmallLz4Frame.tryDecompress(frame, 0, frame.length, new byte[SmallLz4Frame.MAX_CONTENT_BYTES], 0))
                .isGreaterThan(1_000);
    }

    @Test
    void wrongRecordCountIsRefused() {
        for (int recordCount : List.of(-1, 1, 3)) {
            MemoryRecords records = MemoryRecords.withRecords(
                    Compression.NONE, new SimpleRecord(new byte[1]), new SimpleRecord(new byte[1]));
            records.buffer().putInt(DefaultRecordBatch.RECORDS_COUNT_OFFSET, recordCount);
            assertThatThrownBy(() -> openSource(records).decodeNext(1_000)).isInstanceOf(InvalidRecordException.class);
        }
    }

    private RecordDecoder.Source openSource(MemoryRecords records) {
        return decoder
        .new Source(
                PARTITION,
                new CommittedBatches(
                        Utils.toArray(records.buffer()),
                        0,
                        new InputPosition(records.firstBatch().nextOffset(), 0)));
    }

    /** Interleaved transactions, plain batches in every format, and the gaps and empty batches of compaction. */
    private final class RandomLog {
        final Map<Long, Integer> epochs = new HashMap<>();
        long endOffset;

        private final Random random;
        private final List<MemoryRecords> batches = new ArrayList<>();
        private final List<Entry> committed = new ArrayList<>();
        private final List<Abort> aborts = new ArrayList<>();
        private final Map<Long, List<Entry>> openEntries = new HashMap<>();
        private final Map<Long, Long> firstOffsets = new HashMap<>();
        private int leaderEpoch = -1;

        RandomLog(Random random) {
            this.random = random;
            for (int count = random.nextInt(3); count > 0; count--) {
                committed.addAll(appendData((byte) random.nextInt(2), RecordBatch.NO_PRODUCER_ID, false));
            }
            for (int step = 0; step < 60; step++) {
                leaderEpoch += step % 10 == 0 ? 1 : 0;
                long producerId = random.nextInt(PRODUCER_COUNT);
                switch (random.nextInt(8)) {
                    case 0 -> committed.addAll(appendData(RecordBatch.MAGIC_VALUE_V2, producerId, false));
                    case 1, 2 -> endTransaction(producerId);
                    case 3 -> appendEmptyBatch(producerId);
                    default -> {
                        firstOffsets.putIfAbsent(producerId, endOffset);
                        openEntries
                                .computeIfAbsent(producerId, unused -> new ArrayList<>())
                                .addAll(appendData(RecordBatch.MAGIC_VALUE_V2, producerId, true));
                    }
                }
            }
            IntStream.range(0, PRODUCER_COUNT).forEach(this::endTransaction);
        }

        List<Entry> listCommitted(long from, long to) {
            return committed.stream()
                    .filter(entry -> entry.offset() >= from && entry.offset() < to)
                    .sorted((left, right) -> Long.compare(left.offset(), right.offset()))
                    .toList();
        }

        /** Answers as a broker does: at least one batch, and then up to {@code maxBytes}. */
        List<CommittedBatches> fetch(long offset, int maxBytes) {
            List<MemoryRecords> tail = batches.stream()
                    .filter(batch -> batch.firstBatch().lastOffset() >= offset)
                    .toList();
            ByteBuffer response = ByteBuffer.allocate(
                    tail.stream().mapToInt(MemoryRecords::sizeInBytes).sum());
            tail.forEach(batch -> response.put(batch.buffer()));
            response.flip().limit(Math.max(tail.get(0).sizeInBytes(), Math.min(maxBytes, response.limit())));
            List<AbortedTransaction> overlapping = aborts.stream()
                    .filter(abort -> abort.markerOffset() >= offset)
                    .map(abort -> new AbortedTransaction()
                            .setProducerId(abort.producerId())
                            .setFirstOffset(abort.firstOffset()))
                    .toList();
            List<CommittedBatches> pieces = new ArrayList<>();
            filter.filterBatches(MemoryRecords.readableRecords(response), overlapping, offset, pieces::add);
            assertThat(pieces).isNotEmpty();
            return pieces;
        }

        private List<Entry> appendData(byte magic, long producerId, boolean isTransactional) {
            boolean isCurrent = magic == RecordBatch.MAGIC_VALUE_V2;
            boolean usesAppendTime = isCurrent && random.nextInt(4) == 0;
            // An uncompressed legacy record is a batch by itself, and those formats have no zstd.
            CompressionType codec = CompressionType.forId(isCurrent ? random.nextInt(5) : 1 + random.nextInt(3));
            MemoryRecordsBuilder builder = MemoryRecords.builder(
                    ByteBuffer.allocate(100),
                    magic,
                    Compression.of(codec).build(),
                    usesAppendTime ? TimestampType.LOG_APPEND_TIME : TimestampType.CREATE_TIME,
                    endOffset,
                    /* logAppendTime= */ usesAppendTime ? 5 : -1,
                    producerId,
                    (short) (isCurrent ? 0 : -1),
                    /* baseSequence= */ isCurrent ? 0 : -1,
                    isTransactional,
                    leaderEpoch);
            List<Entry> entries = new ArrayList<>();
            long offset = endOffset - 1;
            for (int count = 1 + random.nextInt(8); count > 0; count--) {
                offset += 1 + random.nextInt(2);
                long timestampMs = magic == RecordBatch.MAGIC_VALUE_V0 ? -1 : random.nextLong(1L << 42);
                Header[] headers = new Header[isCurrent ? random.nextInt(3) : 0];
                Arrays.setAll(headers, index -> new RecordHeader("é" + index, createField()));
                SimpleRecord record = new SimpleRecord(timestampMs, createField(), createField(), headers);
                builder.appendWithOffset(offset, record);
                entries.add(new Entry(
                        offset,
                        leaderEpoch,
                        new SimpleRecord(usesAppendTime ? 5 : timestampMs, record.key(), record.value(), headers)));
            }
            if (isCurrent) {
                builder.overrideLastOffset(offset + random.nextInt(2));
            }
            addBatch(builder.build());
            return entries;
        }

        private byte[] createField() {
            byte[] bytes = new byte[random.nextInt(1 << random.nextInt(random.nextInt(50) == 0 ? 18 : 9))];
            if (random.nextBoolean()) {
                random.nextBytes(bytes);
            }
            return random.nextInt(8) == 0 ? null : bytes;
        }

        private void appendEmptyBatch(long producerId) {
            ByteBuffer buffer = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
            DefaultRecordBatch.writeEmptyHeader(
                    buffer,
                    RecordBatch.MAGIC_VALUE_V2,
                    producerId,
                    (short) 0,
                    0,
                    endOffset,
                    endOffset + random.nextInt(3),
                    leaderEpoch,
                    TimestampType.CREATE_TIME,
                    0,
                    /* isTransactional= */ true,
                    /* isControlRecord= */ random.nextBoolean());
            addBatch(MemoryRecords.readableRecords(buffer.flip()));
        }

        private void endTransaction(long producerId) {
            List<Entry> entries = openEntries.remove(producerId);
            Long firstOffset = firstOffsets.remove(producerId);
            boolean commits = random.nextBoolean();
            if (entries != null && commits) {
                committed.addAll(entries);
            } else if (entries != null) {
                aborts.add(new Abort(producerId, firstOffset, endOffset));
            }
            addBatch(MemoryRecords.withEndTransactionMarker(
                    endOffset,
                    0,
                    leaderEpoch,
                    producerId,
                    (short) 0,
                    new EndTransactionMarker(commits ? ControlRecordType.COMMIT : ControlRecordType.ABORT, 0)));
        }

        private void addBatch(MemoryRecords batch) {
            batches.add(batch);
            for (; endOffset < batch.firstBatch().nextOffset(); endOffset++) {
                epochs.put(endOffset, leaderEpoch);
            }
        }
    }
}
