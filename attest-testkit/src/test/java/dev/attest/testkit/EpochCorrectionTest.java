package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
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
import dev.attest.api.WindowedSetSpec;
import dev.attest.control.ControlRecord;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A producer writes timestamps near 1970, and is then corrected. */
class EpochCorrectionTest {
    private static final long LIFETIME_MS = 60_000;
    private static final long CORRECTED_TIME_MS = 1_700_000_000_000L;
    private static final Topic<String, String> STAGE = Topic.managed("stage", Serdes.String(), Serdes.String());
    private static final TimerSpec<String> TIMERS = TimerSpec.of("timers", Serdes.String());
    private static final KeyValueSpec<String, String> CACHE = TABLE.withTimeToLive(Duration.ofMillis(LIFETIME_MS));
    private static final WindowedSetSpec<String, String> SET =
            WindowedSetSpec.of("set", Serdes.String(), Serdes.String(), Duration.ofMillis(LIFETIME_MS));

    static IntStream listSeeds() {
        return IntStream.range(0, 24);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void liveEntriesCountAsWrittenAtTheCorrection(int seed) {
        SplittableRandom random = new SplittableRandom(seed);
        TestDriver driver = new TestDriver(createApplication(seed % 3, /* hasTimers= */ seed % 2 == 0));
        Map<String, Long> writeTimesMs = new HashMap<>();
        List<String> expected = new ArrayList<>();
        int correctionIndex = random.nextInt(1, 20);
        long timeMs = 0;
        for (int index = 0; index < 50; index++) {
            long previousMs = timeMs;
            if (index == correctionIndex) {
                writeTimesMs.values().removeIf(writeMs -> previousMs - writeMs > LIFETIME_MS);
                writeTimesMs.replaceAll((key, writeMs) -> CORRECTED_TIME_MS);
                timeMs = CORRECTED_TIME_MS;
            } else if (index > 0) {
                timeMs += 10_000L * random.nextInt(3);
            }
            String key = "key-" + random.nextInt(6);
            boolean isLive = writeTimesMs.containsKey(key) && timeMs - writeTimesMs.get(key) <= LIFETIME_MS;
            if (!isLive) {
                writeTimesMs.put(key, timeMs);
            }
            expected.add(isLive + "," + isLive);
            driver.send(INPUT, key, "", timeMs);
            if (random.nextInt(4) == 0) {
                driver.processInput();
                driver.crashAndRebuild();
                assertQueries(driver, writeTimesMs, timeMs);
            }
        }

        assertThat(driver.readOutput(OUTPUT)).map(InputRecord::getValue).isEqualTo(expected);
    }

    @Test
    void entriesOfFeatureLevel3CountAsWrittenAtTheCorrection() {
        Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());
        var unusedHold = deployment.operator.append(new ControlRecord.LevelHold());
        deployment.deploy(createApplication(1, /* hasTimers= */ false), 0);
        deployment.sendToAll(INPUT.name(), "", 1_000);
        deployment.settle();
        deployment.killWorker(0);
        var unusedRelease = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
        deployment.deploy(createApplication(1, /* hasTimers= */ false), 0);

        deployment.sendToAll(INPUT.name(), "", deployment.scheduler.getEpochMs());
        deployment.settle();

        assertThat(deployment.readValues(OUTPUT.name(), 0)).containsExactly("false,false", "true,true");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void correctionAtFeatureLevel3SurvivesARestart(boolean releasesHold) {
        Deployment deployment = new Deployment(1, INPUT.name(), OUTPUT.name());
        var unusedHold = deployment.operator.append(new ControlRecord.LevelHold());
        deployment.deploy(createApplication(1, /* hasTimers= */ false), 0);
        deployment.sendToAll(INPUT.name(), "", 1_000);
        long correctedTimeMs = deployment.scheduler.getEpochMs();
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            deployment.sendToAll(INPUT.name(), "", correctedTimeMs + restartCount);
            deployment.settle();
            deployment.killWorker(0);
            if (releasesHold) {
                var unusedRelease = deployment.operator.appendTombstone(new ControlRecord.LevelHold());
            }
            deployment.deploy(createApplication(1, /* hasTimers= */ false), 0);
        }

        assertThat(deployment.readValues(OUTPUT.name(), 0))
                .containsExactly("false,false", "true,true", "true,true", "true,true");
    }

    private static void assertQueries(TestDriver driver, Map<String, Long> writeTimesMs, long timeMs) {
        writeTimesMs.forEach((key, writeMs) -> {
            List<Boolean> actual = driver.readCommitted(
                    0,
                    state -> List.of(
                            state.containsMember(SET, key, ""),
                            state.getKeyValueStore(CACHE).get(key) != null));
            assertThat(actual).as("%s at %d", key, timeMs).containsOnly(timeMs - writeMs <= LIFETIME_MS);
        });
    }

    private static Application createApplication(int variant, boolean hasTimers) {
        ApplicationBuilder builder =
                Application.builder().addStore(CACHE).addStore(SET).addOutput(OUTPUT);
        if (hasTimers) {
            builder.addTimers(TIMERS, task -> (key, timeMs) -> {});
        }
        if (variant == 0) {
            return builder.addInput(INPUT, Processors.forward(STAGE))
                    .addRepartition(STAGE, task -> createProcessor(task, hasTimers))
                    .build();
        }
        InputMode mode = variant == 1 ? InputMode.MERGED : InputMode.UNTIMED;
        return builder.addInput(INPUT, mode, task -> createProcessor(task, hasTimers))
                .build();
    }

    private static Processor<String, String> createProcessor(TaskContext task, boolean hasTimers) {
        var timers = hasTimers ? task.getTimers(TIMERS) : null;
        var set = task.getWindowedSet(SET);
        var cache = task.getKeyValueStore(CACHE);
        var output = task.getOutput(OUTPUT);
        return record -> {
            String key = record.requireKey();
            if (timers != null) {
                // It fires before the corrected record, at a time by which every entry has expired.
                timers.schedule(key, record.getTimestampMs() + 100 * LIFETIME_MS);
            }
            boolean isCached = cache.get(key) != null;
            output.emit(key, !set.add(key, "") + "," + isCached);
            // Only writes advance the time of an untimed input's store.
            cache.put("time", "");
            if (!isCached) {
                cache.put(key, "");
            }
        };
    }
}
