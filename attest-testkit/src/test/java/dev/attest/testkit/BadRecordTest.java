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
import dev.attest.api.InputRecord;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.apache.kafka.common.serialization.Serde;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BadRecordTest {
    private static final Topic<String, String> DEAD_LETTERS = Fixtures.createTopic("dead-letters");
    private static final WindowedSetSpec<String, String> SEEN =
            WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofDays(1));
    private static final Serde<String> STRICT = Serdes.serdeFrom(Serdes.String().serializer(), (topic, bytes) -> {
        if (bytes[0] == '?') {
            throw new IllegalArgumentException("undecodable");
        }
        return new String(bytes, UTF_8);
    });

    @ParameterizedTest
    @CsvSource({"?,undecodable", "throw,processor bug", "recurse,StackOverflowError", "huge,the limit is 1048576"})
    void badRecordHaltsItsTaskAfterEarlierRecordsCommit(String value, String expectedCause) {
        TestDriver driver = new TestDriver(createBuilder().build());
        driver.send(INPUT, "a", "good", 1);
        driver.send(INPUT, "b", value, 2);
        driver.send(INPUT, "c", "good", 3);

        assertThatThrownBy(driver::processInput)
                .isInstanceOf(TaskHaltedException.class)
                .hasMessageContainingAll("topic input, partition 0, offset 1", expectedCause);
        assertThat(readLines(driver)).containsExactly("a=good@1");

        driver.crashAndUpgrade(
                createBuilder().setDeadLetterTopic(DEAD_LETTERS.name()).build());
        driver.send(INPUT, "b", "good", 4);
        assertThat(readLines(driver)).containsExactly("c=good@3", "b=good@4");
        assertThat(driver.readOutput(DEAD_LETTERS)).singleElement().satisfies(letter -> {
            assertThat(letter.getKey() + "=" + letter.getValue()).isEqualTo("b=" + value);
            assertThat(getHeader(letter, "offset")).isEqualTo("1");
            assertThat(getHeader(letter, "cause")).contains(expectedCause);
        });
    }

    @Test
    void otherTasksCarryOn() {
        TestDriver driver = new TestDriver(createBuilder().build(), 2);
        driver.send(INPUT, "bad", "throw", 0);
        assertThatThrownBy(driver::processInput).isInstanceOf(TaskHaltedException.class);
        IntStream.range(0, 100).forEach(index -> driver.send(INPUT, "k" + index, "good", 0));
        assertThat(driver.readOutput(OUTPUT)).hasSizeBetween(30, 70);
    }

    @Test
    void everyRecordIsProcessedOrDeadLetteredOnceAcrossCrashes() {
        TestDriver driver = new TestDriver(
                createBuilder().setDeadLetterTopic(DEAD_LETTERS.name()).build());
        SplittableRandom random = new SplittableRandom(1);
        List<String> expectedOffsets = new ArrayList<>();
        SortedMap<String, String> expectedEntries = new TreeMap<>();
        for (int offset = 0; offset < 3_000; offset++) {
            String value = List.of("good", "throw", "?").get(random.nextInt(3));
            driver.send(INPUT, "k" + offset, value, 0);
            if (value.equals("good")) {
                expectedEntries.put("k" + offset, value);
            } else {
                expectedOffsets.add(Integer.toString(offset));
            }
            Fixtures.crashAtRandom(driver, random, 300);
        }
        assertThat(driver.readOutput(DEAD_LETTERS))
                .map(letter -> getHeader(letter, "offset"))
                .isEqualTo(expectedOffsets);
        assertThat(driver.readOutput(OUTPUT)).hasSize(expectedEntries.size());
        assertThat(Fixtures.readEntries(driver, TABLE)).isEqualTo(List.copyOf(expectedEntries.entrySet()));
    }

    @Test
    void oversizedDeadLetterKeepsTheRecordsPosition() {
        TestDriver driver = new TestDriver(
                createBuilder().setDeadLetterTopic(DEAD_LETTERS.name()).build());
        driver.send(INPUT, "a", "?".repeat((1 << 20) - 10), 0);
        assertThat(driver.readOutput(DEAD_LETTERS)).singleElement().satisfies(letter -> {
            assertThat(letter.getValue()).isNull();
            assertThat(getHeader(letter, "offset")).isEqualTo("0");
            assertThat(getHeader(letter, "omitted")).contains("the limit is");
        });
    }

    @Test
    void factoryThatWritesOrUsesAnUndeclaredStoreHalts() {
        TestDriver undeclared = new TestDriver(Application.builder()
                .addInput(INPUT, Processors.materialize(TABLE))
                .build());
        undeclared.send(INPUT, "a", "1", 0);
        assertThatThrownBy(undeclared::processInput).hasMessageContainingAll("does not declare", "table");

        TestDriver writing = new TestDriver(Application.builder()
                .addStore(TABLE)
                .addInput(INPUT, task -> {
                    task.getKeyValueStore(TABLE).put("a", "1");
                    return record -> {};
                })
                .build());
        writing.send(INPUT, "a", "1", 0);
        assertThatThrownBy(writing::processInput).hasMessageContaining("can be written only by process()");
    }

    /** Each record writes to a set, a table and an output before its value decides whether it fails. */
    private static ApplicationBuilder createBuilder() {
        return Application.builder()
                .addStore(TABLE)
                .addStore(SEEN)
                .addOutput(OUTPUT)
                .addInput(
                        Topic.of(INPUT.name(), Serdes.String(), STRICT),
                        Processors.deduplicate(SEEN, record -> "id", task -> record -> {
                            task.getKeyValueStore(TABLE).put(record.requireKey(), record.getValue());
                            task.getOutput(OUTPUT).emit(record.getKey(), record.getValue());
                            switch (record.requireValue()) {
                                case "throw" -> throw new IOException("processor bug");
                                case "recurse" -> throw new StackOverflowError();
                                case "huge" -> task.getOutput(OUTPUT).emit("key", "x".repeat(1 << 20));
                                default -> {}
                            }
                        }));
    }

    private static String getHeader(InputRecord<?, ?> letter, String name) {
        return new String(letter.getHeaders().lastHeader("attest.error." + name).value(), UTF_8);
    }
}
