package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowSpec;
import dev.attest.api.WindowStore;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.recovery.ChangelogSource;
import dev.attest.store.engine.KeyValueReplay;
import dev.attest.testkit.TestDriver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** Deployments that drop or migrate parts of a job. */
class JobChangeTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());

    private final Map<Integer, List<VersionedJob.Event>> events = new HashMap<>();
    private VersionedJob job;
    private ChangingJobRun run;
    private long eventTimeMs = Workload.START_TIME_MS;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seeds", 6));
    }

    /** Leaves each store with several pages of entries. */
    private void startVersion1(long seed, Predicate<Scenario> condition) {
        job = new VersionedJob("input", "output", seed % 2 == 0 ? 500 : 7_000);
        run = new ChangingJobRun(
                seed,
                job.createVersion1(),
                condition.and(scenario ->
                        scenario.taskCount() <= 2 && scenario.settings().writeBufferBytes() > 500));
        run.startWorkers();
        sendEvents(1_500);
        waitForResults();
    }

    private void sendEvents(int count) {
        for (int index = 0; index < count; index++) {
            eventTimeMs += 50;
            for (int partition = 0; partition < run.taskCount; partition++) {
                VersionedJob.Event event = VersionedJob.Event.draw(run.scheduler.getRandom(), eventTimeMs);
                events.computeIfAbsent(partition, absent -> new ArrayList<>()).add(event);
                run.sendRecord("input", partition, event.timestampMs(), event.key(), "");
            }
        }
    }

    private void runLoad(int roundCount) {
        for (int round = 0; round < roundCount; round++) {
            sendEvents(5);
            run.runFor(200);
        }
    }

    private long countResults(int partition, String pattern) {
        return run.readValues("output", partition).stream()
                .filter(result -> result.contains(pattern))
                .count();
    }

    private void waitForResults() {
        run.waitUntil(
                "all results",
                () -> events.keySet().stream()
                        .allMatch(task ->
                                countResults(task, "record") >= events.get(task).size()));
    }

    /** The further input passes each time to live. */
    private void assertOneSwitch() {
        sendEvents(1_000);
        waitForResults();
        events.forEach((task, sent) -> {
            job.checkResults(sent, run.readValues("output", task));
            assertThat(countResults(task, "2 record")).isGreaterThan(900);
            assertThat(run.readValues(VersionedJob.AUDIT_TOPIC, task)).hasSize((int) countResults(task, "1 record"));
        });
    }

    private void waitForAgreement() {
        run.waitUntil("the new definition", () -> {
            run.removeAbsentWorkers();
            return run.readControl().getAgreement().getEpoch() > 1;
        });
    }

    private long readDigest(int task, String storeName) {
        try (ChangelogSource source = run.createCommand().openChangelog()) {
            return KeyValueReplay.findDigest(source.findLastCommit(task), storeName)
                    .orElseThrow();
        }
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void rollingDeploymentSwitchesEachTaskOnceUnderFaults(long seed) {
        startVersion1(seed, scenario -> true);
        assertThat(readDigest(0, "scratch")).isNotZero();
        run.startFaults();
        run.deploy(job.createVersion2(), () -> runLoad(5));
        run.stopFaults();
        waitForAgreement();
        run.startFaults();
        sendEvents(100);
        run.waitUntil("the first result of version 2", () -> {
            run.scheduler.schedule(10_000, run::stopFaults);
            return countResults(0, "2 record") > 0;
        });
        run.getFleet().crashAll(true);
        runLoad(30);
        run.stopFaults();

        assertOneSwitch();
        run.runFor(10_000);
        for (String former : List.of("scratch", "counts", "visits#time-to-live", "visits#time-to-live-index")) {
            assertThat(readDigest(0, former)).as(former).isZero();
        }
    }

    @Test
    void mostWorkersChangeNothingUntilTheLastOneFollows() {
        startVersion1(1, scenario -> scenario.workerCount() == 3);
        run.setApplication(job.createVersion2());
        run.getFleet().machines().subList(0, 2).forEach(machine -> machine.crash(false));
        runLoad(200);
        waitForResults();
        assertThat(countResults(0, "2 record")).isZero();

        run.deploy(job.createVersion1(), () -> runLoad(100));
        waitForResults();
        job.checkResults(events.get(0), run.readValues("output", 0));

        run.deploy(job.createVersion2(), () -> {});
        waitForAgreement();
        assertOneSwitch();
    }

    @Test
    void replacedDiskDoesNotHoldAMigrationBack() {
        startVersion1(1, scenario -> scenario.workerCount() == 3);
        run.getFleet().machines().get(0).replaceDisk(StateDisk.createEmpty(1));
        runLoad(50);
        run.deploy(job.createVersion2(), () -> runLoad(10));

        run.runFor(10_000);
        assertThat(run.readControl().getAgreement().getEpoch()).isEqualTo(2);
        assertOneSwitch();
    }

    @Test
    void outageOfTheOtherWorkersDoesNotLetACanaryMigrate() {
        startVersion1(1, scenario -> scenario.workerCount() == 3);
        run.setApplication(job.createVersion2());
        run.getFleet().machines().subList(1, 3).forEach(machine -> machine.setEnabled(false));
        run.getFleet().crashAll(false);
        run.runFor(600_000);

        assertThat(run.readControl().getAgreement().getEpoch()).isOne();
    }

    @Test
    void droppedOutputGetsEveryResultDuringACanary() {
        Topic<String, String> copies = Topic.of("copies", Serdes.String(), Serdes.String());
        run = new ChangingJobRun(
                1,
                Application.builder()
                        .addOutput(OUTPUT)
                        .addOutput(copies)
                        .addInput(INPUT, Processors.forward(copies))
                        .build(),
                scenario -> scenario.workerCount() == 2 && scenario.taskCount() == 3);
        run.startWorkers();
        run.runFor(30_000);
        run.setApplication(Application.builder()
                .addOutput(OUTPUT)
                .dropTopic(copies)
                .addInput(INPUT, Processors.forward(OUTPUT))
                .build());
        run.getFleet().machines().get(0).crash(false);
        runLoad(300);
        run.runFor(10_000);

        assertThat(IntStream.range(0, 3)
                        .map(partition -> run.readRecords("copies", partition).size())
                        .sum())
                .isEqualTo(3 * 1_500);
    }

    @Test
    void unfinishedMigrationHaltsWithoutItsFunctionAndLosesNothing() {
        startVersion1(2, scenario -> scenario.workerCount() == 1 && scenario.taskCount() == 1);
        run.deploy(
                job.createVersion2((key, count) ->
                        key.compareTo("k2500") < 0 ? (count % 3 == 0 ? null : count + "000") : key.substring(99)),
                () -> {});
        run.waitUntil("the halt", () -> hasHalt("the migration of store counts failed"));
        run.deploy(job.createVersion2(null), () -> {});
        run.waitUntil("the refusal", () -> hasHalt("has entries of the former store 'counts'"));

        run.deploy(job.createVersion2(), () -> {});
        assertOneSwitch();
    }

    private boolean hasHalt(String reason) {
        return run.getFleet().listCopies(0).stream()
                .anyMatch(copy ->
                        copy.verdict() != null && copy.verdict().reason().contains(reason));
    }

    @Test
    void formerVersionIsRefusedAfterAMigration() {
        startVersion1(2, scenario -> scenario.workerCount() == 1);
        run.deploy(job.createVersion2(), () -> {});
        waitForAgreement();

        assertThatThrownBy(() -> run.deploy(job.createVersion1(), () -> run.runFor(30_000)))
                .hasMessageContaining("migrateStore()");
    }

    private static ApplicationBuilder defineLookup(KeyValueSpec<String, String> spec) {
        return Application.builder().addOutput(OUTPUT).addStore(spec).addInput(INPUT, task -> record -> {
            KeyValueStore<String, String> store = task.getKeyValueStore(spec);
            if (record.getValue() == null) {
                task.getOutput(OUTPUT).emit(record.getKey(), record.getKey() + "=" + store.get(record.getKey()));
            } else {
                store.put(record.getKey(), record.getValue());
            }
        });
    }

    @Test
    void shorterTimeToLiveAppliesToStoredEntriesAndCanBeMigratedBack() {
        KeyValueSpec<String, String> hour =
                KeyValueSpec.of("names", Serdes.String(), Serdes.String()).withTimeToLive(Duration.ofHours(1));
        KeyValueSpec<String, String> minute =
                hour.withTimeToLive(Duration.ofMinutes(1)).withVersion(2);
        TestDriver driver = new TestDriver(defineLookup(hour).build());
        driver.send(INPUT, "old", "a", eventTimeMs);
        driver.send(INPUT, "new", "b", eventTimeMs + 50_000);
        driver.processInput();
        driver.crashAndUpgrade(defineLookup(minute).migrateStore(hour, minute).build());
        driver.send(INPUT, "old", null, eventTimeMs + 70_000);
        driver.processInput();
        driver.crashAndUpgrade(defineLookup(hour)
                .migrateStore(minute, hour, (key, value) -> value + value)
                .build());
        driver.send(INPUT, "old", null, eventTimeMs + 200_000);
        driver.send(INPUT, "new", null, eventTimeMs + 200_000);

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .containsExactly("old=null", "old=null", "new=bb");
    }

    private static ApplicationBuilder defineStagedWindows(WindowSpec<String, Long> spec) {
        Topic<String, String> stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        return Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(stage))
                .addRepartition(stage, task -> {
                    WindowStore<String, Long> windows = task.getWindowStore(spec);
                    return record -> windows.update(record.getKey(), record.getTimestampMs(), () -> 0L, sum -> sum + 1);
                })
                .addWindows(
                        spec,
                        task -> (key, window, sum) -> task.getOutput(OUTPUT)
                                .emit(key, (window.startMs() - Workload.START_TIME_MS) / 1_000 + "=" + sum));
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "60, 2"})
    void eachWindowBehindAStageClosesOnce(int graceSeconds, int secondSum) {
        Function<Integer, WindowSpec<String, Long>> windows = seconds -> WindowSpec.tumbling(
                "sums", Serdes.String(), Serdes.Long(), Duration.ofSeconds(10), Duration.ofSeconds(seconds));
        TestDriver driver =
                new TestDriver(defineStagedWindows(windows.apply(10)).build());
        IntStream.of(1, 11, 25).forEach(second -> driver.send(INPUT, "key", "", eventTimeMs + 1_000L * second));
        driver.processInput();
        driver.crashAndUpgrade(defineStagedWindows(windows.apply(graceSeconds))
                .migrateWindows(windows.apply(10), windows.apply(graceSeconds))
                .build());
        IntStream.of(2, 12, 500).forEach(second -> driver.send(INPUT, "key", "", eventTimeMs + 1_000L * second));

        assertThat(driver.readOutput(OUTPUT))
                .extracting(InputRecord::getValue)
                .containsExactly("0=1", "10=" + secondSum, "20=1");
    }
}
