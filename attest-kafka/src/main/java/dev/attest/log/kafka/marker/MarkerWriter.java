package dev.attest.log.kafka.marker;

import dev.attest.log.OpenProducer;
import dev.attest.log.TransactionId;
import dev.attest.log.kafka.protocol.OpenTransactionLookup;
import dev.attest.log.kafka.protocol.OpenTransactionLookup.OpenTransaction;
import dev.attest.log.kafka.protocol.RequestLoop;
import dev.attest.log.kafka.protocol.Route;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.stream.Collectors;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest.TxnMarkerEntry;

/** Writes a missing marker instead of the transaction's coordinator. */
public final class MarkerWriter {
    private MarkerWriter() {}

    /** See {@link dev.attest.log.Log#findOldestOpenProducer}. */
    public static CompletableFuture<Optional<OpenProducer>> findOldestOpenProducer(
            RequestLoop loop, TopicPartition partition) {
        return loop.call(new Route.Leader(partition), MarkerRepair.POLICY, OpenTransactionLookup.INSTANCE, partition)
                .thenApply(transactions -> transactions.stream()
                        .min(Comparator.comparingLong(OpenTransaction::startOffset))
                        .map(open -> new OpenProducer(
                                new TransactionId(open.producerId(), open.producerEpoch()), open.startOffset())));
    }

    /** See {@link dev.attest.log.Log#listProducerIds}. */
    public static CompletableFuture<Set<Long>> listProducerIds(RequestLoop loop, TopicPartition partition) {
        return loop.call(
                        new Route.Leader(partition),
                        MarkerRepair.POLICY,
                        OpenTransactionLookup.ALL_PRODUCERS,
                        partition)
                .thenApply(producers ->
                        producers.stream().map(OpenTransaction::producerId).collect(Collectors.toSet()));
    }

    /** See {@link dev.attest.log.Log#writeCommitMarker}. */
    public static CompletableFuture<Void> endTransaction(
            RequestLoop loop, TopicPartition partition, TransactionId id, boolean isCommit) {
        return loop.call(new Route.Leader(partition), MarkerRepair.POLICY, OpenTransactionLookup.INSTANCE, partition)
                .thenCompose(transactions -> {
                    OpenTransaction open = transactions.stream()
                            .filter(transaction -> transaction.producerId() == id.producerId())
                            .findFirst()
                            .orElse(null);
                    if (open == null) {
                        return CompletableFuture.completedFuture(null);
                    }
                    if (open.producerEpoch() != id.producerEpoch()) {
                        throw new KafkaException("found " + open + "; expected producer epoch " + id.producerEpoch());
                    }
                    return writeMarker(loop, open, isCommit ? TransactionResult.COMMIT : TransactionResult.ABORT);
                });
    }

    /**
     * The marker has the transaction's own epoch, so the leader rejects it once the session has written a later
     * transaction. Until then, writing it twice is harmless.
     */
    static CompletableFuture<Void> writeMarker(
            RequestLoop loop, OpenTransaction transaction, TransactionResult result) {
        TopicPartition partition = transaction.partition();
        TxnMarkerEntry marker = new TxnMarkerEntry(
                transaction.producerId(),
                (short) transaction.producerEpoch(),
                transaction.coordinatorEpoch(),
                result,
                List.of(partition),
                /* transactionVersion= */ (short) 0);
        return loop.execute(
                        new Route.Leader(partition),
                        MarkerRepair.POLICY,
                        new WriteTxnMarkersRequest.Builder(List.of(marker)))
                .handle((response, failure) -> {
                    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
                    if (cause instanceof ClusterAuthorizationException) {
                        throw new ClusterAuthorizationException("Writing a marker needs the ACL Alter on the cluster");
                    }
                    if (failure != null) {
                        throw new CompletionException(cause);
                    }
                    return null;
                });
    }
}
