package dev.attest.testkit;

import static dev.attest.testkit.Fixtures.INPUT;
import static dev.attest.testkit.Fixtures.OUTPUT;
import static dev.attest.testkit.Fixtures.TABLE;
import static dev.attest.testkit.Fixtures.readLines;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.CommittedState;
import dev.attest.api.InputMode;
import dev.attest.api.InputRecord;
import dev.attest.api.KeyValueSpec;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import dev.attest.config.ConfigurationException;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

class TopologyTest {
    private static final Topic<String, String> CHANGES = Fixtures.createTopic("changes");

    /** The backlog spans many fetches, so the join is right only if each input waits for the other. */
    @Test
    void streamJoinsTheTableAsOfItsTimestamp() {
        TestDriver driver = new TestDriver(Application.builder()
                .addStore(TABLE)
                .addOutput(OUTPUT)
                .addInput(CHANGES, Processors.materialize(TABLE))
                .addInput(
                        INPUT,
                        task -> record -> task.getOutput(OUTPUT)
                                .emit(
                                        record.getKey(),
                                        task.getKeyValueStore(TABLE).get(record.requireKey())))
                .build());
        List<String> expected = new ArrayList<>();
        for (int timeMs = 0; timeMs < 3_000; timeMs++) {
            String value = timeMs % 7 == 0 ? null : "v" + timeMs;
            driver.send(INPUT, "k", "", timeMs);
            driver.send(CHANGES, "k", value, timeMs);
            expected.add("k=" + value + "@" + timeMs);
        }
        driver.crashAndRecover();
        assertThat(readLines(driver)).isEqualTo(expected);

        driver.send(INPUT, "k", "", 5_000);
        assertThat(readLines(driver)).as("an idle table delays nothing").containsExactly("k=v2999@5000");

        driver.send(INPUT, "k", "", 1_000);
        assertThat(readLines(driver)).as("a late record sees the latest value").containsExactly("k=v2999@1000");
    }

    @Test
    void repartitionedRecordsReachTheTaskOfTheirNewKeyOnce() {
        var byValue = Topic.managed("by-value", Serdes.String(), Serdes.String());
        var counts = KeyValueSpec.of("counts", Serdes.String(), Serdes.Long());
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addStore(counts)
                        .addOutput(OUTPUT)
                        .addInput(
                                INPUT,
                                InputMode.UNTIMED,
                                task -> record -> task.getOutput(byValue).emit(record.getValue(), ""))
                        .addRepartition(byValue, task -> record -> {
                            long count = Objects.requireNonNullElse(
                                            task.getKeyValueStore(counts).get(record.requireKey()), 0L)
                                    + 1;
                            task.getKeyValueStore(counts).put(record.requireKey(), count);
                            task.getOutput(OUTPUT).emit(record.getKey(), Long.toString(count));
                        })
                        .build(),
                4);
        SplittableRandom random = new SplittableRandom(1);
        List<String> expected = new ArrayList<>();
        for (int index = 0; index < 1_000; index++) {
            driver.send(INPUT, "k" + index, "v" + index % 10, 7);
            expected.add("v" + index % 10 + "=" + (index / 10 + 1) + "@7");
            Fixtures.crashAtRandom(driver, random, 100);
        }
        assertThat(readLines(driver).stream().sorted())
                .isEqualTo(expected.stream().sorted().toList());
    }

    @Test
    void managedTopicIsTrimmedOnceProcessed() {
        var stage = Topic.managed("stage", Serdes.String(), Serdes.String());
        TestDriver driver = new TestDriver(Application.builder()
                .addOutput(OUTPUT)
                .addInput(INPUT, Processors.forward(stage))
                .addRepartition(stage, Processors.forward(OUTPUT))
                .build());
        for (int index = 0; index < 20; index++) {
            driver.send(INPUT, "k", "v" + index, 0);
            driver.processInput();
        }
        driver.crashAndRebuild();
        assertThat(driver.readOutput(stage)).hasSizeLessThan(5);
        assertThat(driver.readOutput(INPUT)).hasSize(20);
        assertThat(driver.readOutput(OUTPUT)).hasSize(20);
    }

    @Test
    void topicsCanBeAddedButNotRemoved() {
        Supplier<ApplicationBuilder> builder = () -> Application.builder().addInput(INPUT, task -> record -> {});
        TestDriver driver = new TestDriver(builder.get().build(), 2);
        driver.send(INPUT, "k", "", 0);
        driver.processInput();
        driver.crashAndUpgrade(builder.get()
                .addOutput(OUTPUT)
                .addInput(CHANGES, Processors.forward(OUTPUT))
                .build());
        driver.sendToPartition(CHANGES, 1, "k", "v", 3);
        assertThat(readLines(driver)).containsExactly("k=v@3");

        driver.crashAndUpgrade(builder.get().addOutput(OUTPUT).build());
        assertThatThrownBy(driver::processInput)
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("changes");
    }

    @Test
    void untimedInputDoesNotAdvanceStreamTime() {
        TestDriver driver = new TestDriver(Application.builder()
                .addInput(INPUT, InputMode.UNTIMED, task -> record -> {})
                .addInput(CHANGES, InputMode.UNMERGED, task -> record -> {})
                .build());
        driver.send(INPUT, "k", "", 9_000);
        driver.send(CHANGES, "k", "", 5);
        assertThat(driver.readCommitted(0, CommittedState::getStreamTimeMs)).isEqualTo(5);
    }

    @Test
    void outputsHaveTheirOwnPartitioning() {
        TestDriver driver = new TestDriver(
                Application.builder()
                        .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addOutput(CHANGES)
                        .addInput(INPUT, task -> record -> {
                            task.getOutput(OUTPUT).emit("constant", Integer.toString(record.getPartition()));
                            task.getOutput(CHANGES).emit("constant", "");
                        })
                        .build(),
                3);
        IntStream.range(0, 30).forEach(index -> driver.send(INPUT, "k" + index, "", 0));
        assertThat(driver.readOutput(OUTPUT))
                .hasSize(30)
                .allMatch(record -> record.getValue().equals("" + record.getPartition()));
        assertThat(driver.readOutput(CHANGES).stream()
                        .map(InputRecord::getPartition)
                        .distinct())
                .hasSize(1);
    }

    @Test
    void serdesReceiveTheTopicAndTheHeaders() {
        Serde<String> inHeader = Serdes.serdeFrom(
                new StringSerializer() {
                    @Override
                    public byte[] serialize(String topic, Headers headers, String text) {
                        headers.add(topic, text.getBytes(UTF_8));
                        return new byte[0];
                    }
                },
                new StringDeserializer() {
                    @Override
                    public String deserialize(String topic, Headers headers, byte[] bytes) {
                        return new String(headers.lastHeader(topic).value(), UTF_8);
                    }
                });
        var input = Topic.of("input", Serdes.String(), inHeader);
        var output = Topic.of("output", Serdes.String(), inHeader);
        TestDriver driver = new TestDriver(Application.builder()
                .addOutput(output)
                .addInput(input, Processors.forward(output))
                .build());
        driver.send(input, "k", "text", 0, new RecordHeader("traceparent", new byte[1]));
        assertThat(driver.readOutput(output)).singleElement().satisfies(record -> {
            assertThat(record.getValue()).isEqualTo("text");
            assertThat(record.getHeaders()).extracting(Header::key).containsExactly("traceparent", "input", "output");
        });
    }

    @Test
    void inconsistentDescriptionsAreRefused() {
        var managed = Topic.managed("control", Serdes.String(), Serdes.String());
        Supplier<ApplicationBuilder> builder = () -> Application.builder().addInput(INPUT, task -> record -> {});
        assertThatThrownBy(() -> Application.builder().build()).hasMessageContaining("at least one input");
        assertThatThrownBy(() -> builder.get().addStore(TABLE).addStore(TABLE))
                .hasMessage("store table is declared twice");
        assertThatThrownBy(() -> builder.get().addOutput(managed).build())
                .hasMessageContaining("must also be an input");
        assertThatThrownBy(() -> builder.get().setDeadLetterTopic("input").build())
                .hasMessageContaining("must not be an input");
        assertThatThrownBy(() -> new TestDriver(builder.get()
                        .addRepartition(managed, task -> record -> {})
                        .build()))
                .hasMessageContaining("test-control is reserved");
        assertThatThrownBy(() -> TimerSpec.of("a#timers", Serdes.String())).hasMessageContaining("ASCII letters");
    }
}
