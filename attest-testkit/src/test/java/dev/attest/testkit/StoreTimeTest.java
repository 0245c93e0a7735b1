package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputMode;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** Only a successful write advances the time of a store that an untimed input writes. */
class StoreTimeTest {
    private static final long HOUR_MS = 3_600_000;
    private static final Topic<String, String> TIMED = Fixtures.createTopic("timed");
    private static final KeyValueSpec<String, String> CACHE = TABLE.withTimeToLive(Duration.ofHours(1));
    private static final WindowedSetSpec<String, String> SET =
            WindowedSetSpec.of("set", Serdes.String(), Serdes.String(), Duration.ofHours(1));

    private final TestDriver driver = new TestDriver(Application.builder()
            .addStore(CACHE)
            .addStore(SET)
            .addOutput(OUTPUT)
            .setDeadLetterTopic("errors")
            .addInput(TIMED, task -> record -> {
                if ("write".equals(record.getValue())) {
                    task.getWindowedSet(SET).add(record.getKey(), "");
                    task.getKeyValueStore(CACHE).put(record.getKey(), "cached");
                } else if (record.getKey() != null) {
                    task.getOutput(OUTPUT)
                            .emit(
                                    record.getKey(),
                                    task.getWindowedSet(SET).contains(record.getKey(), "") + ","
                                            + task.getKeyValueStore(CACHE).get(record.getKey()));
                }
            })
            .addInput(INPUT, InputMode.UNTIMED, task -> record -> {
                String key = record.requireKey();
                boolean isKnown = !task.getWindowedSet(SET).add(key, "", record.getTimestampMs());
                task.getOutput(OUTPUT)
                        .emit(key, isKnown + "," + task.getKeyValueStore(CACHE).get(key));
                task.getKeyValueStore(CACHE).put(key, "cached");
                record.requireValue();
            })
            .build());

    @Test
    void queryFindsWhatTheProcessorFinds() {
        sendRecord(INPUT, "a", 0);
        sendRecord(TIMED, null, 2 * HOUR_MS);
        assertThat(Fixtures.readEntries(driver, CACHE)).containsExactly(Map.entry("a", "cached"));
    }

    @Test
    void readOfAnotherInputExpiresNothing() {
        sendRecord(INPUT, "a", 0);
        assertThat(sendRecord(TIMED, "a", 2 * HOUR_MS)).containsExactly("a=false,null@7200000");
        assertThat(sendRecord(INPUT, "a", 1)).containsExactly("a=true,cached@1");
    }

    @Test
    void failedRecordExpiresNothing() {
        sendRecord(INPUT, "a", 0);
        driver.send(INPUT, "b", null, 2 * HOUR_MS);
        assertThat(sendRecord(INPUT, "a", 1)).containsExactly("a=true,cached@1");
    }

    @Test
    void firstPairHasItsWindowAlthoughAnotherInputWasAhead() {
        sendRecord(TIMED, null, 5 * HOUR_MS);
        sendRecord(INPUT, "a", 0);
        driver.crashAndRebuild();
        assertThat(sendRecord(INPUT, "a", HOUR_MS)).containsExactly("a=true,cached@3600000");
        assertThat(sendRecord(INPUT, "a", 2 * HOUR_MS)).containsExactly("a=false,cached@7200000");
    }

    @Test
    void firstUntimedWriteRevivesNoEntry() {
        driver.send(TIMED, "a", "write", 0);
        sendRecord(TIMED, null, HOUR_MS - 1);
        sendRecord(TIMED, null, HOUR_MS + 1_000);
        sendRecord(INPUT, "b", 1);
        assertThat(sendRecord(INPUT, "a", 1_000)).containsExactly("a=false,null@1000");
    }

    @Test
    void entryIsLiveAtExactlyItsTimeToLive() {
        sendRecord(INPUT, "a", 0);
        assertThat(sendRecord(TIMED, "a", HOUR_MS)).containsExactly("a=true,cached@3600000");
        assertThat(sendRecord(TIMED, "a", HOUR_MS + 1)).containsExactly("a=true,null@3600001");
    }

    private List<String> sendRecord(Topic<String, String> topic, String key, long timestampMs) {
        driver.send(topic, key, "", timestampMs);
        return Fixtures.readLines(driver);
    }
}
