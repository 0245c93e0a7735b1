package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltNote;
import dev.attest.store.CommitHeader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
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
        lastCommits.keySet().forEach(partition -> Repin.requireOwnOffsets(log, partition));
        partitions.forEach(log::requireSchema);
        if (!policy.mayRepeat()) {
            List<Integer> unorderedTasks = partitions.stream()
                    .filter(partition -> log.hasNote(partition, HaltNote.UNORDERED))
                    .toList();
            if (!unorderedTasks.isEmpty()) {
                throw StateOrder.createRefusal(unorderedTasks);
            }
            requirePositions(log, partitions, lastCommits);
        }
        Map<Integer, PositionPlan> plans = new TreeMap<>();
        lastCommits.forEach((partition, last) -> plans.put(partition, planPositions(log, partition, last, policy)));
        for (int partition : partitions) {
            CommitHeader last = lastCommits.get(partition);
            if (last != null) {
                Objects.requireNonNull(plans.get(partition)).commitPlan();
                deleteMirroredCommits(log, partition, last);
            }
            ControlRecord halt = log.getControl().getTask(partition).halt();
            if (halt != null) {
                log.applyChange("clear the halt of task " + partition, () -> {
                    LostCommits.supersedeEvidence(log, partition, policy);
                    log.readBack(log.getControlWriter().appendTombstone(halt));
                });
            }
        }
    }

    private static PositionPlan planPositions(DamagedLog log, int partition, CommitHeader last, ResultPolicy policy) {
        ReplacementCheck.requireExactResume(log, partition, last, policy);
        PositionPlan plan = new PositionPlan(log, partition, last, policy);
        plan.getProgress().positions().forEach((topic, position) -> {
            if (FormerPositions.isFormer(position)) {
                plan.moveInput(topic, InputProbe.getStart(log, new TopicPartition(topic, partition)), false);
            }
        });
        String staleHandover = TaskImports.describeStaleHandover(
                log,
                partition,
                plan.getProgress(),
                log.getRecovery(partition).formerTopicIds().orElse(new TreeMap<>()));
        if (staleHandover != null) {
            throw new IllegalStateException("task " + partition + " stays halted: " + staleHandover);
        }
        plan.resolveFailedReplay();
        plan.alignResults();
        plan.resolveLostImports();
        plan.orderImports();
        return plan;
    }

    /** A worker could not decode the mirrored commits. */
    private static void deleteMirroredCommits(DamagedLog log, int partition, CommitHeader last) {
        if (log.hasNote(partition, HaltNote.UNTRUNCATED)) {
            TopicPartition changelog = new TopicPartition(log.getTopics().getChangelog(), partition);
            log.applyChange(
                    "delete the commits before the reseed of task " + partition,
                    () -> log.waitForResult(
                            "the truncation of " + changelog,
                            log.getWritingLog()
                                    .deleteRecords(
                                            changelog, last.rebuildStart().offset())));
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
                .filter(entry ->
                        FormerPositions.getProgress(log, entry.getKey(), entry.getValue()).positions().values().stream()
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
