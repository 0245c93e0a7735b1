package dev.attest.protocol;

import dev.attest.audit.ConfirmedPositionCheck;
import dev.attest.audit.DeadLetterOrigin;
import dev.attest.audit.EvidenceReader;
import dev.attest.audit.HangingTransaction;
import dev.attest.audit.HistoryPrefetch;
import dev.attest.audit.LostCommitCheck;
import dev.attest.audit.NamedResultSearch;
import dev.attest.audit.OutputTopics;
import dev.attest.audit.PartitionMonitor;
import dev.attest.audit.TaskAudit;
import dev.attest.audit.TaskHistory;
import dev.attest.audit.Tear;
import dev.attest.audit.TearCheck;
import dev.attest.audit.TruncationAudit;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.control.ControlRecord;
import dev.attest.control.LogMonitor;
import dev.attest.control.OutputOffsets;
import dev.attest.control.PublishedCommit;
import dev.attest.control.ResultFormat;
import dev.attest.execution.OutputPartitionCounts;
import dev.attest.log.PublishedOffset;
import dev.attest.log.WriteReceipt;
import dev.attest.program.Program;
import dev.attest.runtime.Request;
import dev.attest.runtime.WorkerSettings;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** The step of an acquisition that audits the task: for a torn transaction, lost commits and lost results. */
public final class EvidenceVerification {
    /** The results of {@link #poll}. */
    enum Status {
        PENDING,
        ENDED,
        /** A later owner has committed, or an output has become shared. */
        OBSOLETE
    }

    /** The checks that start together at the barrier, and share their reads of the changelog. */
    private record Checks(
            TaskAudit audit, CompletableFuture<Optional<Tear>> tear, CompletableFuture<Void> epochComparison) {}

    private static final long CONTROL_POLL_INTERVAL_MS = 20;

    private final Follower follower;
    private final Changelog changelog;
    private final Program program;
    private final LogMonitor monitor;
    private final OwnershipContext ownership;
    private final UUID changelogId;
    private final EvidenceReader reader;
    private final PartitionMonitor partitionMonitor;
    private final @Nullable ResultFormat resultFormat;
    private final WorkerSettings settings;
    private final TruncationAudit truncationAudit;
    private final long claimMs;
    private final Map<String, Request<Long>> outputEndRequests = new TreeMap<>();
    private @Nullable Request<Map<TopicPartition, PublishedOffset>> groupOffsets;
    private List<LostCommitCheck.OutputEnd> outputEnds = List.of();
    private List<Request<Long>> sharedOutputAppends = List.of();
    private @Nullable Request<Long> controlEndAfterFinding;
    private @Nullable LostCommitCheck check;
    private @Nullable HistoryPrefetch prefetch;
    private @Nullable Checks checks;
    private @Nullable CompletableFuture<Optional<HangingTransaction>> markerCheck;
    private @Nullable LogDamageException finding;
    private @Nullable Request<Long> endAfterFinding;
    private long barrierOffset;
    private boolean hasEnded;
    private boolean hasSearchedOutputs;
    private String awaited = "";

    public EvidenceVerification(
            Follower follower,
            Program program,
            LogMonitor monitor,
            OwnershipContext ownership,
            PartitionMonitor partitionMonitor,
            @Nullable ResultFormat resultFormat,
            WorkerSettings settings,
            TruncationAudit truncationAudit) {
        this.resultFormat = resultFormat;
        this.partitionMonitor = partitionMonitor;
        this.settings = settings;
        this.truncationAudit = truncationAudit;
        this.follower = follower;
        this.program = program;
        this.monitor = monitor;
        this.ownership = ownership;
        changelog = follower.getChangelog();
        changelogId = monitor.getChangelog().id();
        reader = new EvidenceReader(changelog.log(), changelog.scheduling());
        claimMs = changelog.scheduling().getNowMs();
    }

    /** Requires that all earlier claims are fenced, so that the receipt and the outputs' ends cover each of their results. */
    void requestEvidence(PendingBarrier barrier) {
        CommitPoint last = follower.getCopy().getLastCommit();
        prefetch = last != null && follower.getLag() == 0
                ? new HistoryPrefetch(changelog, last.offset(), barrier.getAppend())
                : null;
        List<TopicPartition> partitions = Stream.concat(
                        program.getTopics().inputs().stream(),
                        Stream.of(changelog.partition().topic()))
                .map(topic -> new TopicPartition(topic, changelog.partition().partition()))
                .toList();
        groupOffsets = new Request<>(
                "read the consumer group's offsets of " + partitions,
                changelog.scheduling(),
                () -> changelog.log().fetchPublishedOffsets(partitions));
        program.listPartitionPreservingOutputs().stream()
                .filter(topic -> monitor.getPinnedPartitionCount(topic)
                        >= monitor.getChangelog().getPartitionCount())
                .forEach(topic -> outputEndRequests.put(topic, requestEnd(topic)));
        classifyOutputs()
                .prefetchEpochs(
                        partitionMonitor,
                        monitor.getDescription(),
                        changelog.partition().partition(),
                        claimMs);
    }

    private Request<Long> requestEnd(String topic) {
        TopicPartition partition =
                new TopicPartition(topic, changelog.partition().partition());
        return new Request<>(
                "find the end of " + partition,
                changelog.scheduling(),
                () -> changelog.log().getHighWatermark(partition));
    }

    String describeWait() {
        return awaited;
    }

    boolean hasSearchedOutputs() {
        return hasSearchedOutputs;
    }

    /** Returns a number that grows while evidence is read. */
    long getProgressCount() {
        return reader.getLastProgressMs() - claimMs;
    }

    /** Returns whether one search for a {@link HangingTransaction} before the barrier has ended. Throws if it finds one. */
    boolean pollChangelogMarker() {
        if (markerCheck == null) {
            markerCheck = HangingTransaction.findAtStableOffset(
                    reader, changelog.partition(), /* isChangelog= */ true, listProducerIds());
        }
        if (!reader.poll(markerCheck)) {
            return false;
        }
        if (markerCheck.join().isPresent()) {
            throw markerCheck.join().get().createException(changelog.partition());
        }
        markerCheck = null;
        return true;
    }

    private List<Long> listProducerIds() {
        return ownership.control().getProducerIds(changelog.partition().partition(), changelogId);
    }

    private Checks startChecks(PassedBarrier barrier) {
        if (checks == null) {
            CommitPoint last = follower.getCopy().getLastCommit();
            TaskHistory history = new TaskHistory(
                    reader, changelog.partition(), changelogId, barrier.getOffset(), barrier.getLeaderEpoch());
            if (prefetch != null && last != null) {
                prefetch.addTo(history, last.offset());
            }
            prefetch = null;
            OutputTopics outputs = classifyOutputs();
            TaskAudit audit = new TaskAudit(
                    changelog,
                    history,
                    barrier.getClaim().getClaimOffset(),
                    outputs,
                    new TaskAudit.Context(
                            partitionMonitor,
                            ownership.control(),
                            monitor.getDescription(),
                            program.getTopics().managed(),
                            settings,
                            // Results that name their input exclude the task, once no other system writes them.
                            resultFormat == null || program.hasHeldInput() ? truncationAudit : null,
                            DeadLetterOrigin.findOrigin(program)));
            var tear = TearCheck.findTear(history, last == null ? 0 : last.offset(), outputs);
            checks = new Checks(
                    audit,
                    tear,
                    audit.startAcquisition(
                            history,
                            last,
                            resultFormat == null
                                    ? null
                                    : NamedResultSearch.Inputs.create(
                                            resultFormat,
                                            program.getTopics().inputs(),
                                            program.getTopics().managed(),
                                            changelog.partition(),
                                            monitor.getDescription(),
                                            last == null
                                                    ? InputProgress.INITIAL
                                                    : last.header().progress(),
                                            program.hasHeldInput()),
                            tear,
                            claimMs));
        }
        return checks;
    }

    boolean pollTearCheck(PassedBarrier barrier) {
        boolean isDone = (prefetch == null || prefetch.isDone())
                && reader.poll(startChecks(barrier).tear());
        awaited = reader.describeWait();
        return isDone;
    }

    /** Requires that {@link #pollTearCheck} has returned true. */
    @Nullable
    Tear getTear() {
        return Objects.requireNonNull(checks).tear().join().orElse(null);
    }

    /** Requires {@link Status#ENDED}. */
    TaskAudit getAudit() {
        return Objects.requireNonNull(checks).audit();
    }

    /** Advances the check of a copy that has passed {@code barrier}. */
    Status poll(PassedBarrier barrier) {
        if (hasEnded) {
            return Status.ENDED;
        }
        if (endAfterFinding == null) {
            awaited = "the comparison with its outputs";
            pollOutputEnds(barrier);
            if (check == null || !check.pollSearches()) {
                return Status.PENDING;
            }
            hasSearchedOutputs = true;
            awaited = "the offsets of the consumer group";
            if (groupOffsets == null
                    || !groupOffsets.poll()
                    || !check.pollReceipt(groupOffsets.getResult(), changelogId)) {
                return Status.PENDING;
            }
            awaited = "the record of its shared outputs on the control topic";
            if (!sharedOutputAppends.stream().allMatch(Request::poll)) {
                return Status.PENDING;
            }
            finding = check.findOutputEvidence();
            finding = finding != null
                    ? finding
                    : check.findGroupEvidence(omitMirroredOffsets(groupOffsets.getResult()), changelogId);
            if (finding == null) {
                awaited = "the audit of its results";
                // Only a finding prevents the repair of a tear, whose aborted records the audit would take for lost
                // results.
                if (getTear() == null && !getAudit().pollAcquisition()) {
                    return Status.PENDING;
                }
                // An operator can accept this finding only after any lost results.
                finding = check.findIndirectEvidence();
            }
            if (finding == null) {
                hasEnded = true;
                updateBaseline(check.getBaseline(), barrier);
                return Status.ENDED;
            }
            endAfterFinding = requestEnd(changelog.partition().topic());
        }
        // A late reply can be evidence of a later owner's commit, which is below this end.
        awaited = "the end of " + changelog.partition();
        if (!endAfterFinding.poll() || follower.getPosition() < endAfterFinding.getResult()) {
            return Status.PENDING;
        }
        awaited = "the end of the control topic";
        if (!pollControlEnd()) {
            return Status.PENDING;
        }
        if (hasLaterCommit(barrier)
                || outputEnds.stream().anyMatch(end -> ownership.control().isOutputShared(end.topicId()))) {
            return Status.OBSOLETE;
        }
        hasEnded = true;
        return Status.ENDED;
    }

    /** A task that waits for its input has lost nothing if a mirror has copied the group's offsets of another cluster's changelog. */
    private Map<TopicPartition, PublishedOffset> omitMirroredOffsets(Map<TopicPartition, PublishedOffset> offsets) {
        Map<TopicPartition, PublishedOffset> own = new HashMap<>(offsets);
        own.values()
                .removeIf(offset -> program.hasHeldInput()
                        && PublishedCommit.decodeMetadata(offset.metadata())
                                .filter(commit -> !commit.changelogId().equals(changelogId))
                                .isPresent());
        return own;
    }

    private void pollOutputEnds(PassedBarrier barrier) {
        if (check == null
                && reader.poll(startChecks(barrier).epochComparison())
                && outputEndRequests.values().stream().allMatch(Request::poll)) {
            barrierOffset = barrier.getOffset();
            check = startCheck();
        }
    }

    /** Advances only the check of the task's {@link WriteReceipt}, and returns whether it has ended. */
    boolean pollReceipt(PassedBarrier barrier) {
        pollOutputEnds(barrier);
        return check != null
                && groupOffsets != null
                && groupOffsets.poll()
                && check.pollReceipt(groupOffsets.getResult(), changelogId);
    }

    /** Advances only the searches for the results of lost commits, and returns whether they have ended or are not needed. */
    boolean pollOrphanSearches(PassedBarrier barrier) {
        pollOutputEnds(barrier);
        return check != null && (!getAudit().hasChangelogElection() || check.pollSearches());
    }

    /** Requires that {@link #pollOrphanSearches} has returned true. If this is true, {@link #poll} ends with a finding. */
    boolean hasOrphanResults() {
        LostCommitCheck ended = Objects.requireNonNull(check);
        return getAudit().hasChangelogElection()
                && (ended.findOutputEvidence() != null || ended.findIndirectEvidence() != null);
    }

    /** Requires that {@link #pollReceipt} has returned true. If this is true, {@link #poll} ends with a finding. */
    boolean hasLostReceipt() {
        return Objects.requireNonNull(check).hasLostReceipt();
    }

    /** Requires that {@link #pollReceipt} has returned true. */
    WriteReceipt.Origin getReceiptOrigin() {
        return Objects.requireNonNull(check).createReceiptOrigin(changelogId, barrierOffset);
    }

    /** A result can be that of another task, whose {@link ControlRecord.SharedOutput} is below this end. */
    private boolean pollControlEnd() {
        TopicPartition control = program.getTopics().getControl();
        if (controlEndAfterFinding == null) {
            controlEndAfterFinding = new Request<>(
                    "find the end of " + control,
                    changelog.scheduling(),
                    () -> changelog.log().getHighWatermark(control));
        }
        ownership.control().expediteReads();
        changelog.scheduling().scheduleStep(CONTROL_POLL_INTERVAL_MS);
        return controlEndAfterFinding.poll() && ownership.control().getPosition() >= controlEndAfterFinding.getResult();
    }

    /** Throws {@link LogDamageException} if the changelog has lost commits. Requires {@link Status#ENDED}. */
    void checkResult() {
        if (finding != null) {
            throw finding;
        }
    }

    private boolean hasLaterCommit(PassedBarrier barrier) {
        CommitPoint last = follower.getCopy().getLastCommit();
        return last != null && last.offset() > barrier.getOffset();
    }

    /** The result is final once the copy has passed its barrier. */
    OutputTopics classifyOutputs() {
        CommitPoint last = follower.getCopy().getLastCommit();
        InputProgress progress =
                last == null ? InputProgress.INITIAL : last.header().progress();
        // With another partition count than the tasks', records go to the partition of their key's hash.
        List<String> exclusive = outputEndRequests.keySet().stream()
                .filter(topic -> monitor.getChangelog().getPartitionCount()
                        == OutputPartitionCounts.selectCount(
                                topic, getTopicId(topic), monitor.getPinnedPartitionCount(topic), progress))
                .toList();
        return new OutputTopics(
                exclusive,
                program.getTopics().outputs().stream()
                        .filter(topic -> !exclusive.contains(topic))
                        .toList());
    }

    private UUID getTopicId(String topic) {
        return Objects.requireNonNull(monitor.getDescription().topics().get(topic))
                .id();
    }

    private LostCommitCheck startCheck() {
        CommitPoint last = follower.getCopy().getLastCommit();
        OutputTopics outputs = classifyOutputs();
        sharedOutputAppends = outputs.shared().stream()
                .filter(topic -> monitor.getDescription().topics().containsKey(topic))
                .map(this::getTopicId)
                .filter(topicId -> !ownership.control().isOutputShared(topicId))
                .map(topicId -> new Request<>(
                        "record the shared output with topic ID " + topicId,
                        changelog.scheduling(),
                        () -> ownership.writer().append(new ControlRecord.SharedOutput(topicId))))
                .toList();
        outputEnds = outputs.exclusive().stream()
                .filter(topic -> !ownership.control().isOutputShared(getTopicId(topic)))
                .map(topic -> new LostCommitCheck.OutputEnd(
                        topic,
                        getTopicId(topic),
                        Objects.requireNonNull(outputEndRequests.get(topic)).getResult()))
                .toList();
        LostCommitCheck started = new LostCommitCheck(
                reader,
                changelog.partition(),
                last,
                follower.getOutputOffsets(),
                ownership.control().getBaseline(changelog.partition().partition()));
        started.addSearch(ConfirmedPositionCheck.findLoss(
                reader,
                ownership.control().findConfirmedPosition(changelog.partition().partition()),
                last == null ? InputProgress.INITIAL : last.header().progress(),
                monitor.getDescription()));
        getAudit().startSearches(started, outputEnds);
        return started;
    }

    /**
     * Makes {@code baseline} name exactly the outputs to which only this task writes. An added offset covers the loss of
     * all commits of this claim. From a stale one, a later search would find other tasks' results.
     */
    private void updateBaseline(ControlRecord.Baseline baseline, PassedBarrier barrier) {
        OutputOffsets offsets = createWriter(barrier).getOutputOffsets();
        if (!offsets.hasSameTopics(baseline.outputs()) && !hasLaterCommit(barrier)) {
            var unused = ownership
                    .writer()
                    .append(new ControlRecord.Baseline(
                            baseline.partition(), baseline.generation(), baseline.commitHash(), offsets));
        }
    }

    /** Requires {@link Status#ENDED}. */
    EvidenceWriter createWriter(PassedBarrier barrier) {
        return new EvidenceWriter(changelog.partition(), getReceiptOrigin(), outputEnds, ownership.control(), barrier);
    }
}
