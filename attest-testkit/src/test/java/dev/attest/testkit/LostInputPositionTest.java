package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Processors;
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

        // The trimmed partition is unavailable at first, so each acquisition commits other input before it finds the
        // loss.
        for (int round = 0; round < 20; round++) {
            deployment.scheduler.runUntil(() -> deployment.countRunningTasks(0) == Deployment.TASK_COUNT, 5_000);
            trimmed.beginOutage();
            for (int step = 0; step < 20; step++) {
                deployment.sendToAll("input", "", 3);
                deployment.scheduler.runFor(100);
            }
            trimmed.endOutage();
            deployment.scheduler.runUntil(() -> deployment.countRunningTasks(0) < Deployment.TASK_COUNT, 5_000);
        }

        assertThat(deployment.readControl().getTask(0).halt().reason()).contains("trimmed-0");
    }
}
