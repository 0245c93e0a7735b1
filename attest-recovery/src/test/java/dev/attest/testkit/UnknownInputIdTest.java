package dev.attest.testkit;

import static dev.attest.testkit.Deployment.TASK_COUNT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An input is added again after a release without commit supplements has rolled it back at feature level 1. */
class UnknownInputIdTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> ADDED = Topic.of("added", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final List<Integer> PARTITIONS =
            IntStream.range(0, TASK_COUNT).boxed().toList();

    private final Deployment deployment = new Deployment(1, "input", "output", "added");

    @Test
    void recreatedInputHaltsUntilTheOperatorMovesItToItsStart() {
        addAndRollBackInput();
        deployment.cluster.createTopic("added", TASK_COUNT, 1 << 20);
        addInputAndAssertHalt();

        for (int partition : PARTITIONS) {
            runAction(log ->
                    MoveInput.movePositions(log, List.of(partition), Map.of("added", 0L), false, ResultPolicy.EXACT));
        }

        resumeAndAssertResults();
    }

    @Test
    void retainedInputContinuesAtItsPositionAfterKeepOffsets() {
        addAndRollBackInput();
        addInputAndAssertHalt();

        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), true, ResultPolicy.EXACT));

        resumeAndAssertResults();
    }

    @Test
    void secondRollbackNeedsNoPosition() {
        addAndRollBackInput();
        addInputAndAssertHalt();

        deployment.deploy(defineForwarding().build(), 0);
        runAction(log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));

        sendValue("input", "d");
        assertResults("a", "d");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void commitSupplementDecidesWithoutAnOperator(boolean isRecreated) {
        deployment.loadLevel1Fixture("rolled-back-input");
        if (isRecreated) {
            deployment.cluster.createTopic("added", TASK_COUNT, 1 << 20);
        }
        sendValue("added", "b");
        sendValue("added", "c");
        deployment.deploy(defineAddition(), 0);
        deployment.getWorker(0).throwNextHalt();
        assertResults("a", "b", "c");
    }

    /** The fixture's application has added the input, forwarded its value "a", and rolled it back. */
    private void addAndRollBackInput() {
        deployment.loadLevel1Fixture("rolled-back-input");
        for (int partition : PARTITIONS) {
            deployment.cluster.append(new ProducerRecord<byte[], byte[]>(
                    Deployment.INTERNAL_TOPICS.getControl().topic(),
                    0,
                    0L,
                    ("supplement/" + partition).getBytes(UTF_8),
                    null));
        }
        deployment.deploy(defineForwarding().build(), 0);
    }

    private void addInputAndAssertHalt() {
        sendValue("added", "b");
        sendValue("added", "c");
        deployment.deploy(defineAddition(), 0);

        assertResults("a");
        assertThatThrownBy(deployment.getWorker(0)::throwNextHalt).hasMessageContaining("has no topic ID");
        assertThatThrownBy(() -> runAction(log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT)))
                .hasMessageContaining("--keep-offsets");
    }

    private void resumeAndAssertResults() {
        runAction(log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        deployment.settle();
        assertResults("a", "b", "c");
        deployment.deploy(defineAddition(), 0);
        sendValue("added", "d");
        assertResults("a", "b", "c", "d");
    }

    private void runAction(Consumer<DamagedLog> action) {
        new DeploymentRecovery(deployment).applyAction(action);
    }

    private void sendValue(String topic, String value) {
        deployment.sendToAll(topic, value, deployment.scheduler.getEpochMs());
        deployment.settle();
    }

    private void assertResults(String... expected) {
        PARTITIONS.forEach(partition -> assertThat(deployment.readValues("output", partition))
                .as("results of task %d", partition)
                .containsExactly(expected));
    }

    private static ApplicationBuilder defineForwarding() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(INPUT, Processors.forward(OUTPUT));
    }

    private static Application defineAddition() {
        return defineForwarding().addInput(ADDED, Processors.forward(OUTPUT)).build();
    }
}
