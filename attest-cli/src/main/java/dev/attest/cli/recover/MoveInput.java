package dev.attest.cli.recover;

import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** Commits other input positions and leaves the state as it is. Skipped input never gets a result. */
final class MoveInput {
    private MoveInput() {}

    /** Moves each input to its offset in {@code requested}, or else to the nearest offset that it still has. */
    static void movePositions(DamagedLog log, List<Integer> partitions, Map<String, Long> requested) {
        for (int partition : partitions) {
            CommitHeader last = log.findLastCommit(partition);
            if (last == null) {
                continue;
            }
            Map<String, Long> targets = new TreeMap<>();
            last.progress().positions().forEach((topic, position) -> {
                OffsetRange range = getOffsets(log, topic, partition);
                long nearest = Math.max(range.start(), Math.min(range.end(), position.offset()));
                if (nearest != position.offset()) {
                    targets.put(topic, nearest);
                }
            });
            requested.forEach((topic, offset) -> {
                if (!last.progress().positions().containsKey(topic)) {
                    throw new IllegalArgumentException("task " + partition + " has no position in topic " + topic);
                }
                OffsetRange range = getOffsets(log, topic, partition);
                if (offset < range.start() || offset > range.end()) {
                    throw new IllegalArgumentException("--offset " + offset + " is outside " + topic + "-" + partition
                            + ": " + range.start() + " to " + range.end());
                }
                targets.put(topic, offset);
            });
            commitPositions(log, partition, last, targets);
        }
    }

    static OffsetRange getOffsets(DamagedLog log, String topic, int partition) {
        return log.getSource()
                .getLog()
                .getOffsets(new TopicPartition(topic, partition))
                .join();
    }

    static void commitPositions(DamagedLog log, int partition, CommitHeader last, Map<String, Long> targets) {
        if (targets.isEmpty()) {
            return;
        }
        SortedMap<String, InputPosition> positions =
                new TreeMap<>(last.progress().positions());
        targets.forEach((topic, offset) -> positions.put(topic, new InputPosition(offset, -1)));
        InputProgress progress = new InputProgress(positions, last.progress().streamTimeMs());
        log.applyChange(
                "move the input of task " + partition + " from " + DamagedLog.formatPositions(last.progress()) + " to "
                        + DamagedLog.formatPositions(progress),
                () -> {
                    try (OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        session.commit(List.of(session.getChain().createProgressCommit(progress)));
                    }
                });
    }
}
