package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlReader;
import dev.attest.runtime.BlockingScheduling;
import dev.attest.testkit.simulation.Route;
import java.util.HashSet;
import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** All workers of a new application start together, while the brokers answer no lookup of its changelog. */
class FirstStartLookupTest extends LoadedFleetTestBase {
    private static final int MANY_TASK_COUNT = 128;

    private record Lookup(Machine machine, TopicPartition partition) {}

    private final Set<Lookup> lookups = new HashSet<>();

    @Override
    void addObservers() {
        for (Machine machine : fleet.machines()) {
            machine.setOnNextStart(
                    process -> process.getConnection().setRoutesDown(route -> blockChangelogLookup(machine, route)));
        }
    }

    private boolean blockChangelogLookup(Machine machine, Route route) {
        if (route.kind() == Route.Kind.ADMIN
                && route.target() instanceof TopicPartition partition
                && partition.topic().equals(environment.getTopics().getChangelog())) {
            lookups.add(new Lookup(machine, partition));
            return true;
        }
        return false;
    }

    @Test
    void lookupsDoNotGrowWithWorkersTimesTasks() {
        startWorkers(6, 1, MANY_TASK_COUNT, 3_000);

        assertThat(lookups).isNotEmpty();
        assertThat(lookups.size()).as("lookups of all workers").isLessThanOrEqualTo(2 * MANY_TASK_COUNT);
    }

    @Test
    void otherWorkersStartTheApplicationIfTheFirstOneStops() {
        startWorkers(3, 0, MANY_TASK_COUNT, 3_000);
        Machine first = lookups.iterator().next().machine();
        first.setEnabled(false);
        first.crash(false);
        fleet.listProcesses().forEach(process -> process.getConnection().setRoutesDown(route -> false));

        runFor(2_500);

        assertThat(ControlReader.readToEnd(
                                environment.cluster().connect(),
                                environment.getTopics().getControl(),
                                new BlockingScheduling(scheduler, () -> scheduler.runFor(5)))
                        .getIdentities())
                .isNotEmpty();
    }
}
