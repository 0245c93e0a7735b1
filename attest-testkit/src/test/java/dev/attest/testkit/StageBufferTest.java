package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import java.util.Objects;
import java.util.stream.IntStream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The buffer of a repartition stage neither loses nor reorders a task's records. */
class StageBufferTest {
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_INPUT = Fixtures.createTopic("second-input");
    private static final KeyValueSpec<String, Long> COUNTS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());

    @Test
    void versionThatDoesNotReadTheBufferHaltsUntilItIsEmpty() {
        Deployment deployment = new Deployment(1, "input", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
        Application buffered = createForwarding(InputMode.MERGED).build();
        Application unbuffered = createForwarding(InputMode.PRIORITY).build();
        deployment.deploy(buffered, 0);
        deployment.killWorker(0);
        deployment.sendToAll("input", "first", 1);
        var lagging = deployment.cluster.getPartition(new TopicPartition("input", 1));
        lagging.beginOutage();
        deployment.deploy(buffered, 0);
        deployment.killWorker(0);
        lagging.endOutage();

        deployment.deploy(unbuffered, 0);
        assertThat(deployment.countRunningTasks(0)).isLessThan(Deployment.TASK_COUNT);

        deployment.deploy(buffered, 0);
        assertThat(countResults(deployment)).isEqualTo(Deployment.TASK_COUNT);
        deployment.deploy(unbuffered, 0);
        deployment.sendToAll("input", "second", 2);
        deployment.settle();
        assertThat(countResults(deployment)).isEqualTo(2 * Deployment.TASK_COUNT);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void recordsOfTwoInputsWithEqualTimestampsKeepTheirOrder(boolean isInputFirst) {
        Topic<String, String> first = isInputFirst ? INPUT : SECOND_INPUT;
        Topic<String, String> second = isInputFirst ? SECOND_INPUT : INPUT;
        TestDriver driver = new TestDriver(createBuilder(InputMode.MERGED)
                .addStore(COUNTS)
                .addInput(first, InputMode.UNTIMED, StageBufferTest::emitCounts)
                .addInput(second, InputMode.UNTIMED, StageBufferTest::emitCounts)
                .build());
        driver.send(first, "key", "", 5);
        driver.send(second, "key", "", 5);
        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("1", "2");
    }

    private static Processor<String, String> emitCounts(TaskContext task) {
        return record -> {
            long count =
                    Objects.requireNonNullElse(task.getKeyValueStore(COUNTS).get("key"), 0L) + 1;
            task.getKeyValueStore(COUNTS).put("key", count);
            task.getOutput(STAGE).emit("key", Long.toString(count));
        };
    }

    private static int countResults(Deployment deployment) {
        return IntStream.range(0, Deployment.TASK_COUNT)
                .map(partition -> deployment.readValues("output", partition).size())
                .sum();
    }

    private static ApplicationBuilder createForwarding(InputMode stageMode) {
        return createBuilder(stageMode).addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE));
    }

    /** The timers make the job depend on time. */
    private static ApplicationBuilder createBuilder(InputMode stageMode) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addOutput(STAGE)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {})
                .addInput(STAGE, stageMode, Processors.forward(OUTPUT));
    }
}
