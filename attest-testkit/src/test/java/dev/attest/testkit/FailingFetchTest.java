package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.task.CopyReport;
import dev.attest.testkit.simulation.Route;
import java.util.List;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** One worker's fetches fail, while the broker answers all its other requests. */
class FailingFetchTest {
    private static final Application APPLICATION = Application.builder()
            .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
            .addInput(INPUT, Processors.forward(OUTPUT))
            .build();

    private final int ownerIndex;
    private final Deployment deployment = new Deployment(1, "input", "output");
    private final DriverWorker owner;
    private final DriverWorker other;

    FailingFetchTest() {
        deployment.deploy(APPLICATION, 0, 1);
        deployment.settle();
        ownerIndex = deployment
                        .readControl()
                        .getTask(0)
                        .isOwner(deployment.getWorker(0).getStatus().id())
                ? 0
                : 1;
        owner = deployment.getWorker(ownerIndex);
        other = deployment.getWorker(1 - ownerIndex);
    }

    @Test
    void taskMovesToAWorkerThatCanFetchItsInput() {
        blockFetches(owner, "input");
        deployment.sendToAll("input", "a", 0);
        deployment.scheduler.runFor(25_000);
        assertThat(deployment.readValues("output", 0)).containsExactly("a");
    }

    @Test
    void standbyThatCannotFetchIsNotCaughtUp() {
        // Without heartbeats, the coordinator leaves this placement alone.
        deployment
                .cluster
                .getPartition(Deployment.INTERNAL_TOPICS.getHeartbeat())
                .beginOutage();
        deployment.scheduler.runFor(5_000);
        var unused = new ControlWriter(deployment.cluster.connect(), Deployment.INTERNAL_TOPICS.getControl())
                .append(new ControlRecord.Placement(
                        0, owner.getStatus().id(), List.of(other.getStatus().id()), List.of()));
        deployment.settle();
        assertThat(other.getStatus().report().copies()).anyMatch(CopyReport::isCaughtUpStandby);
        blockFetches(other, Deployment.INTERNAL_TOPICS.getChangelog());
        deployment.settle();
        assertThat(other.getStatus().report().copies()).noneMatch(CopyReport::isCaughtUpStandby);
    }

    private static void blockFetches(DriverWorker worker, String topic) {
        worker.getLog()
                .getConnection()
                .setRoutesDown(new Route(Route.Kind.FETCH, new TopicPartition(topic, 0))::equals);
    }

    /** The returning worker reads small commits, but not the batches that an acquisition compares. */
    @Test
    void taskLeavesAWorkerThatCannotReadBatchesDuringItsAcquisition() {
        deployment.sendToAll("input", "a", 0);
        deployment.settle();
        deployment.restartWorker(ownerIndex, APPLICATION);
        deployment
                .getWorker(ownerIndex)
                .getLog()
                .getConnection()
                .setRoutesDown(new Route(Route.Kind.ADMIN, new TopicPartition("output", 0))::equals);
        deployment.scheduler.runFor(8_000);

        deployment.sendToAll("input", "b", 0);
        deployment.scheduler.runFor(40_000);

        assertThat(deployment.readValues("output", 0)).containsExactly("a", "b");
    }
}
