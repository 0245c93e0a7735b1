package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
import dev.attest.testkit.simulation.Route;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class LostInputPositionTest {
    @Test
    void taskHaltsAlthoughAnotherInputAdvancesAtEachAcquisition() {
        Application application = Application.builder()
                .addOutput(Fixtures.OUTPUT)
                .addInput(Fixtures.INPUT, InputMode.UNMERGED, Processors.forward(Fixtures.OUTPUT))
                .addInput(Fixtures.createTopic("trimmed"), InputMode.UNMERGED, Processors.forward(Fixtures.OUTPUT))
                .build();
        Deployment deployment = new Deployment(1, "input", "trimmed", "output");
        deployment.sendToAll("trimmed", "processed", 1);
        deployment.deploy(application, 0);
        var trimmed = deployment.cluster.getPartition(new TopicPartition("trimmed", 0));
        deployment.killWorker(0);
        deployment.sendToAll("trimmed", "lost", 2);
        trimmed.deleteBefore(2);
        deployment.restartWorker(0, application);

        var connection = deployment.getWorker(0).getLog().getConnection();
        Route fetch = new Route(Route.Kind.FETCH, trimmed.getName());
        for (int round = 0; round < 4; round++) {
            // Each acquisition commits other input before it finds the loss.
            connection.setRoutesDown(fetch::equals);
            deployment.sendToAll("input", "", 3);
            deployment.settle();
            connection.setRoutesDown(route -> false);
            deployment.scheduler.runUntil(() -> deployment.countRunningTasks(0) < Deployment.TASK_COUNT, 15_000);
        }
        connection.setRoutesDown(fetch::equals);
        deployment.settle();

        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("trimmed-0");
    }
}
