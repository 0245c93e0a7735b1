package dev.attest.audit;

import dev.attest.changelog.Changelog;
import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Reads the tail of a changelog as soon as Kafka has acknowledged a barrier, so that the audit of an acquisition need not wait for the
 * task's thread and its reader first. The {@link TaskHistory} reads the tail again unless this page has all of it.
 */
public final class HistoryPrefetch {
    private final long startOffset;
    private final CompletableFuture<BatchPage> result;

    /** {@code startOffset} is that of the last commit that the copy has so far. */
    public HistoryPrefetch(Changelog changelog, long startOffset, CompletableFuture<?> barrierAppend) {
        this.startOffset = startOffset;
        result = changelog
                .scheduling()
                .watch(barrierAppend.thenCompose(offset -> changelog
                        .log()
                        .readBatches(changelog.partition(), startOffset, EvidenceReader.TAIL_PAGE_BYTES)));
    }

    public boolean isDone() {
        return result.isDone();
    }

    /** Gives {@code history}, which ends at the barrier, its batches from the last commit on. Requires {@link #isDone}. */
    public void addTo(TaskHistory history, long commitOffset) {
        if (result.isCompletedExceptionally() || commitOffset < startOffset || commitOffset >= history.endOffset) {
            return;
        }
        BatchPage page = result.join();
        List<BatchHeader> tail = page.batches().stream()
                .filter(batch -> batch.lastOffset() >= commitOffset)
                .toList();
        if (page.nextOffset() > history.endOffset && hasAllMarkers(tail)) {
            history.batches.addPage(
                    commitOffset, new BatchPage(tail, page.nextOffset(), page.highWatermark(), page.decoder()));
        }
    }

    /** A marker can follow the barrier. A search for it takes longer than a second read after the reader has passed the barrier. */
    private static boolean hasAllMarkers(List<BatchHeader> batches) {
        Set<Long> openProducerIds = new HashSet<>();
        for (BatchHeader batch : batches) {
            if (batch.isMarker()) {
                openProducerIds.remove(batch.producerId());
            } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
                openProducerIds.add(batch.producerId());
            }
        }
        return openProducerIds.isEmpty();
    }
}
