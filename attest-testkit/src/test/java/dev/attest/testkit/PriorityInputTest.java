package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.Processor;
import dev.attest.api.Topic;
import dev.attest.execution.ApplicationProgram;
import dev.attest.testkit.simulation.Scheduler;
import dev.attest.testkit.simulation.SimulatedCluster;
import dev.attest.testkit.simulation.SimulatedDisk;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.Random;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each record of the input looks up a row that was written to a priority input before it. */
class PriorityInputTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final long SETTLE_TIME_MS = 200_000;

    private final Scheduler scheduler = new Scheduler(1);
    private final SimulatedCluster cluster = new SimulatedCluster(scheduler);
    private boolean hasBarrier = true;

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void lookupsOvertakeTheirRowsOnlyWithoutPriority(boolean hasPriority) {
        ApplicationProgram program = createProgram(() -> hasPriority);
        DriverWorker worker = startWorker(program);
        Random random = new Random(1);
        int lookupCount = 300;
        for (int index = 0; index < lookupCount; index++) {
            for (int count = random.nextInt(10) == 0 ? 2_000 : 0; count > 0; count--) {
                appendRecord(ROWS, "filler");
            }
            appendRecord(ROWS, "key" + index);
            appendRecord(INPUT, "key" + index);
            scheduler.runFor(random.nextInt(1 << random.nextInt(12)));
            if (random.nextInt(50) == 0) {
                worker.kill();
                worker = startWorker(program);
            }
        }
        assertThat(readResults()).hasSize(lookupCount);
        assertThat(readResults().contains("missing")).isEqualTo(!hasPriority);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void partitionWithoutLeaderBlocksOtherInputsOnlyWithPriority(boolean hasPriority) {
        ApplicationProgram program = createProgram(() -> hasPriority);
        DriverWorker worker = startWorker(program);
        scheduler.runFor(SETTLE_TIME_MS);
        worker.kill();
        SimulatedPartition rows = cluster.getPartition(new TopicPartition(ROWS.name(), 0));
        appendRecord(ROWS, "key");
        rows.beginOutage();
        appendRecord(INPUT, "key");
        startWorker(program);
        assertThat(readResults()).hasSize(hasPriority ? 0 : 1);

        rows.endOutage();
        assertThat(readResults()).containsExactly(hasPriority ? "found" : "missing");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void offsetThatADeposedLeaderReportsLetsNoLookupOvertake(boolean createsBarrier) {
        hasBarrier = createsBarrier;
        DriverWorker worker = startWorker(createProgram(() -> true));
        scheduler.runFor(SETTLE_TIME_MS);
        SimulatedPartition rows = cluster.getPartition(new TopicPartition(ROWS.name(), 0));
        worker.getLog().freezeReportedOffsets(rows.getName());
        rows.beginOutage();
        appendRecord(ROWS, "key");
        appendRecord(INPUT, "key");
        assertThat(readResults()).isEmpty();
        rows.endOutage();
        assertThat(readResults()).containsExactly("found");
    }

    @Test
    void deletionOfAnUnprocessedRowHaltsTheTask() {
        ApplicationProgram program = createProgram(() -> false);
        DriverWorker first = startWorker(program);
        scheduler.runFor(SETTLE_TIME_MS);
        first.kill();
        appendRecord(ROWS, "key");
        cluster.getPartition(new TopicPartition(ROWS.name(), 0)).deleteBefore(1);
        DriverWorker second = startWorker(program);
        scheduler.runFor(SETTLE_TIME_MS);
        assertThatThrownBy(second::throwNextHalt).hasMessageContaining("rows-0");
    }

    @Test
    void exceptionFromHasPriorityHaltsTheTask() {
        TestDriver driver = new TestDriver(createApplication(() -> {
            throw new IllegalStateException("injected");
        }));
        driver.send(INPUT, "key", "", 0);
        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContainingAll("hasPriority() of topic rows", "injected");
    }

    private Application createApplication(BooleanSupplier hasPriority) {
        return Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT)
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        record.getKey(),
                                        task.getKeyValueStore(TABLE).get(record.requireKey()) == null
                                                ? "missing"
                                                : "found"))
                .addInput(ROWS, InputMode.PRIORITY, task -> new Processor<String, String>() {
                    @Override
                    public void process(InputRecord<String, String> record) {
                        if (record.getKey() != null) {
                            task.getKeyValueStore(TABLE).put(record.requireKey(), "row");
                        }
                    }

                    @Override
                    public byte[] createBarrier() {
                        return hasBarrier ? new byte[0] : null;
                    }

                    @Override
                    public boolean hasPriority() {
                        return hasPriority.getAsBoolean();
                    }
                })
                .build();
    }

    private ApplicationProgram createProgram(BooleanSupplier hasPriority) {
        ApplicationProgram program = new ApplicationProgram(createApplication(hasPriority), TestDriver.APPLICATION_ID);
        cluster.createTopics(program.getTopics(), 1, 1 << 20);
        return program;
    }

    private DriverWorker startWorker(ApplicationProgram program) {
        return new DriverWorker(
                program,
                scheduler,
                scheduler,
                cluster,
                new SimulatedDisk(scheduler.getRandom().nextLong()));
    }

    private void appendRecord(Topic<String, String> topic, String key) {
        cluster.append(new ProducerRecord<>(topic.name(), 0, 0L, key.getBytes(UTF_8), new byte[0]));
    }

    private List<String> readResults() {
        scheduler.runFor(SETTLE_TIME_MS);
        return cluster.getPartition(new TopicPartition(OUTPUT.name(), 0)).readCommitted(0).stream()
                .map(record -> new String(record.value(), UTF_8))
                .toList();
    }
}
