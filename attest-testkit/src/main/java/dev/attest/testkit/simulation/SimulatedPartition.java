package dev.attest.testkit.simulation;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Cursor;
import dev.attest.log.LeaderChanges;
import dev.attest.log.LogException;
import dev.attest.log.OffsetRange;
import dev.attest.log.OpenProducer;
import dev.attest.log.PositionLostException;
import dev.attest.log.TransactionId;
import dev.attest.store.InputPosition;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Predicate;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.record.TimestampType;
import org.jspecify.annotations.Nullable;

/** One partition of a {@link SimulatedCluster}: records, transaction markers and the last stable offset. */
public final class SimulatedPartition {
    /** A producer's batches between two of its markers. After a lost marker, they are those of several transactions. */
    private static final class BatchGroup {
        final long firstOffset;

        /** The kind of the next marker, or null before it. */
        BatchHeader.@Nullable Kind decision;

        boolean isDescribedAsPlain;

        BatchGroup(long firstOffset) {
            this.firstOffset = firstOffset;
        }
    }

    /** What the leader derives from a producer's batches. */
    private record ProducerState(
            int epoch, int nextSequence, @Nullable BatchGroup openGroup) {
        static final ProducerState UNKNOWN = new ProducerState(-1, 0, null);
    }

    /**
     * A batch of one record, or a marker if {@code record} is null.
     *
     * @param group the group that a transactional record belongs to, or that a marker decides
     * @param previousState the state of the producer before this entry
     */
    private record Entry(
            BatchHeader header,
            int leaderEpoch,
            long appendTimeMs,
            @Nullable ConsumerRecord<byte[], byte[]> record,
            @Nullable BatchGroup group,
            ProducerState previousState) {
        long offset() {
            return header.baseOffset();
        }

        BatchHeader describeBatch() {
            return group != null && group.isDescribedAsPlain
                    ? createHeader(offset(), header.getTransactionId(), BatchHeader.Kind.PLAIN, -1, -1)
                    : header;
        }
    }

    private static final int MAX_PAGE_BATCH_COUNT = 256;

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final TopicPartition name;
    private final UUID topicId;
    private final List<Entry> entries = new ArrayList<>();
    private final Map<Long, ProducerState> producerStates = new HashMap<>();

    /** The producer ID of each group without a marker, by its first offset. */
    private final NavigableMap<Long, Long> openProducerIds = new TreeMap<>();

    private final NavigableMap<Integer, Long> epochStartOffsets = new TreeMap<>();
    private List<Runnable> waiters = new ArrayList<>();
    private long startOffset;
    private long emptySegmentTimestampMs = Long.MIN_VALUE;
    private long endOffset;
    private long compactedEndOffset;
    private int leaderEpoch;
    private int outageCount;
    private long batchReadCount;

    SimulatedPartition(SimulatedCluster cluster, TopicPartition name, UUID topicId) {
        this.topicId = topicId;
        this.cluster = cluster;
        this.scheduler = cluster.getScheduler();
        this.name = name;
    }

    public UUID getTopicId() {
        return topicId;
    }

    public TopicPartition getName() {
        return name;
    }

    public OffsetRange getOffsets() {
        return new OffsetRange(startOffset, endOffset);
    }

    /** Returns the first offset of the oldest transaction without a marker, or else the high watermark. */
    public long getLastStableOffset() {
        return openProducerIds.isEmpty() ? endOffset : Math.max(startOffset, openProducerIds.firstKey());
    }

    /** Returns the producers that have records without a marker, oldest first, each with its latest epoch. */
    public List<TransactionId> listOpenTransactions() {
        return openProducerIds.values().stream()
                .map(producerId -> new TransactionId(
                        producerId, getProducerState(producerId).epoch()))
                .toList();
    }

    Set<Long> listProducerIds() {
        return Set.copyOf(producerStates.keySet());
    }

    Optional<OpenProducer> findOldestOpenProducer() {
        return listOpenTransactions().stream().findFirst().map(id -> new OpenProducer(id, openProducerIds.firstKey()));
    }

    /** Returns the header of every batch from {@code offset} on. */
    public List<BatchHeader> listBatchHeaders(long offset) {
        return entries.subList(findIndex(offset), entries.size()).stream()
                .map(Entry::describeBatch)
                .toList();
    }

    /** Returns what a {@code read_committed} reader sees from {@code offset} on. */
    public List<ConsumerRecord<byte[], byte[]>> readCommitted(long offset) {
        return readCommitted(offset, Math.max(offset, getLastStableOffset()));
    }

    List<ConsumerRecord<byte[], byte[]>> readCommitted(long offset, long limitOffset) {
        return listRecords(offset, limitOffset, SimulatedPartition::isVisible);
    }

    /** Returns what a {@code read_uncommitted} reader sees from {@code offset} on. */
    public List<ConsumerRecord<byte[], byte[]>> readUncommitted(long offset) {
        return listRecords(offset, Long.MAX_VALUE, entry -> true);
    }

    /**
     * Makes lookups up to {@code timestampMs} find nothing. Kafka answers so if an early segment has that largest timestamp, but
     * no retained record with it.
     */
    public void failLookupsUpTo(long timestampMs) {
        emptySegmentTimestampMs = timestampMs;
    }

    /** As in Kafka, aborted records match too, and so do markers, with the time of their append. */
    OptionalLong findOffsetForTime(long timestampMs) {
        if (timestampMs <= emptySegmentTimestampMs) {
            return OptionalLong.empty();
        }
        long epochOffsetMs = scheduler.getEpochMs() - scheduler.getMonotonicMs();
        return entries.subList(findIndex(getOffsets().start()), entries.size()).stream()
                .filter(entry -> timestampMs
                        <= (entry.record() == null
                                ? entry.appendTimeMs() + epochOffsetMs
                                : entry.record().timestamp()))
                .mapToLong(Entry::offset)
                .findFirst();
    }

    private List<ConsumerRecord<byte[], byte[]>> listRecords(long offset, long limitOffset, Predicate<Entry> isListed) {
        List<ConsumerRecord<byte[], byte[]>> records = new ArrayList<>();
        for (Entry entry : entries.subList(findIndex(offset), findIndex(limitOffset))) {
            if (entry.record() != null && isListed.test(entry)) {
                records.add(entry.record());
            }
        }
        return records;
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
        cluster.getListeners().forEach(listener -> listener.beforeDeletion(this, offset));
        startOffset = Math.max(startOffset, offset);
        entries.subList(0, findIndex(startOffset)).clear();
        notifyWaiters();
    }

    /** Returns the lowest offset at which a replica can end with these records. A shorter one is not compacted alike. */
    public long getMinEndOffset() {
        return Math.max(startOffset, compactedEndOffset);
    }

    /** Starts a new leader epoch at the log end, as an election without a loss does. */
    public void electLeader() {
        epochStartOffsets.put(++leaderEpoch, endOffset);
        notifyWaiters();
    }

    /**
     * Elects a leader whose log ends at {@code offset}. It derives the producers' states from the remaining batches, so
     * records that lose their marker are unstable until the next marker of the same producer ID, which decides them.
     */
    public void truncateTo(long offset) {
        endOffset = Math.max(startOffset, Math.min(endOffset, offset));
        while (!entries.isEmpty() && entries.get(entries.size() - 1).offset() >= endOffset) {
            Entry lost = entries.remove(entries.size() - 1);
            if (lost.header().kind() != BatchHeader.Kind.PLAIN) {
                setProducerState(lost.header().producerId(), lost.previousState());
            }
        }
        epochStartOffsets.replaceAll((epoch, start) -> Math.min(start, endOffset));
        electLeader();
    }

    void recordBatchRead() {
        batchReadCount++;
    }

    /** Returns how many pages of batches were read through {@link SimulatedLog}, and not by a transaction's writer. */
    public long getBatchReadCount() {
        return batchReadCount;
    }

    /** Elects the leader of {@code staleEpoch} again, whose log has {@code recordCount} other records from {@code offset} on. */
    public void electStaleReplica(int staleEpoch, long offset, int recordCount) {
        truncateTo(offset);
        epochStartOffsets.tailMap(staleEpoch, /* inclusive= */ false).clear();
        for (int index = 0; index < recordCount; index++) {
            append(new ProducerRecord<>(name.topic(), name.partition(), null, new byte[1]), null);
        }
        electLeader();
    }

    /**
     * Like {@link #truncateTo}, but records that lose their marker keep its decision and are described as not
     * transactional, as in a copy that a {@code read_committed} reader has made up to {@code offset}.
     */
    public void loseTail(long offset) {
        Set<Long> unstableOffsets = Set.copyOf(openProducerIds.keySet());
        truncateTo(offset);
        new TreeMap<>(openProducerIds).forEach((firstOffset, producerId) -> {
            if (!unstableOffsets.contains(firstOffset)) {
                ProducerState state = getProducerState(producerId);
                Objects.requireNonNull(state.openGroup()).isDescribedAsPlain = true;
                setProducerState(producerId, new ProducerState(state.epoch(), state.nextSequence(), null));
            }
        });
    }

    /** Aborts the records of {@code producerId} that have no marker, as {@code kafka-transactions abort} does. */
    public void abortOpenTransaction(long producerId) {
        appendMarker(new TransactionId(producerId, getProducerState(producerId).epoch()), /* isCommit= */ false, -1);
    }

    /**
     * Loses the tail from the last marker on, so that its transaction is open again in this partition alone.
     *
     * @return the equivalent of {@code kafka-transactions abort}
     */
    public Runnable loseLastMarker() {
        BatchHeader marker = findLastMarker().header();
        truncateTo(marker.baseOffset());
        return () -> appendMarker(marker.getTransactionId(), /* isCommit= */ false, -1);
    }

    /** Like {@link #loseLastMarker}, but the coordinator also loses its commit decision, and aborts the transaction. */
    public void loseLastMarkerAndDecision() {
        BatchHeader marker = findLastMarker().header();
        truncateTo(marker.baseOffset());
        for (SimulatedPartition other : cluster.listPartitions()) {
            if (other.listBatchHeaders(0).stream()
                    .anyMatch(header -> header.kind() == BatchHeader.Kind.COMMIT
                            && header.getTransactionId().equals(marker.getTransactionId()))) {
                other.appendMarker(marker.getTransactionId(), /* isCommit= */ false, marker.coordinatorEpoch() + 1);
            }
        }
        appendMarker(marker.getTransactionId(), /* isCommit= */ false, marker.coordinatorEpoch());
    }

    /** Ignores the markers that decide no record. */
    private Entry findLastMarker() {
        return entries.stream()
                .filter(entry -> entry.record() == null && entry.group() != null)
                .reduce((first, second) -> second)
                .orElseThrow();
    }

    /**
     * Compacts the entries below {@code offset}: keeps the last record of each key, unless it is a tombstone older than
     * {@code tombstoneRetentionMs}. A marker stays as long, and while any of its records does. The last entry always stays, as it is in the active segment.
     */
    public void compact(long offset, long tombstoneRetentionMs) {
        List<Entry> range = entries.subList(0, findIndex(Math.min(offset, getLastStableOffset() - 1)));
        if (!range.isEmpty()) {
            compactedEndOffset = Math.max(
                    compactedEndOffset,
                    range.size() < entries.size() ? entries.get(range.size()).offset() + 1 : endOffset);
        }
        Set<ByteBuffer> seenKeys = new HashSet<>();
        Collections.reverse(range);
        range.removeIf(entry -> {
            ConsumerRecord<byte[], byte[]> record = entry.record();
            if (record == null || !isVisible(entry)) {
                return record != null;
            }
            boolean isExpired = scheduler.getMonotonicMs() - entry.appendTimeMs() > tombstoneRetentionMs;
            return !seenKeys.add(ByteBuffer.wrap(record.key())) || (record.value() == null && isExpired);
        });
        Collections.reverse(range);
        Set<@Nullable BatchGroup> retainedGroups = new HashSet<>();
        range.stream()
                .filter(entry -> entry.record() != null && entry.group() != null)
                .forEach(entry -> retainedGroups.add(entry.group()));
        range.removeIf(entry -> entry.record() == null
                && !retainedGroups.contains(entry.group())
                && scheduler.getMonotonicMs() - entry.appendTimeMs() >= tombstoneRetentionMs);
    }

    ConsumerRecord<byte[], byte[]> append(ProducerRecord<byte[], byte[]> source, @Nullable TransactionId id) {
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
        if (id == null) {
            addEntry(new BatchHeader(endOffset, endOffset, -1, -1, BatchHeader.Kind.PLAIN), record, null);
        } else {
            int sequence = getNextSequence(id);
            BatchGroup group = Objects.requireNonNullElseGet(
                    getProducerState(id.producerId()).openGroup(), () -> new BatchGroup(endOffset));
            addEntry(createHeader(endOffset, id, BatchHeader.Kind.TRANSACTIONAL, sequence, -1), record, group);
            setProducerState(id.producerId(), new ProducerState(id.producerEpoch(), sequence + 1, group));
        }
        return record;
    }

    /** Returns the offset of the producer's last batch if it has these sequence numbers, and otherwise -1. */
    long findRepeatedBatch(TransactionId id, int baseSequence, int recordCount) {
        if (baseSequence + recordCount == getNextSequence(id)) {
            for (int index = entries.size() - 1; index >= 0; index--) {
                BatchHeader header = entries.get(index).header();
                if (header.baseSequence() == baseSequence
                        && header.getTransactionId().equals(id)) {
                    return header.baseOffset();
                }
            }
        }
        return -1;
    }

    /** Throws as the leader does for a batch with an old producer epoch, or one that follows lost batches. */
    void validateBatch(TransactionId id, int sequence) {
        int epoch = getProducerState(id.producerId()).epoch();
        if (id.producerEpoch() < epoch || sequence != getNextSequence(id)) {
            throw new LogException(
                    name + " refuses sequence " + sequence + " of " + id + ": it has epoch " + epoch
                            + " and expects sequence " + getNextSequence(id),
                    null);
        }
    }

    /** Kafka 4.2 accepts a coordinator's marker with the current epoch only if the producer has no open records. */
    boolean acceptsMarker(TransactionId markerId) {
        ProducerState state = getProducerState(markerId.producerId());
        return markerId.producerEpoch() > state.epoch()
                || (markerId.producerEpoch() == state.epoch() && state.openGroup() == null);
    }

    /** Returns whether the producer has records of {@code id}, or a batch of a later epoch. */
    boolean hasTransactionFrom(TransactionId id) {
        ProducerState state = getProducerState(id.producerId());
        return state.epoch() >= id.producerEpoch() + (state.nextSequence() > 0 ? 0 : 1);
    }

    /** Decides all records of the producer since its last marker, whatever their epochs. */
    void appendMarker(TransactionId markerId, boolean isCommit, int coordinatorEpoch) {
        BatchHeader.Kind kind = isCommit ? BatchHeader.Kind.COMMIT : BatchHeader.Kind.ABORT;
        BatchGroup group = getProducerState(markerId.producerId()).openGroup();
        if (group != null) {
            group.decision = kind;
        }
        addEntry(createHeader(endOffset, markerId, kind, -1, coordinatorEpoch), null, group);
        ProducerState previous = getProducerState(markerId.producerId());
        int nextSequence = previous.epoch() == markerId.producerEpoch() ? previous.nextSequence() : 0;
        setProducerState(markerId.producerId(), new ProducerState(markerId.producerEpoch(), nextSequence, null));
    }

    /** Appends a client's commit marker if the open records of its producer are those of the transaction with {@code id}. */
    void restoreCommitMarker(TransactionId id) {
        ProducerState state = getProducerState(id.producerId());
        if (state.openGroup() == null) {
            return;
        }
        boolean hasOtherEpoch = state.epoch() != id.producerEpoch()
                || listBatchHeaders(state.openGroup().firstOffset).stream()
                        .anyMatch(header ->
                                header.producerId() == id.producerId() && header.producerEpoch() != id.producerEpoch());
        if (hasOtherEpoch) {
            throw new LogException("the open records of " + id + " in " + name + " include another epoch's", null);
        }
        appendMarker(id, /* isCommit= */ true, (int) cluster.getTransactionLog().getElectionCount());
    }

    private int getNextSequence(TransactionId id) {
        ProducerState state = getProducerState(id.producerId());
        return state.epoch() == id.producerEpoch() ? state.nextSequence() : 0;
    }

    private ProducerState getProducerState(long producerId) {
        return producerStates.getOrDefault(producerId, ProducerState.UNKNOWN);
    }

    private void setProducerState(long producerId, ProducerState state) {
        ProducerState previous = producerStates.put(producerId, state);
        if (previous != null && previous.openGroup() != null) {
            openProducerIds.remove(previous.openGroup().firstOffset);
        }
        if (state.openGroup() != null) {
            openProducerIds.put(state.openGroup().firstOffset, producerId);
        }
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
        Entry last = entries.get(from + count - 1);
        return new Cursor.Batch(
                readCommitted(offset, last.offset() + 1), new InputPosition(last.offset() + 1, last.leaderEpoch()));
    }

    /** Reads from {@code offset} on, with one batch for each entry. */
    BatchPage readBatches(long offset) {
        List<BatchHeader> batches = entries.subList(findIndex(offset), entries.size()).stream()
                .limit(MAX_PAGE_BATCH_COUNT)
                .map(Entry::describeBatch)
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
                epochStartOffsets.tailMap(sinceEpoch, /* inclusive= */ false).values().stream()
                        .map(offset -> Math.max(offset, startOffset))
                        .toList(),
                Objects.requireNonNullElse(epochStartOffsets.floorKey(sinceEpoch), 0));
    }

    public int getLeaderEpoch() {
        return leaderEpoch;
    }

    /** Runs {@code waiter} once, after the next change. */
    public void addWaiter(Runnable waiter) {
        waiters.add(waiter);
    }

    void notifyDeletion() {
        cluster.getListeners().forEach(listener -> listener.beforeDeletion(this, endOffset));
        notifyWaiters();
    }

    void notifyWaiters() {
        if (!waiters.isEmpty()) {
            List<Runnable> notified = waiters;
            waiters = new ArrayList<>();
            scheduler.schedule(0, () -> notified.forEach(Runnable::run));
        }
    }

    private static boolean isVisible(Entry entry) {
        return entry.group() == null || entry.group().decision == BatchHeader.Kind.COMMIT;
    }

    private void addEntry(
            BatchHeader header, @Nullable ConsumerRecord<byte[], byte[]> record, @Nullable BatchGroup group) {
        entries.add(new Entry(
                header, leaderEpoch, scheduler.getMonotonicMs(), record, group, getProducerState(header.producerId())));
        endOffset++;
        notifyWaiters();
    }

    /** Returns the index of the first entry at or above {@code offset}. */
    private int findIndex(long offset) {
        BatchHeader header = new BatchHeader(offset, offset, -1, -1, BatchHeader.Kind.PLAIN);
        int index = Collections.binarySearch(
                entries,
                new Entry(header, 0, 0, null, null, ProducerState.UNKNOWN),
                Comparator.comparingLong(Entry::offset));
        return index >= 0 ? index : -index - 1;
    }

    private static BatchHeader createHeader(
            long offset, TransactionId id, BatchHeader.Kind kind, int sequence, int coordinatorEpoch) {
        return new BatchHeader(offset, offset, id.producerId(), id.producerEpoch(), kind, sequence, coordinatorEpoch);
    }
}
