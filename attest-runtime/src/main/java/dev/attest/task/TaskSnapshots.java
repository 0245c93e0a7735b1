package dev.attest.task;

import dev.attest.audit.TaskAudit;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.Truncator;
import dev.attest.control.ControlRecord.SnapshotRequest;
import dev.attest.control.OutputOffsets;
import dev.attest.execution.InputPhase;
import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.snapshot.CatalogCommitter;
import dev.attest.snapshot.SnapshotHost;
import dev.attest.snapshot.SnapshotWriter;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TaskStore;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Connects a running task to its {@link SnapshotWriter}, and truncates its changelog behind the snapshots. */
final class TaskSnapshots implements SnapshotHost, AutoCloseable {
    private static final long REPORT_INTERVAL_MS = 1_000;
    private static final long AUDIT_REQUEST_INTERVAL_MS = 2_000;

    /** A truncation that has waited longer needs a new check of the snapshots. */
    private static final long MAX_CHECK_AGE_MS = 10_000;

    private final TaskStore store;
    private final Changelog changelog;
    private final int partition;
    private final TaskAudit audit;
    private final WorkerContext context;
    private final TaskHost host;
    private final CatalogCommitter committer;
    private final TruncationLimit limit;
    private final @Nullable SnapshotWriter writer;
    private final long firstOffset;
    private final NavigableMap<Long, OutputOffsets> outputEndsBySequence = new TreeMap<>();
    private long committedBytes;
    private long nextReportMs = Long.MIN_VALUE;
    private long nextAuditRequestMs = Long.MIN_VALUE;
    private long permittedOffset;
    private long permissionEndMs;
    private long checkTicket = -1;
    private long truncatedOffset;

    TaskSnapshots(TaskStore store, Changelog changelog, TaskAudit audit, WorkerContext context, TaskHost host) {
        this.store = store;
        this.changelog = changelog;
        this.audit = audit;
        this.context = context;
        this.host = host;
        partition = changelog.partition().partition();
        committer = new CatalogCommitter(store, context.monitor().getChangelog().id());
        limit = new TruncationLimit(partition, context);
        CommitPoint last = store.getLastCommit();
        firstOffset = last == null ? 0 : last.offset();
        writer = context.snapshots().getSettings().store() == null
                ? null
                : new SnapshotWriter(this, context.snapshots(), store, changelog, committer);
    }

    CatalogCommitter getCommitter() {
        return committer;
    }

    /** See {@link SnapshotWriter#isReading}. */
    boolean isReading() {
        return writer != null && writer.isReading();
    }

    /** Frees the cursor of {@link #isReading}. */
    void abandonRead() {
        if (writer != null) {
            writer.abandonRead();
        }
    }

    /** {@code outputEnds} are above the results of the commit {@code sequence}, and at or below all later ones. */
    void recordCommit(long sequence, long byteCount, OutputOffsets outputEnds) {
        committedBytes += byteCount;
        if (writer != null) {
            CommitPoint durable = store.getDurableCommit();
            outputEndsBySequence
                    .headMap(durable == null ? 0 : durable.header().sequence())
                    .clear();
            outputEndsBySequence.put(sequence, outputEnds);
        }
    }

    @Override
    public Map<TopicPartition, Long> listTailEnds(CommitHeader commit) {
        Topics topics = context.program().getTopics();
        Map<TopicPartition, Long> endOffsets = new LinkedHashMap<>();
        commit.progress().positions().forEach((name, position) -> {
            TopicPartition input = InputNames.parseName(name, partition);
            if (position.offset() > 0
                    && topics.inputs().contains(input.topic())
                    && !topics.managed().contains(input.topic())) {
                endOffsets.put(input, position.offset());
            }
        });
        OutputOffsets outputEnds = outputEndsBySequence.getOrDefault(commit.sequence(), OutputOffsets.EMPTY);
        context.monitor().getDescription().topics().forEach((name, topic) -> {
            Long endOffset = outputEnds.findOffset(topic.id());
            if (endOffset != null && !context.ownership().control().isOutputShared(topic.id())) {
                endOffsets.put(new TopicPartition(name, partition), endOffset);
            }
        });
        return endOffsets;
    }

    @Override
    public List<String> listManagedInputs() {
        return context.program().getTopics().managed();
    }

    @Override
    public long sumImportOffsets(InputProgress progress, boolean skipsBarriers) {
        Topics topics = context.program().getTopics();
        return topics.managed().stream()
                .filter(topic -> !topics.outputs().contains(topic))
                .mapToLong(topic -> {
                    InputPosition position = progress.positions().get(topic);
                    long offset = position == null ? 0 : position.offset();
                    return skipsBarriers
                            ? context.queries().findBarrierStart(new TopicPartition(topic, partition), offset)
                            : offset;
                })
                .sum();
    }

    /**
     * Returns whether the changelog depends on an adopted snapshot that this worker cannot replace, so that the state must be
     * written to it.
     */
    boolean needsRewrite() {
        SnapshotCatalog catalog = committer.getCatalog();
        CommitPoint last = store.getLastCommit();
        return catalog != null
                && catalog.location().isAdopted()
                && last != null
                && last.header().rebuildStart().offset() == 0
                && (writer == null || !writer.isShared());
    }

    /**
     * @param hasCaughtUp whether the task has found its first input positions, without which it makes no first commit
     * @param logStart a recent start of the changelog
     */
    void advance(boolean isCursorFree, boolean hasCaughtUp, long logStart) {
        if (writer == null && findRequest() == null) {
            return;
        }
        CommitPoint last = store.getLastCommit();
        if ((last == null && !hasCaughtUp)
                || !context.ownership().control().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_4)) {
            return;
        }
        if (writer == null) {
            committer.refuseRequest(
                    findRequest(), () -> "its owner, " + context.settings().workerName() + ", has no snapshot.store");
            return;
        }
        writer.advance(isCursorFree);
        if (permittedOffset > 0) {
            truncateLog();
        }
        if (last != null
                && host.getNowMs() >= nextReportMs
                && committer.isCommitted()
                && !InputPhase.isAwaitingInput(last.header().progress())) {
            nextReportMs = host.getNowMs() + REPORT_INTERVAL_MS;
            reportStatus(last.offset(), Math.max(logStart, truncatedOffset));
        }
    }

    /** Kafka tells a partition's size only to an administrator, so this owner's commits serve as a sample. */
    private void reportStatus(long lastOffset, long logStart) {
        SnapshotCatalog catalog = committer.getCatalog();
        SnapshotCatalog.Entry latest = catalog == null ? null : catalog.findLatest();
        context.listener()
                .onSnapshotStatus(partition, latest == null ? -1 : Math.max(0, getEpochMs() - latest.timeMs()), (long)
                        ((double) committedBytes
                                / Math.max(1, lastOffset - firstOffset)
                                * Math.max(0, lastOffset - logStart)));
    }

    @Override
    public void permitTruncation(long offset) {
        CommitPoint durable = store.getDurableCommit();
        // A restart replays from this copy's own checkpoint.
        long ownOffset = durable == null || durable.header().extension() == null
                ? 0
                : durable.header().extension().schemaOffset();
        boolean isDue = offset > truncatedOffset && offset <= ownOffset && offset <= audit.getReleasedOffset();
        permittedOffset = isDue ? offset : 0;
        permissionEndMs = host.getNowMs() + MAX_CHECK_AGE_MS;
        checkTicket = -1;
    }

    private void truncateLog() {
        host.scheduleStep(REPORT_INTERVAL_MS / 10);
        if (host.getNowMs() > permissionEndMs) {
            permittedOffset = 0;
        } else if (checkTicket < 0) {
            long offset = limit.pollPermittedOffset(permittedOffset);
            if (offset > truncatedOffset) {
                permittedOffset = offset;
                checkTicket = context.monitor().requestCheck();
            }
        } else if (context.monitor().hasPassed(checkTicket)) {
            Truncator.deleteRecords(changelog.log(), changelog.partition(), permittedOffset);
            truncatedOffset = permittedOffset;
            permittedOffset = 0;
        }
    }

    @Override
    public String getApplicationId() {
        return context.settings().applicationId();
    }

    @Override
    public int getTaskCount() {
        return context.monitor().getChangelog().getPartitionCount();
    }

    @Override
    public UUID getDirectoryId() {
        return context.directory().getDirectoryId();
    }

    @Override
    public List<UUID> listReplacedChangelogs() {
        return context.ownership().control().getReplacedChangelogs().stream()
                .sorted()
                .toList();
    }

    @Override
    public long getTruncationDelayMs() {
        return context.settings().truncationDelayMs();
    }

    @Override
    public long getEpochMs() {
        return context.queries().getMajorityClock().getEpochMs();
    }

    @Override
    public UUID createId() {
        return host.createId();
    }

    @Override
    public @Nullable SnapshotRequest findRequest() {
        return context.ownership().control().findSnapshotRequest();
    }

    @Override
    public boolean isOverloaded() {
        return context.transfers().getThrottle().isOverloaded();
    }

    @Override
    public boolean pollPause() {
        return context.transfers().getThrottle().pollPause(host);
    }

    @Override
    public boolean pollAudit(long offset) {
        boolean isAudited = audit.getAuditedOffset() >= offset;
        if (!isAudited && host.getNowMs() >= nextAuditRequestMs) {
            nextAuditRequestMs = host.getNowMs() + AUDIT_REQUEST_INTERVAL_MS;
            audit.requestRound();
        }
        return isAudited;
    }

    @Override
    public void onUploaded(long byteCount) {
        context.listener().onSnapshotTaken(partition, byteCount);
    }

    @Override
    public void onFailure() {
        context.listener().onSnapshotFailure(partition);
    }

    @Override
    public void close() {
        if (writer != null) {
            writer.close();
        }
    }
}
