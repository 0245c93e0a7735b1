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
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds a committed result that names an input record which the task has not processed. Unlike the other searches for orphans, it
 * needs neither the producer's identity nor another changelog.
 */
public final class NamedResultSearch {
    /**
     * The inputs of a task at its last commit.
     *
     * @param startOffsets by topic, the first offset that has no result in that commit or an earlier one
     * @param sharedTopics those for which another system can still write results
     * @param handoverTopics the managed inputs, whose unread records can end that
     */
    public record Inputs(
            ResultFormat format,
            Map<String, Long> startOffsets,
            Set<String> sharedTopics,
            List<String> handoverTopics) {
        public static Inputs create(
                ResultFormat format,
                Collection<String> topics,
                List<String> managedTopics,
                InputProgress progress,
                boolean hasHeldInput) {
            Map<String, Long> startOffsets = new TreeMap<>();
            Set<String> sharedTopics = new HashSet<>();
            for (String topic : topics) {
                HandoverState handover = HandoverState.fromProgress(progress, topic);
                startOffsets.put(
                        topic, Math.max(handover.endOffset(), StageOffsets.getProcessedOffset(progress, topic)));
                if (!handover.isFinal()
                        || (hasHeldInput && !progress.positions().containsKey(topic))) {
                    sharedTopics.add(topic);
                }
            }
            return new Inputs(
                    format,
                    startOffsets,
                    sharedTopics,
                    managedTopics.stream().filter(topics::contains).toList());
        }
    }

    private record Suspect(String inputTopic, long inputOffset, ConsumerRecord<byte[], byte[]> result) {}

    private final TaskHistory history;
    private final @Nullable Inputs inputs;

    /**
     * The first one of each producer ID and input topic. Another system's producer has no matching one at all. For {@link
     * Inputs#sharedTopics} it is the last one, which can follow a takeover.
     */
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
                                found.forEach((topic, suspect) -> suspects.merge(
                                        Map.entry(id.producerId(), topic), suspect, this::selectSuspect));
                            }
                            consumer.accept(trace);
                        }));
    }

    private void addSuspect(
            Inputs source,
            ConsumerRecord<byte[], byte[]> result,
            TransactionId id,
            Map<TransactionId, Map<String, Suspect>> undecided) {
        ResultFormat.Origin origin = source.format().parseOrigin(result);
        if (origin != null && origin.partition() == history.changelog.partition()) {
            source.startOffsets().forEach((topic, startOffset) -> {
                if (origin.offset() >= startOffset) {
                    undecided
                            .computeIfAbsent(id, key -> new TreeMap<>())
                            .merge(topic, new Suspect(topic, origin.offset(), result), this::selectSuspect);
                }
            });
        }
    }

    private Suspect selectSuspect(Suspect earlier, Suspect later) {
        return isShared(later) && later.inputOffset() > earlier.inputOffset() ? later : earlier;
    }

    private boolean isShared(Suspect suspect) {
        return Objects.requireNonNull(inputs).sharedTopics().contains(suspect.inputTopic());
    }

    /** Returns whether the scans show that every orphan is another task's. */
    boolean excludesTask() {
        return inputs != null && inputs.sharedTopics().isEmpty() && !hasSkippedRange && suspects.isEmpty();
    }

    /** Gives a scanned result that matches the input record which it names. */
    CompletableFuture<Optional<ConsumerRecord<byte[], byte[]>>> findOrphan() {
        List<ConsumerRecord<byte[], byte[]>> orphans = new ArrayList<>();
        return findTakeoverOffset()
                .thenApply(takeoverOffset -> suspects.values().stream()
                        .filter(suspect -> !isShared(suspect) || suspect.inputOffset() >= takeoverOffset)
                        .iterator())
                .thenCompose(remaining -> history.reader.repeatWhile(() -> orphans.isEmpty() && remaining.hasNext()
                        ? compareWithInput(remaining.next(), orphans).thenApply(done -> true)
                        : completedFuture(false)))
                .thenApply(done -> orphans.stream().findFirst());
    }

    /** Gives the input offset from which a lost commit can have taken over, or {@link Long#MAX_VALUE}. */
    private CompletableFuture<Long> findTakeoverOffset() {
        if (inputs == null || suspects.values().stream().noneMatch(this::isShared)) {
            return completedFuture(Long.MAX_VALUE);
        }
        ResultFormat format = inputs.format();
        Map<String, Long> startOffsets = inputs.startOffsets();
        int task = history.changelog.partition();
        AtomicLong takeoverOffset = new AtomicLong(Long.MAX_VALUE);
        return EvidenceReader.runAll(inputs.handoverTopics(), topic -> {
                    TopicPartition partition = new TopicPartition(topic, task);
                    long start = Math.max(0, startOffsets.getOrDefault(topic, 0L));
                    return history.reader
                            .findEndOffset(partition)
                            .thenCompose(end ->
                                    history.reader.scanPages(partition, start < end ? start : -1, (offset, page) -> {
                                        OptionalLong found = page.batches().stream()
                                                .filter(batch -> !batch.isMarker())
                                                .flatMap(batch -> page.decodeRecords(batch).stream())
                                                .filter(record -> record.offset() >= start && record.value() != null)
                                                .flatMapToLong(
                                                        record -> format.parseTakeoverOffset(record.value()).stream())
                                                .findFirst();
                                        found.ifPresent(takeoverOffset::set);
                                        return found.isEmpty() && page.nextOffset() < end ? page.nextOffset() : -1;
                                    }));
                })
                .thenApply(done -> takeoverOffset.get() < Long.MAX_VALUE
                        ? takeoverOffset.get()
                        : format.findTakeoverOffset(task).orElse(Long.MAX_VALUE));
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
