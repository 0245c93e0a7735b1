package dev.attest.task;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LostMarkerRepair;
import dev.attest.log.LogDescription;
import dev.attest.protocol.EvidenceWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;

/** Assigns the {@link LostMarkerRepair} of each output partition to one task, by its number modulo the task count. */
final class OutputMarkers {
    private OutputMarkers() {}

    static List<LostMarkerRepair> createRepairs(Changelog changelog, EvidenceWriter evidence, WorkerContext context) {
        int task = changelog.partition().partition();
        int taskCount = context.monitor().getChangelog().getPartitionCount();
        List<LostMarkerRepair> repairs = new ArrayList<>();
        for (String name : context.program().getTopics().outputs()) {
            LogDescription.Topic topic =
                    context.monitor().getDescription().topics().get(name);
            for (int index = task; topic != null && index < topic.getPartitionCount(); index += taskCount) {
                TopicPartition output = new TopicPartition(name, index);
                repairs.add(new LostMarkerRepair(
                        changelog,
                        output,
                        () -> evidence.isShared(output)
                                ? IntStream.range(0, taskCount).boxed().toList()
                                : List.of(task),
                        context.settings().logCheckIntervalMs()));
            }
        }
        return repairs;
    }
}
