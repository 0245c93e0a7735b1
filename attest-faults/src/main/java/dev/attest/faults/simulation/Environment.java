package dev.attest.faults.simulation;

import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.apache.kafka.common.TopicPartition;

/** What all parts of one simulation share. */
record Environment(
        Scheduler scheduler, Scenario scenario, SimulatedCluster cluster, Workload workload, Recorder recorder) {
    Topics getTopics() {
        return workload.getProgram().getTopics();
    }

    SimulatedPartition getPartition(String topic, int partition) {
        return cluster.getPartition(new TopicPartition(topic, partition));
    }

    long drawSeed() {
        return scheduler.getRandom().nextLong();
    }

    int drawPartition() {
        return scheduler.getRandom().nextInt(scenario.taskCount());
    }
}
