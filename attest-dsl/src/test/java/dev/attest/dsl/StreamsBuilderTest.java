package dev.attest.dsl;

import static java.time.Duration.ZERO;
import static java.time.Duration.ofMillis;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.KeyValueSpec;
import dev.attest.api.TimerSpec;
import dev.attest.api.Topic;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A wrong graph fails while it is built, with the name of the step. */
class StreamsBuilderTest {
    private static final Topic<String, String> INPUT = Topic.of("input", Serdes.String(), Serdes.String());
    private static final Topic<String, String> OUTPUT = Topic.of("output", Serdes.String(), Serdes.String());
    private static final JoinWindows RANGE = JoinWindows.ofTimeDifferenceAndGrace(ofMillis(10), ZERO);

    private final StreamsBuilder builder = new StreamsBuilder();
    private final KStream<String, String> input = builder.stream(INPUT);

    @Test
    void nameIsUsedTwice() {
        input.count("totals");

        assertRefusal(() -> input.reduce("totals", String::concat), "reduce(totals) has the name of another step");
    }

    @Test
    void nameIsNoStoreName() {
        assertRefusal(() -> input.count("per user"), "count(per user) is invalid: store name");
        assertRefusal(() -> input.repartition("by user"), "repartition(by user) is invalid: topic name");
    }

    @Test
    void serdeIsMissing() {
        assertRefusal(
                () -> input.selectKey((key, value) -> value).count("a"), "count(a) needs a Serde for its input's keys");
        assertRefusal(
                () -> input.mapValues(String::length).keyBy("b", length -> length, Serdes.Integer()),
                "keyBy(b) needs a Serde for its input's values");
        assertRefusal(
                () -> input.join("c", input.mapValues(String::length), (left, right) -> left, RANGE),
                "join(c) needs a Serde for its input's values");
    }

    @Test
    void durationIsInvalid() {
        assertRefusal(
                () -> input.windowedBy(
                                TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO).advanceBy(ofMillis(11)))
                        .count("hops"),
                "count(hops) is invalid: advance");
        assertRefusal(
                () -> input.deduplicate("seen", value -> value, Serdes.String(), ofMillis(1_500)),
                "deduplicate(seen) is invalid: window");
    }

    @Test
    void streamHasNoEffect() {
        input.filter((key, value) -> true).to(OUTPUT);
        input.filter((key, value) -> false);

        assertRefusal(builder::build, "filter#2 has no effect");
    }

    @Test
    void windowResultsAreNotUsed() {
        input.windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO)).count("windows");

        assertRefusal(builder::build, "results(windows) has no effect");
    }

    @Test
    void topicIsReadTwice() {
        assertRefusal(() -> builder.table(INPUT), "table(input) reads a topic that another step reads");
    }

    @Test
    void streamIsOfAnotherBuilder() {
        assertRefusal(() -> input.merge(new StreamsBuilder().stream(OUTPUT)), "merge#1 has inputs of two builders");
        assertRefusal(
                () -> input.join("rows", new StreamsBuilder().table(OUTPUT), String::concat),
                "join(rows) has inputs of two builders");
    }

    @Test
    void streamWritesToItsOwnSource() {
        input.to(INPUT);

        assertRefusal(builder::build, "stream(input) is in a cycle");
    }

    @Test
    void streamJoinsItsOwnRepartition() {
        input.join("pairs", input.keyBy("by-value", value -> value, Serdes.String()), String::concat, RANGE)
                .to(OUTPUT);

        assertRefusal(builder::build, "stage(by-value) is in a cycle");
    }

    @Test
    void lateOutputPrecedesAStepWithoutLateRecords() {
        assertRefusal(() -> input.sideOutputLateData(OUTPUT).count("totals"), "count(totals) has no late records");
    }

    @Test
    void lateOutputPrecedesAMergeWithoutWindows() {
        assertRefusal(
                () -> input.sideOutputLateData(OUTPUT).merge(input).count("totals"),
                "count(totals) has no late records");
        assertRefusal(
                () -> input.sideOutputLateData(OUTPUT).merge(input.sideOutputLateData(INPUT)),
                "merge#2 has two topics");
    }

    @Test
    void windowsFollowAnExtractorOfAWrittenTopic() {
        builder.stream(OUTPUT, record -> 0)
                .windowedBy(TimeWindows.ofSizeAndGrace(ofMillis(10), ZERO))
                .count("windows")
                .toStream()
                .foreach((key, count) -> {});
        input.to(OUTPUT);
        assertRefusal(builder::build, "stream(output) extracts times");
    }

    @Test
    void processorUsesAStoreOfAnotherDefinition() {
        input.count("totals");
        var store = KeyValueSpec.of("totals", Serdes.String(), Serdes.String());

        assertRefusal(
                () -> input.process("own", context -> (key, value) -> {}, store), "process(own) defines store totals");
        assertRefusal(
                () -> input.process("timed", context -> (key, value) -> {}, TimerSpec.of("timers", Serdes.String())),
                "process(timed) cannot use timers");
    }

    private static void assertRefusal(Runnable action, String message) {
        assertThatThrownBy(action::run)
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageStartingWith("step " + message);
    }
}
