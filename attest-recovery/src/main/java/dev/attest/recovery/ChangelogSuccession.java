package dev.attest.recovery;

import dev.attest.control.ControlRecord;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Keeps the predecessors of the changelog in the control topic across a recovery from disks or the loss of that topic. Workers
 * copy them into each object that they store, which lets a {@link SnapshotLineage} find the erasures and the changes of the job
 * that follow a predecessor's snapshots.
 */
final class ChangelogSuccession {
    private ChangelogSuccession() {}

    /** Adds the steps that must precede the resume of {@code tasks}. Blocks. */
    static void addSteps(DamagedLog log, List<Integer> tasks, ResultPolicy policy) {
        // Until a worker has joined a new control topic, that does not show whether the application has a store.
        if (log.getControl().getSnapshotStores().isEmpty()
                && !log.getControl().getRoster().listDefinitions().isEmpty()) {
            return;
        }
        UUID currentId = log.getTopicId(log.getTopics().getChangelog());
        Set<UUID> ids = new TreeSet<>(Set.of(currentId));
        tasks.stream()
                .flatMap(task -> Stream.ofNullable(log.findStateSource(task)))
                .forEach(source -> ids.add(source.changelogId()));
        if (tasks.stream().anyMatch(log::followsLostControlTopic)) {
            ids.addAll(new RecordedStores(log, List.of(), policy).listPredecessors(ids));
        }
        ids.remove(currentId);
        addRecords(log, ids);
    }

    /** Adds the steps that give a lost control topic the predecessors of an intact changelog. Blocks. */
    static void restoreRecords(DamagedLog log, RecordedStores stores) {
        addRecords(
                log,
                stores.listPredecessors(Set.of(log.getTopicId(log.getTopics().getChangelog()))));
    }

    private static void addRecords(DamagedLog log, Set<UUID> ids) {
        ids.removeAll(log.getControl().getReplacedChangelogs());
        // A worker sets such a copy aside unless its task is halted, so no task may still need one.
        if (!ids.isEmpty()
                && IntStream.range(0, log.getSource().getPartitionCount())
                        .allMatch(task -> log.findLastCommit(task) != null)) {
            ids.forEach(id -> log.addAppend(
                    "record that the changelog has replaced " + id, new ControlRecord.ReplacedChangelog(id)));
        }
    }
}
