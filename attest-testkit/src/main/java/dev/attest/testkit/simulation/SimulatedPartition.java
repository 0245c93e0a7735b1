package dev.attest.testkit.simulation;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Cursor;
import dev.attest.log.LeaderChanges;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.log.TransactionId;
import dev.attest.store.InputPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link SimulatedCluster}: records, transaction markers and the last stable offset. */
public final class SimulatedPartition {
    /** A record, or the marker of {@code transaction} if {@code record} is null. */
    private record Entry(
            long offset,
            int leaderEpoch,
            long appendTimeMs,
            @Nullable ConsumerRecord<byte[], byte[]> record,
            @Nullable SimulatedTransaction transaction) {}

    private static final int MAX_PAGE_BATCH_COUNT = 256;

    private final Scheduler scheduler;
    private final TopicPartition name;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<SimulatedTransaction, Long> firstUnstableOffsets = new LinkedHashMap<>();
    private final NavigableMap<Integer, Long> epochStartOffsets = new TreeMap<>();

    /** These transactions stay decided, so their remaining batches are described as not transactional. */
    private final Set<@Nullable SimulatedTransaction> lostMarkers = new HashSet<>();

    /** The markers that follow an opposite one of the same transaction, and so decide nothing, by offset. */
    private final NavigableMap<Long, BatchHeader> secondMarkers = new TreeMap<>();

    private List<Runnable> waiters = new ArrayList<>();
    private long startOffset;
    private long endOffset;
    private int leaderEpoch;
    private int outageCount;

    SimulatedPartition(Scheduler scheduler, TopicPartition name) {
        this.scheduler = scheduler;
        this.name = name;
    }

    public TopicPartition getName() {
        return name;
    }

    public OffsetRange getOffsets() {
        return new OffsetRange(startOffset, endOffset);
    }

    /** Returns the first offset of the oldest transaction without a marker, or else the high watermark. */
    public long getLastStableOffset() {
        return firstUnstableOffsets.isEmpty()
                ? endOffset
                : Math.max(startOffset, firstUnstableOffsets.values().iterator().next());
    }

    /** Returns what a {@code read_committed} reader sees from {@code offset} on. */
    public List<ConsumerRecord<byte[], byte[]>> readCommitted(long offset) {
        Cursor.Batch batch = read(Math.max(offset, startOffset), Integer.MAX_VALUE);
        return batch == null ? List.of() : batch.records();
    }

    public boolean isAvailable() {
        return outageCount == 0;
    }

    /** Leaves the partition without a leader until the matching {@link #endOutage}. Requests and markers wait. */
    public void beginOutage() {
        outageCount++;
    }

    public void endOutage() {
        outageCount--;
        electLeader();
    }

    /** Moves the log start up to {@code offset}, as {@code deleteRecords} and retention do. */
    public void deleteBefore(long offset) {
        if (offset > endOffset) {
            throw new LogException("offset " + offset + " is past the end " + endOffset + " of " + name, null);
        }
        startOffset = Math.max(startOffset, offset);
        entries.subList(0, findIndex(startOffset)).clear();
        notifyWaiters();
    }

    /** Loses confirmed entries from {@code offset} on, as an unclean leader election does. */
    public void loseTail(long offset) {
        endOffset = Math.max(startOffset, Math.min(endOffset, offset));
        List<Entry> tail = entries.subList(findIndex(endOffset), entries.size());
        tail.stream().filter(this::isFirstMarker).forEach(entry -> lostMarkers.add(entry.transaction()));
        secondMarkers.tailMap(endOffset).clear();
        tail.clear();
        firstUnstableOffsets.values().removeIf(first -> first >= endOffset);
        epochStartOffsets.replaceAll((epoch, start) -> Math.min(start, endOffset));
        electLeader();
    }

    /**
     * Loses the tail from the last marker on, so that its transaction is open again in this partition alone.
     *
     * @return the equivalent of {@code kafka-transactions abort}
     */
    public Runnable loseLastMarker() {
        Entry marker = findLastMarker();
        SimulatedTransaction transaction = Objects.requireNonNull(marker.transaction());
        loseTail(marker.offset());
        lostMarkers.remove(transaction);
        entries.stream()
                .filter(entry -> transaction.equals(entry.transaction()))
                .forEach(entry -> firstUnstableOffsets.putIfAbsent(transaction, entry.offset()));
        return () -> {
            transaction.abortPartition(name);
            appendMarker(transaction);
        };
    }

    /** Like {@link #loseLastMarker}, but the coordinator also loses its commit decision, and aborts the transaction. */
    public void loseLastMarkerAndDecision() {
        SimulatedTransaction transaction =
                Objects.requireNonNull(findLastMarker().transaction());
        loseLastMarker();
        transaction.abortAfterLostDecision(name);
        appendMarker(transaction);
    }

    /** Like {@link #loseLastMarker}, but an abort marker of the same producer follows in this partition alone. */
    public void replaceLastMarkerWithAbort() {
        Objects.requireNonNull(findLastMarker().transaction()).replaceCommitMarker(name);
        electLeader();
    }

    private Entry findLastMarker() {
        return entries.stream()
                .filter(this::isFirstMarker)
                .reduce((first, second) -> second)
                .orElseThrow();
    }

    /**
     * Compacts the entries below {@code offset}: keeps the last record of each key, unless it is a tombstone older than
     * {@code tombstoneRetentionMs}. The last entry always stays, as it is in the active segment.
     */
    public void compact(long offset, long tombstoneRetentionMs) {
        List<Entry> range = entries.subList(0, findIndex(Math.min(offset, getLastStableOffset() - 1)));
        Set<ByteBuffer> seenKeys = new HashSet<>();
        Collections.reverse(range);
        range.removeIf(entry -> {
            ConsumerRecord<byte[], byte[]> record = entry.record();
            if (record == null || !isVisible(entry)) {
                return true;
            }
            boolean isExpired = scheduler.getMonotonicMs() - entry.appendTimeMs() > tombstoneRetentionMs;
            return !seenKeys.add(ByteBuffer.wrap(record.key())) || (record.value() == null && isExpired);
        });
        Collections.reverse(range);
    }

    ConsumerRecord<byte[], byte[]> append(
            ProducerRecord<byte[], byte[]> source, @Nullable SimulatedTransaction transaction) {
        ConsumerRecord<byte[], byte[]> record = new ConsumerRecord<>(
                name.topic(),
                name.partition(),
                endOffset,
                source.timestamp() == null ? scheduler.getEpochMs() : source.timestamp(),
                TimestampType.CREATE_TIME,
                source.key() == null ? ConsumerRecord.NULL_SIZE : source.key().length,
                source.value() == null ? ConsumerRecord.NULL_SIZE : source.value().length,
                source.key() == null ? null : source.key().clone(),
                source.value() == null ? null : source.value().clone(),
                new RecordHeaders(source.headers().toArray()),
                Optional.of(leaderEpoch));
        if (transaction != null) {
            firstUnstableOffsets.putIfAbsent(transaction, endOffset);
        }
        addEntry(record, transaction);
        return record;
    }

    void appendMarker(SimulatedTransaction transaction) {
        firstUnstableOffsets.remove(transaction);
        addEntry(null, transaction);
    }

    /** Appends a client's commit marker if the transaction with {@code id} is open in this partition. */
    void restoreCommitMarker(TransactionId id) {
        for (SimulatedTransaction transaction : List.copyOf(firstUnstableOffsets.keySet())) {
            if (transaction.getId().equals(id)) {
                transaction.recordRestoredMarker(name);
                appendMarker(transaction);
            }
        }
    }

    void appendSecondMarker(SimulatedTransaction transaction) {
        secondMarkers.put(endOffset, transaction.createSecondMarker(name, endOffset));
        addEntry(null, transaction);
    }

    private boolean isFirstMarker(Entry entry) {
        return entry.record() == null && !secondMarkers.containsKey(entry.offset());
    }

    /** Throws if {@code position} is out of range, or lies past the end of its leader epoch. */
    void validatePosition(InputPosition position) {
        Map.Entry<Integer, Long> nextEpoch = epochStartOffsets.higherEntry(position.leaderEpoch());
        long limit = position.leaderEpoch() < 0 || nextEpoch == null ? endOffset : nextEpoch.getValue();
        if (position.offset() < startOffset || position.offset() > limit) {
            throw new PositionLostException(
                    position + " of " + name + " is outside the range " + startOffset + " to " + limit,
                    position.offset() < startOffset || position.leaderEpoch() < 0
                            ? null
                            : new PositionLostException.Divergence(
                                    new InputPosition(limit, position.leaderEpoch()), /* isExact= */ true));
        }
    }

    /** Reads at most {@code entryLimit} stable entries from {@code offset} on, or returns null if there is none. */
    Cursor.@Nullable Batch read(long offset, int entryLimit) {
        int from = findIndex(offset);
        int count = Math.min(entryLimit, findIndex(getLastStableOffset()) - from);
        if (count <= 0) {
            return null;
        }
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (Entry entry : entries.subList(from, from + count)) {
            if (entry.record() != null && isVisible(entry)) {
                records.add(entry.record());
            }
        }
        Entry last = entries.get(from + count - 1);
        return new Cursor.Batch(records, new InputPosition(last.offset() + 1, last.leaderEpoch()));
    }

    /** Reads from {@code offset} on, with one batch for each entry. */
    BatchPage readBatches(long offset) {
        List<BatchHeader> batches = entries.subList(findIndex(offset), entries.size()).stream()
                .limit(MAX_PAGE_BATCH_COUNT)
                .map(this::createBatchHeader)
                .toList();
        long nextOffset = batches.isEmpty()
                ? Math.max(offset, endOffset)
                : batches.get(batches.size() - 1).lastOffset() + 1;
        Map<Long, ConsumerRecord<byte[], byte[]>> records = new HashMap<>();
        entries.subList(findIndex(offset), findIndex(nextOffset))
                .forEach(entry -> records.put(entry.offset(), entry.record()));
        return new BatchPage(
                batches,
                nextOffset,
                endOffset,
                batch -> List.of(Objects.requireNonNull(records.get(batch.baseOffset()))));
    }

    /** Returns how many entries from {@code offset} on, up to {@code limit}, precede a gap at or after {@code firstRequiredOffset}. */
    int countEntriesBeforeGap(long offset, long firstRequiredOffset, int limit) {
        int from = findIndex(offset);
        long expectedOffset = offset;
        for (int count = 0; count < Math.min(limit, entries.size() - from); count++) {
            long actualOffset = entries.get(from + count).offset();
            if (actualOffset > Math.max(expectedOffset, firstRequiredOffset)) {
                return count;
            }
            expectedOffset = actualOffset + 1;
        }
        return limit;
    }

    LeaderChanges findLeaderChanges(int sinceEpoch) {
        return new LeaderChanges(
                leaderEpoch,
                List.copyOf(epochStartOffsets
                        .tailMap(sinceEpoch, /* inclusive= */ false)
                        .values()));
    }

    /** Runs {@code waiter} once, after the next change. */
    public void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void notifyWaiters() {
        if (!waiters.isEmpty()) {
            List<Runnable> notified = waiters;
            waiters = new ArrayList<>();
            scheduler.schedule(0, () -> notified.forEach(Runnable::run));
        }
    }

    private boolean isVisible(Entry entry) {
        return entry.transaction() == null || entry.transaction().isCommitted(name);
    }

    private void addEntry(@Nullable ConsumerRecord<byte[], byte[]> record, @Nullable SimulatedTransaction transaction) {
        entries.add(new Entry(endOffset++, leaderEpoch, scheduler.getMonotonicMs(), record, transaction));
        notifyWaiters();
    }

    private void electLeader() {
        epochStartOffsets.put(++leaderEpoch, endOffset);
        notifyWaiters();
    }

    /** Returns the index of the first entry at or above {@code offset}. */
    private int findIndex(long offset) {
        int index = Collections.binarySearch(
                entries, new Entry(offset, 0, 0, null, null), Comparator.comparingLong(Entry::offset));
        return index >= 0 ? index : -index - 1;
    }

    private BatchHeader createBatchHeader(Entry entry) {
        if (entry.transaction() == null) {
            return new BatchHeader(entry.offset(), entry.offset(), -1, -1, BatchHeader.Kind.PLAIN);
        }
        BatchHeader header = secondMarkers.getOrDefault(
                entry.offset(), entry.transaction().createBatchHeader(name, entry.offset(), entry.record() == null));
        return lostMarkers.contains(entry.transaction())
                ? new BatchHeader(
                        entry.offset(),
                        entry.offset(),
                        header.producerId(),
                        header.producerEpoch(),
                        BatchHeader.Kind.PLAIN)
                : header;
    }
}
