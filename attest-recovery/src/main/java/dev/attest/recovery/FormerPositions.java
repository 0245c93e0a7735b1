package dev.attest.recovery;

import dev.attest.log.InputNames;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Marks the input positions that are not known to belong to their topic's current ID. The mark is in the high bits of
 * the offset, so every format stores it, and a worker of any release halts on it as on any position that is out of range.
 */
final class FormerPositions {
    /** The position belongs to a former topic of the same name. */
    private static final long FORMER_BIT = 1L << 62;

    /** In addition, the current topic can hold records that the task has processed, as a mirror does. */
    private static final long UNDECIDED_BIT = 1L << 61;

    private static final int NO_EPOCH = -1;

    private FormerPositions() {}

    /**
     * Returns {@code progress} with every position of another or an unknown topic ID marked.
     *
     * @param pinnedIds the ID of a topic for which {@code progress} has none, or null if it is unknown
     * @param isSameCluster whether {@code progress} is known to have been committed on the current cluster
     */
    static InputProgress markPositions(
            DamagedLog log, InputProgress progress, Function<String, @Nullable UUID> pinnedIds, boolean isSameCluster) {
        return markPositions(log, progress, pinnedIds, isSameCluster, isSameCluster ? log::isRemoved : log::isDeleted);
    }

    private static InputProgress markPositions(
            DamagedLog log,
            InputProgress progress,
            Function<String, @Nullable UUID> pinnedIds,
            boolean isSameCluster,
            Predicate<String> isExempt) {
        SortedMap<String, InputPosition> positions = new TreeMap<>(progress.positions());
        SortedMap<String, UUID> currentIds = new TreeMap<>(progress.topicIds());
        currentIds
                .keySet()
                .retainAll(positions.keySet().stream().map(InputNames::getTopic).toList());
        progress.positions().forEach((name, position) -> {
            String topic = InputNames.getTopic(name);
            // The position keeps its topic ID, by which a worker decides on it if the input is added again.
            if (isExempt.test(topic)) {
                return;
            }
            UUID id =
                    progress.topicIds().containsKey(topic) ? progress.topicIds().get(topic) : pinnedIds.apply(topic);
            currentIds.put(topic, log.getTopicId(topic));
            if (position.offset() >= 0 && !log.getTopicId(topic).equals(id)) {
                long mark = getOriginalOffset(position) == 0 || (id != null && isSameCluster)
                        ? FORMER_BIT
                        : FORMER_BIT | UNDECIDED_BIT;
                positions.put(name, new InputPosition(position.offset() | mark, NO_EPOCH));
            }
        });
        return progress.withPositions(positions).withTopicIds(currentIds);
    }

    /** Returns the progress of a commit in the pinned changelog. A repin has marked the positions that lack a topic ID. */
    static InputProgress getProgress(DamagedLog log, int partition, CommitHeader lastCommit) {
        // A lost tail can end before the repin's commit. No topic ID occurs on two clusters.
        boolean isSameCluster = log.getDescription().topics().values().stream()
                .anyMatch(topic -> lastCommit.progress().topicIds().containsValue(topic.id()));
        return markPositions(
                log,
                lastCommit.progress(),
                new AddedInputIds(log, partition, lastCommit)::findPinnedId,
                isSameCluster,
                log::isRemoved);
    }

    static boolean isFormer(InputPosition position) {
        return position.offset() >= FORMER_BIT;
    }

    /** Returns whether only the operator can tell where the task must continue. */
    static boolean isUndecided(InputPosition position) {
        return position.offset() >= (FORMER_BIT | UNDECIDED_BIT);
    }

    /** Returns the offset that the position had in its own topic. */
    static long getOriginalOffset(InputPosition position) {
        return isFormer(position) ? position.offset() & (UNDECIDED_BIT - 1) : position.offset();
    }

    static String formatOffset(InputPosition position) {
        return getOriginalOffset(position)
                + (isUndecided(position)
                        ? " of another or an unknown topic ID"
                        : isFormer(position) ? " of the deleted topic" : "");
    }

    /** Returns the offset of {@code topic} without its marks, or 0 if it has none. */
    static long getOffset(InputProgress progress, String topic) {
        InputPosition position = progress.positions().get(topic);
        return position == null ? 0 : Math.max(0, getOriginalOffset(position));
    }
}
