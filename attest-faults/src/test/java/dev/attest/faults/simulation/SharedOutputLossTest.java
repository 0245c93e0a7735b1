package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The changelog loses a commit whose results are in partitions that two tasks share. */
class SharedOutputLossTest extends LoadedFleetTestBase {
    private static final int OUTPUT_PARTITION_COUNT = 3;

    @Override
    void prepareEnvironment() {
        environment.cluster().createTopic(environment.getTopics().outputs().get(0), OUTPUT_PARTITION_COUNT, 1 << 20);
    }

    @Test
    void groupShowsTheLoss() {
        assertThat(countRepeatedResults(/* isGroupLagging= */ false)).isZero();
    }

    @Test
    @KnownBug("repeated results")
    void noResultRepeatsWhileTheGroupLags() {
        assertThat(countRepeatedResults(/* isGroupLagging= */ true))
                .as("repeated results")
                .isZero();
    }

    private int countRepeatedResults(boolean isGroupLagging) {
        startWorkers(1, 0, 2, 5_000);
        producer.stop();
        runFor(10_000);
        Machine machine = fleet.machines().get(0);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        StateDisk earlierDisk = machine.getDisk().copy(1);
        long earlierEnd = changelog.getOffsets().end();
        var earlierOffsets = Map.copyOf(environment.cluster().getGroupOffsets());
        producer.appendToAll();
        runFor(3_000);
        int resultCount = countResults();

        machine.replaceDisk(earlierDisk);
        changelog.loseTail(earlierEnd);
        if (isGroupLagging) {
            environment.cluster().getGroupOffsets().putAll(earlierOffsets);
        }
        runFor(20_000);
        return countResults() - resultCount;
    }

    private int countResults() {
        return IntStream.range(0, OUTPUT_PARTITION_COUNT)
                .map(partition -> environment
                        .getPartition(environment.getTopics().outputs().get(0), partition)
                        .readCommitted(0)
                        .size())
                .sum();
    }
}
