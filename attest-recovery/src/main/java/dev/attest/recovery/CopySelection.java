package dev.attest.recovery;

import dev.attest.control.HaltNote;
import dev.attest.control.InputRange;
import dev.attest.log.InputNames;
import dev.attest.plan.Loss;
import dev.attest.store.InputProgress;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Decides whether a disk's copy of one task may replace the log's state.
 *
 * @param isLastResort whether all other disks were tried, so that an obstacle is a loss instead of a reason to skip the copy
 * @param unorderedTasks receives the task if nothing orders the two states
 */
record CopySelection(
        DamagedLog log, int partition, ResultPolicy policy, boolean isLastResort, List<Integer> unorderedTasks) {
    /** Returns whether nothing newer than {@code disk} is known. Otherwise continues as {@link #acceptLoss}. */
    boolean checkNewestState(InputProgress disk, @Nullable StateOrder states) {
        StateOrder.Order order = states == null ? StateOrder.Order.LATER : states.compareStates();
        Map<String, Long> published = log.findLaterPublishedOffsets(partition, disk);
        // Kafka deletes a group's offsets with their topic, so they are not those of a former position.
        // Such an offset excludes the disk only if the task cannot read the records before it again.
        disk.positions().forEach((topic, position) -> {
            if (FormerPositions.isFormer(position)
                    && !FormerPositions.isUndecided(position)
                    && log.getDescription().topics().containsKey(InputNames.getTopic(topic))) {
                TopicPartition current = InputNames.parseName(topic, partition);
                Long offset = log.findPublishedOffsetAfterDeletion(current);
                if (offset != null) {
                    published.put(topic, offset);
                } else if (published.containsKey(topic)
                        && published.get(topic)
                                <= InputProbe.getOffsets(log, current).end()) {
                    published.remove(topic);
                }
            }
        });
        String input = "the disk's input " + DamagedLog.formatPositions(disk);
        if (states != null && order == StateOrder.Order.UNKNOWN && published.isEmpty()) {
            if (isLastResort) {
                return acceptLoss(
                        Loss.Kind.UNVERIFIED_RESULTS,
                        List.of(),
                        input + " is not comparable with "
                                + states.describeLoggedState(/* namesCommits= */ false)
                                + ", and replaces it. Accept this only for the disk on which the task ran last");
            }
            unorderedTasks.add(partition);
            log.addStep(
                    "note for task " + partition + " that " + input + " is not comparable with "
                            + states.describeLoggedState(/* namesCommits= */ true),
                    () -> log.updateNotes(partition, Set.of(HaltNote.UNORDERED), Set.of()));
            return false;
        }
        String newer = states != null && order == StateOrder.Order.EARLIER
                ? states.describeLoggedState(/* namesCommits= */ !isLastResort)
                : published.isEmpty() ? null : "the consumer group's " + published;
        if (newer != null
                && isLastResort
                && states != null
                && order != StateOrder.Order.LATER
                && SetAside.isReplaceable(log, partition)) {
            return false;
        }
        return newer == null
                || acceptLoss(
                        Loss.Kind.INCOMPLETE_STATE,
                        List.of(),
                        input + " does not extend " + newer
                                + ". If no disk does, --repeat-results accepts the newest one");
    }

    /** Like {@link #acceptLoss}, for a copy that is ahead of the results. */
    boolean acceptMissingResults(TaskResults task, InputProgress disk) {

        return acceptLoss(
                Loss.Kind.MISSING_RESULTS,
                List.of(new InputRange(
                        task.input().topic(),
                        task.input().partition(),
                        task.getEndOffset(),
                        FormerPositions.getOffset(disk, task.getName()))),
                "the disk's input " + DamagedLog.formatPositions(disk)
                        + " is ahead of the results, which end at offset " + task.getEndOffset()
                        + ". Use an older disk, or the log with set-aside. If neither has the task, --skip-results accepts this disk");
    }

    /** Adds the loss and returns true for the last resort. Otherwise prints why the copy is skipped. */
    boolean acceptLoss(Loss.Kind kind, List<InputRange> inputs, String description) {
        if (isLastResort) {
            log.addLoss(new Loss(kind, partition, inputs, description), /* isAccepted= */ false);
        } else {
            log.printLine("Task " + partition + ": skipped, because " + description);
        }
        return isLastResort;
    }
}
