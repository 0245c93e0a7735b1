package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LostMarkerRepair;
import dev.attest.log.LogDescription;
import dev.attest.protocol.EvidenceWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/**
 * Assigns the {@link LostMarkerRepair} of each output partition to one task, by its number modulo the task count. While that
 * task is halted, the next one that is not checks its partitions of shared outputs.
 */
final class OutputMarkers {
    private final Changelog changelog;
    private final EvidenceWriter evidence;
    private final WorkerContext context;
    private final int task;
    private final int taskCount;
    private List<LostMarkerRepair> repairs;
    private int haltedPredecessorCount;

    OutputMarkers(Changelog changelog, EvidenceWriter evidence, WorkerContext context) {
        this.changelog = changelog;
        this.evidence = evidence;
        this.context = context;
        task = changelog.partition().partition();
        taskCount = context.monitor().getChangelog().getPartitionCount();
        repairs = createRepairs();
    }

    void advanceRepairs() {
        int haltedCount = 0;
        while (haltedCount < taskCount - 1 && isHalted(Math.floorMod(task - haltedCount - 1, taskCount))) {
            haltedCount++;
        }
        if (haltedCount != haltedPredecessorCount) {
            haltedPredecessorCount = haltedCount;
            repairs = createRepairs();
        }
        repairs.forEach(LostMarkerRepair::advanceRound);
    }

    private boolean isHalted(int partition) {
        return context.ownership().control().getTask(partition).halt() != null;
    }

    private List<LostMarkerRepair> createRepairs() {
        List<LostMarkerRepair> created = new ArrayList<>();
        for (String name : context.program().getTopics().outputs()) {
            LogDescription.Topic topic =
                    context.monitor().getDescription().topics().get(name);
            int maxDistance = evidence.isShared(new TopicPartition(name, task)) ? haltedPredecessorCount : 0;
            for (int index = 0; topic != null && index < topic.getPartitionCount(); index++) {
                if (Math.floorMod(task - index, taskCount) <= maxDistance) {
                    created.add(createRepair(new TopicPartition(name, index)));
                }
            }
        }
        return created;
    }

    private LostMarkerRepair createRepair(TopicPartition output) {
        return new LostMarkerRepair(
                changelog,
                output,
                () -> evidence.isShared(output)
                        ? IntStream.range(0, taskCount).boxed().toList()
                        : List.of(task),
                context.settings().logCheckIntervalMs());
    }
}
