package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.junit.jupiter.api.Test;

/** A running task follows the settings of its topics. */
class TopicSettingsTest {
    @Test
    void outputIsRefusedOnlyByALimitThatIsNewerThanItsInput() {
        Deployment deployment = new Deployment(1, "input", "output");
        deployment.cluster.setMaxRecordBytes("output", 100);
        String value = "x".repeat(200);
        deployment.sendToAll("input", value, 0);
        deployment.deploy(
                Application.builder()
                        .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(INPUT, task -> record -> {
                            try {
                                task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                            } catch (RecordTooLargeException e) {
                                task.getOutput(OUTPUT).emit(record.getKey(), "too large");
                            }
                        })
                        .build(),
                0);

        deployment.cluster.setMaxRecordBytes("output", 1_000);
        deployment.sendToAll("input", value, 0);
        deployment.settle();

        assertThat(deployment.readValues("output", 0)).containsExactly("too large", value);
    }
}
