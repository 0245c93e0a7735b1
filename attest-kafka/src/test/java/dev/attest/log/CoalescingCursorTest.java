package dev.attest.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.store.InputPosition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class CoalescingCursorTest {
    private final ArrayDeque<Supplier<Cursor.Batch>> results = new ArrayDeque<>();
    private final Cursor cursor = new CoalescingCursor(new Cursor() {
        @Override
        public Batch poll() {
            return results.isEmpty() ? null : results.remove().get();
        }

        @Override
        public long getEndOffset() {
            return -1;
        }

        @Override
        public void close() {}
    });

    @Test
    void joinsSmallBatchesWithTheirKeysValuesAndHeaders() {
        ConsumerRecord<byte[], byte[]> withHeader = new ConsumerRecord<>("input", 0, 5, null, null);
        withHeader.headers().add("name", new byte[] {7});
        addBatch(FetchedRecords.EMPTY, 5);
        addBatch(FetchedRecords.copyOf(List.of(withHeader)), 6);
        addRecord(8, 3);
        addBatch(FetchedRecords.EMPTY, 10);

        Cursor.Batch joined = cursor.poll();

        assertThat(joined.next().offset()).isEqualTo(10);
        assertThat(joined.records()).extracting(ConsumerRecord::offset).containsExactly(5L, 8L);
        assertThat(joined.records()).extracting(ConsumerRecord::key).containsExactly(null, new byte[] {8});
        assertThat(joined.records()).extracting(ConsumerRecord::value).containsExactly(null, new byte[3]);
        assertThat(joined.records().readHeaders(0)).isEqualTo(withHeader.headers());
        assertThat(joined.records().hasHeaders(1)).isFalse();
        assertThat(joined.records().getPartition().topic()).isEqualTo("input");
        assertThat(cursor.poll()).isNull();
    }

    @Test
    void largeBatchesPlaceholdersAndFailuresKeepTheirOrder() {
        addRecord(0, 1);
        addRecord(1, CoalescingCursor.MAX_PART_BYTES);
        addRecord(2, 1);
        addBatch(FetchedRecords.createUnreadable(new TopicPartition("input", 0), 3, 0, 0, "defect"), 4);
        addRecord(4, 1);
        results.add(() -> {
            throw new IllegalStateException("lost position");
        });

        for (long offset = 0; offset < 5; offset++) {
            assertThat(cursor.poll().records())
                    .extracting(ConsumerRecord::offset)
                    .containsExactly(offset);
        }
        assertThatThrownBy(cursor::poll).hasMessage("lost position");
    }

    @Test
    void aJoinedBatchIsBounded() {
        for (int offset = 0; offset < 100; offset++) {
            addRecord(offset, CoalescingCursor.MAX_JOINED_BYTES / 16);
        }

        assertThat(cursor.poll().records()).hasSize(16);
        assertThat(cursor.poll().records().getOffset(0)).isEqualTo(16);
    }

    private void addRecord(long offset, int valueBytes) {
        addBatch(
                FetchedRecords.copyOf(List.of(
                        new ConsumerRecord<>("input", 0, offset, new byte[] {(byte) offset}, new byte[valueBytes]))),
                offset + 1);
    }

    private void addBatch(FetchedRecords records, long nextOffset) {
        results.add(() -> new Cursor.Batch(records, new InputPosition(nextOffset, 0)));
    }
}
