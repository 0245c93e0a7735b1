package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.api.TransientException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** With ordered stages, only calls that keep to the declared graph have an effect. */
class DeclaredUsesTest {
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final Topic<String, String> SECOND_STAGE = Topic.managed("second", Serdes.String(), Serdes.String());

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void undeclaredStoreHaltsAtItsRecordUntilAVersionDeclaresIt(boolean catchesFailure) {
        Supplier<ApplicationBuilder> createVersion = () -> createBuilder()
                .setDeadLetterTopic("dead-letters")
                .addInput(INPUT, Processors.forward(STAGE))
                .addRepartition(STAGE, task -> record -> {
                    task.getOutput(OUTPUT).emit("key", record.getValue());
                    try {
                        if (record.requireValue().equals("write")) {
                            task.getKeyValueStore(TABLE).put("key", "written");
                        }
                    } catch (RuntimeException e) {
                        if (!catchesFailure) {
                            throw e;
                        }
                    }
                });
        TestDriver driver = new TestDriver(createVersion.get().build());
        List.of("first", "write", "last").forEach(value -> driver.send(INPUT, "key", value, 1));

        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContainingAll("topic test-stage", "store table", "uses()");
        assertThat(readValues(driver)).containsExactly("first");

        driver.crashAndUpgrade(createVersion.get().uses(TABLE).build());
        assertThat(readValues(driver)).containsExactly("write", "last");
        assertThat(driver.readOutput(Fixtures.createTopic("dead-letters"))).isEmpty();
    }

    @Test
    void handleOfAnotherCallerCountsAsAUse() {
        var handles = new ArrayList<KeyValueStore<String, String>>();
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, task -> {
                    handles.add(0, task.getKeyValueStore(TABLE));
                    return Processors.forward(STAGE).apply(task);
                })
                .addRepartition(STAGE, task -> record -> handles.get(0).put("key", ""))
                .build());
        driver.send(INPUT, "key", "", 1);

        assertThatThrownBy(driver::processInput).hasMessageContaining("has not declared store table");
    }

    @Test
    void callerWithoutUsesMayWriteToTheStagesAddedAfterItsOwn() {
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(INPUT, task -> record -> task.getOutput(STAGE).emit("key", "first"))
                .addRepartition(
                        STAGE, task -> record -> task.getOutput(SECOND_STAGE).emit("key", record.getValue()))
                .addRepartition(SECOND_STAGE, task -> record -> {
                    task.getOutput(record.getTimestampMs() == 1 ? OUTPUT : STAGE)
                            .emit("key", record.getValue());
                })
                .build());
        driver.send(INPUT, "key", "", 1);
        assertThat(readValues(driver)).containsExactly("first");

        driver.send(INPUT, "key", "", 2);
        assertThatThrownBy(driver::processInput).hasMessageContaining("has not declared topic test-stage");
    }

    @Test
    void untimedSourceThatFiltersByTheTimeOfAnUndeclaredTableHalts() {
        Supplier<ApplicationBuilder> createVersion = () -> createBuilder()
                .addInput(ROWS, Processors.materialize(TABLE))
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    if (record.getTimestampMs() <= task.getStreamTimeMs() + 1_000) {
                        task.getOutput(STAGE)
                                .emit("key", task.getKeyValueStore(TABLE).get("key"));
                    }
                });
        TestDriver driver = new TestDriver(createVersion.get().build());
        driver.send(ROWS, "key", "row", 5_000);
        driver.send(INPUT, "key", "", 5_500);
        assertThatThrownBy(driver::processInput).hasMessageContainingAll("reads stream time", "uses()");

        driver.crashAndUpgrade(createVersion.get().uses(TABLE, STAGE).build());
        assertThat(readValues(driver)).containsExactly("row");
    }

    @Test
    void noCallRunsUntilEveryFactoryHasShownItsLookups() {
        AtomicBoolean isServiceDown = new AtomicBoolean(true);
        TestDriver driver = new TestDriver(createBuilder()
                .addInput(ROWS, InputMode.UNMERGED, task -> {
                    if (isServiceDown.get()) {
                        throw new TransientException("isServiceDown is true");
                    }
                    var table = task.getKeyValueStore(TABLE);
                    return record -> table.put("key", record.getValue());
                })
                .addInput(INPUT, InputMode.UNMERGED, task -> {
                    var table = task.getKeyValueStore(TABLE);
                    return record -> task.getOutput(OUTPUT).emit("key", String.valueOf(table.get("key")));
                })
                .addRepartition(STAGE, task -> record -> {})
                .build());
        driver.send(INPUT, "key", "", 1);
        driver.send(ROWS, "key", "row", 2);
        driver.send(INPUT, "key", "", 3);
        assertThatThrownBy(driver::processInput).hasMessageContaining("isServiceDown");
        assertThat(readValues(driver)).isEmpty();

        isServiceDown.set(false);
        driver.crashAndRecover();
        assertThat(readValues(driver)).containsExactly("null", "row");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void outlierThatAnUntimedSourceRejectsDelaysNoSuccessorInASharedOperator(boolean isBacklog) {
        TestDriver driver = new TestDriver(createBuilder()
                .requireDeterminism(Duration.ofSeconds(1))
                .addInput(ROWS, task -> record -> task.getKeyValueStore(TABLE).put("key", record.getValue()))
                .uses(TABLE)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        "key",
                                        record.requireValue().equals("outlier")
                                                ? "rejected"
                                                : task.getKeyValueStore(TABLE).get("key")))
                .uses(TABLE)
                .addRepartition(STAGE, task -> record -> {})
                .build());
        IntStream.range(0, 4).forEach(index -> {
            driver.setWallClock(Instant.ofEpochSecond(10L * index));
            driver.send(INPUT, "key", index == 1 ? "outlier" : "valid", index == 1 ? 600_000 : index * 10_000L + 1);
            driver.send(ROWS, "key", "row" + index, index * 10_000L);
            if (!isBacklog) {
                driver.processInput();
            }
        });
        driver.setWallClock(TestDriver.START_TIME);

        assertThat(readValues(driver)).containsExactly("row0", "rejected", "row2", "row3");
    }

    @Test
    void rejectedOutlierDoesNotAdvanceAnIdleTable() {
        TestDriver driver = new TestDriver(createBuilder()
                .requireDeterminism(Duration.ofSeconds(1))
                .addInput(ROWS, Processors.materialize(TABLE))
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                    if (!record.requireValue().equals("outlier")) {
                        task.getOutput(STAGE)
                                .emit("key", "" + task.getKeyValueStore(TABLE).get("key"));
                    }
                })
                .uses(TABLE, STAGE)
                .addRepartition(STAGE, Processors.forward(OUTPUT))
                .build());
        driver.send(INPUT, "key", "valid", 5_000);
        driver.send(INPUT, "key", "outlier", 600_000);
        assertThat(readValues(driver)).containsExactly("null");

        driver.send(ROWS, "key", "row", 6_000);
        driver.send(INPUT, "key", "valid", 7_000);
        assertThat(readValues(driver)).containsExactly("row");
    }

    @Test
    void requiredDeterminismHaltsAtADelayedRecordUntilAVersionAcceptsIt() {
        Supplier<ApplicationBuilder> createVersion = () -> createBuilder()
                .addInput(INPUT, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(OUTPUT));
        Duration maxDelay = Duration.ofSeconds(1);
        TestDriver driver =
                new TestDriver(createVersion.get().requireDeterminism(maxDelay).build(), 2);
        driver.sendToPartition(INPUT, 0, "key", "on time", 5_000);
        assertThat(readValues(driver)).containsExactly("on time");

        driver.sendToPartition(INPUT, 1, "key", "delayed", 4_000);
        assertThatThrownBy(driver::processInput)
                .hasMessageContainingAll("partition 1, offset 0", "requireDeterminism()");
        assertThat(readValues(driver)).isEmpty();

        driver.crashAndUpgrade(createVersion.get().setMaxDelay(maxDelay).build());
        assertThat(readValues(driver)).containsExactly("delayed");
    }

    @ParameterizedTest
    @EnumSource(names = {"PRIORITY", "HELD"})
    void builderRefusesDeterminismWithAModeThatDependsOnArrival(InputMode mode) {
        ApplicationBuilder builder = createBuilder()
                .requireDeterminism(Duration.ofSeconds(1))
                .addInput(INPUT, mode, Processors.forward(STAGE))
                .addRepartition(STAGE, Processors.forward(OUTPUT));

        assertThatThrownBy(builder::build)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContainingAll("input input", mode.name());
    }

    @Test
    void builderRefusesDelaysThatItCannotApply() {
        assertThatThrownBy(() -> createBuilder().requireDeterminism(Duration.ZERO))
                .hasMessageContaining("maxDelay");
        assertThatThrownBy(() -> createBuilder().setMaxDelay(Duration.ofMillis(-1)))
                .hasMessageContaining("maxDelay");
        assertThatThrownBy(() -> createBuilder().addFeedback(STAGE, Duration.ofMillis(-1), Processors.forward(OUTPUT)))
                .hasMessageContaining("delay");
        assertThatThrownBy(createBuilder()
                        .addInput(INPUT, Processors.forward(OUTPUT))
                        .setMaxDelay(Duration.ZERO)::build)
                .hasMessageContaining("need an application with a source and a repartition stage");
    }

    @Test
    void builderRefusesUsesWithoutACallerOrWithAnUnknownResource() {
        assertThatThrownBy(() -> Application.builder().addStore(TABLE).uses(TABLE))
                .hasMessageContaining("uses() must follow");
        assertThatThrownBy(Application.builder()
                        .addInput(INPUT, task -> record -> {})
                        .uses(TABLE)::build)
                .hasMessage("uses() names store table, which is not declared");
        assertThatThrownBy(Application.builder()
                        .addInput(INPUT, task -> record -> {})
                        .uses(STAGE)::build)
                .hasMessage("uses() names managed output stage, which is not declared");
    }

    /** The timers make the stages ordered. */
    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT)
                .addTimers(TimerSpec.of("unused", Serdes.String()), task -> (key, timeMs) -> {});
    }

    private static List<String> readValues(TestDriver driver) {
        return driver.readOutput(OUTPUT).stream().map(InputRecord::requireValue).toList();
    }
}
