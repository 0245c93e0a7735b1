package dev.attest.changelog;

import dev.attest.control.LogMonitor;
import dev.attest.log.Log;
import dev.attest.log.Topics;
import dev.attest.program.StageOffsets;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import dev.attest.store.io.TaggedFields;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.function.LongUnaryOperator;
import java.util.function.ToLongFunction;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Deletes the records of one partition that no task needs: up to an offset taken from a committed record, after a delay
 * that lets a returning disk still replay.
 */
public final class Truncator {
    private static final Logger LOGGER = LoggerFactory.getLogger(Truncator.class);
    private static final int SAMPLES_PER_DELAY = 4;
    private static final long MIN_SAMPLE_INTERVAL_MS = 100;

    /** Decides when every task has finished with the records that a managed topic has now. Thread-safe. */
    public interface Gate {
        /** Returns the ticket of a scan that starts after this call. */
        long requestScan();

        boolean hasPassed(long ticket);
    }

    private record Sample(long timeMs, long offset) {}

    private final TopicPartition partition;
    private final ToLongFunction<CommitHeader> firstNeededOffset;
    private final long delayMs;
    private final boolean isOutput;
    private final boolean isChangelog;
    private final LongUnaryOperator limit;
    private final String attributeName;
    private final Deque<Sample> samples = new ArrayDeque<>();
    private long nextSampleMs = Long.MIN_VALUE;
    private long sampledOffset;
    private long dueOffset;
    private long requestedOffset;
    private @Nullable CommitPoint observedCommit;

    /** The last commit's attribute and its value, which change far less often than commits follow each other. */
    private @Nullable String savedText;

    private @Nullable TruncationSchedule savedSchedule;
    private long checkTicket = -1;
    private long scanTicket = -1;
    /** The due offset at the request of {@link #scanTicket}. */
    private long scannedOffset;
    /** The result of {@link #limit} at the request of {@link #checkTicket}. */
    private long permittedOffset;

    /** An offset that every snapshot of the catalog has passed. */
    private long coveredOffset;
    /** The commit whose offset becomes {@link #coveredOffset} once no snapshot of the catalog precedes it. */
    private @Nullable CommitHeader uncoveredCommit;

    /** The fields from which {@link #decodedCatalog} was decoded. They change about once for each snapshot. */
    private TaggedFields decodedFields = TaggedFields.EMPTY;

    private @Nullable SnapshotCatalog decodedCatalog;

    private Truncator(
            TopicPartition partition,
            ToLongFunction<CommitHeader> firstNeededOffset,
            long delayMs,
            LongUnaryOperator limit,
            Topics topics) {
        this.limit = limit;
        isOutput = topics.outputs().contains(partition.topic());
        isChangelog = topics.getChangelog().equals(partition.topic());
        this.partition = partition;
        this.firstNeededOffset = firstNeededOffset;
        this.delayMs = delayMs;
        attributeName = "truncation:" + partition.topic();
    }

    /** Returns one task's truncators: the changelog's, to the rebuild start, and each managed input's, to its position. */
    public static List<Truncator> createAll(Topics topics, int partition, long delayMs) {
        return createAll(topics, partition, delayMs, LongUnaryOperator.identity());
    }

    /** {@code changelogLimit} maps the changelog's due offset to the one that may be deleted up to now, or to 0. */
    public static List<Truncator> createAll(
            Topics topics, int partition, long delayMs, LongUnaryOperator changelogLimit) {
        List<Truncator> all = new ArrayList<>();
        all.add(new Truncator(
                new TopicPartition(topics.getChangelog(), partition),
                header -> header.rebuildStart().offset(),
                delayMs,
                changelogLimit,
                topics));
        // One record stays: brokers that crashed just after a partition was emptied have lost its later records.
        for (String topic : topics.managed()) {
            all.add(new Truncator(
                    new TopicPartition(topic, partition),
                    header -> StageOffsets.getProcessedOffset(header.progress(), topic) - 1,
                    delayMs,
                    LongUnaryOperator.identity(),
                    topics));
        }
        return all;
    }

    /** Notes the first offset that a checkpoint needs, so that truncation never passes this copy's own manifest. */
    public void observeCheckpoint(@Nullable CommitPoint durableCommit, long nowMs) {
        while (!samples.isEmpty() && nowMs - samples.getFirst().timeMs() >= delayMs) {
            dueOffset = Math.max(dueOffset, samples.removeFirst().offset());
        }
        if (durableCommit != null && !durableCommit.equals(observedCommit)) {
            observedCommit = durableCommit;
            adoptSchedule(durableCommit.header());
        }
        if (durableCommit != null
                && nowMs >= nextSampleMs
                && firstNeededOffset.applyAsLong(durableCommit.header()) > sampledOffset) {
            sampledOffset = firstNeededOffset.applyAsLong(durableCommit.header());
            samples.addLast(new Sample(nowMs, sampledOffset));
            nextSampleMs = nowMs + Math.max(MIN_SAMPLE_INTERVAL_MS, delayMs / SAMPLES_PER_DELAY);
        }
    }

    /** The schedule only shortens the delay: whatever topic it was written for, it never passes what {@code commit} needs. */
    private void adoptSchedule(CommitHeader commit) {
        TruncationSchedule schedule = TruncationSchedule.parseAttribute(commit, attributeName);
        if (schedule != null
                && schedule.dueOffset() > requestedOffset
                && schedule.sampledOffset() <= firstNeededOffset.applyAsLong(commit)) {
            dueOffset = Math.max(dueOffset, schedule.dueOffset());
        }
    }

    /** Updates the {@link TruncationSchedule} in the {@code attributes} of the child of {@code lastCommit}. */
    public void saveSchedule(
            CommitHeader lastCommit, long brokerTimeMs, long workerTimeMs, Map<String, String> attributes) {
        long offset = Math.max(0, firstNeededOffset.applyAsLong(lastCommit));
        String saved = lastCommit.progress().attributes().get(attributeName);
        if (saved == null || !saved.equals(savedText)) {
            savedSchedule = TruncationSchedule.parseAttribute(lastCommit, attributeName);
            savedText = saved;
        }
        if (savedSchedule != null && saved != null) {
            TruncationSchedule next = savedSchedule.advanceTo(offset, brokerTimeMs, workerTimeMs, delayMs);
            attributes.put(
                    attributeName,
                    next.sampleTimeMs() == savedSchedule.sampleTimeMs()
                                    && next.sampledOffset() == savedSchedule.sampledOffset()
                            ? saved
                            : next.formatAttribute());
        } else if (offset > 0) {
            attributes.put(
                    attributeName, new TruncationSchedule(0, offset, brokerTimeMs, workerTimeMs).formatAttribute());
        }
    }

    /** Deletes what is due, after a new comparison of the topic IDs and, in an output, a scan of all tasks. The changelog stays from {@code auditedOffset} on. Only a running task calls it. */
    public void truncate(CommitHeader lastCommit, long auditedOffset, Log log, LogMonitor monitor, Gate gate) {
        if (dueOffset > 0 && Math.max(dueOffset, sampledOffset) > firstNeededOffset.applyAsLong(lastCommit)) {
            // An operator has moved the position back, so the samples can cover unread records.
            samples.clear();
            sampledOffset = 0;
            dueOffset = 0;
            coveredOffset = 0;
            uncoveredCommit = null;
            scanTicket = -1;
            checkTicket = -1;
        }
        long maxOffset = isChangelog ? Math.min(dueOffset, auditedOffset) : limitToSnapshots(lastCommit);
        if (maxOffset == 0 || (maxOffset < dueOffset && maxOffset <= requestedOffset)) {
            return;
        }
        if (isOutput && scanTicket < 0) {
            scanTicket = gate.requestScan();
            scannedOffset = dueOffset;
        }
        if (isOutput && !gate.hasPassed(scanTicket)) {
            return;
        }
        if (checkTicket < 0) {
            permittedOffset = limit.applyAsLong(isOutput ? scannedOffset : maxOffset);
            if (permittedOffset <= 0) {
                return;
            }
            checkTicket = monitor.requestCheck();
        }
        if (monitor.hasPassed(checkTicket)) {
            long offset = permittedOffset;
            deleteRecords(log, partition, offset);
            requestedOffset = offset;
            dueOffset = dueOffset > offset ? dueOffset : 0;
            scanTicket = -1;
            checkTicket = -1;
        }
    }

    /** Returns the due offset, but keeps the input that a restore from the catalog's snapshots replays. No job with a stage is restored. */
    private long limitToSnapshots(CommitHeader lastCommit) {
        SnapshotCatalog catalog = isOutput || dueOffset <= coveredOffset ? null : findCatalog(lastCommit);
        if (catalog == null) {
            return dueOffset;
        }
        if (uncoveredCommit == null) {
            uncoveredCommit = lastCommit;
        } else if (!catalog.snapshots().isEmpty()
                && catalog.snapshots().get(0).start().sequence() >= uncoveredCommit.sequence()) {
            coveredOffset = firstNeededOffset.applyAsLong(uncoveredCommit);
            uncoveredCommit = null;
        }
        return Math.min(dueOffset, coveredOffset);
    }

    private @Nullable SnapshotCatalog findCatalog(CommitHeader commit) {
        if (!commit.progress().fields().equals(decodedFields)) {
            decodedCatalog = SnapshotCatalog.fromCommit(commit);
            decodedFields = commit.progress().fields();
        }
        return decodedCatalog;
    }

    /** Requests the deletion once. */
    public static void deleteRecords(Log log, TopicPartition partition, long offset) {
        var unused = log.deleteRecords(partition, offset).whenComplete((result, failure) -> {
            if (failure != null) {
                LOGGER.warn(
                        "Could not truncate {}; the next truncation covers it: {}", partition, failure.getMessage());
            }
        });
    }
}
