package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.Definition;
import dev.attest.control.LogMonitor;
import dev.attest.control.RegistrationContext;
import dev.attest.control.WorkerId;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.program.Program;
import dev.attest.runtime.Loop;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedLog;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** A worker that cannot reach the control topic for a while. Few seeds reach these cases. */
class ControlTopicTest {
    private static final long CHECK_INTERVAL_MS = 1_000;
    private static final long SETTLE_DURATION_MS = 10_000;
    private static final long TOMBSTONE_RETENTION_MS = Duration.ofHours(1).toMillis();

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private final Program program = new PaymentsWorkload(scheduler).getProgram();
    private final SimulatedLog log = cluster.connect();
    private final SimulatedPartition partition;
    private final Host host;

    ControlTopicTest() {
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        partition = cluster.getPartition(program.getTopics().getControl());
        host = new Host();
    }

    @Test
    void readerForgetsAClaimWhoseTombstoneExpiredDuringAPause() {
        ControlWriter writer = new ControlWriter(cluster.connect(), partition.getName());
        WorkerId worker = new WorkerId(new UUID(1, 1), new UUID(1, 2));
        ControlRecord claim = new ControlRecord.Claim(0, new UUID(2, 1), new UUID(2, 2), worker, 0);
        var unused = writer.append(claim);
        runHost();
        assertThat(host.control.getTask(0).claims()).hasSize(1);

        log.getConnection().setRoutesDown(route -> true);
        unused = writer.appendTombstone(claim);
        scheduler.runFor(2 * TOMBSTONE_RETENTION_MS);
        unused = writer.append(new ControlRecord.Placement(0, worker, List.of(), List.of()));
        scheduler.runFor(SETTLE_DURATION_MS);
        partition.compact(partition.getOffsets().end(), TOMBSTONE_RETENTION_MS);
        assertThat(partition.readCommitted(0)).noneMatch(record -> record.value() == null);
        log.getConnection().setRoutesDown(route -> false);
        runHost();

        assertThat(host.control.getTask(0).isOwner(worker)).isTrue();
        assertThat(host.control.getTask(0).claims()).isEmpty();
    }

    /** A barrier that preceded the first identity record would look like a lost control topic. */
    @Test
    void repairedSettingPermitsNoTaskBeforeTheIdentityIsRegistered() {
        // The missing topic prevents the registration until the first check of the settings.
        String output = program.getTopics().outputs().get(0);
        cluster.deleteTopic(output);
        cluster.setUnsafeSettings(List.of("an unsafe setting"));
        runHost();
        cluster.createTopic(output, 1, 1 << 20);
        partition.beginOutage();
        runHost();
        assertThat(host.monitor.isStarted()).isTrue();

        cluster.setUnsafeSettings(List.of());
        runHost();
        assertThat(host.monitor.getFault()).isNotNull();

        partition.endOutage();
        runHost();
        assertThat(host.control.getIdentities()).hasSize(1);
        assertThat(host.monitor.getFault()).isNull();
    }

    private void runHost() {
        for (long elapsedMs = 0; elapsedMs < SETTLE_DURATION_MS; elapsedMs++) {
            host.step();
            scheduler.runFor(1);
        }
    }

    private final class Host extends Loop {
        final ControlReader control = new ControlReader(log, partition.getName(), this);
        final LogMonitor monitor = new LogMonitor(
                log,
                program,
                control,
                this,
                CHECK_INTERVAL_MS,
                new RegistrationContext(
                        new ControlRecord.Member(
                                new WorkerId(new UUID(9, 1), new UUID(9, 2)),
                                "",
                                FeatureLevel.LATEST.getNumber(),
                                Definition.create(program.getTopics(), program.getStores())),
                        UUID::randomUUID,
                        taskCount -> null,
                        List::of,
                        FeatureLevel.MINIMUM,
                        () -> true));

        Host() {
            super(scheduler);
        }

        @Override
        protected void runStep() {
            control.poll(changedPartition -> {});
            monitor.poll();
        }
    }
}
