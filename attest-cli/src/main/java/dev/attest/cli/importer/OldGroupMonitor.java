package dev.attest.cli.importer;

import dev.attest.RunningWorker;
import dev.attest.config.AttestConfig;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.execution.HandoverState;
import dev.attest.log.Topics;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Halts this worker's tasks whose input the old system has committed beyond the handover. */
final class OldGroupMonitor {
    private final AttestConfig config;
    private final InputOffsets input;
    private final String groupId;
    private final RunningWorker worker;

    /** By partition, the group's offset that was last compared with the task's handover. */
    private final Map<Integer, Long> comparedOffsets = new HashMap<>();

    private boolean hasTakenOver;

    OldGroupMonitor(AttestConfig config, InputOffsets input, String groupId, RunningWorker worker) {
        this.config = config;
        this.input = input;
        this.groupId = groupId;
        this.worker = worker;
    }

    /** Returns the records that both systems have processed, and the remedy, or null if there is none. */
    static @Nullable String describeOverlap(String groupId, int partition, long groupOffset, HandoverState handover) {
        return !handover.isFinal() || handover.startOffset() < 0 || groupOffset <= handover.endOffset()
                ? null
                : "consumer group " + groupId + " has committed offset " + groupOffset + " of partition " + partition
                        + " after the handover at offset " + handover.endOffset()
                        + ", so the payments in between can have a second result from the old system. Stop that system for"
                        + " good, discard those results, remove --start-from-group from the workers, and run 'attest recover resume'";
    }

    /** Returns whether {@link #checkOffsets} has found a task that took over from the group. */
    boolean hasTakenOver() {
        return hasTakenOver;
    }

    void checkOffsets() {
        long[] offsets = input.toArray(
                input.fetchCommitted(groupId), new long[input.listPartitions().size()]);
        List<Integer> changed = worker.getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .filter(copy -> copy.stall() == null || copy.stall().cause() != Stall.Cause.HANDOVER)
                .map(CopyReport::partition)
                .filter(partition -> offsets[partition] > comparedOffsets.getOrDefault(partition, 0L))
                .toList();
        if (changed.isEmpty()) {
            return;
        }
        try (ChangelogSource changelog = TaskReports.openChangelog(config)) {
            changed.forEach(partition -> checkTask(changelog, partition, offsets[partition]));
        }
    }

    private void checkTask(ChangelogSource changelog, int partition, long groupOffset) {
        InputProgress progress = TaskReports.readLastProgress(changelog, partition);
        if (progress.equals(InputProgress.INITIAL)) {
            return;
        }
        HandoverState handover =
                HandoverState.fromProgress(progress, input.description().name());
        String overlap = describeOverlap(groupId, partition, groupOffset, handover);
        if (overlap != null) {
            new ControlWriter(
                            changelog.getLog(),
                            Topics.createInternal(config.getApplicationId()).getControl())
                    .append(new ControlRecord.Halt(partition, overlap))
                    .join();
        }
        if (handover.isFinal()) {
            hasTakenOver |= handover.startOffset() >= 0;
            comparedOffsets.put(partition, groupOffset);
        }
    }
}
