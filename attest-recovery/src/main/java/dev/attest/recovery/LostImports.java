package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltNote;
import dev.attest.control.PublishedCommit;
import dev.attest.control.RecoveryState;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskIdentity;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imports that a task has processed and that its partition of the import topic has lost. Their rows exist only
 * in a state, and they have no results, so no comparison with the output shows that a state lacks them.
 */
record LostImports(DamagedLog log, TopicPartition partition) {
    /** The order in which positions were read. A partition reuses the offsets of a lost tail, but in a later leader epoch. */
    private static final Comparator<InputPosition> READ_ORDER =
            Comparator.comparingInt(InputPosition::leaderEpoch).thenComparingLong(InputPosition::offset);

    /** Returns null for a job without an import topic. */
    static @Nullable LostImports forTask(DamagedLog log, int partition) {
        TaskImports imports = TaskImports.findImports(log, partition, InputProgress.INITIAL);
        // After the loss of the control topic, no identity record names the import topic.
        return imports == null || log.getPartitionCount(imports.partition().topic()) == 0
                ? null
                : new LostImports(log, imports.partition());
    }

    /** Returns whether {@code disk}, a position in a lost part of the topic, continues {@code logged}, and no commit is ahead of it there. */
    boolean continuesPosition(InputPosition disk, InputPosition logged) {
        if (disk.leaderEpoch() < logged.leaderEpoch()
                || listCommittedLostPositions().stream()
                        .anyMatch(committed -> READ_ORDER.compare(committed, disk) > 0)) {
            return false;
        }
        // Without an exact divergence, the topic has no record of the disk's epoch, and a fork would have a later
        // epoch.
        InputPosition unread = InputProbe.findFirstUnread(log, partition, disk);
        return unread == null
                || unread.offset() >= logged.offset()
                || InputProbe.hasLostRecords(log, partition, logged);
    }

    /**
     * Returns the position of {@code disk} if it has imports that neither the topic nor a commit has, or else null.
     *
     * @param isSameChangelog whether the disk is from the current changelog, which decides for a position without a topic ID
     */
    @Nullable
    InputPosition findUncommittedPosition(InputProgress disk, boolean isSameChangelog) {
        InputPosition position = findLostPosition(disk, isSameChangelog);
        return position == null || isCommitted(position) ? null : position;
    }

    /**
     * Returns the marked position of {@code disk} if it can have imports of a deleted topic that the log's state lacks, or
     * else null. The import topic of another cluster counts as mirrored, not as deleted.
     */
    @Nullable
    InputPosition findPositionAfterDeletedImports(TaskIdentity identity, CommitHeader disk) {
        int task = partition.partition();
        String topic = partition.topic();
        CommitHeader last =
                identity.clusterId().equals(log.getDescription().clusterId()) && !Repin.needsReseed(log, task)
                        ? log.findLastCommit(task)
                        : null;
        if (last == null || !disk.progress().positions().containsKey(topic)) {
            return null;
        }
        InputProgress marked = Reseed.markPositions(log, task, identity, disk.progress());
        InputPosition position = Objects.requireNonNull(marked.positions().get(topic));
        long offset = FormerPositions.getOffset(marked, topic);
        if (FormerPositions.isUndecided(position)
                && offset <= InputProbe.getOffsets(log, partition).end()) {
            return null;
        }
        RecoveryState.StateSource logged = Objects.requireNonNullElse(
                log.findStateSource(task),
                StateOrder.describeSource(last, log.getSource().getIdentity(task)));
        UUID diskId = StateOrder.describeSource(disk, identity).topicIds().get(topic);
        UUID loggedId = logged.topicIds().get(topic);
        long loggedOffset = logged.offsets().getOrDefault(topic, FormerPositions.getOffset(last.progress(), topic));
        InputPosition inLog = last.progress().positions().get(topic);
        boolean isLogFormer = (inLog == null || inLog.offset() < 0)
                ? FormerPositions.isFormer(position)
                : FormerPositions.isFormer(inLog) || (loggedId != null && !loggedId.equals(log.getTopicId(topic)));
        if (!isLogFormer) {
            // A resume can have left the deleted topic before any action has read this disk.
            boolean isAhead = FormerPositions.isFormer(position)
                    && diskId != null
                    && offset > findLastCommittedOffset(diskId).orElse(offset);
            return isAhead ? position : null;
        }
        if (FormerPositions.isFormer(position) && (diskId == null || loggedId == null || diskId.equals(loggedId))) {
            return offset > Math.max(0, loggedOffset) ? position : null;
        }
        // The disk's position does not show how far it has read the log's topic.
        return switch (new StateOrder(log, identity, disk, marked, last).compareStates()) {
            case EARLIER, SAME -> null;
            case LATER, UNKNOWN -> position;
        };
    }

    /** Returns the offset of the last commit that has an unmarked position in {@code topicId}. */
    private Optional<Long> findLastCommittedOffset(UUID topicId) {
        AtomicReference<@Nullable Long> offset = new AtomicReference<>();
        ChangelogSource source = log.getSource();
        source.readCommits(
                partition.partition(),
                source.getOffsets(partition.partition()).start(),
                0,
                ChangelogSource.UnreadableRecords.SKIP,
                commit -> {
                    InputProgress progress = commit.record().getHeader().progress();
                    InputPosition position = progress.positions().get(partition.topic());
                    if (position != null
                            && !FormerPositions.isFormer(position)
                            && topicId.equals(progress.topicIds().get(partition.topic()))) {
                        offset.set(Math.max(0, position.offset()));
                    }
                });
        return Optional.ofNullable(offset.get());
    }

    /** Returns whether a commit of the changelog has the imports before the lost {@code position}. */
    boolean isCommitted(InputPosition position) {
        return listCommittedLostPositions().stream().anyMatch(committed -> coversPosition(committed, position));
    }

    /** Returns whether {@code progress} has the imports of every disk that a set-aside has kept. */
    boolean coversNotedImports(InputProgress progress) {
        InputPosition position = progress.positions().get(partition.topic());
        InputPosition lostPosition = findLostPosition(progress, true);
        return position != null
                && log.getRecovery(partition.partition()).lostImports().stream().allMatch(noted -> {
                    if (!FormerPositions.isFormer(noted) && InputProbe.hasLostRecords(log, partition, noted)) {
                        return lostPosition != null && coversPosition(lostPosition, noted);
                    }
                    // The noted disk has imports of a deleted topic.
                    return FormerPositions.isFormer(position) == FormerPositions.isFormer(noted)
                            && FormerPositions.getOriginalOffset(position) >= FormerPositions.getOriginalOffset(noted);
                });
    }

    /** Returns whether {@code later} is at or after {@code earlier} in one lost history. */
    private boolean coversPosition(InputPosition later, InputPosition earlier) {
        if (later.leaderEpoch() < earlier.leaderEpoch() || later.offset() < earlier.offset()) {
            return false;
        }
        if (later.leaderEpoch() == earlier.leaderEpoch() || earlier.leaderEpoch() < 0) {
            return true;
        }
        // One history has one point of divergence.
        InputPosition laterDivergence = InputProbe.findFirstUnread(log, partition, later);
        InputPosition earlierDivergence = InputProbe.findFirstUnread(log, partition, earlier);
        return laterDivergence == null
                || (earlierDivergence != null && earlierDivergence.offset() == laterDivergence.offset());
    }

    /** Returns the position of {@code progress} if the topic has lost records before it, or else null. */
    @Nullable
    InputPosition findLostPosition(InputProgress progress, boolean isCurrentWithoutId) {
        InputPosition position = findCurrentPosition(progress, isCurrentWithoutId);
        return position != null && InputProbe.hasLostRecords(log, partition, position) ? position : null;
    }

    /** Returns the evidence that {@code progress} lacks imports which the task cannot read again, or null. */
    @Nullable
    String describeLoss(InputProgress progress) {
        if (log.hasNote(partition.partition(), HaltNote.IMPORT_ON_DISK)) {
            return "only a disk has imports that " + partition + " has lost";
        }
        Long publishedOffset =
                log.findLaterPublishedOffsets(partition.partition(), progress).get(partition.topic());
        long endOffset = InputProbe.getOffsets(log, partition).end();
        return publishedOffset != null
                        && findCurrentPosition(progress, true) != null
                        && publishedOffset > endOffset
                        && !coversPublishedOffset(publishedOffset)
                ? "it had processed " + partition + " up to offset " + publishedOffset + ", which now ends at offset "
                        + endOffset
                : null;
    }

    /**
     * Returns whether the log's state had reached the consumer group's {@code offset} before its position was moved. That
     * offset has no leader epoch. If it was published after the last resume, no position from before that resume covers it.
     */
    private boolean coversPublishedOffset(long offset) {
        PublishedCommit published = PublishedCommit.streamCommits(log.waitForResult(
                        "the consumer group's offsets",
                        log.getSource().getLog().fetchPublishedOffsets(List.of(partition))))
                .findAny()
                .orElse(null);
        RecoveryState.StateSource source = log.findStateSource(partition.partition());
        UUID topicId = log.getTopicId(partition.topic());
        if (source != null
                && source.topicIds().getOrDefault(partition.topic(), topicId).equals(topicId)) {
            long sourceOffset = source.offsets().getOrDefault(partition.topic(), 0L);
            // A later commit with a lower offset is of another history.
            boolean mayBeLater = published != null
                    && (!published.changelogId().equals(source.changelogId())
                            || published.sequence() > source.sequence());
            if (sourceOffset == offset || (sourceOffset > offset && !mayBeLater)) {
                return true;
            }
        }
        ControlRecord.Baseline baseline = log.getControl().getBaseline(partition.partition());
        boolean isSuperseded = published != null && baseline != null && published.generation() < baseline.generation();
        return listCommittedLostPositions().stream()
                .anyMatch(committed -> published == null
                        ? committed.offset() == offset
                        : isSuperseded && committed.offset() >= offset);
    }

    /** Returns the commits' last lost position in each leader epoch. It remains after a move of the position. */
    private List<InputPosition> listCommittedLostPositions() {
        Map<Integer, InputPosition> lastPositionsByEpoch = new HashMap<>();
        ChangelogSource source = log.getSource();
        source.readCommits(
                partition.partition(),
                source.getOffsets(partition.partition()).start(),
                0,
                ChangelogSource.UnreadableRecords.SKIP,
                commit -> {
                    InputPosition position =
                            findCurrentPosition(commit.record().getHeader().progress(), true);
                    if (position != null) {
                        lastPositionsByEpoch.merge(
                                position.leaderEpoch(),
                                position,
                                (first, second) -> first.offset() > second.offset() ? first : second);
                    }
                });
        return lastPositionsByEpoch.values().stream()
                .filter(position -> InputProbe.hasLostRecords(log, partition, position))
                .toList();
    }

    /** Returns null unless {@code progress} has a position in the topic's current ID. */
    private @Nullable InputPosition findCurrentPosition(InputProgress progress, boolean isCurrentWithoutId) {
        InputPosition position = progress.positions().get(partition.topic());
        UUID topicId = progress.topicIds().get(partition.topic());
        boolean isCurrent = topicId == null ? isCurrentWithoutId : topicId.equals(log.getTopicId(partition.topic()));
        return position != null && isCurrent && !FormerPositions.isFormer(position) ? position : null;
    }
}
