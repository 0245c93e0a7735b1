package dev.attest.control;

import dev.attest.api.Partitioner;
import dev.attest.log.Cursor;
import dev.attest.log.Log;
import dev.attest.log.LogException;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.function.IntConsumer;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Follows the control topic, and continues at its position after a failure. One thread calls {@link #poll}; the view is thread-safe. */
public final class ControlReader implements ControlView, AutoCloseable {
    /** How long {@link #expediteReads} lasts. */
    static final long EXPEDITED_MS = 1_000;

    /** Below the topic's {@code delete.retention.ms}: a reader that was idle for longer can miss tombstones. */
    private static final long RELOAD_AFTER_MS = 600_000;

    /** A topic that is recreated or truncated before the first fetch never reaches the end that it has reported. */
    private static final long END_RENEWAL_MS = 10_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(ControlReader.class);
    private static final InputPosition LOG_START = new InputPosition(LogReader.EARLIEST, -1);

    private final Log log;
    private final TopicPartition partition;
    private final Scheduling scheduling;
    private final Backoff backoff = new Backoff(100, 2_000);
    private volatile ControlState visible = new ControlState();
    private ControlState loading = visible;
    private InputPosition nextPosition = LOG_START;
    private LogReader reader;
    private @Nullable Cursor cursor;
    private @Nullable Request<OffsetRange> endRequest;
    private volatile @Nullable String cursorFailure;
    private volatile boolean hasDeletedRecords;
    private int lostPositionCount;
    private long reopenAtMs;
    private long lastBatchMs;
    private long endRequestMs;
    private volatile long expeditedUntilMs = Long.MIN_VALUE;

    public ControlReader(Log log, TopicPartition partition, Scheduling scheduling) {
        this.log = log;
        this.partition = partition;
        this.scheduling = scheduling;
        reader = log.openReader(LogReader.Purpose.CONTROL);
        lastBatchMs = scheduling.getNowMs();
        cursor = openCursor();
    }

    /** Blocks until it has read {@code partition} to its end, or to a fault. */
    public static ControlView readToEnd(Log log, TopicPartition partition, BlockingScheduling scheduling) {
        try (ControlReader control = new ControlReader(log, partition, scheduling)) {
            scheduling.waitUntil("the end of " + partition, () -> {
                control.poll(task -> {});
                return control.isCaughtUp() || control.getFault() != null;
            });
            return control;
        }
    }

    private Cursor openCursor() {
        requestEnd();
        return reader.openCursor(partition, nextPosition, scheduling::wake);
    }

    /** Makes {@link #isCaughtUp} false until the reader has passed the log end as of now. */
    public void requestEnd() {
        expediteReads();
        endRequestMs = scheduling.getNowMs();
        endRequest = new Request<>("find the end of " + partition, scheduling, () -> log.getOffsets(partition));
    }

    @Override
    public void expediteReads() {
        long nowMs = scheduling.getNowMs();
        boolean wasExpedited = nowMs < expeditedUntilMs;
        expeditedUntilMs = nowMs + EXPEDITED_MS;
        if (!wasExpedited) {
            scheduling.wake();
        }
    }

    /** Lets new records arrive up to {@code intervalMs} late, unless reads are expedited. Called in every step. */
    void setPollIntervalMs(long intervalMs) {
        if (cursor != null) {
            cursor.setPollIntervalMs(scheduling.getNowMs() < expeditedUntilMs ? 0 : intervalMs);
        }
    }

    /** Returns the standbys of the tasks of {@code owner}. Thread-safe. */
    List<WorkerId> listSuccessors(WorkerId owner) {
        List<WorkerId> successors = new ArrayList<>();
        for (TaskControl task : visible.getTasks()) {
            if (task.placement() != null && task.isOwner(owner)) {
                successors.addAll(task.placement().value().standbys());
            }
        }
        return successors;
    }

    public boolean isCaughtUp() {
        return endRequest == null;
    }

    /** Returns why the view cannot be trusted, or null. Read it after {@link #getPosition}. Thread-safe. */
    public @Nullable String getFault() {
        return cursorFailure != null ? cursorFailure : visible.getReadError();
    }

    /** Applies the fetched records and reports each changed partition. */
    public void poll(IntConsumer onTaskChanged) {
        Cursor current = prepareCursor();
        if (current == null) {
            return;
        }
        try {
            for (Cursor.Batch batch = current.poll(); batch != null; batch = current.poll()) {
                lastBatchMs = scheduling.getNowMs();
                nextPosition = batch.next();
                loading.apply(batch, loading == visible ? onTaskChanged : changed -> {});
            }
        } catch (LogException e) {
            handleFailure(e);
            return;
        }
        if (endRequest != null
                && endRequest.poll()
                && !hasRead(endRequest.getResult())
                && scheduling.hasReached(Math.max(lastBatchMs, endRequestMs) + END_RENEWAL_MS)) {
            requestEnd();
        }
        boolean isFetching = cursorFailure == null || current.getEndOffset() >= 0;
        if (endRequest != null && endRequest.poll() && hasRead(endRequest.getResult()) && isFetching) {
            hasDeletedRecords = endRequest.getResult().start() > 0;
            endRequest = null;
            if (loading != visible) {
                visible = loading;
                visible.listPartitions().forEach(onTaskChanged::accept);
            }
            if (cursorFailure != null) {
                LOGGER.info("Reading {} works again", partition.topic());
                cursorFailure = null;
                lostPositionCount = 0;
            }
        }
    }

    /** Returns the cursor, which is a new one after a failure or a long idle time, or null during a backoff. */
    private @Nullable Cursor prepareCursor() {
        if (cursor == null) {
            if (isLogDamaged() || !scheduling.hasReached(reopenAtMs)) {
                return null;
            }
            // The failure can lie in the reader's connections or its thread.
            reader.close();
            reader = log.openReader(LogReader.Purpose.CONTROL);
        }
        if (scheduling.getNowMs() - lastBatchMs > RELOAD_AFTER_MS) {
            closeCursor();
            loading = new ControlState();
            loading.raiseFeatureLevel(visible.getFeatureLevel());
            nextPosition = LOG_START;
            lastBatchMs = scheduling.getNowMs();
        }
        if (cursor == null) {
            cursor = openCursor();
        }
        return cursor;
    }

    private void handleFailure(LogException failure) {
        closeCursor();
        reopenAtMs = scheduling.getNowMs() + backoff.recordFailure(scheduling.getNowMs());
        scheduling.scheduleStep(Math.max(0, reopenAtMs - scheduling.getNowMs()));
        lostPositionCount += failure instanceof PositionLostException ? 1 : 0;
        String message = "cannot read " + partition.topic() + ", so claims can be missing: " + failure.getMessage()
                + (isLogDamaged()
                        ? ". The worker restarts itself, unless the topic was deleted"
                        : ". The worker keeps trying");
        if (!message.equals(cursorFailure)) {
            LOGGER.error("Processing stops: {}", message);
        }
        cursorFailure = message;
    }

    /** Returns whether a second cursor has confirmed that the log lost records. Nobody would fence their claims. */
    public boolean isLogDamaged() {
        return lostPositionCount >= 2;
    }

    private void closeCursor() {
        if (cursor != null) {
            cursor.close();
            cursor = null;
        }
    }

    private boolean hasRead(OffsetRange range) {
        return range.start() == range.end() || loading.getPosition() >= range.end();
    }

    @Override
    public long getPosition() {
        return visible.getPosition();
    }

    @Override
    public int getLeaderEpoch() {
        return visible.getLeaderEpoch();
    }

    @Override
    public TaskControl getTask(int partition) {
        return visible.getTask(partition);
    }

    @Override
    public long getTaskChangePosition() {
        return visible.getTaskChangePosition();
    }

    @Override
    public List<Logged<ControlRecord.LeaderHeartbeatRecord>> getRecentLeaderHeartbeats() {
        return visible.getRecentLeaderHeartbeats();
    }

    @Override
    public List<ControlRecord.Identity> getIdentities() {
        return visible.getIdentities();
    }

    @Override
    public FeatureLevel getFeatureLevel() {
        return visible.getFeatureLevel();
    }

    @Override
    public boolean isLevelHeld() {
        return visible.isLevelHeld();
    }

    @Override
    public @Nullable Agreement getAgreement() {
        return visible.getAgreement();
    }

    @Override
    public ControlRecord.@Nullable Baseline getBaseline(int partition) {
        return visible.getBaseline(partition);
    }

    @Override
    public boolean isOutputShared(UUID topicId) {
        return visible.isOutputShared(topicId);
    }

    @Override
    public ControlRecord.@Nullable CommitSupplement findCommitSupplement(int partition) {
        return visible.findCommitSupplement(partition);
    }

    @Override
    public ControlRecord.@Nullable ConfirmedPosition findConfirmedPosition(int partition) {
        return visible.findConfirmedPosition(partition);
    }

    @Override
    public boolean hasDeletedRecords() {
        return hasDeletedRecords;
    }

    @Override
    public boolean hasElectionSinceIdentity() {
        return visible.hasElectionSinceIdentity();
    }

    @Override
    public ControlRecord.@Nullable TaskProducers findTaskProducers(int partition, UUID changelogId) {
        return visible.findTaskProducers(partition, changelogId);
    }

    @Override
    public ControlRecord.@Nullable SnapshotRequest findSnapshotRequest() {
        return visible.findSnapshotRequest();
    }

    @Override
    public Set<UUID> getReplacedChangelogs() {
        return visible.getReplacedChangelogs();
    }

    @Override
    public Set<String> getSnapshotStores() {
        return visible.getSnapshotStores();
    }

    @Override
    public @Nullable UUID findRestorationNonce() {
        return visible.findRestorationNonce();
    }

    @Override
    public AcceptedSettings getAcceptedSettings() {
        return visible.getAcceptedSettings();
    }

    @Override
    public InputStarts getInputStarts() {
        return visible.getInputStarts();
    }

    @Override
    public Erasures getErasures() {
        return visible.getErasures();
    }

    @Override
    public Roster getRoster() {
        return visible.getRoster();
    }

    @Override
    public Endpoints getEndpoints() {
        return visible.getEndpoints();
    }

    @Override
    public boolean isPartitionerRevoked(int partition, Partitioner hash) {
        return visible.isPartitionerRevoked(partition, hash);
    }

    @Override
    public ControlRecord.@Nullable PendingDeadLetter findPendingDeadLetter(int partition) {
        return visible.findPendingDeadLetter(partition);
    }

    @Override
    public CandidateSet getCandidateSet(int epoch) {
        return visible.getCandidateSet(epoch);
    }

    @Override
    public void close() {
        closeCursor();
        reader.close();
    }
}
