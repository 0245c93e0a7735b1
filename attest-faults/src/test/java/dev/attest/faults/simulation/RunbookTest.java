package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the simulation with each kind of log damage, and the runbook's steps after it. */
class RunbookTest {
    private static final int SEED_COUNT = 3;

    /** In these runs the old coordinator writes version 2 records to the new control topic. */
    @ParameterizedTest
    @ValueSource(longs = {501, 502, 503})
    void repinRestoresTheFeatureLevelOfALostControlTopic(long seed) {
        assertThat(new Simulation(seed, LogDamage.RECREATED_CONTROL_TOPIC, null)
                        .run()
                        .getCounts())
                .containsKey("final rebuild");
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void lostTailThatNoDiskHasHaltsItsTask(long seed) {
        assertThat(new Simulation(seed, LogDamage.LOST_TAIL_WITHOUT_CHECKPOINT, null)
                        .run()
                        .getCounts())
                .containsKey("log damage: " + LogDamage.LOST_TAIL_WITHOUT_CHECKPOINT);
    }

    @ParameterizedTest
    @EnumSource(
            mode = EnumSource.Mode.EXCLUDE,
            names = {"ADDED_INPUT_PARTITION", "LOST_TAIL_WITHOUT_CHECKPOINT"})
    void everyRetainedInputGetsOneResultAfterTheRunbook(LogDamage damage) {
        long firstSeed = 1_000_000L * damage.name().length();
        List<String> failures = LongStream.range(firstSeed, firstSeed + SEED_COUNT)
                .parallel()
                .boxed()
                .flatMap(seed -> {
                    try {
                        assertThat(new Simulation(seed, damage, null).run().getCounts())
                                .containsKeys("recovered from: " + damage, "final rebuild");
                        return Stream.empty();
                    } catch (AssertionError e) {
                        return Stream.of(
                                "simulate --seed " + seed + " --damage " + damage + ": " + e.getMessage() + "\n");
                    }
                })
                .toList();

        assertThat(failures).isEmpty();
    }
}
