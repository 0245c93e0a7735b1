package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Processor;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A serializer may return the same array from every call, and a deserializer the same object. */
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

    /** The reused object is nested in a new one, so no comparison of identities can find it. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void processorSeesItsOwnRecordIfTheDeserializerReusesAnObject(boolean hasPrefetch) {
        StringBuilder reused = new StringBuilder();
        Serde<List<StringBuilder>> values = Serdes.serdeFrom(
                (topic, value) -> new byte[0],
                (topic, bytes) -> List.of(reused.replace(0, reused.length(), new String(bytes, UTF_8))));
        List<String> prefetched = new ArrayList<>();
        List<String> processed = new ArrayList<>();
        Processor<String, List<StringBuilder>> plain =
                record -> processed.add(record.requireValue().get(0).toString());
        Processor<String, List<StringBuilder>> prefetching = new Processor<>() {
            @Override
            public void prefetch(InputRecord<String, List<StringBuilder>> record) {
                prefetched.add(record.requireValue().get(0).toString());
            }

            @Override
            public void process(InputRecord<String, List<StringBuilder>> record) throws Exception {
                plain.process(record);
            }
        };
        Deployment deployment = new Deployment(1, INPUT.name());
        List<String> expected =
                IntStream.range(0, 100).mapToObj(Integer::toString).toList();
        expected.forEach(value ->
                deployment.cluster.append(new ProducerRecord<>(INPUT.name(), 0, 0L, null, value.getBytes(UTF_8))));

        deployment.restartWorker(
                0,
                Application.builder()
                        .addInput(
                                Topic.of(INPUT.name(), Serdes.String(), values),
                                task -> hasPrefetch ? prefetching : plain)
                        .build());
        deployment.settle();

        assertThat(processed).isEqualTo(expected);
        assertThat(prefetched).isEqualTo(hasPrefetch ? expected : List.of());
    }
}
