package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.log.InputGaps;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Commits other input positions and leaves the state as it is. Skipped input never gets a result. */
public final class MoveInput {
    private MoveInput() {}

    /**
     * Moves each input to its offset in {@code requested}, or else to the first retained record that its task has not read.
     *
     * @param keepsOffsets whether the operator states that a topic of another or an unknown ID has the same offsets
     * @throws IllegalStateException if a task's last commit lacks its schema, or, after the other moves, if that record
     *     is unknown for an input
     */
    public static void movePositions(
            DamagedLog log,
            List<Integer> partitions,
            Map<String, Long> requested,
            boolean keepsOffsets,
            ResultPolicy policy) {
        Repin.requirePinned(log);
        List<String> unknown = new ArrayList<>();
        for (int partition : partitions) {
            CommitHeader last = log.findFinalCommit(partition);
            log.requireSchema(partition);
            InputProgress progress = last == null ? InputProgress.INITIAL : FormerPositions.getProgress(log, last);
            if (!progress.positions().keySet().containsAll(requested.keySet())) {
                throw new IllegalArgumentException(
                        "task " + partition + " has no position in topic " + String.join(", ", requested.keySet()));
            }
            InputProgress moved = progress;
            for (var entry : progress.positions().entrySet()) {
                String topic = entry.getKey();
                InputPosition position = entry.getValue();
                TopicPartition input = new TopicPartition(topic, partition);
                InputPosition target = findTarget(log, input, position, requested.get(topic), keepsOffsets);
                if (target != null) {
                    boolean hasSameOffsets = keepsOffsets && FormerPositions.isUndecided(position);
                    moved = InputMoves.movePosition(moved, input, target, hasSameOffsets, policy);
                } else if (requested.isEmpty()) {
                    unknown.add(input + " (last at " + FormerPositions.formatOffset(position) + ")");
                }
            }
            if (last != null) {
                commitProgress(log, partition, last, acceptGaps(log, partition, moved, requested));
            }
        }
        if (!unknown.isEmpty()) {
            throw new IllegalStateException("Kafka cannot tell which records of " + String.join(", ", unknown)
                    + " were processed. Give the first unprocessed offset with --partition, --topic and --offset");
        }
    }

    /** If a gap has halted the task, permits those up to the input's end, so that the records between them get results. */
    private static InputProgress acceptGaps(
            DamagedLog log, int partition, InputProgress progress, Map<String, Long> requested) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        for (String topic : progress.positions().keySet()) {
            TopicPartition input = new TopicPartition(topic, partition);
            if (halt != null && halt.reason().contains(InputGaps.describeGap(input))) {
                if (!log.getControl().getFeatureLevel().isAtLeast(FeatureLevel.LEVEL_2)) {
                    // A commit of format version 1 stores positions only.
                    if (requested.containsKey(topic)) {
                        return progress;
                    }
                    throw new IllegalStateException(
                            "accepting the gaps in " + input
                                    + " needs feature level 2 (see 'attest upgrade show'). At level 1, give an offset after the last gap with --partition, --topic and --offset");
                }
                return InputGaps.acceptGaps(
                        progress, topic, InputProbe.getOffsets(log, input).end());
            }
        }
        return progress;
    }

    private static @Nullable InputPosition findTarget(
            DamagedLog log,
            TopicPartition input,
            InputPosition position,
            @Nullable Long requestedOffset,
            boolean keepsOffsets) {
        if (requestedOffset != null) {
            return InputProbe.getPosition(log, input, requestedOffset);
        }
        if (FormerPositions.isUndecided(position)) {
            return keepsOffsets
                    ? InputProbe.getPosition(log, input, FormerPositions.getOriginalOffset(position))
                    : null;
        }
        return FormerPositions.isFormer(position)
                ? InputProbe.getStart(log, input)
                : InputProbe.findFirstUnread(log, input, position);
    }

    /** Commits {@code progress} as the child of {@code last}, unless their positions and attributes are equal. */
    static void commitProgress(DamagedLog log, int partition, CommitHeader last, InputProgress progress) {
        if (progress.attributes().equals(last.progress().attributes())
                && progress.positions().equals(last.progress().positions())) {
            return;
        }
        log.requireSchema(partition);
        boolean acceptsGaps = progress.positions().keySet().stream()
                .anyMatch(topic -> InputGaps.getFirstRequiredOffset(progress, topic)
                        > InputGaps.getFirstRequiredOffset(last.progress(), topic));
        log.applyChange(
                "move the input of task " + partition + " from " + DamagedLog.formatPositions(last.progress()) + " to "
                        + DamagedLog.formatPositions(progress)
                        + (acceptsGaps ? ", and skip the records that compaction has removed" : ""),
                () -> {
                    try (OperatorSession session = new OperatorSession(log, partition)) {
                        session.requireLastCommit(last);
                        session.commit(List.of(session.createChain(last).createProgressCommit(progress)));
                    }
                });
    }
}
