package dev.attest.faults.placement;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlReader;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.Logged;
import dev.attest.control.WorkerId;
import dev.attest.log.Log;
import dev.attest.protocol.Fencer;
import dev.attest.protocol.LateClaims;
import dev.attest.protocol.OwnershipContext;
import dev.attest.runtime.Loop;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import java.util.UUID;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LateClaimsTest {
    private static final TopicPartition CONTROL = new TopicPartition("control", 0);
    private static final WorkerId SELF = new WorkerId(new UUID(1, 1), new UUID(1, 2));
    private static final WorkerId EARLIER_PROCESS = new WorkerId(new UUID(1, 1), new UUID(1, 3));

    @Test
    void removesAClaimThatFollowsItsTombstoneButNotThatOfAnotherProcess() {
        Scheduler scheduler = new Scheduler(1);
        SimulatedCluster cluster = new SimulatedCluster(scheduler);
        cluster.createTopic(CONTROL.topic(), 1, 1_000);
        Log log = cluster.connect();
        ControlRecord.Claim late = new ControlRecord.Claim(0, new UUID(2, 1), new UUID(3, 1), SELF, 0);
        ControlRecord.Claim other = new ControlRecord.Claim(0, new UUID(2, 2), new UUID(3, 2), EARLIER_PROCESS, 0);
        ControlWriter writer = new ControlWriter(log, CONTROL);
        assertThat(scheduler.runUntil(
                        writer.appendTombstone(late)
                                .thenCompose(offset -> writer.append(late))
                                .thenCompose(offset -> writer.append(other))::isDone,
                        10_000))
                .isTrue();

        class Host extends Loop {
            final ControlReader control = new ControlReader(log, CONTROL, this);
            final LateClaims lateClaims = new LateClaims(new OwnershipContext(SELF, control, writer, new Fencer(log)));

            Host() {
                super(scheduler);
            }

            @Override
            protected void runStep() {
                control.poll(partition -> {});
                lateClaims.removeAll(control.getTask(0), this);
            }
        }
        Host host = new Host();
        for (int step = 0; step < 100; step++) {
            host.step();
            scheduler.runFor(50);
        }
        assertThat(host.control.getTask(0).claims()).map(Logged::value).containsExactly(other);
    }
}
