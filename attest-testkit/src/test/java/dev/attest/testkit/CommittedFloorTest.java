package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.Partitioning;
import java.time.Duration;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommittedFloorTest {
    /** The source shares an operator with the only stage, so no promise follows its floor. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void timeOfAnIdlePartitionSurvivesACrash(boolean crashes) {
        Application application = Application.builder()
                .addStore(Fixtures.TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT, task -> record -> task.getOutput(OUTPUT).emit("", Long.toString(task.getStreamTimeMs())))
                .uses(Fixtures.TABLE)
                .addRepartition(Fixtures.createTopic("stage"), task -> record -> {})
                .uses(Fixtures.TABLE)
                .setMaxDelay(Duration.ofSeconds(5))
                .build();
        Deployment deployment = new Deployment(1, "input", "stage", "output");
        deployment.deploy(application, 0);
        long timeMs = deployment.scheduler.getEpochMs();
        deployment.cluster.append(new ProducerRecord<>("input", 1, timeMs, null, new byte[0]));
        deployment.settle();

        if (crashes) {
            deployment.restartWorker(0, application);
        }
        deployment.cluster.append(new ProducerRecord<>("input", 0, timeMs - 1, null, new byte[0]));
        deployment.settle();

        assertThat(deployment.readValues("output", 0)).containsExactly(Long.toString(timeMs));
    }
}
