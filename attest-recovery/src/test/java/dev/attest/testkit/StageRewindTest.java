package dev.attest.testkit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioner;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.control.ControlRecord;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An operator moves a position of a job with an ordered stage back, behind its promises and watermarks. */
class StageRewindTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Application APPLICATION = Application.builder()
            .addOutput(Fixtures.OUTPUT)
            .addInput(Fixtures.INPUT, InputMode.MERGED, Processors.forward(STAGE))
            .addRepartition(STAGE, Processors.forward(Fixtures.OUTPUT))
            .setMaxDelay(Duration.ZERO)
            .build();
    private static final byte[] KEY = "key".getBytes(UTF_8);
    private static final int PARTITION = Partitioner.MURMUR2.selectPartition(KEY, Deployment.TASK_COUNT);

    private final Deployment deployment = new Deployment(1, "input", "output", "test-stage");

    @ParameterizedTest
    @ValueSource(strings = {"input", "test-stage"})
    void rewoundRecordsAreRepeatedOnceAndLaterOnesFollow(String topic) {
        deployment.deploy(APPLICATION, 0);
        sendValue("a", 10);
        sendValue("b", 20);
        deployment.killWorker(0);
        var unused = deployment.operator.append(new ControlRecord.Halt(PARTITION, "an input position is out of range"));
        deployment.settle();
        long startOffset = deployment
                .cluster
                .getPartition(new TopicPartition(topic, PARTITION))
                .getOffsets()
                .start();
        List<String> expected = new ArrayList<>(List.of("a", "b"));
        expected.addAll(deployment.readValues(topic, PARTITION));
        assertThat(expected).hasSizeGreaterThan(2);
        DeploymentRecovery recovery = new DeploymentRecovery(deployment);
        recovery.applyAction(log -> MoveInput.movePositions(
                log, List.of(PARTITION), Map.of(topic, startOffset), false, new ResultPolicy(true, false, false)));
        recovery.applyAction(log -> Resume.clearHalts(log, List.of(PARTITION), ResultPolicy.EXACT));
        deployment.deploy(APPLICATION, 0);
        sendValue("c", 30);
        expected.add("c");
        assertThat(deployment.readValues("output", PARTITION)).isEqualTo(expected);
    }

    private void sendValue(String value, long timestampMs) {
        deployment.cluster.append(new ProducerRecord<>("input", PARTITION, timestampMs, KEY, value.getBytes(UTF_8)));
        assertThat(deployment.scheduler.runUntil(
                        () -> deployment.readValues("output", PARTITION).contains(value), 10_000))
                .isTrue();
    }
}
