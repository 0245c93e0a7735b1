package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.control.ResultFormat;
import dev.attest.execution.AddedPartitions;
import dev.attest.execution.HandoverState;
import dev.attest.log.InputNames;
import dev.attest.log.LogDescription;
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
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.ToIntFunction;
import java.util.stream.Stream;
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
     * @param startOffsets by input partition, the first offset that has no result in that commit or an earlier one
     * @param sharedInputs those for which another system can still write results
     * @param handoverTopics the managed inputs, whose unread records can end that
     */
    public record Inputs(
            ResultFormat format,
            Map<TopicPartition, Long> startOffsets,
            Set<TopicPartition> sharedInputs,
            List<String> handoverTopics) {
        /** {@code changelog} is the task's. */
        public static Inputs create(
                ResultFormat format,
                Collection<String> topics,
                List<String> managedTopics,
                TopicPartition changelog,
                LogDescription description,
                InputProgress progress,
                boolean hasHeldInput) {
            ToIntFunction<String> counts = topic ->
                    Objects.requireNonNull(description.topics().get(topic)).getPartitionCount();
            Map<TopicPartition, Long> startOffsets = new LinkedHashMap<>();
            Set<TopicPartition> sharedInputs = new HashSet<>();
            for (String topic : new TreeSet<>(topics)) {
                for (TopicPartition input : InputNames.listPartitions(
                        topic, changelog.partition(), counts.applyAsInt(changelog.topic()), counts.applyAsInt(topic))) {
                    String name = InputNames.formatName(input, changelog.partition());
                    HandoverState handover = AddedPartitions.getHandover(progress, name);
                    startOffsets.put(
                            input, Math.max(handover.endOffset(), StageOffsets.getProcessedOffset(progress, name)));
                    if (!handover.isFinal()
                            || (hasHeldInput && !progress.positions().containsKey(topic))) {
                        sharedInputs.add(input);
                    }
                }
            }
            return new Inputs(
                    format,
                    startOffsets,
                    sharedInputs,
                    managedTopics.stream().filter(topics::contains).toList());
        }
    }

    private record Suspect(TopicPartition input, long inputOffset, ConsumerRecord<byte[], byte[]> result) {}

    private final OrphanScope scope;
    private final TaskHistory history;
    private final @Nullable Inputs inputs;

    /**
     * The first one of each producer ID and input partition. Another system's producer has no matching one at all. For {@link
     * Inputs#sharedInputs} it is the last one, which can follow a takeover.
     */
    private final Map<Map.Entry<Long, TopicPartition>, Suspect> suspects = new LinkedHashMap<>();

    /** Those with a scanned record that the application cannot have written. */
    private final Set<Long> foreignProducerIds = new HashSet<>();

    private final long commitOffset;
    private boolean hasSkippedRange;
    private boolean hasHiddenProducer;
    private @Nullable CompletableFuture<Boolean> takeoverCheck;

    /** It finds nothing without {@link OrphanScope#inputs}, or without an election. */
    NamedResultSearch(OrphanScope scope) {
        this.scope = scope;
        history = scope.history();
        inputs = scope.hasElection() ? scope.inputs() : null;
        commitOffset = scope.commitOffset();
    }

    /** Runs {@link OrphanResultSearch#scanTransactions}. {@code isBounded} states that {@code range} has no result from before a reset. */
    CompletableFuture<Void> scanTransactions(
            TopicPartition output, OffsetRange range, boolean isBounded, Consumer<Trace> consumer) {
        hasSkippedRange |= !isBounded;
        Map<TransactionId, Map<TopicPartition, Suspect>> undecided = new HashMap<>();
        return history.readTransactions(commitOffset)
                .thenCompose(tail -> OrphanResultSearch.scanTransactions(
                        history.reader,
                        output,
                        range,
                        (page, batch) -> {
                            DeadLetterOrigin deadLetters = scope.deadLetters();
                            if (deadLetters != null
                                    && deadLetters.topic().equals(output.topic())
                                    && page.decodeRecords(batch).stream().anyMatch(deadLetters::isForeign)) {
                                foreignProducerIds.add(batch.producerId());
                            }
                            if (inputs != null && isBounded) {
                                page.decodeRecords(batch)
                                        .forEach(record ->
                                                addSuspect(inputs, record, batch.getTransactionId(), undecided));
                            }
                        },
                        trace -> {
                            TransactionId id = trace.batches().get(0).getTransactionId();
                            Map<TopicPartition, Suspect> found = undecided.remove(id);
                            // The tear check decides a transaction that the changelog has.
                            if (found != null
                                    && trace.isCommitted()
                                    && tail.stream().noneMatch(logged -> logged.id.equals(id))) {
                                found.forEach((input, suspect) -> suspects.merge(
                                        Map.entry(id.producerId(), input), suspect, this::selectSuspect));
                            }
                            consumer.accept(trace);
                        }));
    }

    private void addSuspect(
            Inputs source,
            ConsumerRecord<byte[], byte[]> result,
            TransactionId id,
            Map<TransactionId, Map<TopicPartition, Suspect>> undecided) {
        ResultFormat.Origin origin = source.format().parseOrigin(result);
        if (origin != null) {
            source.startOffsets().forEach((input, startOffset) -> {
                if (origin.partition() == input.partition() && origin.offset() >= startOffset) {
                    undecided
                            .computeIfAbsent(id, key -> new LinkedHashMap<>())
                            .merge(input, new Suspect(input, origin.offset(), result), this::selectSuspect);
                }
            });
        }
    }

    private Suspect selectSuspect(Suspect earlier, Suspect later) {
        return isShared(later) && later.inputOffset() > earlier.inputOffset() ? later : earlier;
    }

    private boolean isShared(Suspect suspect) {
        return Objects.requireNonNull(inputs).sharedInputs().contains(suspect.input());
    }

    /**
     * The records that attribute a producer ID can be lost with the commits. So one that Kafka has forgotten counts too, unless
     * its scanned records are foreign, or the task cannot have written any.
     */
    CompletableFuture<Boolean> mayBeSessionProducer(long producerId) {
        List<Long> knownIds = scope.listProducerIds(history.changelog);
        return (scope.hasElection() && !foreignProducerIds.contains(producerId)
                        ? mayHaveTakenOver()
                        : completedFuture(false))
                .thenCompose(countsForgotten -> countsForgotten
                        ? history.reader
                                .mayBeSessionProducer(producerId, knownIds)
                                .thenCompose(isSession -> isSession ? completedFuture(true) : checkHiddenProducer())
                        : history.reader.isSessionProducer(producerId, knownIds));
    }

    /** Gives whether a producer that no visible transactional ID names counts as a session. If it can be one but does not count, the search proves nothing. */
    private CompletableFuture<Boolean> checkHiddenProducer() {
        return inputs != null
                ? completedFuture(false)
                : history.reader.areProducersHidden().thenApply(isHidden -> {
                    hasHiddenProducer |= isHidden;
                    return isHidden && scope.countsHiddenProducers();
                });
    }

    /** Returns whether the ACLs have kept this search from attributing a transaction. */
    boolean hasHiddenProducer() {
        return hasHiddenProducer;
    }

    /** Notes that an output is not searched, although it can have results of lost commits. */
    void markSkippedRange() {
        hasSkippedRange = true;
    }

    /** Returns whether every scanned result was compared with the task's positions, and no range was left out. */
    boolean isComplete() {
        return inputs != null && !hasSkippedRange;
    }

    /** Gives false if each input still awaits its handover, so that the task writes no result now either. */
    private CompletableFuture<Boolean> mayHaveTakenOver() {
        if (takeoverCheck == null) {
            Inputs source = inputs;
            List<TopicPartition> external = source == null
                    ? List.of()
                    : source.startOffsets().keySet().stream()
                            .filter(input -> !source.handoverTopics().contains(input.topic()))
                            .toList();
            takeoverCheck = source == null
                            || external.isEmpty()
                            || !source.sharedInputs().containsAll(external)
                    ? completedFuture(true)
                    : findTakeoverOffsets(external.stream()).thenApply(offsets -> !offsets.isEmpty());
        }
        return takeoverCheck;
    }

    /** Returns whether the scans show that every orphan is another task's. */
    boolean excludesTask() {
        return isComplete() && Objects.requireNonNull(inputs).sharedInputs().isEmpty() && suspects.isEmpty();
    }

    /** Like {@link #excludesTask}, although results can have higher offsets than a managed input's position. None names such an input. */
    boolean excludesExternalInputs() {
        Inputs source = inputs;
        return source != null
                && isComplete()
                && source.sharedInputs().isEmpty()
                && suspects.values().stream()
                        .allMatch(suspect ->
                                source.handoverTopics().contains(suspect.input().topic()));
    }

    /** Gives a scanned result that matches the input record which it names. */
    CompletableFuture<Optional<ConsumerRecord<byte[], byte[]>>> findOrphan() {
        List<ConsumerRecord<byte[], byte[]>> orphans = new ArrayList<>();
        return findTakeoverOffsets(
                        suspects.values().stream().filter(this::isShared).map(Suspect::input))
                .thenApply(takeoverOffsets -> suspects.values().stream()
                        .filter(suspect -> !isShared(suspect)
                                || suspect.inputOffset()
                                        >= takeoverOffsets.getOrDefault(
                                                suspect.input().partition(), Long.MAX_VALUE))
                        .iterator())
                .thenCompose(remaining -> history.reader.repeatWhile(() -> orphans.isEmpty() && remaining.hasNext()
                        ? compareWithInput(remaining.next(), orphans).thenApply(done -> true)
                        : completedFuture(false)))
                .thenApply(done -> orphans.stream().findFirst());
    }

    /** Gives, by input partition, the offset from which a lost commit can have taken over. */
    private CompletableFuture<Map<Integer, Long>> findTakeoverOffsets(Stream<TopicPartition> sharedInputs) {
        Set<Integer> partitions = new TreeSet<>();
        sharedInputs.forEach(input -> partitions.add(input.partition()));
        if (inputs == null || partitions.isEmpty()) {
            return completedFuture(Map.of());
        }
        ResultFormat format = inputs.format();
        Map<TopicPartition, Long> startOffsets = inputs.startOffsets();
        int task = history.changelog.partition();
        Map<Integer, Long> offsets = new ConcurrentHashMap<>();
        return EvidenceReader.runAll(inputs.handoverTopics(), topic -> {
                    TopicPartition partition = new TopicPartition(topic, task);
                    long start = Math.max(0, startOffsets.getOrDefault(partition, 0L));
                    return history.reader
                            .findEndOffset(partition)
                            .thenCompose(end ->
                                    history.reader.scanPages(partition, start < end ? start : -1, (offset, page) -> {
                                        page.batches().stream()
                                                .filter(batch -> !batch.isMarker())
                                                .flatMap(batch -> page.decodeRecords(batch).stream())
                                                .filter(record -> record.offset() >= start && record.value() != null)
                                                .forEach(record -> format.parseTakeoverOffsets(record.value(), task)
                                                        .forEach(offsets::putIfAbsent));
                                        return !offsets.keySet().containsAll(partitions) && page.nextOffset() < end
                                                ? page.nextOffset()
                                                : -1;
                                    }));
                })
                .thenApply(done -> {
                    partitions.forEach(partition -> format.findTakeoverOffset(partition)
                            .ifPresent(offset -> offsets.putIfAbsent(partition, offset)));
                    return offsets;
                });
    }

    private CompletableFuture<Void> compareWithInput(Suspect suspect, List<ConsumerRecord<byte[], byte[]>> orphans) {
        ResultFormat format = Objects.requireNonNull(inputs).format();
        TopicPartition input = suspect.input();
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
