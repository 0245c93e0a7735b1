package dev.attest.log.kafka.fetch;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.log.Cursor;
import dev.attest.log.LogException;
import dev.attest.log.PositionLostException;
import dev.attest.log.kafka.fetch.FetchQueues.Demand;
import dev.attest.log.kafka.fetch.FetchQueues.QueueCursor;
import dev.attest.store.InputPosition;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.Test;

class FetchQueuesTest {
    private static final int VALUE_BYTES = 10_000;
    private static final int TOTAL_RECORD_LIMIT = 40;

    private long nowNanos;
    private final FetchQueues queues = new FetchQueues(
            new FetchQueues.Limits(TOTAL_RECORD_LIMIT * VALUE_BYTES, Duration.ofMillis(200)), () -> nowNanos, () -> {});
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
    void cursorAtItsEndIsFetchedWhileBacklogsWait() {
        IntStream.range(0, 10).forEach(this::openCursor);
        for (int i = 0; i < 1_000; i++) {
            fetchRecord();
        }
        QueueCursor idle = openCursor(10);
        idle.addResponse(new InputPosition(0, -1), List.of(), 0);
        assertThat(queues.listDemands()).extracting(Demand::cursor).containsExactly(idle);
    }

    @Test
    void mergedCursorsAllGetBatchesWithoutAnEviction() {
        List<QueueCursor> cursors = IntStream.range(0, 2 * TOTAL_RECORD_LIMIT)
                .mapToObj(this::openCursor)
                .toList();
        cursors.forEach(Cursor::markMerged);
        for (int round = 1; round <= 3; round++) {
            for (int i = 0; i < 1_000; i++) {
                fetchRecord();
            }
            assertThat(fetchedCount).isEqualTo((long) round * cursors.size());
            assertThat(cursors).allSatisfy(cursor -> assertThat(cursor.poll()).isNotNull());
        }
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
    void cursorThatWaitsIsNotEvictedWhileItLeavesRoomForOthers() {
        QueueCursor waiting = openCursor(0);
        for (int i = 0; i < TOTAL_RECORD_LIMIT / 4; i++) {
            fetchRecord();
        }
        QueueCursor active = openCursor(1);
        for (int step = 0; step < 100; step++) {
            nowNanos += 100_000_000;
            for (int i = 0; i < TOTAL_RECORD_LIMIT; i++) {
                queues.listDemands().stream()
                        .filter(demand -> demand.cursor().equals(active))
                        .forEach(this::addRecord);
            }
            assertThat(queues.isCongested()).isTrue();
            assertThat(active.poll()).isNotNull();
        }
        assertThat(waiting.poll()).isNotNull();
    }

    @Test
    void batchesAreLargeUntilManyCallersHoldOne() {
        List<QueueCursor> cursors =
                IntStream.range(0, 2_048).mapToObj(this::openCursor).toList();
        SimpleRecord[] records = new SimpleRecord[200];
        Arrays.fill(records, new SimpleRecord(new byte[1_000]));
        byte[] bytes = Utils.toArray(
                MemoryRecords.withRecords(0, Compression.NONE, records).buffer());
        int[] recordCounts = new int[cursors.size()];
        for (int index = 0; index < cursors.size(); index++) {
            if (index == cursors.size() - 1) {
                cursors.subList(0, 1_500).forEach(Cursor::close);
            }
            CommittedBatches batches = new CommittedBatches(bytes, 0, new InputPosition(records.length, 0));
            cursors.get(index).addResponse(new InputPosition(0, -1), List.of(batches), records.length);
            recordCounts[index] = cursors.get(index).poll().records().size();
        }
        assertThat(recordCounts[0]).isGreaterThan(100).isEqualTo(recordCounts[cursors.size() - 1]);
        assertThat(Arrays.stream(recordCounts).sum()).as("decoded kilobytes").isLessThan(48 << 10);
    }

    @Test
    void requestHasAsManyBacklogsAsFillItsResponse() {
        List<QueueCursor> cursors =
                IntStream.range(0, 1_000).mapToObj(this::openCursor).toList();
        cursors.forEach(cursor -> cursor.addResponse(new InputPosition(0, -1), List.of(), 10));
        assertThat(BrokerFetcher.selectFairly(List.of(), queues.listDemands(), 2 << 20, 256 << 10))
                .hasSize(1_000);
        cursors.forEach(cursor -> cursor.addResponse(new InputPosition(0, -1), List.of(), 10_000));
        assertThat(BrokerFetcher.selectFairly(List.of(), queues.listDemands(), 2 << 20, 256 << 10))
                .hasSize(9);
    }

    @Test
    void everyCursorReturnsEachOffsetOnceAtAnyPollingRate() {
        Random random = new Random(1);
        List<QueueCursor> cursors =
                IntStream.range(0, 40).mapToObj(this::openCursor).toList();
        long[] nextOffsets = new long[cursors.size()];
        for (int step = 0; step < 200_000; step++) {
            nowNanos += 10_000_000;
            fetchRecord();
            int index = (int) (cursors.size() * Math.pow(random.nextDouble(), 3));
            Cursor.Batch batch = cursors.get(index).poll();
            if (batch != null) {
                assertThat(batch.records().getOffset(0)).isEqualTo(nextOffsets[index]++);
            }
        }
        assertThat(Arrays.stream(nextOffsets).min().orElseThrow()).isPositive();
        assertThat(fetchedCount)
                .as("records fetched, with evicted ones")
                .isGreaterThan(Arrays.stream(nextOffsets).sum() + 2 * TOTAL_RECORD_LIMIT);
    }

    @Test
    void responseThatWasRequestedBeforeAnEvictionIsIgnored() {
        QueueCursor cursor = openCursor(0);
        fetchRecord();
        Demand inFlight = queues.listDemands().get(0);
        IntStream.range(1, 10).forEach(this::openCursor);
        for (int i = 0; i < 100; i++) {
            fetchRecord();
        }
        nowNanos += Duration.ofSeconds(1).toNanos();
        queues.listDemands();
        assertThat(cursor.poll()).isNull();
        addRecord(inFlight);
        assertThat(cursor.poll()).isNull();
    }

    @Test
    void failureFollowsTheQueuedBatches() {
        QueueCursor cursor = openCursor(0);
        fetchRecord();
        cursor.fail(new PositionLostException("lost"));
        assertThat(cursor.poll()).isNotNull();
        assertThatThrownBy(cursor::poll).isInstanceOf(PositionLostException.class);
    }

    @Test
    void nothingFollowsABatchThatCannotBeDecoded() {
        QueueCursor cursor = openCursor(0);
        InputPosition start = new InputPosition(0, -1);
        cursor.addResponse(start, List.of(new CommittedBatches(new byte[100], 0, new InputPosition(1, 0))), 9);
        fetchRecord();
        for (int attempt = 0; attempt < 2; attempt++) {
            assertThatThrownBy(cursor::poll).isInstanceOf(LogException.class).hasMessageContaining("topic-0");
        }
    }

    private QueueCursor openCursor(int partition) {
        return (QueueCursor)
                queues.openCursor(new TopicPartition("topic", partition), new InputPosition(0, -1), () -> {});
    }

    /** Fetches one record for the least recently served cursor. */
    private void fetchRecord() {
        queues.listDemands().stream()
                .min(Comparator.comparingLong(demand -> demand.cursor().state.serviceNumber))
                .ifPresent(this::addRecord);
    }

    private void addRecord(Demand demand) {
        long offset = demand.position().offset();
        demand.cursor().state.serviceNumber = ++fetchedCount;
        MemoryRecords records =
                MemoryRecords.withRecords(offset, Compression.NONE, new SimpleRecord(new byte[VALUE_BYTES]));
        CommittedBatches batches =
                new CommittedBatches(Utils.toArray(records.buffer()), offset, new InputPosition(offset + 1, 0));
        demand.cursor().addResponse(demand.position(), List.of(batches), Long.MAX_VALUE);
    }
}
