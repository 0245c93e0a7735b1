package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import java.util.Map;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A serializer may return the same array from every call. */
class ReusedArrayTest {
    private final byte[] buffer = new byte[1];
    private final Serde<String> reusing = Serdes.serdeFrom(
            (topic, text) -> {
                buffer[0] = (byte) text.charAt(0);
                return buffer;
            },
            Serdes.String().deserializer());

    @Test
    void storeKeepsEachKeyAndValue() {
        KeyValueSpec<String, String> store = KeyValueSpec.of(TABLE.name(), reusing, reusing);
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(store)
                .addInput(INPUT, task -> record -> {
                    task.getKeyValueStore(store).put("a", "1");
                    task.getKeyValueStore(store).put("b", "2");
                })
                .build());
        driver.send(INPUT, "", "", 0);
        assertThat(Fixtures.readEntries(driver, TABLE)).containsExactly(Map.entry("a", "1"), Map.entry("b", "2"));
    }

    @Test
    void recordKeepsItsKey() {
        Topic<String, String> input = Topic.of(INPUT.name(), reusing, reusing);
        Topic<String, String> output = Topic.of(OUTPUT.name(), reusing, reusing);
        TestDriver driver = new TestDriver(Application.builder()
                .addOutput(output)
                .addInput(input, Processors.forward(output))
                .build());
        driver.send(input, "a", "1", 0);
        assertThat(Fixtures.readLines(driver)).containsExactly("a=1@0");
    }
}
