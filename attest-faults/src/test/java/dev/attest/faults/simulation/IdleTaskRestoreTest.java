package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import dev.attest.testkit.simulation.SimulatedPartition;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A task that has written no result since a failover is restored in place. */
class IdleTaskRestoreTest extends RegionTestBase {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void taskWithoutUnreadInputNeedsNoAcceptance(boolean hasEarlierRecord) {
        restoreIdleTask(hasEarlierRecord, /* hasUnreadPayment= */ false);
    }

    @Test
    @KnownBug("has no result. If it was recreated")
    void taskWithAnUnreadPaymentNeedsNoAcceptance() {
        restoreIdleTask(/* hasEarlierRecord= */ true, /* hasUnreadPayment= */ true);
    }

    private void restoreIdleTask(boolean hasEarlierRecord, boolean hasUnreadPayment) {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        if (hasEarlierRecord) {
            // The mirror begins after this record's result, as if a start position had skipped the record.
            run.source.getCluster().append(new ProducerRecord<>(Region.INPUT, 0, new byte[1], new byte[1]));
            run.runFor(5_000);
            SimulatedPartition output = run.source.environment.getPartition(Region.OUTPUT, 0);
            output.deleteBefore(output.getOffsets().end());
        }
        run.waitForSnapshots();
        run.waitForSnapshots();
        run.startTarget();
        run.mirrorAll();
        run.source.stopWorkers();
        run.source = run.target;
        restoreTasks();
        run.waitForSnapshots();
        run.waitForSnapshots();
        loseChangelog(run.target, /* losesControl= */ false);
        if (hasUnreadPayment) {
            run.target.getCluster().append(run.ledger.createPayment());
        }

        restoreTasks();

        run.runFor(20_000);
        assertThat(run.target.environment.getPartition(Region.OUTPUT, 0).readCommitted(0))
                .hasSize(hasUnreadPayment ? 1 : 0);
    }
}
