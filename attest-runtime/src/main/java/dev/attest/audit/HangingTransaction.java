package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.log.BatchHeader;
import dev.attest.log.TransactionId;
import dev.attest.store.FormatVersion;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.TopicPartition;

/** A fenced session's transaction that has lost its marker in {@code partition}, so that no coordinator will end it. */
public record HangingTransaction(TopicPartition partition, long startOffset, TransactionId id) {
    /** Looks for one at the last stable offset of a changelog. {@code producerIds} are known to be sessions'. */
    public static CompletableFuture<Optional<HangingTransaction>> findAtStableOffset(
            EvidenceReader reader, TopicPartition partition, List<Long> producerIds) {
        return reader.sendRequest(
                        "look for a lost marker in " + partition,
                        log -> log.getStableOffset(partition)
                                .thenCompose(offset -> log.readBatches(partition, offset, 1)))
                .thenCompose(page -> {
                    if (page.batches().isEmpty() || page.batches().get(0).kind() != BatchHeader.Kind.TRANSACTIONAL) {
                        return completedFuture(Optional.empty());
                    }
                    BatchHeader first = page.batches().get(0);
                    // Only sessions write commit records, also those that Kafka and the control topic have forgotten.
                    boolean hasCommitPart = page.decodeRecords(first).stream()
                            .anyMatch(record -> record.key() == null
                                    && record.value() != null
                                    && record.value().length > 1
                                    && FormatVersion.findByNumber(record.value()[0]) != null);
                    return reader.isSessionProducer(
                                    first.producerId(), hasCommitPart ? List.of(first.producerId()) : producerIds)
                            .thenCompose(isSession -> isSession
                                    ? new BatchIndex(reader, partition)
                                            .waitForMarker(first.getTransactionId(), first.baseOffset(), Long.MAX_VALUE)
                                            .thenApply(Trace::isOpen)
                                    : completedFuture(false))
                            .thenApply(isOpen -> Optional.ofNullable(
                                    isOpen
                                            ? new HangingTransaction(
                                                    partition, first.baseOffset(), first.getTransactionId())
                                            : null));
                });
    }

    static String formatAbortCommand(TopicPartition partition, long startOffset) {
        return "'kafka-transactions abort --topic " + partition.topic() + " --partition " + partition.partition()
                + " --start-offset " + startOffset + "'";
    }

    /** Returns the exception that halts the task of {@code changelog}. */
    public LogDamageException createException(TopicPartition changelog) {
        return new LogDamageException(
                new HaltCause.OpenTransaction(
                        partition.topic(), partition.partition(), startOffset, id.producerId(), id.producerEpoch()),
                partition + " has lost the marker of the transaction at offset " + startOffset
                        + ", which no coordinator will end. 'attest recover apply' ends it"
                        + (partition.equals(changelog)
                                ? ", and so does 'attest recover complete-transaction'"
                                : ". " + changelog + " lacks its commit, so the task writes those results again"));
    }
}
