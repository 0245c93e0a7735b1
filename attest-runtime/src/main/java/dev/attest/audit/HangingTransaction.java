package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.changelog.LogDamageException;
import dev.attest.control.HaltCause;
import dev.attest.log.BatchHeader;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.store.FormatVersion;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;

/** A fenced session's transaction that has lost its marker in {@code partition}, so that no coordinator will end it. */
public record HangingTransaction(TopicPartition partition, long startOffset, TransactionId id) {
    /** Looks for one that holds the last stable offset of {@code partition}. {@code producerIds} are known to be sessions'. */
    public static CompletableFuture<Optional<HangingTransaction>> findAtStableOffset(
            EvidenceReader reader, TopicPartition partition, boolean isChangelog, List<Long> producerIds) {
        return reader.sendRequest(
                        "look for a lost marker in " + partition, log -> log.findOldestOpenProducer(partition))
                .thenApply(
                        open -> open.map(found -> new HangingTransaction(partition, found.startOffset(), found.id())))
                .thenCompose(suspect -> suspect.isEmpty()
                        ? completedFuture(suspect)
                        : suspect.get()
                                .isWrittenBySession(reader, isChangelog, producerIds)
                                .thenCompose(isSession -> isSession
                                        ? new BatchIndex(
                                                        reader,
                                                        partition,
                                                        suspect.get().id.producerId())
                                                .hasLostMarker(suspect.get().id, suspect.get().startOffset)
                                        : completedFuture(false))
                                .thenApply(isHanging -> isHanging ? suspect : Optional.empty()));
    }

    /** Also gives false if the partition does not confirm the leader's report. */
    private CompletableFuture<Boolean> isWrittenBySession(
            EvidenceReader reader, boolean isChangelog, List<Long> producerIds) {
        return reader.sendRequest(
                        "read " + partition + " at offset " + startOffset,
                        log -> log.readBatches(partition, startOffset, 1))
                .thenCompose(page -> {
                    BatchHeader first =
                            page.batches().isEmpty() ? null : page.batches().get(0);
                    if ((first == null ? page.nextOffset() : first.baseOffset()) > startOffset) {
                        // Kafka keeps a transaction open after it has deleted the records, which could have identified
                        // it.
                        return reader.mayBeSessionProducer(id.producerId(), producerIds);
                    } else if (first == null || first.isMarker() || first.producerId() != id.producerId()) {
                        return completedFuture(false);
                    }
                    // Only sessions write commit records and output indexes, also those that Kafka and the control
                    // topic have forgotten.
                    return isChangelog
                                    && page.decodeRecords(first).stream()
                                            .anyMatch(record -> isCommitPart(record) || isOutputIndex(record))
                            ? completedFuture(true)
                            : reader.isSessionProducer(id.producerId(), producerIds);
                });
    }

    /** The repair of a tear can have nothing else in the changelog. */
    private boolean isOutputIndex(ConsumerRecord<byte[], byte[]> record) {
        return OutputIndex.decodeRecord(partition, record.key(), record.value()) != null;
    }

    private static boolean isCommitPart(ConsumerRecord<byte[], byte[]> record) {
        return record.key() == null
                && record.value() != null
                && record.value().length > 1
                && FormatVersion.findByNumber(record.value()[0]) != null;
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
