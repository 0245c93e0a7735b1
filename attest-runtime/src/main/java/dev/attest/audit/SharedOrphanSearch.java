package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.log.TransactionWriter;
import dev.attest.log.WriteReceipt;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongPredicate;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Searches the partitions that tasks share for committed results that no changelog's {@link OutputIndex} counts. It finds a
 * lost commit whose {@link WriteReceipt} is lost too, but cannot tell which task had it.
 */
public final class SharedOrphanSearch {
    /** The search reads at most this many of the last offsets, in equal shares of the partitions. */
    private static final long MAX_OFFSET_COUNT = 1 << 24;

    /** Beyond this many offsets it omits the producers that the control topic lists only for other tasks. */
    private static final long MAX_UNFILTERED_OFFSET_COUNT = 1 << 20;

    private static final int MAX_CONCURRENT_READ_COUNT = 16;

    /**
     * What the control topic and the consumer group say about all tasks.
     *
     * @param producerIds those of each task's latest sessions, oldest first
     * @param generation that of this task's baseline
     */
    public record Scope(List<TopicPartition> outputs, List<List<Long>> producerIds, long generation) {}

    private record Key(TransactionId transaction, TopicPartition output) {}

    private record Candidate(long firstOffset, long uncountedRecordCount) {}

    private final TaskHistory history;
    private final EvidenceReader reader;
    private final Scope scope;
    private final List<Long> ownProducerIds;
    private final Set<Long> listedProducerIds = new HashSet<>();
    private final Map<Key, Candidate> candidates = new LinkedHashMap<>();

    private SharedOrphanSearch(TaskHistory history, Scope scope) {
        this.history = history;
        this.scope = scope;
        reader = history.reader;
        ownProducerIds = scope.producerIds().get(history.changelog.partition());
        scope.producerIds().forEach(listedProducerIds::addAll);
    }

    /** Gives the partition and the offset of an orphan. Requires that the task's sessions are fenced. */
    static CompletableFuture<Optional<Map.Entry<TopicPartition, Long>>> findOrphan(TaskHistory history, Scope scope) {
        SharedOrphanSearch search = new SharedOrphanSearch(history, scope);
        return history.findCheckpoint()
                // An operator's baseline supersedes the evidence so far, and older releases bound no search.
                .thenCompose(checkpoint -> checkpoint
                                .map(found -> found.epochs().generation() == scope.generation())
                                .orElseGet(() -> scope.generation() == 0
                                        && !search.ownProducerIds.isEmpty()
                                        && history.findOldCommitOffset().isEmpty())
                        ? search.readOutputs(checkpoint)
                        : completedFuture(null))
                .thenCompose(done -> search.removeForeignProducers())
                .thenCompose(done -> search.removeReceiptedTransactions())
                .thenCompose(done -> search.readChangelogs())
                .thenApply(done -> search.candidates.entrySet().stream()
                        .findFirst()
                        .map(orphan -> Map.entry(
                                orphan.getKey().output(), orphan.getValue().firstOffset())));
    }

    private CompletableFuture<Void> readOutputs(Optional<AuditCheckpoint> checkpoint) {
        return history.findCommit(history.endOffset).thenCompose(last -> {
            int firstSession = last.map(commit -> getSessionIndex(ownProducerIds.indexOf(commit.id.producerId()))
                            + (commit.predatesCheckpoints() ? 1 : 0))
                    .orElse(0);
            List<Long> latestIds = ownProducerIds.stream()
                    .filter(id -> getSessionIndex(ownProducerIds.indexOf(id)) >= firstSession)
                    .toList();
            return readEach(scope.outputs(), output -> {
                long start =
                        checkpoint.map(found -> found.findHighWatermark(output)).orElse(-1L);
                return start < 0 && latestIds.isEmpty()
                        ? completedFuture(null)
                        : reader.findEndOffset(output).thenCompose(end -> {
                            boolean isFiltered = end - start
                                    > MAX_UNFILTERED_OFFSET_COUNT
                                            / scope.outputs().size();
                            // Without an anchor, the range can have results from before a reset or an upgrade.
                            return readOutput(
                                    output,
                                    new OffsetRange(
                                            Math.max(
                                                    Math.max(0, start),
                                                    end
                                                            - MAX_OFFSET_COUNT
                                                                    / scope.outputs()
                                                                            .size()),
                                            end),
                                    id -> latestIds.contains(id)
                                            || (start >= 0 && !(isFiltered && listedProducerIds.contains(id))));
                        });
            });
        });
    }

    private CompletableFuture<Void> readEach(
            List<TopicPartition> partitions, Function<TopicPartition, CompletableFuture<Void>> read) {
        Iterator<TopicPartition> shared = partitions.iterator();
        return EvidenceReader.runAll(
                Collections.nCopies(MAX_CONCURRENT_READ_COUNT, shared),
                remaining -> reader.repeatWhile(() -> remaining.hasNext()
                        ? read.apply(remaining.next()).thenApply(done -> true)
                        : completedFuture(false)));
    }

    private CompletableFuture<Void> readOutput(TopicPartition output, OffsetRange range, LongPredicate isSelected) {
        return OrphanResultSearch.scanTransactions(reader, output, range, trace -> {
            BatchHeader first = trace.batches().get(0);
            BatchHeader last = trace.batches().get(trace.batches().size() - 1);
            if (trace.isCommitted() && isSelected.test(first.producerId())) {
                candidates.put(
                        new Key(last.getTransactionId(), output),
                        new Candidate(
                                first.baseOffset(), last.baseSequence() + last.lastOffset() - last.baseOffset() + 1));
            }
        });
    }

    private CompletableFuture<Void> removeForeignProducers() {
        List<Long> unlistedIds = candidates.keySet().stream()
                .map(key -> key.transaction().producerId())
                .distinct()
                .filter(id -> !listedProducerIds.contains(id))
                .toList();
        return EvidenceReader.runAll(
                unlistedIds,
                id -> reader.isSessionProducer(id, List.of())
                        .thenAccept(isSession -> candidates
                                .keySet()
                                .removeIf(key -> !isSession && key.transaction().producerId() == id)));
    }

    /**
     * One request stores all receipts of a transaction. So while any task has one of it or of a successor, each task's own
     * receipt shows its loss, unless the delayed request of an earlier session has replaced it.
     */
    private CompletableFuture<Void> removeReceiptedTransactions() {
        if (candidates.isEmpty()) {
            return completedFuture(null);
        }
        return reader.sendRequest("read the write receipts", log -> log.fetchPublishedOffsets(listChangelogs()))
                .thenAccept(offsets -> {
                    Map<Long, Integer> receiptEpochs = new HashMap<>();
                    offsets.values().stream()
                            .flatMap(offset -> WriteReceipt.decodeOffset(offset).stream())
                            .flatMap(receipt -> receipt.listAppends().stream())
                            .forEach(append -> receiptEpochs.merge(
                                    append.transaction().producerId(),
                                    append.transaction().producerEpoch(),
                                    Math::max));
                    int ownReceiptIndex = Optional.ofNullable(offsets.get(history.changelog))
                            .flatMap(WriteReceipt::decodeOffset)
                            .map(receipt ->
                                    ownProducerIds.indexOf(receipt.transaction().producerId()))
                            .orElse(ownProducerIds.size());
                    candidates
                            .keySet()
                            .removeIf(key -> key.transaction().producerEpoch()
                                            <= receiptEpochs.getOrDefault(
                                                    key.transaction().producerId(), -1)
                                    && getSessionIndex(ownProducerIds.indexOf(
                                                    key.transaction().producerId()))
                                            <= getSessionIndex(ownReceiptIndex));
                });
    }

    private static int getSessionIndex(int producerIndex) {
        return Math.floorDiv(producerIndex, TransactionWriter.MAX_TURN_COUNT + 1);
    }

    /** Lists first the tasks that have shared a session with this one. */
    private List<TopicPartition> listChangelogs() {
        return IntStream.range(0, scope.producerIds().size())
                .boxed()
                .sorted(Comparator.comparing(
                        task -> Collections.disjoint(scope.producerIds().get(task), ownProducerIds)))
                .map(task -> new TopicPartition(history.changelog.topic(), task))
                .toList();
    }

    private CompletableFuture<Void> readChangelogs() {
        return readEach(
                candidates.isEmpty() ? List.of() : listChangelogs(),
                changelog -> candidates.isEmpty()
                        ? completedFuture(null)
                        : reader.findEndOffset(changelog)
                                .thenCompose(end -> countIndexedRecords(
                                        new TaskHistory(reader, changelog, history.changelogId, end))));
    }

    /** A changelog whose history does not reach back to the candidates can have had any of them. */
    private CompletableFuture<Void> countIndexedRecords(TaskHistory other) {
        Map<TopicPartition, Long> firstOffsets = new HashMap<>();
        candidates.forEach((key, candidate) -> firstOffsets.merge(key.output(), candidate.firstOffset(), Math::min));
        return other.findCheckpoint(checkpoint -> firstOffsets.entrySet().stream()
                        .allMatch(first -> checkpoint.findHighWatermark(first.getKey()) <= first.getValue()))
                .thenCompose(checkpoint -> {
                    if (checkpoint.isEmpty()
                            && (other.findOldCommitOffset().isPresent() || other.batches.hasGapAfter(0))) {
                        candidates.clear();
                        return completedFuture(List.<LoggedTransaction>of());
                    }
                    return other.readTransactions(
                            checkpoint.map(AuditCheckpoint::position).orElse(0L));
                })
                .thenAccept(transactions -> transactions.forEach(transaction -> transaction
                        .getRanges()
                        .forEach((output, range) -> candidates.computeIfPresent(
                                new Key(transaction.id, output),
                                (key, candidate) -> candidate.uncountedRecordCount() <= range.recordCount()
                                        ? null
                                        : new Candidate(
                                                candidate.firstOffset(),
                                                candidate.uncountedRecordCount() - range.recordCount())))));
    }
}
