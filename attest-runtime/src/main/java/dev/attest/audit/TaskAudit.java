package dev.attest.audit;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.attest.audit.PartitionMonitor.PartitionRange;
import dev.attest.changelog.Barrier;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlView;
import dev.attest.log.BatchHeader;
import dev.attest.log.LogDescription;
import dev.attest.log.LogException;
import dev.attest.log.TransactionWriter;
import dev.attest.runtime.Clock;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.Stall;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntUnaryOperator;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The audit of one owner of a task, from its barrier on. The acquisition waits for it only after an election. While the
 * task runs, rounds follow in the background: periodically, and as soon as a write shows an election.
 */
public final class TaskAudit {
    private static final Logger LOGGER = LoggerFactory.getLogger(TaskAudit.class);

    /** Rounds start and read offsets at multiples of it, so that the tasks of a worker share the requests. */
    static final long TICK_MS = 1_000;

    /** An acquisition or a shutdown waits this long for evidence that is unavailable. */
    private static final long WAIT_TIMEOUT_MS = 1_000;

    /** An acquisition waits longer by the time that it has needed up to its barrier, which shows the round trips. */
    private static final long MAX_ALLOWANCE_MS = 2_000;

    /** Of a topic with more partitions, a task tracks only those that it reports on or has written. */
    private static final int MAX_TRACKED_PARTITION_COUNT = 16;

    /** An idle task appends a checkpoint after this many offsets of shared outputs, which bounds their search. */
    private static final long MAX_IDLE_OFFSET_COUNT = 1 << 22;

    /** It also does so this long after the last one if any output has grown, so that those offsets can expire. A short truncation delay lowers it. */
    private static final long MAX_IDLE_INTERVAL_MS = 600_000;

    /** For this long after a commit, a checkpoint waits for the next one. */
    private static final long MAX_BUSY_GAP_MS = 3_000;

    private static final double GOLDEN_RATIO = 1.618_033_988_75;
    private static final long RETRY_DELAY_MS = 5_000;
    /** A partition that has lost its tail may never reach the end that it reported. */
    static final long PROGRESS_TIMEOUT_MS = 30_000;

    private static final long FINAL_MARKER_DELAY_MS = 50;

    /**
     * What the audits of a worker share.
     *
     * @param truncationAudit null if the search for lost commits needs no other task's changelog
     */
    public record Context(
            PartitionMonitor monitor,
            ControlView control,
            LogDescription description,
            List<String> managedTopics,
            WorkerSettings settings,
            @Nullable TruncationAudit truncationAudit,
            @Nullable DeadLetterOrigin deadLetters) {
        boolean hasCheckpoints() {
            return control.getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4);
        }
    }

    private final Changelog changelog;
    private final Scheduling scheduling;
    private final Context context;
    private final OutputAudit outputs;
    private final List<PartitionRange> writablePartitions;
    private final Map<String, PartitionMonitor.Epochs> epochsByTopic = new HashMap<>();
    private final List<String> sharedTopics;
    private final @Nullable IndexRetention indexRetention;
    private final long barrierOffset;
    private final long claimOffset;

    private final int taskCount;
    private EvidenceReader reader;
    private @Nullable CompletableFuture<?> round;
    private @Nullable CompletableFuture<?> markersBeforeFinalRound;
    private long finalRoundDeadlineMs;
    private AuditedEpochs epochs = AuditedEpochs.NONE;
    private @Nullable Header header;
    private @Nullable CommitPoint lastCommit;
    private @Nullable Stall blockedOutput;
    private Set<TopicPartition> sealedPartitions = Set.of();
    private int changelogEpoch = -1;
    private @Nullable OrphanScope orphanScope;
    private boolean mayHaveOrphans;
    private long changelogEnd;
    private long checkpointPosition = -1;
    private @Nullable CommitPoint auditedCommit;
    private long acquisitionAllowanceMs;
    private long nextRoundMs;
    private long checkpointEndSum;
    private long renewalMs;
    private long busyUntilMs = Long.MIN_VALUE;
    private long sealedCount;
    private long confirmedCount;
    private long electionCountAtSeal;

    public TaskAudit(Changelog changelog, TaskHistory history, long claimOffset, OutputTopics topics, Context context) {
        this.claimOffset = claimOffset;
        this.changelog = changelog;
        this.context = context;
        scheduling = changelog.scheduling();
        reader = history.reader;
        sharedTopics = topics.shared().stream()
                .filter(topic -> context.description().topics().containsKey(topic))
                .toList();

        taskCount = Objects.requireNonNull(
                        context.description().topics().get(changelog.partition().topic()))
                .getPartitionCount();
        indexRetention = context.truncationAudit() == null || sharedTopics.isEmpty() || taskCount == 1
                ? null
                : new IndexRetention(context.truncationAudit(), sharedTopics);
        barrierOffset = history.endOffset;
        changelogEnd = barrierOffset;
        if (context.monitor().getElectionCount() < 0) {
            // Until it is known, rounds read the markers.
            var unused = context.monitor().fetchElectionCount();
        }
        outputs = new OutputAudit(context.description(), topics, context.managedTopics(), context.monitor());
        writablePartitions = topics.listWritablePartitions(context.description(), getTask());
        writablePartitions.forEach(range -> IntStream.range(range.start(), range.end())
                .filter(index ->
                        range.end() <= MAX_TRACKED_PARTITION_COUNT || index % taskCount == getTask() % range.end())
                .forEach(index -> outputs.getPartition(new TopicPartition(range.topic(), index))));
    }

    /** Returns the time between rounds. Several fit into a truncation delay, because truncations wait for them. */
    private static long computeIntervalMs(WorkerSettings settings) {
        return Math.max(1, Math.min(settings.logCheckIntervalMs(), settings.truncationDelayMs() / 4) / TICK_MS)
                * TICK_MS;
    }

    /** Returns the changelog offset up to which the acquisition has read. */
    public long getBarrierOffset() {
        return barrierOffset;
    }

    private int getTask() {
        return changelog.partition().partition();
    }

    /**
     * Starts the acquisition's audit, and completes once it is known whether the changelog can have lost commits after {@code last}.
     *
     * @param tearCheck precedes the audit of the results, which would write commit markers for a torn transaction
     * @param claimMs when the acquisition began
     */
    public CompletableFuture<Void> startAcquisition(
            TaskHistory history,
            @Nullable CommitPoint last,
            NamedResultSearch.@Nullable Inputs inputs,
            CompletableFuture<?> tearCheck,
            long claimMs) {
        lastCommit = last;
        long commitOffset = last == null ? 0 : last.offset();
        var stated = history.listAuditedEpochs(commitOffset);
        var tail = history.readTransactions(commitOffset);
        // On slow brokers, a late answer would start an audit that needs several further lookups.
        acquisitionAllowanceMs = Math.min(scheduling.getNowMs() - claimMs, MAX_ALLOWANCE_MS);
        round = fetchEpochs(Math.max(claimMs, scheduling.getNowMs() - TICK_MS), acquisitionAllowanceMs)
                .thenCombine(
                        stated,
                        (isKnown, candidates) -> isKnown
                                && candidates.stream()
                                        .anyMatch(candidate -> candidate.outputHash() == hashCurrentEpochs()))
                .thenCombine(tail, (isAudited, transactions) -> {
                    if (isAudited) {
                        updateEpochs(hashCurrentEpochs());
                    }
                    return !isAudited && !transactions.isEmpty() && !writablePartitions.isEmpty();
                })
                .thenCompose(isDue -> isDue
                        ? outputs.loadHistory(history)
                                .thenCompose(done -> tearCheck)
                                .thenCompose(done ->
                                        auditPartitions(history, scheduling.getNowMs(), /* awaitsLateMarkers= */ false))
                                .thenAccept(unaudited -> {})
                        : completedFuture(null));
        return OrphanScope.fetchScope(
                        history,
                        last,
                        context.control(),
                        context.description(),
                        context.monitor(),
                        inputs,
                        context.deadLetters(),
                        /* countsHiddenProducers= */ inputs == null)
                .thenAcceptBoth(tail, (scope, transactions) -> {
                    orphanScope = scope;
                    changelogEpoch = scope.leaderEpoch();
                    updateEpochs(epochs.outputHash());
                    // Without its output index, an aborted transaction can have committed results.
                    mayHaveOrphans = !scope.isAudited() || transactions.size() > (last == null ? 0 : 1);
                });
    }

    /** Starts the searches for orphan results that {@code check} needs, after the result of {@link #startAcquisition}. */
    public void startSearches(LostCommitCheck check, List<LostCommitCheck.OutputEnd> exclusiveOutputs) {
        OrphanScope scope = Objects.requireNonNull(orphanScope);
        for (LostCommitCheck.OutputEnd end : exclusiveOutputs) {
            outputs.getPartition(new TopicPartition(end.topic(), getTask())).observeEnd(end.offset());
            if (mayHaveOrphans) {
                check.startSearch(scope, end, /* awaitsMarkers= */ scope.hasElection());
            }
        }
        check.startSharedSearch(scope, sharedTopics);
        check.checkFirstStart(scope.control());
    }

    /** Returns whether the changelog can have lost records, after the result of {@link #startAcquisition}. */
    public boolean hasChangelogElection() {
        return Objects.requireNonNull(orphanScope).hasElection();
    }

    /** Returns whether the task may run. Throws {@link LogDamageException} if it has lost results. */
    public boolean pollAcquisition() {
        nextRoundMs = Clock.computeNextTickMs(scheduling.getNowMs() + TICK_MS, TICK_MS);
        return pollRound(WAIT_TIMEOUT_MS + acquisitionAllowanceMs);
    }

    /** Updates {@link #epochsByTopic}, and gives whether all leaders have answered within half of {@link #WAIT_TIMEOUT_MS} and {@code allowanceMs}. */
    private CompletableFuture<Boolean> fetchEpochs(long minRequestMs, long allowanceMs) {
        Set<PartitionRange> pending = new HashSet<>(writablePartitions);
        long deadlineMs = scheduling.getNowMs() + WAIT_TIMEOUT_MS / 2 + allowanceMs;
        var answers = EvidenceReader.runAll(
                writablePartitions,
                range -> reader.waitForAttempt(context.monitor().findLeaderEpochs(range, minRequestMs))
                        .thenAccept(found -> found.ifPresent(current -> {
                            epochsByTopic.put(range.topic(), current);
                            pending.remove(range);
                        })));
        return reader.waitUntil(() -> answers.isDone() || scheduling.hasReached(deadlineMs))
                .thenApply(done -> pending.isEmpty());
    }

    /** Returns the header for the next commit, or null if it has none. */
    public @Nullable Header getCommitHeader() {
        if (header == null && !writablePartitions.isEmpty() && context.hasCheckpoints()) {
            header = epochs.encodeHeader();
        }
        return header;
    }

    /** Precedes a transaction with results in {@code partitions}, and returns the lowest offset that they may get in each. */
    public Map<TopicPartition, Long> beginWrites(Set<TopicPartition> partitions) {
        sealedCount++;
        electionCountAtSeal = context.monitor().getElectionCount();
        Map<TopicPartition, Long> minOffsets = new HashMap<>();
        partitions.forEach(partition -> minOffsets.put(
                partition,
                outputs.getPartition(partition)
                        .beginWrite(findCurrentEpoch(partition).orElse(0))));
        sealedPartitions = minOffsets.keySet();
        return minOffsets;
    }

    /** Notes the task's transaction, which {@code writer} has just committed. */
    public void recordCommit(TransactionWriter writer) {
        confirmedCount = sealedCount;
        busyUntilMs = scheduling.getNowMs() + MAX_BUSY_GAP_MS;
        changelogEnd = Math.max(changelogEnd, writer.getLastEndOffset(changelog.partition()));
        for (TopicPartition partition : sealedPartitions) {
            if (outputs.getPartition(partition)
                    .addWrite(writer.getLastLeaderEpoch(partition), writer.getLastEndOffset(partition), changelogEnd)) {
                nextRoundMs = Long.MIN_VALUE;
            }
        }
        sealedPartitions = Set.of();
    }

    /**
     * Advances the rounds of a running task. Throws {@link LogDamageException} if it has lost results.
     *
     * @param checkedEpoch the changelog's leader epoch up to which the chain of {@code last} is proved
     */
    public void advanceRounds(@Nullable CommitPoint last, int checkedEpoch) {
        lastCommit = last;
        changelogEpoch = Math.max(changelogEpoch, checkedEpoch);
        long nowMs = scheduling.getNowMs();
        if (round == null && !writablePartitions.isEmpty() && nowMs >= nextRoundMs) {
            startRound(
                    nextRoundMs == Long.MIN_VALUE ? nowMs : Clock.computeNextTickMs(nowMs + TICK_MS / 2, TICK_MS),
                    /* awaitsLateMarkers= */ true);
            nextRoundMs = Clock.computeNextTickMs(nowMs, computeIntervalMs(context.settings()));
        }
        pollRound(PROGRESS_TIMEOUT_MS);
    }

    /** Starts a last round for a task that stops, so that its results can expire before it runs again. It follows {@code lastMarkers}. */
    public void requestFinalRound(CompletableFuture<?> lastMarkers) {
        round = null;
        markersBeforeFinalRound = scheduling.watch(lastMarkers);
        finalRoundDeadlineMs = scheduling.getNowMs() + WAIT_TIMEOUT_MS;
    }

    private void startFinalRound() {
        if (sealedCount == confirmedCount && getCommitHeader() != null) {
            renewalMs = Long.MIN_VALUE;
            startRound(
                    Clock.computeNextTickMs(scheduling.getNowMs() + FINAL_MARKER_DELAY_MS, FINAL_MARKER_DELAY_MS),
                    /* awaitsLateMarkers= */ false);
        }
    }

    /** Returns whether that round has ended. The next owner reports any finding. */
    public boolean pollFinalRound() {
        if (markersBeforeFinalRound != null) {
            if (!markersBeforeFinalRound.isDone() && !scheduling.hasReached(finalRoundDeadlineMs)) {
                return false;
            }
            markersBeforeFinalRound = null;
            startFinalRound();
        }
        try {
            return pollRound(WAIT_TIMEOUT_MS);
        } catch (LogDamageException | LogException e) {
            return true;
        }
    }

    private boolean pollRound(long timeoutMs) {
        if (round != null && reader.poll(round)) {
            round = null;
        } else if (round != null && scheduling.hasReached(reader.getLastProgressMs() + timeoutMs)) {
            reportDelay(reader.describeWait());
            round = null;
        }
        if (!outputs.getLosses().isEmpty()) {
            throw outputs.getLosses().get(0).createException(getTask());
        }
        return round == null;
    }

    private void reportDelay(String cause) {
        LOGGER.warn(
                "Task {}: its results are not audited yet, which defers truncations. It waits for {}",
                getTask(),
                cause);
        nextRoundMs = Math.min(nextRoundMs, Clock.computeNextTickMs(scheduling.getNowMs(), RETRY_DELAY_MS));
    }

    private void startRound(long markerDeadlineMs, boolean awaitsLateMarkers) {
        reader = new EvidenceReader(changelog.log(), scheduling);
        var currentEpochs = fetchEpochs(scheduling.getNowMs() - TICK_MS, /* allowanceMs= */ 0);
        round = outputs.loadHistory(createHistory(barrierOffset)).thenCompose(loaded -> {
            TaskHistory history = createHistory(changelogEnd);
            CommitPoint coveredCommit = lastCommit;
            return auditPartitions(history, markerDeadlineMs, awaitsLateMarkers).thenCompose(unaudited -> {
                findBlockedOutput();
                if (!unaudited.isEmpty()) {
                    if (outputs.getLosses().isEmpty()) {
                        reportDelay(
                                "the leaders of " + unaudited.size() + " partition(s), such as " + unaudited.get(0));
                    }
                    return completedFuture(null);
                }
                return outputs.updateEnds(reader, sharedTopics, markerDeadlineMs)
                        .thenCompose(done -> {
                            // A transaction in flight can have results below the anchors' high watermarks, or of an
                            // earlier epoch.
                            long awaitedCount = sealedCount;
                            // The commit of a later one excludes a successor without a read.
                            long deadlineMs =
                                    awaitsLateMarkers && context.hasCheckpoints() ? busyUntilMs : Long.MIN_VALUE;
                            return reader.waitUntil(() -> currentEpochs.isDone()
                                            && (confirmedCount > awaitedCount
                                                    || (confirmedCount == awaitedCount
                                                            && scheduling.hasReached(deadlineMs))))
                                    .thenApply(confirmed -> confirmedCount == awaitedCount);
                        })
                        .thenCompose(mayHaveSuccessor -> appendCheckpoint(history, mayHaveSuccessor))
                        .thenAccept(isStored -> auditedCommit = isStored ? coveredCommit : auditedCommit);
            });
        });
    }

    /** Requires that {@code history} has all confirmed transactions. */
    private CompletableFuture<List<TopicPartition>> auditPartitions(
            TaskHistory history, long markerDeadlineMs, boolean awaitsLateMarkers) {
        return outputs.auditPartitions(
                history,
                markerDeadlineMs,
                awaitsLateMarkers,
                lastCommit,
                sealedCount > confirmedCount
                        ? electionCountAtSeal
                        : context.monitor().getElectionCount());
    }

    private TaskHistory createHistory(long endOffset) {
        return new TaskHistory(
                reader,
                changelog.partition(),
                outputs.getTopicId(changelog.partition().topic()),
                endOffset);
    }

    private CompletableFuture<Boolean> appendCheckpoint(TaskHistory history, boolean mayHaveSuccessor) {
        if (outputs.hasOlderWrite()) {
            nextRoundMs = Long.MIN_VALUE;
            return completedFuture(false);
        }
        AuditedEpochs previous = epochs;
        updateEpochs(hashAuditedEpochs());
        long endSum = outputs.sumEnds();
        if (!epochs.equals(previous)
                || endSum - checkpointEndSum > (scheduling.getNowMs() < renewalMs ? MAX_IDLE_OFFSET_COUNT : 0)) {
            checkpointPosition = -1;
        }
        if (checkpointPosition == history.endOffset || !context.hasCheckpoints()) {
            return completedFuture(true);
        }
        return (mayHaveSuccessor ? findLaterBarrier() : completedFuture(false))
                .thenCompose(hasSuccessor -> hasSuccessor
                        ? completedFuture(Optional.<Long>empty())
                        : reader.waitForAttempt(outputs.appendCheckpoint(changelog.log(), history, epochs)))
                .thenApply(position -> {
                    position.ifPresent(stored -> {
                        checkpointPosition = stored;
                        checkpointEndSum = endSum;
                        // The truncation of a stage waits for the next one.
                        renewalMs = scheduling.getNowMs()
                                + (Collections.disjoint(sharedTopics, context.managedTopics())
                                        ? Math.min(
                                                MAX_IDLE_INTERVAL_MS,
                                                context.settings().truncationDelayMs() / 4)
                                        : 0);
                        outputs.recordCheckpoint();
                    });
                    return position.isPresent();
                });
    }

    /**
     * Gives whether a later claim's barrier follows this owner's last commit. A successor's results follow its barrier, so
     * without one they are above all anchors that were read before the call, however late the checkpoint is appended.
     */
    private CompletableFuture<Boolean> findLaterBarrier() {
        AtomicBoolean isFound = new AtomicBoolean();
        AtomicLong endOffset = new AtomicLong(Long.MAX_VALUE);
        return reader.scanPages(changelog.partition(), changelogEnd, (offset, page) -> {
                    isFound.set(page.batches().stream()
                            .filter(batch -> batch.kind() == BatchHeader.Kind.PLAIN)
                            .flatMap(batch -> page.decodeRecords(batch).stream())
                            .map(Barrier::decodeRecord)
                            .anyMatch(barrier -> barrier != null && barrier.claimOffset() > claimOffset));
                    return isFound.get()
                                    || page.nextOffset() >= endOffset.accumulateAndGet(page.highWatermark(), Math::min)
                            ? -1
                            : page.nextOffset();
                })
                .thenApply(done -> isFound.get());
    }

    private Optional<Integer> findCurrentEpoch(TopicPartition partition) {
        return Optional.ofNullable(epochsByTopic.get(partition.topic()))
                .map(current -> current.byPartition().get(partition.partition()));
    }

    private int hashCurrentEpochs() {
        return epochsByTopic.values().stream()
                .mapToInt(PartitionMonitor.Epochs::hash)
                .sum();
    }

    /** Replaces the term of each tracked partition with that of its anchor. */
    private int hashAuditedEpochs() {
        int hash = hashCurrentEpochs();
        for (TopicPartition partition : outputs.getPartitions()) {
            IntUnaryOperator term = epoch ->
                    AuditedEpochs.hashEpoch(outputs.getTopicId(partition.topic()), partition.partition(), epoch);
            hash += findCurrentEpoch(partition)
                    .map(epoch -> term.applyAsInt(
                                    outputs.getPartition(partition).getAnchor().leaderEpoch())
                            - term.applyAsInt(epoch))
                    .orElse(0);
        }
        return hash;
    }

    private void updateEpochs(int outputHash) {
        epochs = new AuditedEpochs(changelogEpoch, outputHash);
        header = null;
    }

    /** One task reports each partition: that with its number modulo the task count, unless it is halted. */
    private void findBlockedOutput() {

        blockedOutput = outputs.getPartitions().stream()
                .filter(partition -> partition.partition() % taskCount == getTask()
                        || context.control()
                                        .getTask(partition.partition() % taskCount)
                                        .halt()
                                != null)
                .flatMap(partition -> outputs.getPartition(partition).describeBlock().stream())
                .map(detail -> new Stall(Stall.Cause.OPEN_OUTPUT_TRANSACTION, detail, PartitionAudit.MIN_BLOCK_MS))
                .findFirst()
                .orElse(null);
    }

    /** Returns the stall of an output's readers, or null. */
    public @Nullable Stall getBlockedOutput() {
        return blockedOutput;
    }

    /** Returns the changelog offset from which the next audit needs the records. */
    public long getFirstNeededOffset() {
        if (writablePartitions.isEmpty()) {
            return Long.MAX_VALUE;
        }
        CommitPoint released = pollReleasedCommit();
        return released == null ? 0 : released.header().rebuildStart().offset();
    }

    /** Returns the changelog offset of the last commit whose results this owner has audited, or -1. */
    public long getAuditedOffset() {
        if (writablePartitions.isEmpty()) {
            return Long.MAX_VALUE;
        }
        return auditedCommit == null ? -1 : auditedCommit.offset();
    }

    /** Like {@link #getAuditedOffset}, for the last commit that no other task's audit needs either. */
    public long getReleasedOffset() {
        if (writablePartitions.isEmpty()) {
            return Long.MAX_VALUE;
        }
        CommitPoint released = pollReleasedCommit();
        return released == null ? -1 : released.offset();
    }

    private @Nullable CommitPoint pollReleasedCommit() {
        return indexRetention == null || !context.hasCheckpoints()
                ? auditedCommit
                : indexRetention.pollReleasedCommit(auditedCommit);
    }

    /** Moves a first round that is not due yet to a later tick of the interval, which differs between tasks. */
    public void delayFirstRound() {
        if (round == null && auditedCommit == null && nextRoundMs > scheduling.getNowMs()) {
            double fraction = 0.2 + 0.6 * (getTask() * GOLDEN_RATIO % 1);
            long tickCount = (long) (fraction * computeIntervalMs(context.settings()) / TICK_MS);
            nextRoundMs += tickCount * TICK_MS;
        }
    }

    /** Makes the next round start as soon as no other is in progress. */
    public void requestRound() {
        nextRoundMs = Math.min(nextRoundMs, scheduling.getNowMs());
    }
}
