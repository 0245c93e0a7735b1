package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

class OutputPartitioningTest {
    private final Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());

    @Test
    void rollbackHaltsNoTaskThatWasIdleWhileTheOutputWasShared() {
        deployment.sendToAll(INPUT.name(), "first", 0);
        deployForwarding(Partitioning.SAME_AS_INPUT);
        deployForwarding(Partitioning.KEY_HASH);
        for (int index = 0; index < 20; index++) {
            byte[] key = ("key-" + index).getBytes(UTF_8);
            deployment.cluster.append(new ProducerRecord<>(INPUT.name(), 0, 0L, key, key));
        }
        deployment.settle();
        deployForwarding(Partitioning.SAME_AS_INPUT);
        deployment.sendToAll(INPUT.name(), "last", 0);
        deployment.settle();

        deployment.getWorker(0).throwNextHalt();
        assertThat(deployment.readValues(OUTPUT.name(), 1))
                .hasSizeGreaterThan(2)
                .endsWith("last");
    }

    private void deployForwarding(Partitioning partitioning) {
        deployment.deploy(
                Application.builder()
                        .addOutput(OUTPUT, partitioning)
                        .addInput(INPUT, Processors.forward(OUTPUT))
                        .build(),
                0);
    }
}
