package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioner;
import dev.attest.api.Partitioning;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.TaskContext;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import dev.attest.testkit.simulation.SimulatedTransaction;
import java.time.Duration;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The order of a merged source, an independent source, its timers and the stage that they feed. */
class StageSourceOrderTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final KeyValueSpec<String, String> LATEST =
            KeyValueSpec.of("latest", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());

    enum TableKind {
        MATERIALIZED,
        DECLARED,
        UNDECLARED;

        Function<TaskContext, Processor<String, String>> createFactory() {
            Function<TaskContext, Processor<String, String>> factory = task -> {
                var table = task.getKeyValueStore(TABLE);
                return record -> table.put(record.requireKey(), record.getValue());
            };
            return switch (this) {
                case MATERIALIZED -> Processors.materialize(TABLE);
                case DECLARED -> Processors.declareTable(factory);
                case UNDECLARED -> factory;
            };
        }
    }

    @ParameterizedTest
    @CsvSource({"MATERIALIZED,true", "MATERIALIZED,false", "DECLARED,true", "DECLARED,false"})
    void firstRecordAfterEachStartJoinsTheTable(TableKind kind, boolean isLookupInFactory) {
        ApplicationBuilder builder = createBuilder(kind).addInput(INPUT, InputMode.UNTIMED, task -> {
            var table = isLookupInFactory ? task.getKeyValueStore(TABLE) : null;
            return record -> task.getOutput(STAGE)
                    .emit("key", (table == null ? task.getKeyValueStore(TABLE) : table).get("key"));
        });
        if (!isLookupInFactory) {
            builder.uses(TABLE, STAGE);
        }
        TestDriver driver = new TestDriver(
                builder.addRepartition(STAGE, Processors.forward(OUTPUT)).build());
        for (int run = 1; run <= 2; run++) {
            driver.crashAndRecover();
            driver.send(ROWS, "key", "row" + run, run * 10L);
            driver.send(INPUT, "key", "", run * 10L + 1);

            assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("row" + run);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void prioritySourceJoinsADeclaredTable(boolean isLookupInFactory) {
        ApplicationBuilder builder = createBuilder(TableKind.DECLARED)
                .addInput(Fixtures.createTopic("untimed"), InputMode.UNTIMED, Processors.forward(STAGE))
                .addInput(INPUT, InputMode.PRIORITY, task -> {
                    var table = isLookupInFactory ? task.getKeyValueStore(TABLE) : null;
                    return new Processor<String, String>() {
                        @Override
                        public void process(InputRecord<String, String> record) {
                            task.getOutput(STAGE)
                                    .emit("key", (table == null ? task.getKeyValueStore(TABLE) : table).get("key"));
                        }

                        @Override
                        public boolean hasPriority() {
                            return false;
                        }
                    };
                });
        if (!isLookupInFactory) {
            builder.uses(TABLE, STAGE);
        }
        TestDriver driver = new TestDriver(
                builder.addRepartition(STAGE, Processors.forward(OUTPUT)).build());
        for (int run = 1; run <= 2; run++) {
            driver.crashAndRecover();
            driver.send(ROWS, "key", "row" + run, run * 10L);
            driver.send(INPUT, "key", "", run * 10L + 1);

            assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("row" + run);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "UNTIMED,0,false", "UNTIMED,0,true", "UNTIMED,1,false", "UNTIMED,1,true",
        "UNMERGED,0,false", "UNMERGED,0,true", "UNMERGED,1,false", "UNMERGED,1,true"
    })
    void timerOfASourceJoinsADeclaredTable(InputMode mode, int partition, boolean isRestarted) {
        TestDriver driver = new TestDriver(buildTimerJoin(mode), 2);
        driver.sendToPartition(INPUT, 0, "key", "timer", 1);
        if (isRestarted) {
            driver.processInput();
            driver.crashAndRecover();
        }
        driver.sendToPartition(ROWS, 0, "key", "earlier", 4_000);
        driver.sendToPartition(ROWS, 0, "key", "current", 5_000);
        driver.sendToPartition(ROWS, 0, "key", "later", 15_000);
        driver.sendToPartition(INPUT, partition, "key", "direct", 120_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("current");
    }

    @Test
    void timerOfASourceWaitsForTheFirstRowAfterAStart() {
        Deployment deployment =
                new Deployment(1, "input", "rows", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
        ProducerRecord<byte[], byte[]> timer = createRecord("input", "timer", 1);
        deployment.cluster.append(timer);
        deployment.deploy(buildTimerJoin(InputMode.UNTIMED), 0);
        SimulatedTransaction transaction = deployment.cluster.beginTransaction();
        transaction.append(createRecord("rows", "current", 5_000));
        deployment.cluster.append(new ProducerRecord<>(
                "input", (timer.partition() + 1) % Deployment.TASK_COUNT, 20_000L, null, "direct".getBytes(UTF_8)));
        deployment.settle();
        transaction.commit();
        deployment.settle();

        assertThat(deployment.readValues("output", timer.partition())).containsExactly("current");
    }

    /** The value {@code timer} schedules a timer for 10,000 ms, whose handler emits the table's row. */
    private static Application buildTimerJoin(InputMode mode) {
        return Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addTimers(TIMERS, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    return (key, timeMs) -> task.getOutput(OUTPUT).emit(key, String.valueOf(table.get(key)));
                })
                .addInput(ROWS, InputMode.MERGED, TableKind.DECLARED.createFactory())
                .addInput(INPUT, mode, task -> record -> {
                    if (record.requireValue().equals("timer")) {
                        task.getTimers(TIMERS).schedule("key", 10_000);
                    } else {
                        task.getOutput(STAGE).emit("key", "");
                    }
                })
                .uses(TIMERS, STAGE)
                .addRepartition(STAGE, task -> record -> {})
                .build();
    }

    @Test
    void untimedSourceJoinsNoRowThatHasExpiredAtItsTimestamp() {
        var table = TABLE.withTimeToLive(Duration.ofSeconds(10));
        TestDriver driver = new TestDriver(createBuilder()
                .addStore(table)
                .addInput(ROWS, InputMode.MERGED, Processors.materialize(table))
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getOutput(STAGE)
                                .emit(
                                        "key",
                                        task.getKeyValueStore(table).get("key") + "/"
                                                + task.getKeyValueStore(table)
                                                        .scan(null, null)
                                                        .toList()
                                                        .size()))
                .uses(table, STAGE)
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());
        driver.send(ROWS, "key", "row", 1_000);
        driver.send(INPUT, "key", "", 11_000);
        driver.send(INPUT, "key", "", 11_001);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("row/1", "null/0");
    }

    @Test
    void sourceReadsADeclaredTableInAWindowedSet() {
        var keys = WindowedSetSpec.of("keys", Serdes.String(), Serdes.String(), Duration.ofHours(1));
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(keys)
                .addOutput(OUTPUT)
                .addInput(
                        ROWS,
                        InputMode.MERGED,
                        Processors.declareTable(
                                task -> record -> task.getWindowedSet(keys).add("all", record.requireKey())))
                .uses(keys)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getOutput(STAGE)
                                .emit(
                                        "key",
                                        String.valueOf(task.getWindowedSet(keys).contains("all", "key"))))
                .uses(keys, STAGE)
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());
        driver.send(ROWS, "key", "", 10);
        driver.send(INPUT, "key", "", 11);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("true");
    }

    @ParameterizedTest
    @EnumSource
    void stageJoinsTheRowOfItsTimeIfTheSourceHasAnotherStore(TableKind kind) {
        TestDriver driver = new TestDriver(createBuilder(kind)
                .addStore(LATEST)
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    task.getKeyValueStore(LATEST).put("key", "");
                    task.getOutput(STAGE).emit("key", "");
                })
                .uses(LATEST, STAGE)
                .addRepartition(STAGE, StageSourceOrderTest::joinTable)
                .build());
        for (int run = 0; run < 2; run++) {
            driver.crashAndRecover();
            driver.send(INPUT, "key", "", run * 100L + 1);
            for (int index = 1; index <= 3; index++) {
                driver.send(ROWS, "key", "row" + index, run * 100L + index * 10L);
                driver.send(INPUT, "key", "", run * 100L + index * 10L + 1);
            }

            assertThat(driver.readOutput(OUTPUT))
                    .map(InputRecord::getValue)
                    .containsExactly(run == 0 ? "null" : "row3", "row1", "row2", "row3");
        }
    }

    @ParameterizedTest
    @CsvSource({"MATERIALIZED,UNMERGED", "MATERIALIZED,UNTIMED", "UNDECLARED,UNMERGED", "UNDECLARED,UNTIMED"})
    void rowFiresTheTimersOfAnIdleSource(TableKind kind, InputMode mode) {
        TestDriver driver = new TestDriver(addDelay(createBuilder(kind), mode), 2);
        IntStream.range(0, 2).forEach(partition -> driver.sendToPartition(INPUT, partition, "key", "10000", 1));
        driver.processInput();
        IntStream.range(0, 2).forEach(partition -> driver.sendToPartition(ROWS, partition, "key", "", 120_000));

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("9999", "9999");
    }

    @ParameterizedTest
    @CsvSource({"0,true", "0,false", "1,true", "1,false"})
    void recordOfAnUntimedSourceFollowsTheEarlierTimersOfAnyTask(int partition, boolean isBacklog) {
        TestDriver driver = new TestDriver(addDelay(createBuilder(), InputMode.UNTIMED), 2);
        driver.sendToPartition(INPUT, 0, "key", "10000", 1);
        driver.sendToPartition(INPUT, 0, "key", "20000", 2);
        driver.sendToPartition(INPUT, 0, "key", "130000", 3);
        if (!isBacklog) {
            driver.processInput();
            driver.crashAndRecover();
        }
        driver.sendToPartition(INPUT, partition, "key", "direct", 120_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("9999", "19999", "120000");
    }

    @Test
    void untimedSourceWithTimersAdvancesTheirTime() {
        TestDriver driver = new TestDriver(addDelay(createBuilder(), InputMode.UNTIMED));
        driver.send(INPUT, "key", "10000", 1);
        driver.send(INPUT, "key", "130000", 120_000);

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).containsExactly("9999");
    }

    @ParameterizedTest
    @EnumSource
    void mergedSourceWaitsForTheStageRecordsOfItsTransaction(TableKind kind) {
        Deployment deployment =
                new Deployment(1, "input", "rows", "output", STAGE.resolveName(TestDriver.APPLICATION_ID));
        deployment.cluster.append(createRecord("rows", "old", 1));
        deployment.deploy(
                createBuilder(kind)
                        .addInput(INPUT, InputMode.UNTIMED, Processors.forward(STAGE))
                        .addRepartition(STAGE, StageSourceOrderTest::joinTable)
                        .build(),
                0);
        SimulatedTransaction transaction = deployment.cluster.beginTransaction();
        transaction.append(createRecord("rows", "new", 9_000));
        deployment.cluster.append(createRecord("input", "", 2_000));
        deployment.settle();
        transaction.append(createRecord("input", "", 5_000));
        transaction.commit();
        deployment.settle();

        assertThat(IntStream.range(0, Deployment.TASK_COUNT)
                        .boxed()
                        .flatMap(partition -> deployment.readValues("output", partition).stream()))
                .containsExactly("old", "old");
    }

    private static ProducerRecord<byte[], byte[]> createRecord(String topic, String value, long timestampMs) {
        int partition = Partitioner.MURMUR2.selectPartition("key".getBytes(UTF_8), Deployment.TASK_COUNT);
        return new ProducerRecord<>(topic, partition, timestampMs, "key".getBytes(UTF_8), value.getBytes(UTF_8));
    }

    private static Processor<String, String> joinTable(TaskContext task) {
        var table = task.getKeyValueStore(TABLE);
        return record -> task.getOutput(OUTPUT).emit("key", String.valueOf(table.get("key")));
    }

    /** A numeric value reaches the stage through a timer of that time. The stage emits its stream time, which is 1 ms lower for a timer's record. */
    private static Application addDelay(ApplicationBuilder builder, InputMode mode) {
        return builder.addInput(INPUT, mode, task -> record -> {
                    if (record.requireValue().equals("direct")) {
                        task.getOutput(STAGE).emit("key", "");
                    } else {
                        task.getTimers(TIMERS).schedule("key", Long.parseLong(record.requireValue()));
                    }
                })
                .uses(TIMERS, STAGE)
                .addRepartition(
                        STAGE,
                        task -> record -> task.getOutput(OUTPUT).emit("key", Long.toString(task.getStreamTimeMs())))
                .build();
    }

    private static ApplicationBuilder createBuilder(TableKind kind) {
        return createBuilder().addStore(TABLE).addInput(ROWS, InputMode.MERGED, kind.createFactory());
    }

    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addTimers(
                        TIMERS, task -> (key, timeMs) -> task.getOutput(STAGE).emit(key, ""));
    }
}
