package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.store.SnapshotCatalog;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** Truncation never passes the rebuild start of a task's last commit, and that start never moves back. Damage suspends this until its repair. */
public final class ChangelogSufficesForRebuild implements Invariant {
    private final SimulatedCluster cluster;
    private final String changelogTopic;
    private final Map<Integer, Long> rebuildOffsets = new HashMap<>();
    private boolean isLogDamaged;

    public ChangelogSufficesForRebuild(SimulatedCluster cluster, String changelogTopic) {
        this.cluster = cluster;
        this.changelogTopic = changelogTopic;
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.LogDamaged
                || event instanceof Event.LogRepaired
                || event instanceof Event.ResultsExact) {
            isLogDamaged = event instanceof Event.LogDamaged;
            rebuildOffsets.clear();
        }
        if (event instanceof Event.Committed committed && !isLogDamaged) {
            long offset = committed.commit().header().rebuildStart().offset();
            long previous = rebuildOffsets.getOrDefault(committed.partition(), offset);
            long logStart = cluster.getPartition(new TopicPartition(changelogTopic, committed.partition()))
                    .getOffsets()
                    .start();
            // SnapshotsKeepNeededData bounds the log start of such a task.
            boolean hasSnapshots = SnapshotCatalog.fromCommit(committed.commit().header()) != null;
            Invariant.require(
                    (logStart <= previous || hasSnapshots) && previous <= offset,
                    () -> "the log starts at offset " + logStart + ", and the previous rebuild start is " + previous);
            rebuildOffsets.put(committed.partition(), offset);
        }
    }
}
