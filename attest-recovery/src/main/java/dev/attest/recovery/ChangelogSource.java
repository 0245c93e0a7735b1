package dev.attest.recovery;

import dev.attest.changelog.ChainCheck;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.changelog.LogDamageException;
import dev.attest.config.ConfigurationException;
import dev.attest.log.Log;
import dev.attest.log.LogDescription;
import dev.attest.log.LogReader;
import dev.attest.log.OffsetRange;
import dev.attest.log.PositionLostException;
import dev.attest.log.Topics;
import dev.attest.plan.RefusalException;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.runtime.Request;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.snapshot.SnapshotLoad;
import dev.attest.snapshot.SnapshotLoadException;
import dev.attest.snapshot.SnapshotService;
import dev.attest.store.CommitHash;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.RebuildStart;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.CorruptionException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Reads the commits of an application's changelog with blocking calls. It writes no barrier and takes no claim. */
public final class ChangelogSource implements AutoCloseable {
    private static final int SPAN_FACTOR = 8;
    private static final int MAX_READ_ATTEMPT_COUNT = 10;

    /** What a read does with a record that is not part of a commit record. */
    enum UnreadableRecords {
        THROW,
        SKIP
    }

    private final Log log;
    private final Supplier<BlockingScheduling> scheduling;
    private final LogReader reader;
    private final Map<Integer, CommitHeader> knownHeaders = new ConcurrentHashMap<>();
    private final String topicName;
    private final String clusterId;
    private final LogDescription.Topic topic;
    private final String applicationId;
    private final SnapshotService snapshots;

    /** Takes ownership of {@code log}. {@code scheduling} returns the means to wait on the calling thread. */
    public ChangelogSource(Log log, String applicationId, Supplier<BlockingScheduling> scheduling) {
        this(log, applicationId, scheduling, new SnapshotService(SnapshotSettings.DEFAULT));
    }

    /** Also takes ownership of {@code snapshots}. */
    public ChangelogSource(
            Log log, String applicationId, Supplier<BlockingScheduling> scheduling, SnapshotService snapshots) {
        this.applicationId = applicationId;
        this.snapshots = snapshots;
        this.log = log;
        this.scheduling = scheduling;
        topicName = Topics.createInternal(applicationId).getChangelog();
        LogDescription description =
                scheduling.get().waitForResult("a description of " + topicName, log.describeTopics(List.of(topicName)));
        clusterId = description.clusterId();
        topic = Optional.ofNullable(description.topics().get(topicName))
                .orElseThrow(() -> new ConfigurationException(
                        "topic " + topicName + " does not exist: check --bootstrap-server and --application-id"));
        reader = log.openReader(LogReader.Purpose.CHANGELOG);
    }

    String getApplicationId() {
        return applicationId;
    }

    public Log getLog() {
        return log;
    }

    /** Returns the means to wait on the calling thread. */
    BlockingScheduling getScheduling() {
        return scheduling.get();
    }

    public int getPartitionCount() {
        return topic.getPartitionCount();
    }

    public TaskIdentity getIdentity(int partition) {
        return new TaskIdentity(clusterId, topic.id(), partition);
    }

    public Changelog openChangelog(int partition) {
        return new Changelog(new TopicPartition(topicName, partition), log, reader, scheduling.get());
    }

    /** Lets later reads decode the commits with the schema of a disk's {@code header}, even if the log has lost it. */
    void useSchemaOf(int partition, CommitHeader header) {
        knownHeaders.put(partition, header);
    }

    SnapshotService getSnapshots() {
        return snapshots;
    }

    SnapshotLoad openSnapshotLoad(int partition, SnapshotCatalog catalog, SnapshotLoad.Target target) {
        return new SnapshotLoad(snapshots, applicationId, clusterId, catalog, openChangelog(partition), target);
    }

    /** Returns the offset of the first commit that the state at {@code commit} needs and the changelog should have. */
    long findFirstCommitOffset(int partition, CommitHeader commit) {
        long logStart = getOffsets(partition).start();
        if (SnapshotCatalog.findNeeded(commit, logStart) != null) {
            return logStart;
        } else if (commit.rebuildStart().offset() < logStart) {
            throw new RefusalException(
                    "the changelog has deleted a part of the state of task " + partition + ". Reseed it first");
        }
        return commit.rebuildStart().offset();
    }

    public OffsetRange getOffsets(int partition) {
        TopicPartition name = new TopicPartition(topicName, partition);
        return scheduling.get().waitForResult("the offsets of " + name, log.getOffsets(name));
    }

    /**
     * Returns the last commit below the last stable offset, or null. Unlike a worker's {@code RebuildStartSearch}, it
     * does not wait for an open transaction, which a tool does not fence.
     */
    public @Nullable CommittedRecord findLastCommit(int partition) {
        return findLastCommit(partition, 0, UnreadableRecords.THROW);
    }

    /**
     * Returns a commit that includes each one that Kafka had confirmed before the call, or null if there is none. A
     * marker follows the confirmation, so this waits until every transaction below the high watermark has its marker.
     */
    public @Nullable CommittedRecord findConfirmedCommit(int partition) {
        return findLastCommit(partition, fetchConfirmedEnd(partition), UnreadableRecords.THROW);
    }

    /** Returns the high watermark of a leader that its replicas have confirmed. */
    long fetchConfirmedEnd(int partition) {
        TopicPartition name = new TopicPartition(topicName, partition);
        BlockingScheduling waits = scheduling.get();
        Request<Long> end =
                new Request<>("confirm the high watermark of " + name, waits, () -> log.getHighWatermark(name));
        waits.waitUntil("the replicas of " + name + " to confirm its leader", end::poll);
        return end.getResult();
    }

    @Nullable
    CommittedRecord findLastCommit(int partition, long minimumEnd, UnreadableRecords unreadable) {
        return retryAfterTruncation(
                        partition, () -> Optional.ofNullable(searchLastCommit(partition, minimumEnd, unreadable)))
                .orElse(null);
    }

    /**
     * Calls {@code read} again if it has lost its position or its snapshots and the log start has advanced, as when a running owner
     * truncates the changelog. Each call of {@code read} must determine its offsets anew.
     */
    public <T> T retryAfterTruncation(int partition, Supplier<T> read) {
        long previousStart = 0;
        for (int attemptCount = 1; ; attemptCount++) {
            try {
                return read.get();
            } catch (PositionLostException | SnapshotLoadException e) {
                long logStart = getOffsets(partition).start();
                if (logStart <= previousStart || attemptCount == MAX_READ_ATTEMPT_COUNT) {
                    throw e;
                }
                previousStart = logStart;
            }
        }
    }

    private @Nullable CommittedRecord searchLastCommit(int partition, long minimumEnd, UnreadableRecords unreadable) {
        OffsetRange range = getOffsets(partition);
        AtomicReference<@Nullable CommittedRecord> last = new AtomicReference<>();
        long endOffset = Math.max(minimumEnd, range.end());
        long startOffset = endOffset;
        for (long span = SPAN_FACTOR; last.get() == null && startOffset > range.start(); span *= SPAN_FACTOR) {
            startOffset = Math.max(range.start(), endOffset - span);
            readCommits(partition, startOffset, minimumEnd, unreadable, last::set);
        }
        return last.get();
    }

    /** Returns the last readable commit, after reading at least up to {@code minimumEnd}, or null. */
    @Nullable
    CommitPoint findLastCommitPoint(int partition, long minimumEnd) {
        CommittedRecord last = findLastCommit(partition, minimumEnd, UnreadableRecords.SKIP);
        return last == null ? null : new CommitPoint(last.record().getHeader(), last.offset());
    }

    /** Returns the offset of a commit with a missing schema that follows the last readable commit, or -1. */
    long findUndecodedLastCommit(int partition) {
        CommittedRecord last = findLastCommit(partition, 0, UnreadableRecords.SKIP);
        long startOffset = last == null ? getOffsets(partition).start() : last.offset();
        long undecodedOffset = readCommits(partition, startOffset, 0, UnreadableRecords.SKIP, commit -> {});
        return last == null || undecodedOffset > startOffset ? undecodedOffset : -1;
    }

    /**
     * Reads the commits after that of {@code copy}.
     *
     * @throws LogDamageException unless they extend it
     * @throws CorruptionException if the log has that commit with other digests
     */
    void readDescendants(int partition, TaskReport.Content copy, Consumer<CommittedRecord> action) {
        CommitPoint anchor = copy.commit();
        ChainCheck chain = new ChainCheck(new TopicPartition(topicName, partition), anchor);
        if (anchor.offset() < getOffsets(partition).end()) {
            readCommits(partition, anchor.offset(), anchor.offset() + 1, commit -> {
                if (chain.accept(commit)) {
                    action.accept(commit);
                } else {
                    TaskInspector.verifyAgainstLog(copy, commit.record());
                }
            });
        }
        chain.checkAnchored();
    }

    /**
     * Returns whether the log has a commit, and an unbroken chain to its last one from the rebuild start or an intact snapshot.
     *
     * @param verifiedCommits the last commits whose chains were read, which can be as large as the state. It adds to them
     */
    boolean canRebuild(int partition, Set<CommitHash> verifiedCommits) {
        Changelog changelog = openChangelog(partition);
        try {
            long logStart = getOffsets(partition).start();
            CommittedRecord last = findLastCommit(partition);
            if (last == null) {
                return false;
            }
            changelog.checkLogStart(logStart, last.record().getHeader());
            CommitHash hash = last.record().getHeader().hash();
            if (verifiedCommits.contains(hash)) {
                return true;
            }
            SnapshotCatalog catalog = SnapshotCatalog.findNeeded(last.record().getHeader(), logStart);
            RebuildStart start =
                    catalog == null ? last.record().getHeader().rebuildStart() : findSnapshotStart(partition, catalog);
            if (start == null) {
                return false;
            }
            ChainCheck chain = new ChainCheck(changelog.partition(), null);
            AtomicLong firstSequence = new AtomicLong(Long.MAX_VALUE);
            readCommits(partition, Math.min(start.offset(), last.offset()), last.offset() + 1, commit -> {
                if (chain.accept(commit) && commit.offset() >= start.offset()) {
                    firstSequence.accumulateAndGet(commit.record().getHeader().sequence(), Math::min);
                }
            });
            if (firstSequence.get() <= start.sequence()) {
                verifiedCommits.add(hash);
            }
            return verifiedCommits.contains(hash);
        } catch (LogDamageException e) {
            return false;
        }
    }

    /** Returns null if the snapshots are damaged, and throws {@link SnapshotLoadException} if that is unknown. */
    private @Nullable RebuildStart findSnapshotStart(int partition, SnapshotCatalog catalog) {
        SnapshotCatalog.Entry intact = SnapshotLoad.findIntactSnapshot(snapshots, applicationId, catalog, partition);
        return intact == null || intact.start().offset() < getOffsets(partition).start() ? null : intact.start();
    }

    /** Reads from {@code startOffset} up to a recent last stable offset, and at least up to {@code minimumEnd}. */
    public void readCommits(int partition, long startOffset, long minimumEnd, Consumer<CommittedRecord> action) {
        readCommits(partition, startOffset, minimumEnd, UnreadableRecords.THROW, action);
    }

    /** Returns the highest offset of a commit that a read could not decode without its schema, or -1. */
    long readCommits(
            int partition,
            long startOffset,
            long minimumEnd,
            UnreadableRecords unreadable,
            Consumer<CommittedRecord> action) {
        long undecodedOffset = -1;
        for (long offset = startOffset; ; ) {
            CommitReader commits = new CommitReader(openChangelog(partition), offset);
            Optional.ofNullable(knownHeaders.get(partition)).ifPresent(commits::useSchemaOf);
            try (commits) {
                readToEnd(partition, commits, minimumEnd, action);
                return Math.max(undecodedOffset, commits.getUndecodedOffset());
            } catch (LogDamageException e) {
                if (unreadable == UnreadableRecords.THROW) {
                    throw e;
                }
                undecodedOffset = Math.max(undecodedOffset, commits.getUndecodedOffset());
                if (undecodedOffset > offset) {
                    // A new reader starts with the disk's schema, and needs the commit's first part.
                    offset = undecodedOffset;
                    continue;
                }
                // The record that has failed can be the first part of a commit that follows a torn one.
                offset = Math.max(offset + 1, commits.getPosition() - 1);
            }
        }
    }

    private void readToEnd(int partition, CommitReader commits, long minimumEnd, Consumer<CommittedRecord> action) {
        BlockingScheduling waits = scheduling.get();
        String description = "the next record of " + topicName + "-" + partition
                + ", or for the end of a transaction that is open there. If that stays open while all brokers are up, restart the transaction coordinator";
        long endOffset = Long.MAX_VALUE;
        while (commits.getPosition() < endOffset) {
            long position = commits.getPosition();
            boolean isEndKnown = endOffset != Long.MAX_VALUE;
            waits.waitUntil(description, () -> {
                Optional.ofNullable(commits.poll()).ifPresent(action);
                return commits.getPosition() > position || (!isEndKnown && commits.getLag() >= 0);
            });
            if (!isEndKnown && commits.getLag() >= 0) {
                endOffset = Math.max(minimumEnd, commits.getPosition() + commits.getLag());
            }
        }
    }

    @Override
    public void close() {
        snapshots.close();
        log.close();
    }
}
