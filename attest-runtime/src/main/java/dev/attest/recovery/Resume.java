package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;

/** Clears published halts. Each copy is then verified again, and halts again if the cause remains. */
public final class Resume {
    private Resume() {}

    /** Moves each position of a former topic to the start of the current one, and then clears the task's halt. */
    public static void clearHalts(DamagedLog log, List<Integer> partitions, ResultPolicy policy) {
        Repin.requirePinned(log);
        SortedMap<Integer, CommitHeader> lastCommits = new TreeMap<>();
        partitions.forEach(partition -> Optional.ofNullable(log.findFinalCommit(partition))
                .ifPresent(last -> lastCommits.put(partition, last)));
        lastCommits.keySet().forEach(partition -> requireOwnOffsets(log, partition));
        partitions.forEach(log::requireSchema);
        if (!policy.mayRepeat()) {
            requirePositions(log, partitions, lastCommits);
        }
        for (int partition : partitions) {
            CommitHeader last = lastCommits.get(partition);
            if (last != null) {
                MoveInput.commitProgress(log, partition, last, moveFormerPositions(log, partition, last, policy));
            }
            ControlRecord halt = log.getControl().getTask(partition).halt();
            if (halt != null) {
                log.applyChange(
                        "clear the halt of task " + partition,
                        () -> log.readBack(log.getControlWriter().appendTombstone(halt)));
            }
        }
    }

    private static InputProgress moveFormerPositions(
            DamagedLog log, int partition, CommitHeader last, ResultPolicy policy) {
        InputProgress progress = FormerPositions.getProgress(log, last);
        InputProgress moved = progress;
        for (var entry : progress.positions().entrySet()) {
            if (FormerPositions.isFormer(entry.getValue())) {
                TopicPartition input = new TopicPartition(entry.getKey(), partition);
                moved = InputMoves.movePosition(moved, input, InputProbe.getStart(log, input), false, policy);
            }
        }
        return moved;
    }

    /** A mirrored commit names offsets of the former changelog, at which an owner would truncate this one. */
    private static void requireOwnOffsets(DamagedLog log, int partition) {
        ControlRecord.Halt halt = log.getControl().getTask(partition).halt();
        // A reseed deletes the records before its own, of which its barrier is one.
        if (halt != null
                && halt.reason().startsWith(Repin.MIRRORED_REASON)
                && log.getSource().getOffsets(partition).start() == 0) {
            throw new IllegalStateException(
                    "the commits of task " + partition + " can name offsets of the former changelog. Reseed it first");
        }
    }

    private static void requirePositions(
            DamagedLog log, List<Integer> partitions, SortedMap<Integer, CommitHeader> lastCommits) {
        List<Integer> empty = partitions.stream()
                .filter(partition -> !lastCommits.containsKey(partition))
                .toList();
        if (!empty.isEmpty()) {
            throw new IllegalStateException(
                    "the changelog has no commit of tasks " + empty
                            + ", so they would start without state and read their input again. Reseed them first, or pass --repeat-results");
        }
        List<Integer> undecided = lastCommits.entrySet().stream()
                .filter(entry -> FormerPositions.getProgress(log, entry.getValue()).positions().values().stream()
                        .anyMatch(FormerPositions::isUndecided))
                .map(Map.Entry::getKey)
                .toList();
        if (!undecided.isEmpty()) {
            throw new IllegalStateException(
                    "tasks " + undecided
                            + " have input positions of another or an unknown topic ID. Set them with 'attest recover move-input'"
                            + " and --offset or --keep-offsets, or pass --repeat-results to read those inputs from their start");
        }
    }
}
