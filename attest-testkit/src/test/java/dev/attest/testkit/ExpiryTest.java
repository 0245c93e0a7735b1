package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An entry stays for its whole window, whatever the timestamp and the mode of the record that wrote it. */
class ExpiryTest {
    private static final Topic<String, String> TIMED = Fixtures.createTopic("timed");
    private static final long NOW_MS = 1_800_000_000_000L;
    private static final long WINDOW_MS = 60_000;
    private static final WindowedSetSpec<String, String> SET =
            WindowedSetSpec.of("set", Serdes.String(), Serdes.String(), Duration.ofMillis(WINDOW_MS));
    private static final KeyValueSpec<String, String> CACHE =
            Fixtures.TABLE.withTimeToLive(Duration.ofMillis(WINDOW_MS));

    @Test
    void untimedInputKeepsEntriesWhenStreamTimeStarts() {
        TestDriver driver = createDriver(InputMode.UNTIMED);
        assertThat(sendKey(driver, "a", NOW_MS)).isEqualTo("new,new");
        driver.send(TIMED, "", "", NOW_MS);
        driver.processInput();
        assertThat(sendKey(driver, "a", NOW_MS + WINDOW_MS - 1)).isEqualTo("seen,seen");
        assertThat(sendKey(driver, "a", NOW_MS + WINDOW_MS + 1_000)).isEqualTo("new,new");
    }

    @Test
    void anotherInputThatRunsAheadExpiresNothingOfAnUntimedInput() {
        TestDriver driver = createDriver(InputMode.UNTIMED);
        long startMs = NOW_MS - 100 * WINDOW_MS;
        sendKey(driver, "a", startMs);
        driver.send(TIMED, "", "", NOW_MS);
        driver.processInput();
        driver.crashAndRebuild();
        assertThat(sendKey(driver, "a", startMs + 1_000)).isEqualTo("seen,seen");
        assertThat(driver.<Boolean>readCommitted(0, state -> state.containsMember(SET, "a", "")))
                .isTrue();
        sendKey(driver, "b", startMs + 2 * WINDOW_MS);
        assertThat(driver.<Boolean>readCommitted(0, state -> state.containsMember(SET, "a", "")))
                .isFalse();
        assertThat(Fixtures.readEntries(driver, CACHE))
                .extracting(Map.Entry::getKey)
                .containsExactly("b");
    }

    @ParameterizedTest
    @CsvSource({"MERGED,-1", "UNTIMED,-1", "MERGED,1900000000000", "UNTIMED,1900000000000"})
    void invalidTimestampCountsFromTheBrokersClock(InputMode mode, long timestampMs) {
        TestDriver driver = createDriver(mode);
        driver.setWallClock(Instant.ofEpochMilli(NOW_MS - 5 * WINDOW_MS));
        sendKey(driver, "earlier", timestampMs);
        driver.setWallClock(Instant.ofEpochMilli(NOW_MS));
        assertThat(sendKey(driver, "a", timestampMs)).isEqualTo("new,new");
        driver.crashAndRebuild();
        assertThat(sendKey(driver, "a", NOW_MS + WINDOW_MS - 1)).isEqualTo("seen,seen");
        assertThat(sendKey(driver, "a", NOW_MS + WINDOW_MS + 1_000)).isEqualTo("new,new");
    }

    private static TestDriver createDriver(InputMode mode) {
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(SET)
                .addStore(CACHE)
                .addOutput(Fixtures.OUTPUT)
                .addInput(TIMED, task -> record -> {})
                .addInput(Fixtures.INPUT, mode, task -> record -> {
                    String key = record.requireKey();
                    boolean isNewInSet = task.getWindowedSet(SET).add(key, "");
                    boolean isNewInCache = task.getKeyValueStore(CACHE).get(key) == null;
                    if (isNewInCache) {
                        task.getKeyValueStore(CACHE).put(key, "");
                    }
                    task.getOutput(Fixtures.OUTPUT)
                            .emit(key, (isNewInSet ? "new," : "seen,") + (isNewInCache ? "new" : "seen"));
                })
                .build());
        driver.setWallClock(Instant.ofEpochMilli(NOW_MS));
        return driver;
    }

    private static String sendKey(TestDriver driver, String key, long timestampMs) {
        driver.send(Fixtures.INPUT, key, "", timestampMs);
        InputRecord<String, String> result = driver.readOutput(Fixtures.OUTPUT).get(0);
        assertThat(result.getTimestampMs()).isEqualTo(timestampMs);
        return result.requireValue();
    }
}
