package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Processors;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** A task that began without a position notices lost input like any other. */
class FirstPositionTest {
    private static final Application FORWARDING = Application.builder()
            .addOutput(OUTPUT)
            .addInput(INPUT, Processors.forward(OUTPUT))
            .build();

    private final Deployment deployment = new Deployment(1, "input", "output");
    private final SimulatedPartition input = deployment.cluster.getPartition(new TopicPartition("input", 0));

    @Test
    void compactionDuringTheFirstExecutionHalts() {
        deployment.deploy(FORWARDING, 0);
        IntStream.range(0, 10).forEach(index -> deployment.sendToAll("input", "", 0));
        input.compact(10, 0);
        deployment.settle();
        assertThat(deployment.readControl().getTask(0).halt()).asString().contains("Compaction has removed");
    }
}
