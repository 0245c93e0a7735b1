package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.payments.ImportBatch;
import dev.attest.payments.ImportMarker;
import dev.attest.payments.Payments;
import dev.attest.runtime.SnapshotSettings;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** An import is followed by one snapshot, long before the schedule's next one. */
class SnapshotTriggerTest extends RegionTestBase {
    @BeforeEach
    void restartWithoutSchedule() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.bucket.setSettings(process ->
                new SnapshotSettings(Region.STORE, false, Duration.ofDays(3_650).toMillis(), FailoverRun.RETENTION_MS));
        run.sendPayments(run.source, 10);
        run.source.fleet.crashAll(/* isPowerLoss= */ false);
        run.runFor(20_000);
        run.waitForRunningTasks(run.source);
    }

    private void importRows() {
        run.source.getCluster().append(((PaymentsWorkload) run.source.environment.workload()).createImport(0));
    }

    /** Returns the number of snapshots during 20 s of payments. */
    private long countSnapshotsUnderLoad() {
        long earlierCount = countSnapshots();
        for (int round = 0; round < 40; round++) {
            run.sendPayments(run.source, 2);
        }
        return countSnapshots() - earlierCount;
    }

    private long countSnapshots() {
        return run.bucket.writtenObjects.keySet().stream()
                .filter(key -> key.endsWith(".confirmed"))
                .count();
    }

    @Test
    void newOwnerSavesAnImport() {
        importRows();
        assertThat(countSnapshotsUnderLoad()).isOne();
    }

    @Test
    void barriersOfAnOpenImportNeitherDelayNorCauseASnapshot() {
        String topic = Payments.IMPORTS.resolveName("app");
        byte[] marker =
                ImportMarker.createOpening(1, run.scheduler.getEpochMs()).encodeKey();
        run.source.getCluster().append(new ProducerRecord<>(topic, 0, 0L, marker, new ImportBatch().toByteArray()));
        var unused = countSnapshotsUnderLoad();
        assertThat(run.source.readRecords(topic, 0)).hasSizeGreaterThan(20);
        assertThat(countSnapshotsUnderLoad()).isZero();

        importRows();
        assertThat(countSnapshotsUnderLoad()).isOne();
    }
}
