package dev.attest.changelog;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.Log;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommitRecordDecoder;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** A binary search for a late commit of format version 1 whose append time is at most {@code maxTimeMs}. */
public record AgedCommitSearch(Log log, TopicPartition changelog, long maxTimeMs) {
    /** Reads {@code maxOffset} first, so it needs one read if the commit there is old enough. */
    public CompletableFuture<Optional<CommitPoint>> findCommit(long maxOffset) {
        return log.getOffsets(changelog).thenCompose(offsets -> searchRange(offsets.start(), maxOffset, maxOffset));
    }

    private CompletableFuture<Optional<CommitPoint>> searchRange(long minOffset, long probedOffset, long maxOffset) {
        if (minOffset > maxOffset) {
            return CompletableFuture.completedFuture(Optional.empty());
        }
        return log.readBatches(changelog, probedOffset).thenCompose(page -> {
            Optional<CommitPoint> found = findFirstAgedCommit(page).filter(commit -> commit.offset() <= maxOffset);
            long low = found.isPresent() ? probedOffset + 1 : minOffset;
            long high = found.isPresent() ? maxOffset : probedOffset - 1;
            return searchRange(low, (low + high) / 2, high).thenApply(later -> later.or(() -> found));
        });
    }

    private Optional<CommitPoint> findFirstAgedCommit(BatchPage page) {
        CommitRecordDecoder decoder = new CommitRecordDecoder();
        for (BatchHeader batch : page.batches()) {
            if (batch.kind() != BatchHeader.Kind.TRANSACTIONAL || !isCommitted(batch, page)) {
                continue;
            }
            for (ConsumerRecord<byte[], byte[]> record : page.decodeRecords(batch)) {
                CommitRecordDecoder.Decoded decoded = record.key() == null && record.value() != null
                        ? decoder.addPart(record.offset(), record.value())
                        : null;
                if (decoded != null) {
                    return record.timestamp() <= maxTimeMs
                            ? Optional.of(new CommitPoint(decoded.record().getHeader(), decoded.offset()))
                            : Optional.empty();
                }
            }
        }
        return Optional.empty();
    }

    private static boolean isCommitted(BatchHeader batch, BatchPage page) {
        return page.batches().stream()
                .filter(other -> other.isMarker()
                        && other.producerId() == batch.producerId()
                        && other.baseOffset() > batch.lastOffset())
                .limit(1)
                .anyMatch(marker -> marker.kind() == BatchHeader.Kind.COMMIT);
    }
}
