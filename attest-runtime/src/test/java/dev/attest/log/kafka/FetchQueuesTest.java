package dev.attest.log.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.Cursor;
import dev.attest.log.PositionLostException;
import dev.attest.log.kafka.FetchQueues.Change;
import dev.attest.log.kafka.FetchQueues.Demand;
import dev.attest.log.kafka.FetchQueues.QueueCursor;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.junit.jupiter.api.Test;

class FetchQueuesTest {
    private static final int VALUE_BYTES = 10_000;
    private static final int TOTAL_RECORD_LIMIT = 32;

    private long nowNanos;
    private final FetchQueues queues = new FetchQueues(
            new FetchQueues.Limits(4 * VALUE_BYTES, TOTAL_RECORD_LIMIT * VALUE_BYTES, Duration.ofMillis(200)),
            () -> nowNanos,
            () -> {});

    /** The position of each assigned cursor, as a consumer would keep it. */
    private final Map<QueueCursor, Long> positions = new LinkedHashMap<>();

    private final Set<QueueCursor> paused = new HashSet<>();
    private long fetchedCount;

    @Test
    void totalStaysBoundedWithManyCursorsThatNobodyPolls() {
        IntStream.range(0, 2_048).forEach(this::openCursor);
        for (int i = 0; i < 10_000; i++) {
            fetchRecord();
        }
        assertThat(fetchedCount).isBetween(TOTAL_RECORD_LIMIT - 1L, (long) TOTAL_RECORD_LIMIT);
    }

    @Test
    void cursorsThatNobodyPollsAreEvictedForThoseThatArePolled() {
        IntStream.range(0, 100).forEach(this::openCursor);
        Cursor active = openCursor(100);
        int receivedCount = 0;
        for (int step = 0; step < 5_000; step++) {
            nowNanos += 1_000_000;
            fetchRecord();
            receivedCount += active.poll() == null ? 0 : 1;
        }
        assertThat(receivedCount).isGreaterThan(1_000);
    }

    @Test
    void everyCursorReturnsEachOffsetOnceAtAnyPollingRate() {
        Random random = new Random(1);
        List<Cursor> cursors = IntStream.range(0, 40).mapToObj(this::openCursor).toList();
        long[] nextOffsets = new long[cursors.size()];
        for (int step = 0; step < 200_000; step++) {
            nowNanos += 10_000_000;
            fetchRecord();
            int index = (int) (cursors.size() * Math.pow(random.nextDouble(), 3));
            Cursor.Batch batch = cursors.get(index).poll();
            if (batch != null) {
                assertThat(batch.records().get(0).offset()).isEqualTo(nextOffsets[index]++);
            }
        }
        assertThat(Arrays.stream(nextOffsets).min().orElseThrow()).isPositive();
        assertThat(fetchedCount)
                .as("records fetched, with evicted ones")
                .isGreaterThan(Arrays.stream(nextOffsets).sum() + TOTAL_RECORD_LIMIT);
    }

    @Test
    void failureFollowsTheQueuedBatches() {
        QueueCursor cursor = (QueueCursor) openCursor(0);
        fetchRecord();
        cursor.fail(new PositionLostException("lost"));
        assertThat(cursor.poll()).isNotNull();
        assertThatThrownBy(cursor::poll).isInstanceOf(PositionLostException.class);
    }

    private Cursor openCursor(int partition) {
        return queues.openCursor(new TopicPartition("topic", partition), new InputPosition(0, -1), () -> {});
    }

    /** Fetches one record for the least recently served cursor. */
    private void fetchRecord() {
        boolean hasCapacity = queues.hasCapacity();
        for (Change change : queues.takeChanges()) {
            paused.remove(change.cursor());
            if (change.seekPosition() != null) {
                positions.put(change.cursor(), change.seekPosition().offset());
            } else if (change.demand() == Demand.UNASSIGN) {
                positions.remove(change.cursor());
            } else if (change.demand() == Demand.PAUSE) {
                paused.add(change.cursor());
            }
        }
        positions.keySet().stream()
                .filter(cursor -> hasCapacity && !paused.contains(cursor))
                .findFirst()
                .ifPresent(cursor -> {
                    long offset = positions.remove(cursor);
                    positions.put(cursor, offset + 1);
                    fetchedCount++;
                    ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>(
                            "topic",
                            0,
                            offset,
                            0,
                            TimestampType.CREATE_TIME,
                            0,
                            VALUE_BYTES,
                            null,
                            new byte[VALUE_BYTES],
                            new RecordHeaders(),
                            Optional.empty());
                    cursor.add(new Cursor.Batch(List.of(record), new InputPosition(offset + 1, 0)));
                });
    }
}
