package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.CommittedState;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.KeyValueStore;
import dev.attest.api.Processors;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeyValueStoreTest {
    private static final long NO_EXPIRY = Long.MAX_VALUE / 2;

    /** Each record is a script of operations, so that reads also pass through the record's own writes. */
    @ParameterizedTest
    @ValueSource(longs = {NO_EXPIRY, 300})
    void readsMatchASortedMapAcrossCrashes(long timeToLiveMs) {
        var spec = timeToLiveMs == NO_EXPIRY ? TABLE : TABLE.withTimeToLive(Duration.ofMillis(timeToLiveMs));
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(spec)
                .addOutput(OUTPUT)
                .addInput(INPUT, task -> record -> {
                    for (String operation : record.requireValue().split(" ", -1)) {
                        task.getOutput(OUTPUT).emit(null, runOperation(task.getKeyValueStore(spec), operation));
                    }
                })
                .build());
        SplittableRandom random = new SplittableRandom(timeToLiveMs);
        TreeMap<String, String> model = new TreeMap<>();
        Map<String, Long> expiryTimes = new HashMap<>();
        List<String> expected = new ArrayList<>();
        for (long timeMs = 0; timeMs < 3_000; timeMs += 5) {
            long nowMs = timeMs;
            model.keySet().removeIf(key -> expiryTimes.get(key) < nowMs);
            List<String> script = new ArrayList<>();
            for (int count = 1 << random.nextInt(6); count > 0; count--) {
                String key = Integer.toString(random.nextInt(150));
                char type = "PPPPDDGSX".charAt(random.nextInt(9));
                script.add(type + key + ":" + timeMs);
                expiryTimes.compute(key, (unused, old) -> type == 'P' ? Long.valueOf(nowMs + timeToLiveMs) : old);
                expected.add(runOperation(model, type, key, Long.toString(timeMs)));
            }
            driver.send(INPUT, "key", String.join(" ", script), timeMs);
            Fixtures.crashAtRandom(driver, random, 40);
        }
        assertThat(driver.readOutput(OUTPUT)).extracting(InputRecord::getValue).isEqualTo(expected);
        assertThat(Fixtures.readEntries(driver, spec)).isEqualTo(List.copyOf(model.entrySet()));
    }

    @Test
    void modifyingAValueThatWasReadDoesNotReachTheStore() {
        var spec = KeyValueSpec.of("bytes", Serdes.String(), Serdes.ByteArray());
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(spec)
                .addInput(INPUT, task -> record -> {
                    byte[] stored = task.getKeyValueStore(spec).get("key");
                    if (stored == null) {
                        task.getKeyValueStore(spec).put("key", new byte[] {1});
                    } else {
                        stored[0]++;
                    }
                })
                .build());
        driver.send(INPUT, "key", "", 0);
        driver.send(INPUT, "key", "", 0);
        assertThat(driver.<byte[]>readCommitted(
                        0, state -> state.getKeyValueStore(spec).get("key")))
                .containsExactly(1);
    }

    @Test
    void modifyingAValueThatTheSameCallWroteAndReadDoesNotReachTheStore() {
        var spec = KeyValueSpec.of("bytes", Serdes.String(), Serdes.ByteArray());
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(spec)
                .addInput(INPUT, task -> record -> {
                    var store = task.getKeyValueStore(spec);
                    store.put("key", new byte[] {1});
                    store.get("key")[0]++;
                    store.scan(null, null).forEach(entry -> entry.getValue()[0]++);
                })
                .build());
        driver.send(INPUT, "key", "", 0);
        assertThat(driver.<byte[]>readCommitted(
                        0, state -> state.getKeyValueStore(spec).get("key")))
                .containsExactly(1);
    }

    @Test
    void committedReadsNameTheirCommit() {
        TestDriver driver = new TestDriver(createTable(TABLE).build());
        driver.send(INPUT, "a", "1", 70);
        long firstSequence = driver.readCommitted(0, CommittedState::getCommitSequence);
        driver.send(INPUT, "b", "2", 50);
        assertThat(driver.readCommitted(0, CommittedState::getCommitSequence)).isGreaterThan(firstSequence);
        assertThat(driver.readCommitted(0, CommittedState::getInputOffsets)).isEqualTo(Map.of("input", 2L));
        assertThat(driver.readCommitted(0, CommittedState::getStreamTimeMs)).isEqualTo(70);
    }

    @Test
    void changedDefinitionsWorkOrAreRefusedAndNeverResetState() {
        TestDriver driver = new TestDriver(createTable(TABLE).build());
        driver.send(INPUT, "a", "1", 0);
        driver.processInput();

        assertThatThrownBy(() -> {
                    driver.crashAndUpgrade(createTable(TABLE.withTimeToLive(Duration.ofDays(1)))
                            .build());
                    driver.processInput();
                })
                .hasMessageContaining("table");

        var added = KeyValueSpec.of("added", Serdes.String(), Serdes.String());
        driver.crashAndUpgrade(createTable(TABLE).addStore(added).build());
        assertThat(Fixtures.readEntries(driver, TABLE)).containsExactly(Map.entry("a", "1"));
        assertThat(Fixtures.readEntries(driver, added)).isEmpty();
    }

    @Test
    void longerTimeToLiveRevivesNothing() {
        var shortSpec = TABLE.withTimeToLive(Duration.ofMillis(10));
        var longSpec = TABLE.withTimeToLive(Duration.ofSeconds(1));
        TestDriver driver = new TestDriver(createTable(shortSpec).build());
        driver.send(INPUT, "a", "1", 0);
        driver.processInput();
        driver.crashAndUpgrade(createTable(longSpec).build());
        driver.send(INPUT, "b", "2", 5);
        driver.send(INPUT, "c", "3", 500);
        assertThat(Fixtures.readEntries(driver, longSpec))
                .extracting(Map.Entry::getKey)
                .containsExactly("b", "c");
    }

    private static ApplicationBuilder createTable(KeyValueSpec<String, String> spec) {
        return Application.builder().addStore(spec).addInput(INPUT, Processors.materialize(spec));
    }

    private static String runOperation(KeyValueStore<String, String> store, String operation) {
        String key = operation.substring(1, operation.indexOf(':'));
        switch (operation.charAt(0)) {
            case 'P' -> store.put(key, operation.substring(operation.indexOf(':') + 1));
            case 'D' -> store.delete(key);
            case 'S' -> {
                return store.scan(key, "8").toList().toString();
            }
            case 'X' -> {
                return store.scanPrefix(key).toList().toString();
            }
            default -> {}
        }
        return store.get(key);
    }

    private static String runOperation(SortedMap<String, String> model, char type, String key, String value) {
        switch (type) {
            case 'P' -> model.put(key, value);
            case 'D' -> model.remove(key);
            case 'S' -> {
                return key.compareTo("8") < 0
                        ? model.subMap(key, "8").entrySet().toString()
                        : "[]";
            }
            case 'X' -> {
                return model.subMap(key, key + "~").entrySet().toString();
            }
            default -> {}
        }
        return model.get(key);
    }
}
