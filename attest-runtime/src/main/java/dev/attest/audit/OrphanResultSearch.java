package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.BatchHeader;
import dev.attest.log.BatchPage;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Searches one output partition, to which only this task writes, for an orphan result: one that a session of the
 * application has written in a transaction of which the changelog has neither a commit nor an {@link OutputIndex}. With an
 * index, the {@link TearCheck} decides.
 *
 * @param includesUnlisted whether sessions count that the control topic does not list. They can be from before a reset
 */
record OrphanResultSearch(OrphanScope scope, NamedResultSearch named, TopicPartition output, boolean includesUnlisted) {
    /** Gives a committed orphan in {@code range} or, if {@code awaitsMarkers}, one that will get no marker. */
    CompletableFuture<Optional<Trace>> findOrphan(OffsetRange range, boolean awaitsMarkers) {
        TaskHistory history = scope.history();
        long commitOffset = scope.commitOffset();
        List<Long> producerIds = scope.listProducerIds(history.changelog);
        Map<TransactionId, LoggedTransaction> logged = new HashMap<>();
        Map<Long, BatchHeader> candidatesByProducerId = new LinkedHashMap<>();
        List<Trace> orphans = new ArrayList<>();
        return history.readTransactions(commitOffset)
                .thenAccept(tail -> tail.forEach(transaction -> logged.put(transaction.id, transaction)))
                .thenCompose(done -> named.scanTransactions(output, range, includesUnlisted, trace -> {
                    BatchHeader first = trace.batches().get(0);
                    if ((trace.isCommitted()
                                    || (awaitsMarkers
                                            && trace.isOpen()
                                            && !history.batches
                                                    .getTrace(first.getTransactionId(), commitOffset)
                                                    .isAborted()))
                            && (includesUnlisted || producerIds.contains(first.producerId()))
                            && !explainsTrace(logged.get(first.getTransactionId()), trace)) {
                        candidatesByProducerId.putIfAbsent(first.producerId(), first);
                    }
                }))
                .thenApply(done -> candidatesByProducerId.values().iterator())
                .thenCompose(candidates -> history.reader.repeatWhile(() -> orphans.isEmpty() && candidates.hasNext()
                        ? checkCandidate(candidates.next(), orphans).thenApply(done -> true)
                        : completedFuture(false)))
                .thenApply(done -> orphans.stream().findFirst());
    }

    /** A marker without a new epoch can be the previous transaction's, which the tear check does not suspect. */
    private boolean explainsTrace(@Nullable LoggedTransaction transaction, Trace trace) {
        BatchHeader marker = trace.marker();
        return transaction != null
                && (transaction.getFirstOffset() <= scope.commitOffset()
                        || (transaction.getLastIndex() != null
                                && (marker == null || marker.producerEpoch() != transaction.id.producerEpoch())));
    }

    private CompletableFuture<Void> checkCandidate(BatchHeader batch, List<Trace> orphans) {
        return named.mayBeSessionProducer(batch.producerId())
                .thenCompose(isSession -> !isSession
                        ? completedFuture(null)
                        : new BatchIndex(scope.history().reader, output, batch.producerId())
                                .waitForMarker(batch.getTransactionId(), batch.baseOffset(), Long.MAX_VALUE)
                                .thenAccept(trace -> {
                                    if (!trace.batches().isEmpty() && !trace.isAborted()) {
                                        orphans.add(trace);
                                    }
                                }));
    }

    /** Passes each transaction with batches in {@code range} to {@code consumer} at its marker, or else at the end. {@code listener} gets each batch first. */
    static CompletableFuture<Void> scanTransactions(
            EvidenceReader reader,
            TopicPartition partition,
            OffsetRange range,
            BiConsumer<BatchPage, BatchHeader> listener,
            Consumer<Trace> consumer) {
        Map<Long, List<BatchHeader>> undecided = new LinkedHashMap<>();
        return reader.scanPages(
                        partition,
                        range.start() < range.end() ? range.start() : -1,
                        EvidenceReader.TAIL_PAGE_BYTES,
                        (offset, page) -> {
                            for (BatchHeader batch : page.batches()) {
                                List<BatchHeader> decided =
                                        batch.isMarker() ? undecided.remove(batch.producerId()) : null;
                                if (decided != null) {
                                    // After a lost marker, the next one decides two transactions.
                                    decided.stream()
                                            .collect(Collectors.groupingBy(
                                                    BatchHeader::producerEpoch, TreeMap::new, Collectors.toList()))
                                            .values()
                                            .forEach(batches -> consumer.accept(new Trace(batches, batch, -1)));
                                } else if (batch.kind() == BatchHeader.Kind.TRANSACTIONAL
                                        && batch.baseOffset() < range.end()) {
                                    listener.accept(page, batch);
                                    undecided
                                            .computeIfAbsent(batch.producerId(), id -> new ArrayList<>())
                                            .add(batch);
                                }
                            }
                            return page.nextOffset() < range.end() ? page.nextOffset() : -1;
                        })
                .thenRun(() -> undecided.values().forEach(batches -> consumer.accept(new Trace(batches, null, -1))));
    }
}
