package dev.attest.recovery;

import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Finds the imports that a task has processed and that its partition of the import topic has lost. Their rows exist only
 * in a state, and they have no results, so no comparison with the output shows that a state lacks them.
 */
record LostImports(DamagedLog log, TopicPartition partition) {
    /** Returns null for a job without an import topic. */
    static @Nullable LostImports forTask(DamagedLog log, int partition) {
        TaskImports imports = TaskImports.findImports(log, partition, InputProgress.INITIAL);
        return imports == null
                        || !log.getDescription()
                                .topics()
                                .containsKey(imports.partition().topic())
                ? null
                : new LostImports(log, imports.partition());
    }

    /** Returns whether {@code disk}, a position in a lost part of the topic, continues {@code logged}, and no commit is ahead of it there. */
    boolean continuesPosition(InputPosition disk, InputPosition logged) {
        if (disk.leaderEpoch() < logged.leaderEpoch() || disk.offset() < findCommittedLostOffset()) {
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
     * Returns whether {@code disk} has imports that neither the topic nor a commit of the changelog has.
     *
     * @param isSameChangelog whether the disk is from the current changelog, which decides for a position without a topic ID
     */
    boolean isOnlyCopy(InputProgress disk, boolean isSameChangelog) {
        InputPosition position = findLostPosition(disk, isSameChangelog);
        return position != null && position.offset() > findCommittedLostOffset();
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
        if (HaltNote.IMPORT_ON_DISK.isSet(log, partition.partition())) {
            return "only a disk has imports that " + partition + " has lost";
        }
        Long publishedOffset =
                log.findLaterPublishedOffsets(partition.partition(), progress).get(partition.topic());
        long endOffset = InputProbe.getOffsets(log, partition).end();
        return publishedOffset != null
                        && findCurrentPosition(progress, true) != null
                        && publishedOffset > endOffset
                        && publishedOffset > findCommittedLostOffset()
                ? "it had processed " + partition + " up to offset " + publishedOffset + ", which now ends at offset "
                        + endOffset
                : null;
    }

    /** Returns the highest lost position among the changelog's commits, or -1. It remains after a move of the position. */
    private long findCommittedLostOffset() {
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
                .mapToLong(InputPosition::offset)
                .max()
                .orElse(-1);
    }

    /** Returns null unless {@code progress} has a position in the topic's current ID. */
    private @Nullable InputPosition findCurrentPosition(InputProgress progress, boolean isCurrentWithoutId) {
        InputPosition position = progress.positions().get(partition.topic());
        UUID topicId = progress.topicIds().get(partition.topic());
        boolean isCurrent = topicId == null ? isCurrentWithoutId : topicId.equals(log.getTopicId(partition.topic()));
        return position != null && isCurrent && !FormerPositions.isFormer(position) ? position : null;
    }
}
