package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import dev.attest.control.ControlRecord;
import dev.attest.control.UpgradeStatus;
import dev.attest.store.FeatureLevel;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** New versions that change a store: its Serdes, its time to live or its name. */
class StoreFormatTest {
    private static final KeyValueSpec<String, Long> LONGS = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
    private static final KeyValueSpec<String, Double> DOUBLES =
            KeyValueSpec.of("counts", Serdes.String(), Serdes.Double());
    private static final Topic<String, String> ROWS = Fixtures.createTopic("rows");
    private static final String LONG_FORMAT = "StringSerializer, LongSerializer";

    private final Deployment deployment = new Deployment(1, "input", "output");

    private static ApplicationBuilder countLongs(KeyValueSpec<String, Long> spec) {
        return Application.builder().addOutput(OUTPUT).addStore(spec).addInput(INPUT, task -> record -> {
            var counts = task.getKeyValueStore(spec);
            Long previous = counts.get("count");
            counts.put("count", previous == null ? 1 : previous + 1);
            task.getOutput(OUTPUT).emit("key", "" + counts.get("count"));
        });
    }

    private static ApplicationBuilder readDoubles(KeyValueSpec<String, Double> spec) {
        return Application.builder()
                .addOutput(OUTPUT)
                .addStore(spec)
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit("key", "" + task.getKeyValueStore(spec).get("count")));
    }

    private static List<String> deployAndSend(TestDriver driver, ApplicationBuilder version) {
        driver.crashAndUpgrade(version.build());
        driver.send(INPUT, "key", "", 0);
        return driver.readOutput(OUTPUT).stream().map(InputRecord::getValue).toList();
    }

    private static void assertRefused(TestDriver driver, ApplicationBuilder version) {
        driver.crashAndUpgrade(version.build());
        assertThatThrownBy(driver::processInput)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("acceptStoreFormat(\"counts\", \"" + LONG_FORMAT + "\")");
    }

    @Test
    void otherSerdeNeedsAMigrationThatConvertsTheValues() {
        TestDriver driver = new TestDriver(countLongs(LONGS).build());
        assertThat(deployAndSend(driver, countLongs(LONGS))).containsExactly("1");
        var current = DOUBLES.withVersion(2);
        assertRefused(driver, readDoubles(DOUBLES));
        assertRefused(driver, readDoubles(current).migrateStore(DOUBLES, current));
        assertThat(deployAndSend(
                        driver, readDoubles(current).migrateStore(LONGS, current, (key, count) -> (double) count)))
                .containsExactly("1.0");
    }

    @Test
    void acceptedFormatRunsAndCanBeRolledBack() {
        Serde<Long> longs = Serdes.Long();
        var renamed = KeyValueSpec.of(
                "counts",
                Serdes.String(),
                Serdes.<Long>serdeFrom(
                        (topic, count) -> longs.serializer().serialize(topic, count),
                        (topic, bytes) -> longs.deserializer().deserialize(topic, bytes)));
        TestDriver driver = new TestDriver(countLongs(LONGS).build());
        assertThat(deployAndSend(driver, countLongs(LONGS))).containsExactly("1");
        assertRefused(driver, countLongs(renamed));
        assertThat(deployAndSend(driver, countLongs(renamed).acceptStoreFormat("counts", LONG_FORMAT)))
                .containsExactly("2");
        driver.crashAndRecover();
        IntStream.range(0, 20).forEach(round -> driver.processInput());
        assertThat(deployAndSend(driver, countLongs(LONGS))).containsExactly("3");
    }

    @ParameterizedTest
    @CsvSource({"UNTIMED, 0", "UNTIMED, 1000", "MERGED, -1"})
    void addedTimeToLiveKeepsEntriesThatStreamTimeDoesNotCover(InputMode mode, long otherTimestampMs) {
        Topic<String, String> other = Fixtures.createTopic("other");
        Function<KeyValueSpec<String, String>, ApplicationBuilder> versions = spec -> Application.builder()
                .addOutput(OUTPUT)
                .addStore(spec)
                .addInput(other, task -> record -> {})
                .addInput(INPUT, mode, task -> record -> {
                    task.getOutput(OUTPUT)
                            .emit("key", "" + task.getKeyValueStore(spec).get(record.getKey()));
                    task.getKeyValueStore(spec).put(record.getKey(), "seen");
                });
        long nowMs = TestDriver.START_TIME.toEpochMilli();
        TestDriver driver = new TestDriver(versions.apply(Fixtures.TABLE).build());
        driver.send(other, "", "", otherTimestampMs > 0 ? nowMs / 2 : -1);
        List.of("a", "b").forEach(key -> driver.send(INPUT, key, "", otherTimestampMs < 0 ? -1 : nowMs));
        driver.processInput();

        var current = Fixtures.TABLE.withTimeToLive(Duration.ofDays(30));
        driver.crashAndUpgrade(
                versions.apply(current).migrateStore(Fixtures.TABLE, current).build());
        List.of("a", "b").forEach(key -> driver.send(INPUT, key, "", nowMs));
        driver.send(INPUT, "a", "", nowMs);
        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .containsExactly("null", "null", "seen", "seen", "seen");
    }

    private static ApplicationBuilder defineLookup(String storeName, boolean isOrdered) {
        var table = KeyValueSpec.of(storeName, Serdes.String(), Serdes.String());
        ApplicationBuilder builder = Application.builder()
                .addOutput(OUTPUT)
                .addStore(table)
                .addInput(ROWS, Processors.materialize(table))
                .addInput(INPUT, task -> {
                    var rows = task.getKeyValueStore(table);
                    return record -> task.getOutput(OUTPUT).emit("key", "" + rows.get(record.getKey()));
                });
        return isOrdered
                ? builder.addRepartition(Topic.managed("stage", Serdes.String(), Serdes.String()), task -> record -> {})
                        .setMaxDelay(Duration.ofDays(1))
                : builder;
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void tableIsLoadedIntoItsNewStore(boolean isOrdered) {
        long nowMs = TestDriver.START_TIME.toEpochMilli();
        TestDriver driver = new TestDriver(defineLookup("rows-1", isOrdered).build());
        driver.send(ROWS, "a", "old", nowMs - 3_000);
        driver.send(INPUT, "a", "", nowMs - 2_000);
        driver.send(ROWS, "b", "later", nowMs);
        driver.processInput();
        // The former disk must not hold the drop back.
        driver.crashAndRebuild();
        driver.processInput();

        driver.crashAndUpgrade(
                defineLookup("rows-2", isOrdered).dropStore("rows-1").build());
        driver.send(INPUT, "a", "", nowMs - 1_000);
        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).containsExactly("old", "old");
    }

    @Test
    void timersFireUnderTheNameOfADroppedStoreThatHadItsOwnTime() {
        var untimed = KeyValueSpec.of("name", Serdes.String(), Serdes.String()).withTimeToLive(Duration.ofDays(1));
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(untimed)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        task -> record -> task.getKeyValueStore(untimed).put("key", ""))
                .build());
        driver.send(INPUT, "key", "", 1_000);
        driver.processInput();
        driver.crashAndUpgrade(Application.builder()
                .dropStore("name")
                .addInput(INPUT, task -> record -> {})
                .build());
        driver.send(INPUT, "key", "", 2_000);
        driver.processInput();

        var timers = TimerSpec.of("name", Serdes.String());
        driver.crashAndUpgrade(Application.builder()
                .addOutput(OUTPUT)
                .addTimers(
                        timers, task -> (key, timeMs) -> task.getOutput(OUTPUT).emit(key, "fired"))
                .addInput(INPUT, task -> record -> task.getTimers(timers).schedule("key", record.getTimestampMs() + 1))
                .build());
        driver.send(INPUT, "key", "", 3_000);
        driver.send(INPUT, "key", "", 4_000);
        assertThat(driver.readOutput(OUTPUT)).hasSize(1);
    }

    @Test
    void formatsAreRecordedWhenTheLevelRises() {
        var hold = deployment.operator.append(new ControlRecord.LevelHold());
        assertThat(deployment.scheduler.runUntil(hold::isDone, 10_000)).isTrue();
        deployment.deploy(countLongs(LONGS).build(), 0, 1);
        assertThat(deployment.readControl().getAgreement().getDefinition().semantics())
                .isNull();
        assertThat(UpgradeStatus.create(deployment.readControl()).pendingChanges())
                .noneMatch(change -> change.contains("definition"));
        deployment.sendToAll("input", "", 0);

        var unused = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
        deployment.settle();
        assertThat(deployment.readControl().getFeatureLevel()).isEqualTo(FeatureLevel.LATEST);
        assertThat(deployment.countRunningTasks(0) + deployment.countRunningTasks(1))
                .isEqualTo(Deployment.TASK_COUNT);
        assertThatThrownBy(() -> deployment.deploy(readDoubles(DOUBLES).build(), 0))
                .hasMessageContaining(LONG_FORMAT);
    }

    @Test
    void versionsThatAddOneStoreWithDifferentSerdesNeverShareIt() {
        deployment.deploy(
                Application.builder()
                        .addOutput(OUTPUT)
                        .addInput(INPUT, Processors.forward(OUTPUT))
                        .build(),
                0,
                1,
                2);
        deployment.deploy(readDoubles(DOUBLES).build(), 2);
        deployment.deploy(countLongs(LONGS).build(), 0, 1);
        deployment.scheduler.runFor(60_000);
        assertThat(deployment.countRunningTasks(2)).isZero();
        assertThat(deployment.countRunningTasks(0) + deployment.countRunningTasks(1))
                .isEqualTo(Deployment.TASK_COUNT);
    }
}
