package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.audit.PartitionMonitor.PartitionRange;
import dev.attest.log.BatchHeader;
import dev.attest.log.OffsetRange;
import dev.attest.log.OutputIndex;
import dev.attest.log.TransactionId;
import dev.attest.log.WriteReceipt;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;

/**
 * Searches the partitions that tasks share for committed results that no changelog's {@link OutputIndex} counts. It finds a
 * lost commit whose {@link WriteReceipt} is lost too, but cannot tell which task had it. It reads each partition from the
 * task's anchor on, however far back that is. The {@link TruncationAudit} keeps the indexes of those records, so one whose
 * index is deleted counts too, unless the task's checkpoint does not {@linkplain AuditCheckpoint#retainsIndexes retain} it.
 */
final class SharedOrphanSearch {
    private static final int MAX_CONCURRENT_READ_COUNT = 16;
    private static final int MAX_CANDIDATE_COUNT = 1 << 18;

    private record Key(TransactionId transaction, TopicPartition output) {}

    private record Candidate(long firstOffset, long uncountedRecordCount) {}

    /** The progress of the backward read of one changelog. */
    private static final class IndexCount {
        /** All of the changelog's results in an output are counted from this offset on, except those of unlisted sessions before a rollback. */
        final Map<TopicPartition, Long> countedOffsets = new HashMap<>();

        /** Like {@link #countedOffsets}, without that exception if the output's indexes are retained. */
        final Map<TopicPartition, Long> anchoredOffsets = new HashMap<>();

        long position;
        boolean hasEarlierInterval;
    }

    private final OrphanScope scope;
    private final TaskHistory history;
    private final EvidenceReader reader;
    private final List<Long> ownProducerIds;

    /** First those of the tasks that have shared a session with this one. */
    private final List<TopicPartition> changelogs;

    private final Map<TopicPartition, OffsetRange> ranges = new LinkedHashMap<>();

    /** For each output without an anchor, the producers that can have written the results of lost commits there. */
    private final Map<TopicPartition, List<Long>> producerIdsByUnboundedOutput = new HashMap<>();

    private final Set<TopicPartition> unretainedOutputs = new HashSet<>();

    private final Map<Key, Candidate> candidates = new LinkedHashMap<>();

    private final NamedResultSearch namedSearch;

    private SharedOrphanSearch(OrphanScope scope, NamedResultSearch namedSearch) {
        this.namedSearch = namedSearch;
        this.scope = scope;
        history = scope.history();
        reader = history.reader;
        ownProducerIds = scope.listProducerIds(history.changelog);
        changelogs =
                PartitionRange.createForTopic(scope.description(), history.changelog.topic()).listPartitions().stream()
                        .sorted(Comparator.comparing(
                                changelog -> Collections.disjoint(scope.listProducerIds(changelog), ownProducerIds)))
                        .toList();
    }

    /** Gives the partition and the offset of an orphan in {@code topics}. */
    static CompletableFuture<Optional<Map.Entry<TopicPartition, Long>>> findOrphan(
            OrphanScope scope, NamedResultSearch named, List<String> topics) {
        SharedOrphanSearch search = new SharedOrphanSearch(scope, named);
        List<TopicPartition> outputs = topics.stream()
                .flatMap(topic -> PartitionRange.createForTopic(scope.description(), topic).listPartitions().stream())
                .toList();
        return scope.history()
                .findCheckpoint()
                .thenCompose(checkpoint -> {
                    // Older releases bound no search.
                    if (checkpoint.isEmpty()
                            && scope.history().findOldCommitOffset().isPresent()) {
                        named.markSkippedRange();
                        return completedFuture(null);
                    }
                    return search.readEach(outputs, output -> search.selectRange(output, checkpoint));
                })
                .thenCompose(done -> search.searchOutputs(
                        named,
                        outputs.stream().filter(search.ranges::containsKey).iterator()))
                .thenApply(done -> search.candidates.entrySet().stream()
                        .map(orphan -> Map.entry(
                                orphan.getKey().output(), orphan.getValue().firstOffset()))
                        // A plan's hash covers the finding.
                        .min(Comparator.comparing(Object::toString)));
    }

    /** Ends with the first orphans. It counts the candidates whenever there are many, which bounds their memory. */
    private CompletableFuture<Void> searchOutputs(NamedResultSearch named, Iterator<TopicPartition> outputs) {
        return reader.repeatWhile(() -> {
            List<TopicPartition> group = new ArrayList<>();
            while (outputs.hasNext() && group.size() < MAX_CONCURRENT_READ_COUNT) {
                group.add(outputs.next());
            }
            return readEach(group, output -> readOutput(named, output))
                    .thenCompose(done -> outputs.hasNext() && candidates.size() < MAX_CANDIDATE_COUNT
                            ? completedFuture(true)
                            : removeForeignProducers(named)
                                    .thenCompose(filtered -> countIndexedRecords())
                                    .thenApply(counted -> outputs.hasNext() && candidates.isEmpty()));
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

    private CompletableFuture<Void> selectRange(TopicPartition output, Optional<AuditCheckpoint> checkpoint) {
        Anchor anchor = checkpoint.map(found -> found.findAnchor(output)).orElse(Anchor.NONE);
        if (anchor.highWatermark() < 0 && (checkpoint.isPresent() || !scope.mayLackAllRecords())) {
            // The checkpoint covers the earlier owners' results, although a version that was rolled back has written
            // them.
            List<Long> producerIds = checkpoint
                    .filter(found -> found.omitsTopic(output.topic()))
                    .map(found -> scope.listProducerIdsFrom(found.position()))
                    .orElse(ownProducerIds);
            if (producerIds.isEmpty()) {
                return completedFuture(null);
            }
            producerIdsByUnboundedOutput.put(output, producerIds);
        }
        checkpoint.filter(found -> !found.retainsIndexes(output)).ifPresent(found -> unretainedOutputs.add(output));
        long nowMs = reader.getNowMs();
        // After an election the output can have reused offsets below the anchor.
        return reader.sendRequest(
                        "find the leader epochs of " + output,
                        log -> scope.monitor().findEpochEnd(output, anchor.leaderEpoch(), nowMs))
                .thenAcceptBoth(
                        reader.findEndOffset(output),
                        (epochEnd, end) -> ranges.put(
                                output,
                                new OffsetRange(
                                        Math.max(0, Math.min(end, Math.min(anchor.highWatermark(), epochEnd))), end)));
    }

    private CompletableFuture<Void> readOutput(NamedResultSearch named, TopicPartition output) {
        List<Long> producerIds = producerIdsByUnboundedOutput.get(output);
        return named.scanTransactions(
                output, Objects.requireNonNull(ranges.get(output)), producerIds == null, trace -> {
                    BatchHeader last = trace.batches().get(trace.batches().size() - 1);
                    // Without an anchor, the range can have results from before a reset.
                    if (trace.isCommitted() && (producerIds == null || producerIds.contains(last.producerId()))) {
                        candidates.put(
                                new Key(last.getTransactionId(), output),
                                new Candidate(trace.batches().get(0).baseOffset(), Trace.getEndSequence(last)));
                    }
                });
    }

    private CompletableFuture<Void> removeForeignProducers(NamedResultSearch named) {
        Set<Long> unlistedIds = new LinkedHashSet<>();
        candidates.keySet().forEach(key -> unlistedIds.add(key.transaction().producerId()));
        changelogs.forEach(changelog -> scope.listProducerIds(changelog).forEach(unlistedIds::remove));
        return EvidenceReader.runAll(
                unlistedIds,
                id -> named.mayBeSessionProducer(id)
                        .thenAccept(isSession -> candidates
                                .keySet()
                                .removeIf(key -> !isSession && key.transaction().producerId() == id)));
    }

    /**
     * Reads the changelogs backwards. A checkpoint that omits a topic does not bound the results that the task has written there
     * before a rollback. The first pass continues past one only for the task's listed sessions, which spares the changelogs of
     * tasks that never had the topic. That list is bounded, so a second pass resumes for the candidates that remain.
     */
    private CompletableFuture<Void> countIndexedRecords() {
        Map<TopicPartition, IndexCount> counts = new HashMap<>();
        return readEach(
                        changelogs,
                        changelog -> candidates.isEmpty()
                                ? completedFuture(null)
                                : reader.findEndOffset(changelog).thenCompose(end -> {
                                    IndexCount count = new IndexCount();
                                    count.position = end;
                                    counts.put(changelog, count);
                                    return reader.repeatWhile(
                                            () -> countInterval(changelog, count, count.countedOffsets));
                                }))
                .thenCompose(done -> candidates.isEmpty()
                        ? completedFuture(null)
                        : readEach(
                                changelogs,
                                changelog -> resumeCount(changelog, Objects.requireNonNull(counts.get(changelog)))));
    }

    private CompletableFuture<Void> resumeCount(TopicPartition changelog, IndexCount count) {
        return needsEarlierInterval(count, count.anchoredOffsets)
                ? reader.repeatWhile(() -> countInterval(changelog, count, count.anchoredOffsets))
                : completedFuture(null);
    }

    private boolean needsEarlierInterval(IndexCount count, Map<TopicPartition, Long> bounds) {
        return count.hasEarlierInterval
                && candidates.entrySet().stream().anyMatch(candidate -> precedesBound(candidate, bounds));
    }

    private static boolean precedesBound(Map.Entry<Key, Candidate> candidate, Map<TopicPartition, Long> bounds) {
        return candidate.getValue().firstOffset()
                < bounds.getOrDefault(candidate.getKey().output(), Long.MAX_VALUE);
    }

    /** Keeps only the part between two checkpoints in memory. Gives whether a candidate below {@code bounds} can precede it. */
    private CompletableFuture<Boolean> countInterval(
            TopicPartition changelog, IndexCount count, Map<TopicPartition, Long> bounds) {
        TaskHistory interval = new TaskHistory(reader, changelog, history.changelogId, count.position);
        return interval.findCheckpoint().thenCompose(checkpoint -> {
            count.position = checkpoint
                    .map(AuditCheckpoint::position)
                    .or(interval::findOldCommitOffset)
                    .orElse(0L);
            count.hasEarlierInterval = checkpoint.isPresent();
            return interval.readTransactions(count.position).thenApply(transactions -> {
                transactions.forEach(this::countRecords);
                if (interval.batches.hasGapAfter(count.position)) {
                    // A job whose results name their input need not keep its indexes.
                    boolean isExcluded = namedSearch.excludesExternalInputs();
                    candidates
                            .entrySet()
                            .removeIf(candidate -> precedesBound(candidate, bounds)
                                    && (isExcluded
                                            || unretainedOutputs.contains(
                                                    candidate.getKey().output())));
                }
                checkpoint.ifPresent(found -> lowerCountedOffsets(changelog, found, count));
                return needsEarlierInterval(count, bounds);
            });
        });
    }

    private void lowerCountedOffsets(TopicPartition changelog, AuditCheckpoint checkpoint, IndexCount count) {
        List<Long> producerIds = scope.listProducerIds(changelog);
        Set<TopicPartition> sessionOutputs = candidates.keySet().stream()
                .filter(key -> producerIds.contains(key.transaction().producerId()))
                .map(Key::output)
                .collect(Collectors.toSet());
        for (TopicPartition output : ranges.keySet()) {
            Anchor anchor = checkpoint.findAnchor(output);
            long offset = anchor.endOffset() > 0 ? anchor.endOffset() : anchor.highWatermark();
            boolean isBound =
                    !checkpoint.omitsTopic(output.topic()) || producerIdsByUnboundedOutput.containsKey(output);
            if (isBound || !sessionOutputs.contains(output)) {
                count.countedOffsets.merge(output, offset, Math::min);
            }
            if (isBound || unretainedOutputs.contains(output)) {
                count.anchoredOffsets.merge(output, offset, Math::min);
            }
        }
    }

    private void countRecords(LoggedTransaction transaction) {
        transaction
                .getRanges()
                .forEach((output, range) -> candidates.computeIfPresent(
                        new Key(transaction.id, output),
                        (key, candidate) -> candidate.uncountedRecordCount() <= range.recordCount()
                                ? null
                                : new Candidate(
                                        candidate.firstOffset(),
                                        candidate.uncountedRecordCount() - range.recordCount())));
    }
}
