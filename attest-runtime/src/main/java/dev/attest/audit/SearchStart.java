package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.log.OutputIndex;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/**
 * Selects the offset from which an output is searched for a transaction that can have ended before its commit request. Its {@link
 * OutputIndex} can then lack the correction, and name offset 0 or that of a long past write.
 */
final class SearchStart {
    /** A search passes this many offsets before it looks for a later start. */
    private static final long MAX_DISTANCE = 1 << 12;

    private SearchStart() {}

    /** Gives an offset at or below the first batch of {@code transaction} in the partition of {@code output}. */
    static CompletableFuture<Long> findOffset(
            TaskHistory history,
            LoggedTransaction transaction,
            OutputIndex.Range range,
            UUID topicId,
            BatchIndex output) {
        long indexedOffset = range.searchOffset();
        return output.isWithinDistance(transaction.id, indexedOffset, MAX_DISTANCE)
                .thenCompose(isNear -> isNear
                        ? completedFuture(indexedOffset)
                        : findLowerBound(history, transaction, range.partition(), topicId)
                                .thenApply(bound -> Math.max(indexedOffset, bound)));
    }

    /** A writer requests no commit after an append below the output offset in its commit's header. */
    static CompletableFuture<Long> findLowerBound(
            TaskHistory history, LoggedTransaction transaction, TopicPartition partition, UUID topicId) {
        Long headerOffset = partition.partition() == history.changelog.partition()
                ? transaction.getOutputOffsets().findOffset(topicId)
                : null;
        if (headerOffset != null) {
            return completedFuture(headerOffset);
        }
        return new TaskHistory(history.reader, history.changelog, history.changelogId, transaction.getFirstOffset())
                .findCheckpoint()
                .thenCompose(checkpoint -> checkpoint
                        .flatMap(found -> findAnchor(found, partition, topicId))
                        .map(anchor -> limitToLeaderEpoch(history.reader, partition, anchor))
                        .orElseGet(() -> completedFuture(0L)));
    }

    private static Optional<Anchor> findAnchor(AuditCheckpoint checkpoint, TopicPartition partition, UUID topicId) {
        return checkpoint.outputs().stream()
                .filter(output -> output.topicId().equals(topicId))
                .map(output -> output.anchors().get(partition.partition()))
                .filter(Objects::nonNull)
                .findFirst();
    }

    /** After an election the output can have reused offsets below the anchor. */
    private static CompletableFuture<Long> limitToLeaderEpoch(
            EvidenceReader reader, TopicPartition partition, Anchor anchor) {
        return reader.sendRequest(
                        "find the leader epochs of " + partition,
                        log -> log.findLeaderChanges(partition, anchor.leaderEpoch(), -1))
                .thenApply(changes -> changes.offsets().stream().reduce(anchor.highWatermark(), Math::min));
    }
}
