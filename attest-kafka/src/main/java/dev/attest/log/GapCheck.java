package dev.attest.log;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the changelog from an owner's previous record up to its open transaction. Another commit there shows a second
 * owner, which is unfenced only if Kafka has lost a claim or a fence. That commit can also have replaced the previous
 * record, so that one is read back even if the gap is empty ({@code models/claims.pml}).
 */
public final class GapCheck {
    /** A successor's commit follows the marker of the previous record, and a barrier. */
    private static final int MIN_SUCCESSOR_OFFSET_COUNT = 3;

    /**
     * An owner's previous record.
     *
     * @param isOwnBatch tests the batch that now holds {@code offset}, given its page
     * @param skipsShortGap whether only a gap with room for a successor's commit is read
     * @param outputEnds the offsets after the owner's results in the partitions to which no other task writes
     */
    public record Start(
            long offset,
            BiPredicate<BatchHeader, BatchPage> isOwnBatch,
            boolean skipsShortGap,
            Map<TopicPartition, Long> outputEnds) {
        public Start withOutputEnds(Map<TopicPartition, Long> ends) {
            return new Start(offset, isOwnBatch, skipsShortGap, ends);
        }

        /** For a session that every successor fences, so that its ordinary commits need no fetch. */
        public Start withoutShortGap() {
            return new Start(offset, isOwnBatch, /* skipsShortGap= */ true, outputEnds);
        }

        public static Start atBarrier(long offset, byte[] value) {
            return new Start(
                    offset,
                    (batch, page) -> batch.kind() == BatchHeader.Kind.PLAIN
                            && page.decodeRecords(batch).stream()
                                    .anyMatch(record ->
                                            record.offset() == offset && Arrays.equals(record.value(), value)),
                    /* skipsShortGap= */ false,
                    Map.of());
        }

        public static Start atCommit(long offset, TransactionId transaction) {
            return new Start(
                    offset,
                    (batch, page) -> batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                            && batch.getTransactionId().equals(transaction),
                    /* skipsShortGap= */ false,
                    Map.of());
        }
    }

    private final BatchSource source;
    private final TopicPartition changelog;
    private final Start start;
    private final long endOffset;

    /** The first offset of each transaction that has a part of a commit and no abort marker so far, by producer ID. */
    private final Map<Long, Long> commitOffsets = new HashMap<>();

    private GapCheck(BatchSource source, TopicPartition changelog, Start start, long endOffset) {
        this.source = source;
        this.changelog = changelog;
        this.start = start;
        this.endOffset = endOffset;
    }

    /**
     * Fails with a {@link LogException} if the changelog has replaced one of {@code starts}, or has a commit between it and the
     * transaction's {@code firstOffsets} that is not aborted in that range. {@code source} skips deleted offsets, and {@code firstOffsets} gives -1 for an output without records. See also {@link OutputGapCheck}.
     */
    public static CompletableFuture<Void> checkGaps(
            BatchSource source, Map<TopicPartition, Start> starts, ToLongFunction<TopicPartition> firstOffsets) {
        return CompletableFuture.allOf(starts.entrySet().stream()
                .map(entry -> {
                    long endOffset = firstOffsets.applyAsLong(entry.getKey());
                    return CompletableFuture.allOf(
                            new GapCheck(source, entry.getKey(), entry.getValue(), endOffset).checkGap(),
                            new OutputGapCheck(source, entry.getKey(), entry.getValue(), endOffset)
                                    .checkOutputs(firstOffsets));
                })
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> checkGap() {
        if (start.skipsShortGap() && endOffset - start.offset() - 1 < MIN_SUCCESSOR_OFFSET_COUNT) {
            return CompletableFuture.completedFuture(null);
        }
        return start.offset() < endOffset
                ? checkFrom(start.offset())
                : createFailure("has lost acknowledged records: it appended at offset " + endOffset
                        + "; expected at least " + (start.offset() + 1));
    }

    private CompletableFuture<Void> checkFrom(long offset) {
        if (offset == endOffset) {
            return createResult();
        }
        return source.readBatches(changelog, offset).thenCompose(page -> {
            // Other partitions can fill a response, so an empty page below the high watermark is read again.
            if (page.nextOffset() <= offset && page.highWatermark() <= offset) {
                return createFailure("did not return the acknowledged offset " + offset);
            }
            if (page.batches().stream()
                    .anyMatch(batch -> batch.baseOffset() <= start.offset()
                            && start.offset() <= batch.lastOffset()
                            && !start.isOwnBatch().test(batch, page))) {
                return createFailure("has lost acknowledged records: offset " + start.offset()
                        + " has another record than this owner's");
            }
            return findCommitMarker(page) ? createResult() : checkFrom(Math.min(page.nextOffset(), endOffset));
        });
    }

    /** Updates {@link #commitOffsets}, and returns whether one of its transactions has committed. */
    private boolean findCommitMarker(BatchPage page) {
        for (BatchHeader batch : page.batches()) {
            if (batch.baseOffset() >= endOffset) {
                break;
            }
            if (batch.kind() == BatchHeader.Kind.ABORT) {
                commitOffsets.remove(batch.producerId());
            } else if (batch.isMarker() && commitOffsets.containsKey(batch.producerId())) {
                return true;
            } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                    && batch.baseOffset() > start.offset()
                    && page.decodeRecords(batch).stream().anyMatch(record -> record.key() == null)) {
                commitOffsets.putIfAbsent(batch.producerId(), batch.baseOffset());
            }
        }
        return false;
    }

    private CompletableFuture<Void> createResult() {
        return commitOffsets.values().stream()
                .min(Long::compare)
                .map(offset -> createFailure("has another session's commit record at offset " + offset
                        + ", before this transaction's at offset " + endOffset))
                .orElseGet(() -> CompletableFuture.completedFuture(null));
    }

    private CompletableFuture<Void> createFailure(String finding) {
        return CompletableFuture.failedFuture(new LogException(changelog + " " + finding, null));
    }
}
