package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.audit.PartitionMonitor.PartitionRange;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.store.CommitPoint;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Audits the results of one task in all its output partitions, from its last {@link AuditCheckpoint} on. */
public final class OutputAudit {
    /**
     * One audit of all partitions.
     *
     * @param auditedPosition the changelog offset below which all transactions are audited
     * @param markerWait ends at {@code markerDeadlineMs}, when the markers should have arrived, so that offsets suffice as evidence
     * @param requiresProof whether a checkpoint precedes the transactions, which says what elections concern them
     */
    record Round(
            TaskHistory history,
            LogDescription description,
            PartitionMonitor monitor,
            DecisionAudit decisions,
            long auditedPosition,
            long markerDeadlineMs,
            CompletableFuture<Void> markerWait,
            LateMarkerWait lateMarkerWait,
            boolean requiresProof,
            boolean restoresMarkers,
            List<LostResults> losses) {}

    private final LogDescription description;
    private final OutputTopics topics;
    private final Set<String> managedTopics;
    private final PartitionMonitor monitor;
    private final Map<TopicPartition, PartitionAudit> partitions = new LinkedHashMap<>();
    /** By topic, the anchors for the partitions that {@link #partitions} lacks. The tasks of a worker share them. */
    private final Map<String, Map<Integer, Anchor>> ends = new LinkedHashMap<>();

    private final List<LostResults> losses = new ArrayList<>();
    private boolean restoresMarkers = true;
    private boolean isCommand;
    private boolean isLoaded;
    private boolean hasCheckpoint;
    private long auditedPosition;

    /** A {@link PartitionMonitor#getElectionCount} from before every transaction from {@link #auditedPosition} on. */
    private long electionCount;

    OutputAudit(LogDescription description, OutputTopics topics, List<String> managedTopics, PartitionMonitor monitor) {
        this.topics = topics;
        this.description = description;
        this.managedTopics = new HashSet<>(managedTopics);
        this.monitor = monitor;
        electionCount = monitor.getElectionCount();
    }

    /**
     * Gives what the task's next owner would find, in each of the outputs that {@code description} has.
     *
     * @param restoresMarkers if false, it writes nothing, and a transaction that lacks only its marker counts as present
     */
    public static CompletableFuture<List<LostResults>> findLosses(
            Log log, TaskHistory history, LogDescription description, OutputTopics topics, boolean restoresMarkers) {
        OutputAudit audit = createForCommand(log, history, description, topics);
        audit.restoresMarkers = restoresMarkers;
        return audit.auditAll(history);
    }

    /**
     * Records that an operator has accepted the task's present {@link #findLosses losses}, or has written them again.
     * It appends the checkpoint also without a loss, so that the changelog before it can be deleted.
     * Requires that the task is fenced, and that {@code history} includes every transaction.
     */
    public static CompletableFuture<Void> acceptLosses(
            Log log, TaskHistory history, LogDescription description, OutputTopics topics) {
        OutputAudit audit = createForCommand(log, history, description, topics);
        return audit.auditAll(history)
                .thenCompose(
                        losses -> EvidenceReader.runAll(losses, loss -> audit.moveAnchorToEnd(history, loss.output())))
                .thenCompose(done -> audit.appendOperatorCheckpoint(history, List.of()));
    }

    private CompletableFuture<Void> moveAnchorToEnd(TaskHistory history, TopicPartition output) {
        return history.reader
                .sendRequest("find the end of " + output, log -> monitor.fetchState(output, Long.MAX_VALUE))
                .thenAccept(state -> getPartition(output)
                        .setAnchor(new Anchor(
                                state.leaderEpoch(),
                                state.highWatermark(),
                                history.endOffset,
                                state.highWatermark(),
                                /* writeEpoch= */ 0)));
    }

    /**
     * Records that no present result in the shared {@code topics} counts as that of a lost commit, and that the
     * task's own outputs must keep their present records. It does nothing if the task has
     * lost results, which its next owner reports first. It has the requirements of {@link #acceptLosses}.
     */
    public static CompletableFuture<Void> acceptOrphans(
            Log log, TaskHistory history, LogDescription description, OutputTopics topics) {
        OutputAudit audit = createForCommand(log, history, description, topics);
        return audit.auditAll(history)
                .thenCompose(losses -> losses.isEmpty()
                        ? EvidenceReader.runAll(
                                        topics.exclusive().stream()
                                                .map(topic -> new TopicPartition(topic, history.changelog.partition()))
                                                .filter(audit::exists)
                                                .toList(),
                                        output -> audit.moveAnchorToEnd(history, output))
                                .thenCompose(done -> audit.appendOperatorCheckpoint(history, topics.shared()))
                        : completedFuture(null));
    }

    private CompletableFuture<Void> appendOperatorCheckpoint(TaskHistory history, List<String> sharedTopics) {
        EvidenceReader reader = history.reader;
        return EvidenceReader.runAll(
                        sharedTopics,
                        topic -> reader.sendRequest(
                                        "find the ends of " + topic, log -> fetchEnds(topic, Long.MAX_VALUE))
                                .thenAccept(found -> ends.put(topic, found)))
                .thenCompose(done -> reader.sendRequest(
                        "append an audit checkpoint to " + history.changelog,
                        log -> appendCheckpoint(log, history, AuditedEpochs.NONE)))
                .thenAccept(position -> {});
    }

    private static OutputAudit createForCommand(
            Log log, TaskHistory history, LogDescription description, OutputTopics topics) {
        OutputAudit audit =
                new OutputAudit(description, topics, List.of(), new PartitionMonitor(log, history.reader::getNowMs));
        audit.isCommand = true;
        return audit;
    }

    CompletableFuture<List<LostResults>> auditAll(TaskHistory history) {
        return loadHistory(history)
                .thenCompose(done -> auditPartitions(
                        history,
                        history.reader.getNowMs(),
                        /* awaitsLateMarkers= */ false,
                        /* last= */ null,
                        /* nextElectionCount= */ -1))
                .thenApply(unaudited -> {
                    if (unaudited.size() > losses.size()) {
                        throw new LogException(
                                "Cannot audit the results in " + unaudited + ": a leader is unavailable or has changed",
                                null);
                    }
                    return losses;
                });
    }

    /** Returns the findings so far. */
    List<LostResults> getLosses() {
        return losses;
    }

    PartitionAudit getPartition(TopicPartition partition) {
        return partitions.computeIfAbsent(
                partition,
                key -> new PartitionAudit(
                        key, ends.getOrDefault(key.topic(), Map.of()).getOrDefault(key.partition(), Anchor.NONE)));
    }

    private CompletableFuture<Map<Integer, Anchor>> fetchEnds(String topic, long minRequestMs) {
        return monitor.fetchEnds(PartitionRange.createForTopic(description, topic), minRequestMs);
    }

    /** Makes the next checkpoint bound the {@link SharedOrphanSearch} of {@code topics}, as far as their leaders answer. */
    CompletableFuture<Void> updateEnds(EvidenceReader reader, List<String> topics, long minRequestMs) {
        return EvidenceReader.runAll(
                topics,
                topic -> reader.waitForAttempt(fetchEnds(topic, minRequestMs))
                        .thenAccept(found -> found.ifPresent(anchors -> ends.put(topic, anchors))));
    }

    /** Returns a number that grows with the high watermark of each anchor. */
    long sumEnds() {
        return collectAnchors().values().stream()
                .flatMap(anchors -> anchors.values().stream())
                .mapToLong(Anchor::highWatermark)
                .sum();
    }

    private Map<String, SortedMap<Integer, Anchor>> collectAnchors() {
        Map<String, SortedMap<Integer, Anchor>> anchors = new LinkedHashMap<>();
        ends.forEach((topic, untracked) -> anchors.put(topic, new TreeMap<>(untracked)));
        partitions.forEach((partition, audit) -> anchors.computeIfAbsent(partition.topic(), topic -> new TreeMap<>())
                .put(partition.partition(), audit.getAnchor()));
        return anchors;
    }

    boolean hasOlderWrite() {
        return partitions.values().stream().anyMatch(PartitionAudit::hasOlderWrite);
    }

    Set<TopicPartition> getPartitions() {
        return partitions.keySet();
    }

    UUID getTopicId(String topic) {
        return Objects.requireNonNull(description.topics().get(topic)).id();
    }

    /** Reads the last checkpoint, and which partitions the later transactions wrote. It does so once. */
    CompletableFuture<Void> loadHistory(TaskHistory history) {
        if (isLoaded) {
            return completedFuture(null);
        }
        return history.findCheckpoint()
                .thenCompose(checkpoint -> checkpoint.isPresent()
                        ? loadTransactions(history, checkpoint, checkpoint.get().position())
                        : history.findOldResultsOffset()
                                .thenCompose(offset -> loadTransactions(history, checkpoint, offset.orElse(0L))));
    }

    private CompletableFuture<Void> loadTransactions(
            TaskHistory history, Optional<AuditCheckpoint> checkpoint, long position) {
        var later = history.readTransactions(position);
        var deleted = later.thenCompose(transactions -> findDeletedWrites(history, position, transactions));
        var replaced = later.thenCompose(transactions -> findUnusedReplacements(history, checkpoint));
        return deleted.thenAcceptBoth(replaced, (deletedWrites, replacedTopics) -> {
            List<LoggedTransaction> transactions = later.join();
            for (String name : description.topics().keySet()) {
                for (var output : checkpoint.stream()
                        .flatMap(found -> found.streamOutputs(name))
                        .toList()) {
                    if (output.topicId().equals(getTopicId(name))) {
                        loadAnchors(name, output);
                    }
                }
            }
            Stream.concat(
                            transactions.stream().flatMap(transaction -> transaction.getRanges().keySet().stream()),
                            deletedWrites.keySet().stream())
                    .distinct()
                    .filter(partition -> exists(partition) && !replacedTopics.contains(partition.topic()))
                    .forEach(partition -> getPartition(partition)
                            .inheritWrites(history.endOffset, deletedWrites.getOrDefault(partition, 0)));
            auditedPosition = position;
            if (!transactions.isEmpty()) {
                electionCount = checkpoint.map(AuditCheckpoint::electionCount).orElse(-1L);
            }
            hasCheckpoint = checkpoint.isPresent();
            isLoaded = true;
        });
    }

    /**
     * If unaudited transactions from {@code position} on or their indexes are deleted, gives each partition that they can have written. Its value
     * is the present leader epoch if one of the {@code remaining} ones states that as audited, and otherwise 0.
     */
    private CompletableFuture<Map<TopicPartition, Integer>> findDeletedWrites(
            TaskHistory history, long position, List<LoggedTransaction> remaining) {
        // A state without an owner's commit comes from a reseed, whose plan compares it with the results.
        if (isCommand
                && remaining.stream()
                        .map(LoggedTransaction::getAuditedEpochs)
                        .allMatch(stated -> stated == null || stated.equals(AuditedEpochs.NONE))) {
            return completedFuture(Map.of());
        }
        Map<TopicPartition, Integer> auditedEpochs = new LinkedHashMap<>();
        AtomicInteger hash = new AtomicInteger();
        long nowMs = history.reader.getNowMs();
        boolean lacksIndex = remaining.stream()
                .anyMatch(transaction -> transaction.lacksIndex()
                        && !history.getTrace(transaction).isAborted());
        return history.hasUnauditedGap(position)
                .thenCompose(isDeleted -> EvidenceReader.runAll(
                        isDeleted || lacksIndex
                                ? topics.listWritablePartitions(description, history.changelog.partition())
                                : List.<PartitionRange>of(),
                        range -> history.reader
                                .sendRequest(
                                        "find the leader epochs of " + range.topic(),
                                        log -> monitor.findLeaderEpochs(range, nowMs))
                                .thenAccept(epochs -> {
                                    hash.addAndGet(epochs.hash());
                                    epochs.byPartition()
                                            .forEach((index, epoch) ->
                                                    auditedEpochs.put(new TopicPartition(range.topic(), index), epoch));
                                })))
                .thenApply(done -> {
                    if (remaining.stream()
                            .map(LoggedTransaction::getAuditedEpochs)
                            .noneMatch(stated -> stated != null && stated.outputHash() == hash.get())) {
                        auditedEpochs.replaceAll((partition, epoch) -> 0);
                    }
                    return auditedEpochs;
                });
    }

    /** Gives the outputs that were recreated after {@code checkpoint}, and that no commit has used since. */
    private CompletableFuture<List<String>> findUnusedReplacements(
            TaskHistory history, Optional<AuditCheckpoint> checkpoint) {
        List<String> names = description.topics().keySet().stream()
                .filter(name -> checkpoint.stream()
                        .flatMap(found -> found.streamOutputs(name))
                        .anyMatch(output -> !output.topicId().equals(getTopicId(name))))
                .toList();
        return names.isEmpty()
                ? completedFuture(names)
                : history.findProgress(history.endOffset)
                        .thenApply(progress -> names.stream()
                                .filter(name -> !OutputPartitionCounts.hasUsedTopic(progress, name, getTopicId(name)))
                                .toList());
    }

    private void loadAnchors(String topic, AuditCheckpoint.Output output) {
        if (output.isManaged()) {
            managedTopics.add(topic);
        }
        ends.put(topic, output.anchors());
        output.anchors().forEach((index, anchor) -> {
            TopicPartition partition = new TopicPartition(topic, index);
            if (anchor.changelogEnd() > 0 || partitions.containsKey(partition)) {
                getPartition(partition).setAnchor(anchor);
            }
        });
    }

    private boolean exists(TopicPartition partition) {
        LogDescription.Topic topic = description.topics().get(partition.topic());
        return topic != null && partition.partition() < topic.getPartitionCount();
    }

    /**
     * Audits the transactions of {@code history}, after {@link #loadHistory}, and gives the partitions that have not passed.
     *
     * @param awaitsLateMarkers whether the round has a {@link LateMarkerWait}
     * @param last the owner's last commit in {@code history}, for {@link DecisionAudit#checkChangelog}
     * @param nextElectionCount a {@link PartitionMonitor#getElectionCount} from before every later transaction
     */
    CompletableFuture<List<TopicPartition>> auditPartitions(
            TaskHistory history,
            long markerDeadlineMs,
            boolean awaitsLateMarkers,
            @Nullable CommitPoint last,
            long nextElectionCount) {
        CompletableFuture<Void> markerWait = markerDeadlineMs > history.reader.getNowMs()
                ? history.reader.waitUntilMs(markerDeadlineMs)
                : completedFuture(null);
        LateMarkerWait lateMarkerWait = new LateMarkerWait(
                history.reader,
                awaitsLateMarkers && !markerWait.isDone()
                        ? markerDeadlineMs + LateMarkerWait.TIMEOUT_MS
                        : Long.MIN_VALUE);
        Round round = new Round(
                history,
                description,
                monitor,
                new DecisionAudit(history, monitor, electionCount, lateMarkerWait),
                auditedPosition,
                markerDeadlineMs,
                markerWait,
                lateMarkerWait,
                hasCheckpoint,
                restoresMarkers,
                losses);
        Set<TopicPartition> unaudited = new LinkedHashSet<>(partitions.keySet());
        return EvidenceReader.runAll(
                        partitions.entrySet(),
                        entry -> entry.getValue()
                                .auditWrites(round)
                                .thenApply(isAudited -> isAudited && unaudited.remove(entry.getKey())))
                .thenCombine(
                        markerWait.thenCompose(done -> round.decisions().checkChangelog(round.auditedPosition(), last)),
                        (audited, checked) -> {
                            if (unaudited.isEmpty()) {
                                auditedPosition = history.endOffset;
                                electionCount = nextElectionCount;
                            }
                            return List.copyOf(unaudited);
                        });
    }

    /** Makes deleted evidence count against unaudited results from now on. */
    void recordCheckpoint() {
        hasCheckpoint = true;
    }

    /** Gives the position of the checkpoint once it is stored. */
    CompletableFuture<Long> appendCheckpoint(Log log, TaskHistory history, AuditedEpochs epochs) {
        List<AuditCheckpoint.Output> outputs = collectAnchors().entrySet().stream()
                .map(topic -> new AuditCheckpoint.Output(
                        topic.getKey().hashCode(),
                        getTopicId(topic.getKey()),
                        managedTopics.contains(topic.getKey()),
                        topic.getValue()))
                .toList();
        return AuditCheckpoint.create(history.changelogId, history.endOffset, epochs, electionCount, outputs)
                .appendTo(
                        log,
                        history.changelog,
                        Objects.requireNonNull(description.topics().get(history.changelog.topic()))
                                .maxRecordBytes())
                .thenApply(done -> history.endOffset);
    }
}
