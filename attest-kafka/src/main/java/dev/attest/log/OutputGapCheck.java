package dev.attest.log;

import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Finds a second owner whose commit the changelog has lost, so that the {@link GapCheck} cannot. That takes an election between
 * this owner's two records, and leaves the other's results before this transaction's ({@code models/claims.pml}).
 *
 * @param endOffset that of the open transaction's first record in {@code changelog}
 */
record OutputGapCheck(BatchSource source, TopicPartition changelog, GapCheck.Start start, long endOffset) {
    /** The marker of this owner's last results, another's result, and its marker. */
    private static final int MIN_GAP_OFFSET_COUNT = 3;

    CompletableFuture<Void> checkOutputs(ToLongFunction<TopicPartition> firstOffsets) {
        // An owner that has not committed yet has no marker there.
        int minCount = MIN_GAP_OFFSET_COUNT - (start.skipsShortGap() ? 0 : 1);
        Map<TopicPartition, OffsetRange> gaps = start.outputEnds().entrySet().stream()
                .filter(end -> firstOffsets.applyAsLong(end.getKey()) - end.getValue() >= minCount)
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        end -> new OffsetRange(end.getValue(), firstOffsets.applyAsLong(end.getKey()))));
        if (gaps.isEmpty() || start.offset() >= endOffset) {
            return CompletableFuture.completedFuture(null);
        }
        return findLeaderEpoch(start.offset())
                .thenCombine(findLeaderEpoch(endOffset), (before, after) -> before.isPresent() && before.equals(after))
                .thenCompose(isSameEpoch -> isSameEpoch
                        ? CompletableFuture.completedFuture(null)
                        : CompletableFuture.allOf(gaps.entrySet().stream()
                                .map(gap -> checkGap(gap.getKey(), gap.getValue(), new HashSet<>()))
                                .toArray(CompletableFuture<?>[]::new)));
    }

    /** Gives nothing unless one fetch returns the record at {@code offset}. */
    private CompletableFuture<Optional<Integer>> findLeaderEpoch(long offset) {
        return source.readBatches(changelog, offset)
                .thenApply(page -> page.batches().stream()
                        .filter(batch ->
                                !batch.isMarker() && batch.baseOffset() <= offset && offset <= batch.lastOffset())
                        .flatMap(batch -> page.decodeRecords(batch).stream())
                        .findFirst()
                        .flatMap(record -> record.leaderEpoch()));
    }

    /** {@code openProducerIds} have records before {@code gap}, and no abort marker so far. */
    private CompletableFuture<Void> checkGap(TopicPartition output, OffsetRange gap, Set<Long> openProducerIds) {
        return source.readBatches(output, gap.start()).thenCompose(page -> {
            boolean hasCommit = false;
            for (BatchHeader batch : page.batches()) {
                if (batch.baseOffset() >= gap.end()) {
                    break;
                } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL) {
                    openProducerIds.add(batch.producerId());
                } else if (batch.isMarker()) {
                    hasCommit |= openProducerIds.remove(batch.producerId()) && batch.kind() != BatchHeader.Kind.ABORT;
                }
            }
            boolean hasEnded = page.nextOffset() >= gap.end();
            if (hasCommit || (hasEnded ? !openProducerIds.isEmpty() : page.highWatermark() <= gap.start())) {
                return CompletableFuture.failedFuture(new LogException(
                        changelog + " has had an election, and " + output
                                + " can have another session's results before offset " + gap.end(),
                        null));
            }
            return hasEnded
                    ? CompletableFuture.completedFuture(null)
                    : checkGap(
                            output,
                            new OffsetRange(Math.max(gap.start(), page.nextOffset()), gap.end()),
                            openProducerIds);
        });
    }
}
