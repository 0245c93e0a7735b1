package dev.attest.faults.simulation.invariant;

import dev.attest.faults.simulation.history.Event;
import dev.attest.store.CommitPoint;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.TopicPartition;

/** A placed copy is wiped only if a fault has changed its files or the log start has passed its last commit, or if it is incomplete after a lost tail. */
public final class IntactDiskIsNotRebuilt implements Invariant {
    private final SimulatedCluster cluster;
    private final String changelogTopic;
    private final Map<String, PhaseName> phases = new HashMap<>();
    private boolean hasLostTail;

    public IntactDiskIsNotRebuilt(SimulatedCluster cluster, String changelogTopic) {
        this.cluster = cluster;
        this.changelogTopic = changelogTopic;
    }

    @Override
    public void check(Event event) {
        if (event instanceof Event.Transitioned transition) {
            phases.put(transition.copy().toString(), transition.to());
        } else if (event instanceof Event.LogDamaged damaged) {
            hasLostTail |= damaged.kind().equals("TRUNCATE_CHANGELOG");
        } else if (event instanceof Event.Wiping wiping && !wiping.copy().isDamaged()) {
            CommitPoint commit = wiping.lastCommit();
            long logStart = cluster.getPartition(
                            new TopicPartition(changelogTopic, wiping.copy().partition()))
                    .getOffsets()
                    .start();
            boolean isUnused = phases.getOrDefault(wiping.copy().toString(), PhaseName.CLOSED) == PhaseName.CLOSED;
            Invariant.require(
                    commit == null
                            || commit.offset() < logStart
                            || isUnused
                            || (hasLostTail && wiping.reason().startsWith("its rebuild began after")),
                    () -> "the files are intact and the log starts at offset " + logStart);
        }
    }
}
