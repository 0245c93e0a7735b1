package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.Route;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Decisions about a halt that few seeds reach. */
class HaltTest extends LoadedFleetTestBase {
    private static final long SETTLE_DURATION_MS = 20_000;

    @Test
    void diskThatIsAheadOfTheChangelogHaltsItsTask() {
        startWorkers(1, 0);
        producer.stop();
        runFor(SETTLE_DURATION_MS);
        fleet.crashAll(true);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        var records = changelog.readCommitted(0).stream()
                .filter(record -> record.key() == null)
                .toList();
        changelog.loseTail(records.get(records.size() - 1).offset());
        runFor(SETTLE_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT - 1);
        assertThat(wipes).isEmpty();
        assertThat(readLastHaltReason()).containsAnyOf("the disk is ahead of the log", "has no commit there");
    }

    @Test
    void ownerHaltsWhenItsCommitIsWrittenBelowItsParent() {
        startWorkers(1, 0, 1, SETTLE_DURATION_MS);
        producer.stop();
        runFor(SETTLE_DURATION_MS);
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        changelog.loseTail(changelog.getOffsets().end() / 2);
        producer.appendToAll();
        runFor(SETTLE_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
        assertThat(readLastHaltReason()).contains("its child was written at offset");
    }

    @Test
    void replacedOwnerWhoseInputPositionIsTrimmedPublishesNoHalt() {
        recorder.addInvariant(new HaltsOnlyOnDamage());
        startWorkers(3, 1);
        var connection = fleet.machines().get(2).getProcess().getConnection();
        // Without an open transaction, nothing tells the owner that it has been fenced.
        producer.stop();
        runFor(SETTLE_DURATION_MS);
        connection.setRoutesDown(route -> true);
        producer.appendToAll();
        runFor(SETTLE_DURATION_MS / 4);
        for (String topic : environment.getTopics().inputs()) {
            for (int partition = 0; partition < TASK_COUNT; partition++) {
                SimulatedPartition input = environment.getPartition(topic, partition);
                input.deleteBefore(input.getOffsets().end());
            }
        }
        connection.setRoutesDown(route -> !isInputRoute(route));
        runFor(SETTLE_DURATION_MS / 4);
        connection.setRoutesDown(route -> false);
        runFor(SETTLE_DURATION_MS);

        assertThat(countCopies(PhaseName.RUNNING)).isEqualTo(TASK_COUNT);
    }

    private boolean isInputRoute(Route route) {
        return route.target() instanceof TopicPartition partition
                && environment.getTopics().inputs().contains(partition.topic());
    }
}
