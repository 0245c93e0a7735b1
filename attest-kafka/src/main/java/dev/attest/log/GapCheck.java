package dev.attest.log;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;

/**
 * Reads the changelog between an owner's previous record and its open transaction. Another commit there shows a second
 * owner, which is unfenced only if the control topic has lost a claim ({@code models/claims.pml}).
 */
public final class GapCheck {
    private final BatchSource source;
    private final TopicPartition changelog;
    private final long endOffset;

    /** The first offset of each transaction that has a part of a commit and no abort marker so far, by producer ID. */
    private final Map<Long, Long> commitOffsets = new HashMap<>();

    private GapCheck(BatchSource source, TopicPartition changelog, long endOffset) {
        this.source = source;
        this.changelog = changelog;
        this.endOffset = endOffset;
    }

    /**
     * Fails with a {@link LogException} unless each commit from {@code startOffsets} up to the transaction's {@code
     * firstOffsets} is aborted in that range. An empty range needs no request. {@code source} skips deleted offsets.
     */
    public static CompletableFuture<Void> checkGaps(
            BatchSource source, Map<TopicPartition, Long> startOffsets, ToLongFunction<TopicPartition> firstOffsets) {
        return CompletableFuture.allOf(startOffsets.entrySet().stream()
                .map(start -> new GapCheck(source, start.getKey(), firstOffsets.applyAsLong(start.getKey()))
                        .checkFrom(start.getValue()))
                .toArray(CompletableFuture<?>[]::new));
    }

    private CompletableFuture<Void> checkFrom(long offset) {
        if (offset > endOffset) {
            return createFailure("has lost acknowledged records: it appended at offset " + endOffset
                    + "; expected at least " + offset);
        }
        if (offset == endOffset) {
            return createResult();
        }
        return source.readBatches(changelog, offset).thenCompose(page -> {
            // Other partitions can fill a response, so an empty page below the high watermark is read again.
            if (page.nextOffset() <= offset && page.highWatermark() <= offset) {
                return createFailure("did not return the acknowledged offset " + offset);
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
