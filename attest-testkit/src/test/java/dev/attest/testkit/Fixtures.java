package dev.attest.testkit;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.Topic;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;
import org.apache.kafka.common.serialization.Serdes;

/** Topics and helpers that the library's tests share. */
final class Fixtures {
    static final Topic<String, String> INPUT = createTopic("input");
    static final Topic<String, String> OUTPUT = createTopic("output");
    static final KeyValueSpec<String, String> TABLE = KeyValueSpec.of("table", Serdes.String(), Serdes.String());

    private Fixtures() {}

    static Topic<String, String> createTopic(String name) {
        return Topic.of(name, Serdes.String(), Serdes.String());
    }

    /** Returns each new output as {@code key=value@timestamp}. */
    static List<String> readLines(TestDriver driver) {
        return driver.readOutput(OUTPUT).stream()
                .map(record -> record.getKey() + "=" + record.getValue() + "@" + record.getTimestampMs())
                .toList();
    }

    static List<Map.Entry<String, String>> readEntries(TestDriver driver, KeyValueSpec<String, String> spec) {
        return driver.readCommitted(
                0, state -> state.getKeyValueStore(spec).scan(null, null).toList());
    }

    /** Sometimes crashes the worker, with or without its disk. */
    static void crashAtRandom(TestDriver driver, RandomGenerator random, int meanInterval) {
        switch (random.nextInt(3 * meanInterval)) {
            case 0 -> driver.crashAndRecover();
            case 1 -> driver.crashAndRebuild();
            case 2 -> driver.processInput();
            default -> {}
        }
    }
}
