package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.control.ResultFormat;
import dev.attest.execution.HandoverState;
import dev.attest.log.OffsetRange;
import dev.attest.log.TransactionId;
import dev.attest.program.StageOffsets;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a committed result that names an input record which the task has not processed. Unlike the other searches for orphans, it
 * needs neither the producer's identity nor another changelog.
 */
public final class NamedResultSearch {
    /** {@code startOffsets} has, by topic, the first input offset whose result only the task can write. */
    public record Inputs(ResultFormat format, Map<String, Long> startOffsets, boolean isComplete) {
        /** Omits each of {@code topics} for which another system can still write results. */
        public static Inputs create(
                ResultFormat format, Collection<String> topics, InputProgress progress, boolean hasHeldInput) {
            Map<String, Long> startOffsets = new TreeMap<>();
            for (String topic : topics) {
                HandoverState handover = HandoverState.fromProgress(progress, topic);
                if (handover.isFinal() && (!hasHeldInput || progress.positions().containsKey(topic))) {
                    startOffsets.put(
                            topic, Math.max(handover.endOffset(), StageOffsets.getProcessedOffset(progress, topic)));
                }
            }
            return new Inputs(format, startOffsets, startOffsets.size() == topics.size());
        }
    }

    private record Suspect(String inputTopic, long inputOffset, ConsumerRecord<byte[], byte[]> result) {}

    private final TaskHistory history;
    private final @Nullable Inputs inputs;

    /** The first one of each producer ID and input topic. Another system's producer has no matching one at all. */
    private final Map<Map.Entry<Long, String>, Suspect> suspects = new LinkedHashMap<>();

    private final long commitOffset;
    private boolean hasSkippedRange;

    /** It finds nothing without {@link OrphanScope#inputs}, or without an election. */
    NamedResultSearch(OrphanScope scope) {
        history = scope.history();
        inputs = scope.hasElection() ? scope.inputs() : null;
        commitOffset = scope.commitOffset();
    }

    /** Runs {@link OrphanResultSearch#scanTransactions}. {@code isBounded} states that {@code range} has no result from before a reset. */
    CompletableFuture<Void> scanTransactions(
            TopicPartition output, OffsetRange range, boolean isBounded, Consumer<Trace> consumer) {
        hasSkippedRange |= !isBounded;
        Map<TransactionId, Map<String, Suspect>> undecided = new HashMap<>();
        return history.readTransactions(commitOffset)
                .thenCompose(tail -> OrphanResultSearch.scanTransactions(
                        history.reader,
                        output,
                        range,
                        (page, batch) -> {
                            if (inputs != null && isBounded) {
                                page.decodeRecords(batch)
                                        .forEach(record ->
                                                addSuspect(inputs, record, batch.getTransactionId(), undecided));
                            }
                        },
                        trace -> {
                            TransactionId id = trace.batches().get(0).getTransactionId();
                            Map<String, Suspect> found = undecided.remove(id);
                            // The tear check decides a transaction that the changelog has.
                            if (found != null
                                    && trace.isCommitted()
                                    && tail.stream().noneMatch(logged -> logged.id.equals(id))) {
                                found.forEach((topic, suspect) ->
                                        suspects.putIfAbsent(Map.entry(id.producerId(), topic), suspect));
                            }
                            consumer.accept(trace);
                        }));
    }

    private void addSuspect(
            Inputs source,
            ConsumerRecord<byte[], byte[]> result,
            TransactionId id,
            Map<TransactionId, Map<String, Suspect>> undecided) {
        ResultFormat.Origin origin = source.format().findOrigin(result, /* isTransactional= */ true);
        if (origin != null && origin.partition() == history.changelog.partition()) {
            source.startOffsets().forEach((topic, startOffset) -> {
                if (origin.offset() >= startOffset) {
                    undecided
                            .computeIfAbsent(id, key -> new TreeMap<>())
                            .putIfAbsent(topic, new Suspect(topic, origin.offset(), result));
                }
            });
        }
    }

    /** Returns whether the scans show that every orphan is another task's. */
    boolean excludesTask() {
        return inputs != null && inputs.isComplete() && !hasSkippedRange && suspects.isEmpty();
    }

    /** Gives a scanned result that matches the input record which it names. */
    CompletableFuture<Optional<ConsumerRecord<byte[], byte[]>>> findOrphan() {
        List<ConsumerRecord<byte[], byte[]>> orphans = new ArrayList<>();
        Iterator<Suspect> remaining = suspects.values().iterator();
        return history.reader
                .repeatWhile(() -> orphans.isEmpty() && remaining.hasNext()
                        ? compareWithInput(remaining.next(), orphans).thenApply(done -> true)
                        : completedFuture(false))
                .thenApply(done -> orphans.stream().findFirst());
    }

    private CompletableFuture<Void> compareWithInput(Suspect suspect, List<ConsumerRecord<byte[], byte[]>> orphans) {
        ResultFormat format = Objects.requireNonNull(inputs).format();
        TopicPartition input = new TopicPartition(suspect.inputTopic(), history.changelog.partition());
        return history.reader
                .findEndOffset(input)
                .thenCompose(end -> history.reader.scanPages(
                        input, suspect.inputOffset() < end ? suspect.inputOffset() : -1, (offset, page) -> {
                            if (page.batches().stream()
                                    .filter(batch -> !batch.isMarker() && batch.baseOffset() <= offset)
                                    .flatMap(batch -> page.decodeRecords(batch).stream())
                                    .anyMatch(record ->
                                            record.offset() == offset && format.isResultOf(suspect.result(), record))) {
                                orphans.add(suspect.result());
                            }
                            return page.nextOffset() > offset ? -1 : offset;
                        }));
    }
}
