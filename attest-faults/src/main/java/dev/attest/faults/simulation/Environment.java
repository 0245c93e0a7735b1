package dev.attest.faults.simulation;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.log.Topics;
import dev.attest.store.CommitPoint;
import dev.attest.store.SnapshotCatalog;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.ByteBuffer;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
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

    /** Returns whether the task's changelog starts early enough to rebuild {@code commit}, with or without a snapshot. */
    boolean hasRebuildStart(int task, CommitPoint commit) {
        return SnapshotCatalog.findMaxLogStart(commit.header())
                >= getPartition(getTopics().getChangelog(), task).getOffsets().start();
    }

    long drawSeed() {
        return scheduler.getRandom().nextLong();
    }

    int drawPartition() {
        return scheduler.getRandom().nextInt(scenario.taskCount());
    }

    /** Returns the published halts by task. */
    Map<Integer, ControlRecord.Halt> readHalts() {
        Map<ByteBuffer, ControlRecord.Halt> halts = new LinkedHashMap<>();
        for (var record : cluster.getPartition(getTopics().getControl()).readCommitted(0)) {
            if (record.value() == null) {
                halts.remove(ByteBuffer.wrap(record.key()));
            } else if (ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Halt halt) {
                halts.put(ByteBuffer.wrap(record.key()), halt);
            }
        }
        return halts.values().stream().collect(Collectors.toMap(ControlRecord.Halt::partition, halt -> halt));
    }
}
