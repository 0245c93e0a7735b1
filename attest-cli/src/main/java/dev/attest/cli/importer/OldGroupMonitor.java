package dev.attest.cli.importer;

import dev.attest.RunningWorker;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.execution.HandoverState;
import dev.attest.log.InputNames;
import dev.attest.log.Topics;
import dev.attest.migration.ApplicationTasks;
import dev.attest.migration.GroupTakeover;
import dev.attest.migration.ImportSession;
import dev.attest.migration.TopicView;
import dev.attest.recovery.ChangelogSource;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import dev.attest.task.CopyReport;
import dev.attest.task.PhaseName;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Halts this worker's tasks whose input the old system has committed beyond the handover. */
final class OldGroupMonitor {
    private final String applicationId;
    private final TopicView input;
    private final String groupId;
    private final RunningWorker worker;

    /** By partition, the group's offset that was last compared with the task's handover. */
    private final Map<Integer, Long> comparedOffsets = new HashMap<>();

    private int taskCount;
    private boolean hasTakenOver;

    OldGroupMonitor(String applicationId, TopicView input, String groupId, RunningWorker worker) {
        this.applicationId = applicationId;
        this.input = input;
        this.groupId = groupId;
        this.worker = worker;
    }

    /** Returns whether {@link #checkOffsets} has found a task that took over from the group. */
    boolean hasTakenOver() {
        return hasTakenOver;
    }

    /** Returns the tasks that {@code worker} runs, other than those that wait for their handover. */
    static Stream<Integer> streamRunningTasks(RunningWorker worker) {
        return worker.getStatus().report().copies().stream()
                .filter(copy -> copy.phase() == PhaseName.RUNNING)
                .filter(copy -> copy.stall() == null || copy.stall().cause() != Stall.Cause.HANDOVER)
                .map(CopyReport::partition);
    }

    void checkOffsets() {
        long[] offsets = input.fillOffsets(input.fetchGroupOffsets(groupId), new long[input.partitionCount()]);
        if (taskCount == 0) {
            taskCount = ImportSession.requireImportTopic(input.cluster(), applicationId)
                    .partitionCount();
        }
        List<Integer> changed = streamRunningTasks(worker)
                .flatMap(task -> InputNames.listPartitions(input.name(), task, taskCount, offsets.length).stream())
                .map(TopicPartition::partition)
                .filter(partition -> offsets[partition] > comparedOffsets.getOrDefault(partition, 0L))
                .toList();
        if (changed.isEmpty()) {
            return;
        }
        try (ChangelogSource changelog = input.cluster().openChangelog(applicationId)) {
            changed.forEach(partition -> checkTask(changelog, partition, offsets[partition]));
        }
    }

    private void checkTask(ChangelogSource changelog, int partition, long groupOffset) {
        int task = partition % taskCount;
        InputProgress progress = ApplicationTasks.readLastProgress(changelog, task);
        if (progress.equals(InputProgress.INITIAL)) {
            return;
        }
        HandoverState handover = HandoverState.fromProgress(
                progress, InputNames.formatName(new TopicPartition(input.name(), partition), task));
        String overlap = GroupTakeover.describeOverlap(groupId, partition, groupOffset, handover)
                .orElse(null);
        if (overlap != null) {
            new ControlWriter(
                            changelog.getLog(),
                            Topics.createInternal(applicationId).getControl())
                    .append(new ControlRecord.Halt(task, overlap))
                    .join();
        }
        if (handover.isFinal()) {
            hasTakenOver |= handover.startOffset() >= 0;
            comparedOffsets.put(partition, groupOffset);
        }
    }
}
