package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.AuditCheckpoint.Anchor;
import dev.attest.changelog.Truncator;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.Topics;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks the changelog of every task for the {@link Truncator}s of one worker. Any task writes to a managed topic. Its audit
 * and the repair of its torn transaction need the records and markers there, however long it is down. So does the search for the
 * results of its lost commits, from the high watermarks in its last checkpoint on. In any shared output, that search also needs
 * the other tasks' output indexes.
 */
public final class TruncationAudit implements Truncator.Gate {
    private static final Logger LOGGER = LoggerFactory.getLogger(TruncationAudit.class);
    private static final int SCANS_PER_DELAY = 4;
    private static final long RETRY_DELAY_MS = 1_000;

    private final Log log;
    private final Topics topics;
    private final PartitionMonitor monitor;
    private final long minIntervalMs;
    private final Set<String> sharedTopics = new ConcurrentSkipListSet<>();
    private long requestedCount;
    private long startedCount;
    private volatile long passedCount;

    // Only the polling thread uses the remaining fields.
    private long nextScanMs = Long.MIN_VALUE;
    private long nextWarningMs;
    private final Map<TopicPartition, Long> lowestEnds = new HashMap<>();
    private long scanStartMs;
    private @Nullable LogDescription description;
    private boolean requiresCheckpoints;
    private int task;
    private int taskCount;
    private @Nullable EvidenceReader reader;
    private CompletableFuture<Void> scan = completedFuture(null);

    public TruncationAudit(Log log, Topics topics, PartitionMonitor monitor, long truncationDelayMs) {
        this.log = log;
        this.topics = topics;
        this.monitor = monitor;
        minIntervalMs = truncationDelayMs / SCANS_PER_DELAY;
    }

    @Override
    public synchronized long requestScan() {
        requestedCount = startedCount + 1;
        return requestedCount;
    }

    /** Like {@link #requestScan}. Once the scan has passed, no task searches the present records of {@code outputs}. */
    long requestScan(List<String> outputs) {
        sharedTopics.addAll(outputs);
        return requestScan();
    }

    @Override
    public boolean hasPassed(long ticket) {
        return passedCount >= ticket;
    }

    /** Advances a requested scan. It stays at a task until that has repaired and audited its transactions. */
    public void poll(LogDescription current, FeatureLevel level, Scheduling scheduling) {
        requiresCheckpoints = level.isAtLeast(FeatureLevel.LEVEL_4);
        description = current;
        if (reader == null && pollStart(scheduling.getNowMs())) {
            reader = new EvidenceReader(log, scheduling);
            scan = scanTasks(reader, Objects.requireNonNull(current.topics().get(topics.getChangelog())));
        }
        try {
            if (reader != null && reader.poll(scan)) {
                reader = null;
                finishScan();
            } else if (reader != null
                    && scheduling.hasReached(reader.getLastProgressMs() + TaskAudit.PROGRESS_TIMEOUT_MS)) {
                throw new LogException(
                        "waited " + TaskAudit.PROGRESS_TIMEOUT_MS + " ms for " + reader.describeWait(), null);
            }
        } catch (LogException e) {
            LOGGER.warn("The truncation of stages and changelogs waits for task {}: {}", task, e.getMessage());
            reader = null;
            nextScanMs = scheduling.getNowMs() + 5 * RETRY_DELAY_MS;
        }
    }

    private synchronized boolean pollStart(long nowMs) {
        boolean isDue = requestedCount > passedCount && nowMs >= nextScanMs;
        if (isDue) {
            startedCount = requestedCount;
            nextScanMs = nowMs + minIntervalMs;
        }
        return isDue;
    }

    private synchronized void finishScan() {
        passedCount = startedCount;
    }

    private CompletableFuture<Void> scanTasks(EvidenceReader source, LogDescription.Topic changelog) {
        scanStartMs = source.getNowMs();
        lowestEnds.clear();
        List<CompletableFuture<Long>> initialEnds = IntStream.range(0, changelog.getPartitionCount())
                .mapToObj(index -> source.findEndOffset(new TopicPartition(topics.getChangelog(), index)))
                .toList();
        task = 0;
        taskCount = changelog.getPartitionCount();
        nextWarningMs = scanStartMs + 2 * TaskAudit.PROGRESS_TIMEOUT_MS;
        return source.repeatWhile(() -> {
            TopicPartition partition = new TopicPartition(topics.getChangelog(), task);
            return initialEnds
                    .get(task)
                    .thenCompose(initialEnd -> source.findEndOffset(partition)
                            .thenCompose(end ->
                                    findBlocker(new TaskHistory(source, partition, changelog.id(), end), initialEnd)))
                    .thenCompose(blocker -> {
                        if (blocker.isEmpty()) {
                            return completedFuture(++task < taskCount);
                        } else if (source.getNowMs() >= nextWarningMs) {
                            nextWarningMs = source.getNowMs() + 2 * TaskAudit.PROGRESS_TIMEOUT_MS;
                            LOGGER.warn(
                                    "The truncation of stages and changelogs waits for task {}: {}",
                                    task,
                                    blocker.get());
                        }
                        return source.waitUntilMs(source.getNowMs() + RETRY_DELAY_MS)
                                .thenApply(done -> true);
                    });
        });
    }

    private CompletableFuture<Optional<String>> findBlocker(TaskHistory history, long initialEnd) {
        return history.findCommit(history.endOffset)
                .thenCompose(commit -> TearCheck.findTear(
                        history, commit.map(LoggedTransaction::getFirstOffset).orElse(0L), OutputTopics.UNKNOWN))
                .thenCompose(tear -> tear.isPresent()
                        ? completedFuture(tear.map(Tear::description))
                        : history.findCheckpoint()
                                .thenCompose(checkpoint -> checkpoint.isEmpty()
                                                && history.findOldCommitOffset().isPresent()
                                        ? completedFuture(true)
                                        : isAudited(history, checkpoint, initialEnd))
                                .thenApply(isAudited -> Optional.ofNullable(
                                        isAudited ? null : "no owner has audited its records there")));
    }

    private CompletableFuture<Boolean> isAudited(
            TaskHistory history, Optional<AuditCheckpoint> checkpoint, long initialEnd) {
        // A task that has never run looks like one that has lost every commit, whose results can be in a stage.
        if (checkpoint.isEmpty() && requiresCheckpoints) {
            return completedFuture(false);
        }
        CompletableFuture<Boolean> result = history.readTransactions(
                        checkpoint.map(AuditCheckpoint::position).orElse(0L))
                .thenApply(later -> later.stream()
                        .filter(transaction -> transaction.getFirstOffset() < initialEnd)
                        .flatMap(transaction -> transaction.getRanges().keySet().stream())
                        .noneMatch(partition -> topics.managed().contains(partition.topic())));
        for (String topic : topics.managed()) {
            for (AuditCheckpoint.Output output : checkpoint.stream()
                    .flatMap(found -> found.streamOutputs(topic))
                    .toList()) {
                var range = new PartitionMonitor.PartitionRange(topic, output.topicId(), 0, taskCount);
                result = result.thenCombine(
                        history.reader.sendRequest(
                                "find the leader epochs of " + topic,
                                unused -> monitor.findLeaderEpochs(range, scanStartMs)),
                        (isCovered, epochs) -> isCovered
                                && output.anchors().entrySet().stream()
                                        .allMatch(anchor -> anchor.getValue().endOffset() == 0
                                                || anchor.getValue().leaderEpoch()
                                                        >= epochs.byPartition().getOrDefault(anchor.getKey(), 0)));
                if (topics.outputs().contains(topic) && isCurrentTopic(topic, output)) {
                    result = result.thenCombine(
                            coversEnds(history.reader, range, output.anchors()), Boolean::logicalAnd);
                }
            }
        }
        LogDescription current = Objects.requireNonNull(description);
        for (String topic : sharedTopics) {
            if (checkpoint.isPresent() && current.topics().containsKey(topic)) {
                var range = PartitionMonitor.PartitionRange.createForTopic(current, topic);
                Map<Integer, Anchor> anchors = range.listPartitions().stream()
                        .filter(partition -> !checkpoint.get().omitsPartition(partition))
                        .collect(Collectors.toMap(TopicPartition::partition, checkpoint.get()::findAnchor));
                result = result.thenCombine(coversEnds(history.reader, range, anchors), Boolean::logicalAnd);
            }
        }
        return result;
    }

    private boolean isCurrentTopic(String name, AuditCheckpoint.Output output) {
        LogDescription.Topic topic =
                Objects.requireNonNull(description).topics().get(name);
        return topic != null && topic.id().equals(output.topicId());
    }

    /** Gives whether each of {@code anchors} is at or above the lowest end that this scan has seen in its partition. */
    private CompletableFuture<Boolean> coversEnds(
            EvidenceReader source, PartitionMonitor.PartitionRange range, Map<Integer, Anchor> anchors) {
        // A lost tail lowers an end, so it is read again.
        long minRequestMs = Math.max(scanStartMs, source.getNowMs() - TaskAudit.PROGRESS_TIMEOUT_MS);
        return source.sendRequest("find the ends of " + range.topic(), unused -> monitor.fetchEnds(range, minRequestMs))
                .thenApply(ends -> {
                    ends.forEach((index, end) ->
                            lowestEnds.merge(new TopicPartition(range.topic(), index), end.highWatermark(), Math::min));
                    return anchors.entrySet().stream()
                            .allMatch(anchor -> anchor.getValue().highWatermark()
                                    >= lowestEnds.getOrDefault(
                                            new TopicPartition(range.topic(), anchor.getKey()), Long.MIN_VALUE));
                });
    }
}
