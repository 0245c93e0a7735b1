package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.TransactionId;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;
import java.util.function.LongPredicate;
import java.util.function.LongUnaryOperator;
import java.util.function.ObjLongConsumer;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The transactional batches and markers of one partition. It reads offsets on demand, and each only once. */
final class BatchIndex {
    private static final long MARKER_POLL_INTERVAL_MS = 10;
    private static final long COORDINATOR_POLL_INTERVAL_MS = 1_000;

    private final EvidenceReader reader;
    private final TopicPartition partition;
    private final LongPredicate producerFilter;
    private final BiConsumer<BatchPage, BatchHeader> listener;
    private final Map<Long, NavigableMap<Long, BatchHeader>> batchesByProducerId = new HashMap<>();

    /** The end of each range that was read, by its start. */
    private final NavigableMap<Long, Long> readRanges = new TreeMap<>();

    /** The same for deleted or compacted offsets. A deletion between two reads can also cover a range that was read. */
    private final NavigableMap<Long, Long> gaps = new TreeMap<>();

    private @Nullable CompletableFuture<Long> endOffset;

    /** Keeps only the batches of {@code producerId}, so its size does not depend on the distance that a search passes. */
    BatchIndex(EvidenceReader reader, TopicPartition partition, long producerId) {
        this(reader, partition, id -> id == producerId, (page, batch) -> {});
    }

    /** Keeps the batches of all producers, so the caller must limit its reads. {@code listener} receives every batch at least once. */
    BatchIndex(EvidenceReader reader, TopicPartition partition, BiConsumer<BatchPage, BatchHeader> listener) {
        this(reader, partition, id -> true, listener);
    }

    private BatchIndex(
            EvidenceReader reader,
            TopicPartition partition,
            LongPredicate producerFilter,
            BiConsumer<BatchPage, BatchHeader> listener) {
        this.reader = reader;
        this.partition = partition;
        this.producerFilter = producerFilter;
        this.listener = listener;
    }

    /** Returns the batches of {@code producerId} that were read so far, by offset. */
    NavigableMap<Long, BatchHeader> getBatches(long producerId) {
        return batchesByProducerId.computeIfAbsent(producerId, id -> new TreeMap<>());
    }

    Stream<BatchHeader> streamBatches() {
        return batchesByProducerId.values().stream().flatMap(batches -> batches.values().stream());
    }

    /** Returns whether deleted or compacted offsets were found after {@code offset}. */
    boolean hasGapAfter(long offset) {
        return getLastGapEnd() > offset;
    }

    /** Returns the end of the last deleted or compacted offsets that were found, or -1. */
    long getLastGapEnd() {
        return gaps.isEmpty() ? -1 : gaps.lastEntry().getValue();
    }

    CompletableFuture<Void> readRange(long start, long end) {
        return readUntil(start, (position, highWatermark) -> position >= end);
    }

    /** Like {@link #readRange}, but ends at the confirmed end of a partition that has lost its records below {@code end}. */
    CompletableFuture<Void> readRetainedRange(long start, long end, int firstPageBytes) {
        return readUntil(start, firstPageBytes, (position, highWatermark) -> position >= Math.min(end, highWatermark))
                .thenCompose(done -> findReadEnd(start) >= end ? completedFuture(end) : reader.findEndOffset(partition))
                .thenCompose(confirmedEnd -> readRange(start, Math.min(end, confirmedEnd)));
    }

    private CompletableFuture<Void> readUntil(long start, BiPredicate<Long, Long> isDone) {
        return readUntil(start, EvidenceReader.MIN_PAGE_BYTES, isDone);
    }

    private CompletableFuture<Void> readUntil(long start, int firstPageBytes, BiPredicate<Long, Long> isDone) {
        LongUnaryOperator selectNextOffset =
                highWatermark -> isDone.test(findReadEnd(start), highWatermark) ? -1 : findReadEnd(start);
        return reader.scanPages(
                partition, selectNextOffset.applyAsLong(Long.MAX_VALUE), firstPageBytes, (offset, page) -> {
                    addPage(offset, page);
                    return selectNextOffset.applyAsLong(page.highWatermark());
                });
    }

    /** Returns the first unread offset from {@code offset} on. */
    private long findReadEnd(long offset) {
        Map.Entry<Long, Long> range = readRanges.floorEntry(offset);
        return range == null ? offset : Math.max(offset, range.getValue());
    }

    /** {@code page} was read at {@code offset}. */
    void addPage(long offset, BatchPage page) {
        long expectedOffset = offset;
        for (BatchHeader batch : page.batches()) {
            if (batch.baseOffset() > expectedOffset || batch.kind() == BatchHeader.Kind.COMPACTED_MARKER) {
                addGap(Math.min(expectedOffset, batch.baseOffset() - 1), batch.baseOffset());
            }
            expectedOffset = batch.lastOffset() + 1;
            if (batch.kind() != BatchHeader.Kind.PLAIN && producerFilter.test(batch.producerId())) {
                getBatches(batch.producerId()).put(batch.baseOffset(), batch);
            }
            listener.accept(page, batch);
        }
        if (page.nextOffset() > expectedOffset) {
            addGap(expectedOffset, page.nextOffset());
        }
        long end = findReadEnd(page.nextOffset());
        Map.Entry<Long, Long> previous = readRanges.floorEntry(offset);
        readRanges.subMap(offset, true, end, true).clear();
        readRanges.put(previous != null && previous.getValue() >= offset ? previous.getKey() : offset, end);
    }

    private void addGap(long start, long end) {
        gaps.subMap(start, end).values().removeIf(earlierEnd -> earlierEnd <= end);
        gaps.putIfAbsent(start, end);
    }

    /** Searches from {@code searchOffset} up to the transaction's marker, or else up to the end of the partition. */
    CompletableFuture<Trace> findTrace(TransactionId id, long searchOffset) {
        return readUntil(
                        searchOffset,
                        (position, highWatermark) -> position >= highWatermark || hasEnded(id, searchOffset))
                // A new leader's fetch can show a high watermark below acknowledged records.
                .thenCompose(done -> hasEnded(id, searchOffset) ? completedFuture(0L) : findEndOffset())
                .thenCompose(end -> readUntil(
                        searchOffset, (position, highWatermark) -> position >= end || hasEnded(id, searchOffset)))
                .thenApply(done -> getTrace(id, searchOffset));
    }

    /** Gives whether a batch or the marker of the transaction, or the end of the partition, follows {@code searchOffset} within {@code maxDistance}. */
    CompletableFuture<Boolean> isWithinDistance(TransactionId id, long searchOffset, long maxDistance) {
        BooleanSupplier isFound =
                () -> hasEnded(id, searchOffset) || getTrace(id, searchOffset).isOpen();
        return readUntil(
                        searchOffset,
                        (position, highWatermark) -> position >= highWatermark
                                || position - searchOffset > maxDistance
                                || isFound.getAsBoolean())
                .thenApply(done -> isFound.getAsBoolean() || findReadEnd(searchOffset) - searchOffset <= maxDistance);
    }

    CompletableFuture<Long> findEndOffset() {
        endOffset = endOffset == null ? reader.findEndOffset(partition) : endOffset;
        return endOffset;
    }

    /** Like {@link #findTrace}, but gives an open trace only if no coordinator will write its marker, or at {@code deadlineMs}. */
    CompletableFuture<Trace> waitForMarker(TransactionId id, long searchOffset, long deadlineMs) {
        long startMs = reader.getNowMs();
        AtomicBoolean isFinal = new AtomicBoolean();
        return reader.repeatWhile(() -> findTrace(id, searchOffset).thenCompose(trace -> {
                    long nowMs = reader.getNowMs();
                    if (!trace.isOpen() || isFinal.get() || nowMs >= deadlineMs) {
                        return completedFuture(false);
                    }
                    CompletableFuture<Void> pause = nowMs - startMs < COORDINATOR_POLL_INTERVAL_MS
                            ? reader.waitUntilMs(nowMs + MARKER_POLL_INTERVAL_MS)
                            : hasNoPendingMarker(id).thenCompose(isComplete -> {
                                isFinal.set(isComplete);
                                return reader.waitUntilMs(isComplete ? nowMs : nowMs + COORDINATOR_POLL_INTERVAL_MS);
                            });
                    return pause.thenApply(done -> {
                        endOffset = null;
                        return true;
                    });
                }))
                .thenApply(done -> getTrace(id, searchOffset));
    }

    /** Gives whether no marker of the producer of {@code id} follows {@code offset}, and no coordinator will write one. */
    CompletableFuture<Boolean> hasLostMarker(TransactionId id, long offset) {
        BooleanSupplier hasMarker = () ->
                getBatches(id.producerId()).tailMap(offset).values().stream().anyMatch(BatchHeader::isMarker);
        return hasNoPendingMarker(id)
                .thenCompose(isComplete -> isComplete
                        ? findEndOffset()
                                .thenCompose(end -> readUntil(
                                        offset,
                                        (position, highWatermark) -> position >= end || hasMarker.getAsBoolean()))
                                .thenApply(done -> !hasMarker.getAsBoolean())
                        : completedFuture(false));
    }

    private CompletableFuture<Boolean> hasNoPendingMarker(TransactionId id) {
        return reader.sendRequest(
                "ask the coordinator of " + id,
                log -> log.isSessionProducer(id.producerId())
                        .thenCompose(isKnown -> isKnown ? log.hasWrittenAllMarkers(id) : completedFuture(true)));
    }

    private Collection<BatchHeader> listBatches(TransactionId id, long searchOffset) {
        return getBatches(id.producerId())
                .subMap(searchOffset, findReadEnd(searchOffset))
                .values();
    }

    private boolean hasEnded(TransactionId id, long searchOffset) {
        Trace trace = getTrace(id, searchOffset);
        return trace.marker() != null
                || (!trace.isOpen()
                        && listBatches(id, searchOffset).stream()
                                .anyMatch(batch -> batch.producerEpoch() > id.producerEpoch()));
    }

    /** Returns what was read of the transaction, from {@code searchOffset} on. */
    Trace getTrace(TransactionId id, long searchOffset) {
        List<BatchHeader> batches = new ArrayList<>();
        BatchHeader marker = null;
        long end = findReadEnd(searchOffset);
        for (BatchHeader batch : listBatches(id, searchOffset)) {
            int epochDistance = batch.producerEpoch() - id.producerEpoch();
            // The previous transaction's marker has this one's epoch, and precedes this one's batches.
            marker = batch.isMarker() && (!batches.isEmpty() || epochDistance == 1) ? batch : null;
            if (marker != null || (epochDistance > 0 && batches.isEmpty())) {
                end = batch.baseOffset();
                break;
            } else if (epochDistance == 0 && !batch.isMarker()) {
                batches.add(batch);
            }
        }
        Map.Entry<Long, Long> gap = gaps.lowerEntry(end);
        return new Trace(batches, marker, gap != null && gap.getValue() > searchOffset ? gap.getValue() : -1);
    }

    /** Passes each record of {@code trace} that the partition still has to {@code consumer}, with its sequence number. */
    CompletableFuture<Void> readRecords(Trace trace, ObjLongConsumer<ConsumerRecord<byte[], byte[]>> consumer) {
        Set<BatchHeader> batches = Set.copyOf(trace.batches());
        return reader.scanPages(
                partition, batches.isEmpty() ? -1 : trace.batches().get(0).baseOffset(), (offset, page) -> {
                    page.batches().stream()
                            .filter(batches::contains)
                            .forEach(batch -> page.decodeRecords(batch)
                                    .forEach(record -> consumer.accept(
                                            record, batch.baseSequence() + record.offset() - batch.baseOffset())));
                    return page.nextOffset() < trace.getRecordEndOffset() ? page.nextOffset() : -1;
                });
    }
}
