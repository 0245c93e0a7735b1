package dev.attest.testkit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.api.Application;
import dev.attest.api.ApplicationBuilder;
import dev.attest.api.InputMode;
import dev.attest.api.Partitioning;
import dev.attest.api.Processors;
import dev.attest.api.Topic;
import dev.attest.api.WindowedSetSpec;
import java.time.Duration;
import org.apache.kafka.common.serialization.Serdes;
import org.junit.jupiter.api.Test;

/** A commit of feature level 1 has no attributes. Each fixture has a call that depends on one, and that waited for a higher level. */
class Level1AttributesTest {
    private static final Topic<String, String> INPUT = Fixtures.createTopic("input");
    private static final Topic<String, String> OTHER = Fixtures.createTopic("other");
    private static final Topic<String, String> OUTPUT = Fixtures.createTopic("output");

    private final Deployment deployment = new Deployment(1, "input", "other", "output");

    /** The input has "a" at 0 and 1 ms. Between them, the other input reached 2 hours, and the worker restarted. */
    @Test
    void upgradeKeepsTheTimeOfAStore() {
        upgrade("store-time", defineDeduplication().addInput(OTHER, task -> record -> {}));

        assertThat(deployment.readValues("output", 0)).containsExactly("a");
    }

    /** The input has "a" at 2 hours, and after a restart "b" at 1 ms and at 2 hours. */
    @Test
    void upgradeKeepsTheTimeOfAStoreWithoutATimedInput() {
        upgrade("store-time-without-timed-input", defineDeduplication());

        assertThat(deployment.readValues("output", 0)).containsExactly("a", "b");
    }

    /** The worker restarted between the two records of the replay. */
    @Test
    void upgradeKeepsTheEndOfAReplay() {
        upgrade(
                "replay-end",
                Application.builder()
                        .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                        .addInput(
                                INPUT,
                                InputMode.HELD,
                                task -> record -> task.getOutput(OUTPUT)
                                        .emit(
                                                record.getKey(),
                                                "replayed="
                                                        + task.getHandover(INPUT)
                                                                .isReplayed(record.getOffset())))
                        .addInput(
                                OTHER, task -> record -> task.getHandover(INPUT).takeOver(0, 2)));

        assertThat(deployment.readValues("output", 0)).containsExactly("replayed=true", "replayed=true");
    }

    private static ApplicationBuilder defineDeduplication() {
        var seen = WindowedSetSpec.of("seen", Serdes.String(), Serdes.String(), Duration.ofHours(1));
        return Application.builder()
                .addStore(seen)
                .addOutput(OUTPUT, Partitioning.SAME_AS_INPUT)
                .addInput(
                        INPUT,
                        InputMode.UNTIMED,
                        Processors.deduplicate(seen, record -> record.getValue(), Processors.forward(OUTPUT)));
    }

    private void upgrade(String fixture, ApplicationBuilder application) {
        deployment.loadLevel1Fixture(fixture);
        deployment.deploy(application.build(), 0);
        deployment.getWorker(0).throwNextHalt();
        assertThat(deployment.getWorker(0).isSettled(Deployment.TASK_COUNT)).isTrue();
    }
}
