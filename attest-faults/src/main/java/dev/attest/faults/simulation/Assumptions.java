package dev.attest.faults.simulation;

import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Topics;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Finds the states that docs/guarantees.md excludes, or the README lists as a known issue. A run ends at the first one, and is counted under its name. */
final class Assumptions {
    private final Environment environment;
    private final SimulatedCluster cluster;
    private final Fleet fleet;
    private boolean looksNew;
    private @Nullable String falseAssumption;

    Assumptions(Environment environment, Fleet fleet) {
        this.environment = environment;
        this.fleet = fleet;
        cluster = environment.cluster();
    }

    private void inspectCluster() {
        // Applications may share a dead-letter topic, so its records are no evidence.
        Topics topics = environment
                .workload()
                .getProgram()
                .retainDeadLetterTopic(Set.of())
                .getTopics();
        boolean hasResults = topics.outputs().stream()
                .filter(topic -> !topics.managed().contains(topic))
                .anyMatch(topic -> hasRecords(topic)
                        || (!environment.workload().getProgram().hasHeldInput() && hasHadRecords(topic)));
        looksNew |= !cluster.isStateFlagSet()
                && cluster.getGroupOffsets().isEmpty()
                && !hasRecords(topics.getChangelog())
                && !hasResults;
    }

    private boolean hasRecords(String topic) {
        return cluster.listPartitions().stream()
                .anyMatch(partition -> partition.getName().topic().equals(topic)
                        && !partition.readCommitted(0).isEmpty());
    }

    private boolean hasHadRecords(String topic) {
        return cluster.listPartitions().stream()
                .anyMatch(partition -> partition.getName().topic().equals(topic)
                        && partition.getOffsets().start() > 0);
    }

    void observeEvent(Event event) {
        if (event instanceof Event.IncidentEnded) {
            inspectCluster();
        } else if (event instanceof Event.LogRepaired) {
            looksNew = false;
        } else if (event instanceof Event.IdentityAppended appended && looksNew && !hasCopy(appended.disk())) {
            falseAssumption = fleet.listEnabled().stream().map(Machine::getDisk).anyMatch(Assumptions::hasCopy)
                    ? "Kafka and the first disk show a new application"
                    : "Kafka and all disks show a new application";
        }
    }

    private static boolean hasCopy(StateDisk disk) {
        return !disk.damagedPartitions().containsAll(disk.durableSequences().keySet());
    }

    /** Returns the name of an assumption of exact results that is false, or null. */
    @Nullable
    String findFalseSafetyAssumption() {
        return falseAssumption;
    }
}
