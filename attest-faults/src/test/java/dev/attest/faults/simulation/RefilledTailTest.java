package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A running owner's changelog loses its tail, and an aborted transaction takes the same offsets. */
class RefilledTailTest extends RecoveryTestBase {
    /** What the owner does between the loss and its next check. */
    enum Continuation {
        IDLE,
        COMMIT,
        COMMIT_AND_RESTART
    }

    @ParameterizedTest
    @CsvSource({"IDLE, false", "COMMIT, false", "COMMIT_AND_RESTART, false", "COMMIT, true"})
    void ownerHaltsAndAReseedRestoresTheChain(Continuation continuation, boolean losesAllCommits) {
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        assertThat(countResultsOfOneMoreInput()).isOne();
        long lostOffset = losesAllCommits ? 0 : changelog.getOffsets().end();
        assertThat(countResultsOfOneMoreInput()).isOne();
        long intervalMs = environment.scenario().settings().logCheckIntervalMs();
        runFor(intervalMs - Math.floorMod(machine.getProcess().getClock().getMonotonicMs(), intervalMs) + 4_000);
        long formerEnd = changelog.getOffsets().end();
        changelog.loseTail(lostOffset);
        var refill = environment.cluster().beginTransaction();
        while (changelog.getOffsets().end() < formerEnd - 1) {
            refill.append(new ProducerRecord<>(changelog.getName().topic(), 0, null, null));
        }
        refill.abort();

        // More commits than share one schema, so that a restart needs none of the lost ones.
        for (int count = 0; continuation != Continuation.IDLE && count < 70; count++) {
            producer.appendToAll();
            runFor(150);
        }
        if (continuation == Continuation.COMMIT_AND_RESTART) {
            stopWorker();
            machine.setEnabled(true);
        }
        runFor(2 * intervalMs);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).isOne();
        stopWorker();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::resumeTask);
        machine.replaceDisk(StateDisk.createEmpty(1));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }
}
