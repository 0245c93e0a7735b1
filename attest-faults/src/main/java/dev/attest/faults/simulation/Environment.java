package dev.attest.faults.simulation;

import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import org.apache.kafka.common.TopicPartition;

/** What all parts of one simulation share. */
record Environment(
        Scheduler scheduler,
        Scenario scenario,
        SimulatedCluster cluster,
        Workload workload,
        Recorder recorder,
        SimulatedBucket bucket) {
    Environment(
            Scheduler scheduler, Scenario scenario, SimulatedCluster cluster, Workload workload, Recorder recorder) {
        this(scheduler, scenario, cluster, workload, recorder, new SimulatedBucket());
    }

    Topics getTopics() {
        return workload.getProgram().getTopics();
    }

    SimulatedPartition getPartition(String topic, int partition) {
        return cluster.getPartition(new TopicPartition(topic, partition));
    }

    /** Returns the inputs that the application does not create itself. */
    List<String> listExternalInputs() {
        return getTopics().inputs().stream()
                .filter(topic -> !getTopics().managed().contains(topic))
                .toList();
    }

    /** Returns whether the task's changelog starts early enough to rebuild {@code commit}. */
    boolean hasRebuildStart(int task, CommitPoint commit) {
        return commit.header().rebuildStart().offset()
                >= getPartition(getTopics().getChangelog(), task).getOffsets().start();
    }

    long drawSeed() {
        return scheduler.getRandom().nextLong();
    }

    int drawPartition() {
        return scheduler.getRandom().nextInt(scenario.taskCount());
    }
}
