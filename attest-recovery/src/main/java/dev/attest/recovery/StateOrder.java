package dev.attest.recovery;

import dev.attest.control.RecoveryState.StateSource;
import dev.attest.log.InputNames;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskIdentity;
import dev.attest.store.Timeline;
import java.util.EnumSet;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Orders a disk's state and the log's. An offset counts only within one topic ID and one history of its partition, and a
 * sequence number only within one history of one changelog. Without evidence, or with conflicting evidence, there is no order.
 */
final class StateOrder {
    /** The disk's state relative to the log's. */
    enum Order {
        EARLIER,
        SAME,
        LATER,
        UNKNOWN
    }

    /** The disk's stream time or position relative to the log's. */
    private enum Comparison {
        BEHIND,
        EQUAL,
        AHEAD,
        /** Lower, but possibly in another topic ID or history. */
        POSSIBLY_BEHIND,
        /** Higher, but possibly in another topic ID or history. */
        POSSIBLY_AHEAD,
        OTHER_TOPIC
    }

    private final DamagedLog log;
    private final int partition;
    private final InputProgress disk;
    private final StateSource diskSource;
    private final InputProgress logged;
    private final StateSource loggedSource;
    private final boolean hasEqualContent;
    private final boolean hasEqualProgress;

    /** @param disk the progress of {@code diskCommit}, with its former positions marked */
    StateOrder(
            DamagedLog log, TaskIdentity diskIdentity, CommitHeader diskCommit, InputProgress disk, CommitHeader last) {
        this.log = log;
        partition = diskIdentity.partition();
        this.disk = disk;
        diskSource = describeSource(diskCommit, diskIdentity);
        hasEqualContent = hasEqualContent(diskCommit, disk, last);
        logged = FormerPositions.getProgress(log, partition, last);
        loggedSource = Objects.requireNonNullElse(
                log.findStateSource(partition),
                describeSource(last, log.getSource().getIdentity(partition)));
        hasEqualProgress = disk.streamTimeMs() == logged.streamTimeMs()
                && diskSource.offsets().equals(loggedSource.offsets());
    }

    static boolean hasEqualContent(CommitHeader diskCommit, InputProgress disk, CommitHeader last) {
        return last.getStateDigest() != CommitHeader.NO_DIGEST
                && last.getStateDigest() == diskCommit.getStateDigest()
                && last.progress().withFields(disk.fields()).equals(disk);
    }

    static StateSource describeSource(CommitHeader commit, TaskIdentity identity) {
        SortedMap<String, Long> offsets = new TreeMap<>();
        commit.progress().positions().forEach((topic, position) -> {
            if (!FormerPositions.isFormer(position)) {
                offsets.put(topic, position.offset());
            }
        });
        SortedMap<String, UUID> topicIds = new TreeMap<>(commit.progress().topicIds());
        topicIds.keySet().retainAll(offsets.keySet());
        return new StateSource(
                commit.sequence(),
                commit.hash().toString(),
                identity.changelogTopicId(),
                commit.claimOffset(),
                commit.rebuildStart().sequence(),
                offsets,
                topicIds,
                Optional.ofNullable(commit.progress().findField(Timeline.FIELD)),
                Optional.of(commit.sessionId()));
    }

    /** Returns the refusal for {@code partitions}, which have the note {@link HaltNote#UNORDERED}. */
    static String describeUnknownOrder(Iterable<Integer> partitions) {
        return "nothing shows whether a disk or the log has the newer state of tasks "
                + partitions + ", because their offsets or commits are of different topic IDs or histories. Run 'reseed"
                + " --repeat-results --partition N' on the disk on which each task ran last, then set-aside and resume."
                + " 'resume --repeat-results' keeps the log's state instead";
    }

    /** An interrupted reseed changes the noted commit, so the description of a loss, which the plan's hash covers, omits it. */
    String describeLoggedState(boolean namesCommits) {
        String positions = "the log's " + DamagedLog.formatPositions(logged);
        return !namesCommits
                ? positions
                : positions + " (commit " + diskSource.sequence()
                        + " on the disk, commit " + loggedSource.sequence()
                        + (diskSource.changelogId().equals(loggedSource.changelogId()) ? "" : " of another changelog")
                        + " in the log)";
    }

    Order compareStates() {
        if (disk.streamTimeMs() < logged.streamTimeMs()) {
            return Order.EARLIER;
        }
        Set<Comparison> comparisons = EnumSet.of(compareValues(disk.streamTimeMs(), logged.streamTimeMs()));
        logged.positions()
                .forEach((topic, position) ->
                        comparisons.add(comparePositions(topic, disk.positions().get(topic), position)));
        if (disk.positions().keySet().stream()
                .anyMatch(topic ->
                        !logged.positions().containsKey(topic) && FormerPositions.getOffset(disk, topic) > 0)) {
            comparisons.add(Comparison.AHEAD);
        }
        if (comparisons.contains(Comparison.BEHIND)) {
            return Order.EARLIER;
        }
        boolean isAhead = comparisons.contains(Comparison.AHEAD);
        boolean mayBeBehind = comparisons.contains(Comparison.POSSIBLY_BEHIND);
        boolean coversPositions = !mayBeBehind && !comparisons.contains(Comparison.OTHER_TOPIC);
        if (isAhead && coversPositions) {
            return Order.LATER;
        }
        // Timers, windows and buffered stage records give results without a change of positions or stream time.
        return switch (compareCommits()) {
            case EARLIER -> isAhead || comparisons.contains(Comparison.POSSIBLY_AHEAD) ? Order.UNKNOWN : Order.EARLIER;
            case SAME -> coversPositions ? Order.SAME : Order.EARLIER;
            case LATER -> mayBeBehind && !isAhead ? Order.UNKNOWN : Order.LATER;
            case UNKNOWN -> Order.UNKNOWN;
        };
    }

    private Order compareCommits() {
        if (hasEqualContent || diskSource.hash().equals(loggedSource.hash())) {
            return Order.SAME;
        }
        Timeline.Relation relation = diskSource
                .timeline()
                .flatMap(onDisk -> loggedSource
                        .timeline()
                        .map(inLog -> onDisk.comparePoints(diskSource.sequence(), inLog, loggedSource.sequence())))
                .orElse(Timeline.Relation.UNKNOWN);
        return switch (relation) {
            case SAME -> Order.SAME;
            // Two commits with one number are a fork, which only another client can have written.
            case ANCESTOR -> isSamePoint() ? Order.UNKNOWN : Order.EARLIER;
            case DESCENDANT -> Order.LATER;
            case UNRELATED -> compareChangelogs();
            // Offsets of the control topic can be reused, so they do not replace ancestors that no longer meet.
            case UNKNOWN ->
                hasEqualProgress
                                && diskSource.timeline().isPresent()
                                && loggedSource.timeline().isPresent()
                        ? compareChangelogs()
                        : compareWithoutTimelines();
        };
    }

    /** A restore abandons the later commits of the changelog that it replaces, and a disk can have kept those. */
    private Order compareChangelogs() {
        Set<UUID> replacedIds = log.getControl().getReplacedChangelogs();
        UUID latestId =
                Reseed.getIdsBeforeHalt(log, partition).apply(log.getTopics().getChangelog());
        if (latestId == null || replacedIds.contains(latestId)) {
            return Order.UNKNOWN;
        }
        if (diskSource.changelogId().equals(latestId) && replacedIds.contains(loggedSource.changelogId())) {
            return Order.LATER;
        }
        return loggedSource.changelogId().equals(latestId) && replacedIds.contains(diskSource.changelogId())
                ? Order.EARLIER
                : Order.UNKNOWN;
    }

    private boolean isSamePoint() {
        return diskSource.sequence() == loggedSource.sequence()
                && diskSource.timeline().equals(loggedSource.timeline());
    }

    private Order compareWithoutTimelines() {
        UUID diskId = diskSource.changelogId();
        UUID loggedId = loggedSource.changelogId();
        if (diskId.equals(loggedId)) {
            return compareSequences();
        }
        UUID currentId = log.getSource().getIdentity(partition).changelogTopicId();
        UUID latestId =
                Reseed.getIdsBeforeHalt(log, partition).apply(log.getTopics().getChangelog());
        if (loggedId.equals(currentId)) {
            // A mirror of the disk's changelog has the same sequence numbers.
            if (latestId == null) {
                return Repin.hasMirrorHalt(log, partition) ? compareSequences() : Order.UNKNOWN;
            }
            return diskId.equals(latestId) ? compareSequences() : Order.EARLIER;
        }
        if (diskId.equals(currentId) || diskId.equals(latestId)) {
            return Order.LATER;
        }
        return loggedId.equals(latestId) ? Order.EARLIER : Order.UNKNOWN;
    }

    /** A changelog reuses the sequence numbers of a lost tail. Within one history, no claim offset or rebuild start decreases. */
    private Order compareSequences() {
        int direction = diskSource.sequence() < loggedSource.sequence() ? -1 : 1;
        // A claim offset beyond the end of the control topic is of a former one.
        boolean hasFormerClaim = Math.max(diskSource.claimOffset(), loggedSource.claimOffset())
                >= log.getControl().getPosition();
        // A recreated control topic reuses offsets, so with equal progress only a common writer excludes a lost fork.
        boolean hasClaimConflict = hasEqualProgress
                ? diskSource.claimOffset() != loggedSource.claimOffset()
                        || !diskSource.sessionId().equals(loggedSource.sessionId())
                : !hasFormerClaim && direction * Long.compare(diskSource.claimOffset(), loggedSource.claimOffset()) < 0;
        if (hasClaimConflict
                || direction * Long.compare(diskSource.rebuildSequence(), loggedSource.rebuildSequence()) < 0) {
            return Order.UNKNOWN;
        }
        return direction < 0 ? Order.EARLIER : Order.LATER;
    }

    private Comparison comparePositions(String topic, @Nullable InputPosition onDisk, InputPosition inLog) {
        if (onDisk == null) {
            return inLog.offset() <= 0 ? Comparison.EQUAL : Comparison.BEHIND;
        }
        UUID diskId = diskSource.topicIds().get(InputNames.getTopic(topic));
        UUID loggedId = loggedSource.topicIds().get(InputNames.getTopic(topic));
        if (FormerPositions.isFormer(onDisk) != FormerPositions.isFormer(inLog)) {
            if (FormerPositions.isFormer(inLog)) {
                return Comparison.AHEAD;
            }
            // A move to the current topic has added nothing to the log's state.
            boolean isMoved =
                    loggedId != null && !loggedId.equals(logged.topicIds().get(InputNames.getTopic(topic)));
            return isMoved ? Comparison.OTHER_TOPIC : Comparison.BEHIND;
        }
        Comparison offsets =
                compareValues(FormerPositions.getOffset(disk, topic), FormerPositions.getOffset(logged, topic));
        if (!FormerPositions.isFormer(onDisk) && !log.isRemoved(topic)) {
            return compareCurrentPositions(InputNames.parseName(topic, partition), onDisk, inLog, offsets);
        }
        if (diskId != null && loggedId != null) {
            return diskId.equals(loggedId) ? offsets : Comparison.OTHER_TOPIC;
        }
        return switch (offsets) {
            case BEHIND -> Comparison.POSSIBLY_BEHIND;
            case AHEAD -> Comparison.POSSIBLY_AHEAD;
            default -> offsets;
        };
    }

    /** A state keeps the records of a lost tail when its position moves back, so a lost position is no proof of a later state. */
    private Comparison compareCurrentPositions(
            TopicPartition input, InputPosition onDisk, InputPosition inLog, Comparison offsets) {
        if (onDisk.equals(inLog)) {
            return Comparison.EQUAL;
        }
        LostImports imports = LostImports.forTask(log, partition);
        if (imports != null && imports.partition().equals(input) && InputProbe.hasLostRecords(log, input, onDisk)) {
            if (!imports.continuesPosition(onDisk, inLog)) {
                return Comparison.BEHIND;
            }
            return imports.isCommitted(onDisk) ? Comparison.EQUAL : Comparison.POSSIBLY_AHEAD;
        }
        if (offsets == Comparison.AHEAD) {
            // A higher offset covers more only if the input still has the history in which the disk read it.
            InputPosition unread = InputProbe.findFirstUnread(log, input, onDisk);
            return unread != null && unread.offset() > inLog.offset() ? Comparison.AHEAD : Comparison.BEHIND;
        }
        return offsets == Comparison.BEHIND && InputProbe.hasLostRecords(log, input, inLog)
                ? Comparison.POSSIBLY_BEHIND
                : offsets;
    }

    private static Comparison compareValues(long onDisk, long inLog) {
        return onDisk == inLog ? Comparison.EQUAL : onDisk < inLog ? Comparison.BEHIND : Comparison.AHEAD;
    }
}
