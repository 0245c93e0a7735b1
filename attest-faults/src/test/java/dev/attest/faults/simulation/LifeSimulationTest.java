package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.KnownBug;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class LifeSimulationTest {
    @Test
    void eachStepIsExactOrHasAWayOn() {
        Campaign.Result result = Campaign.runCampaign("--life", "--seeds=10");

        assertThat(result.failures())
                .as("failures by seed. Replay one with: attest-faults/simulate --life --seed SEED")
                .isEmpty();
        assertThat(result.coverage().getCounts().entrySet().stream()
                        .filter(count -> count.getKey().startsWith("life: ended by"))
                        .mapToLong(Map.Entry::getValue)
                        .sum())
                .as("runs that an excused wrong result has ended")
                .isLessThan(2);
        assertThat(result.coverage().getCounts())
                .containsKeys(
                        "life: payments job",
                        "life: library job",
                        "life: start position",
                        "life: erasure",
                        "life: growth",
                        "life: blocked snapshots",
                        "life: failover",
                        "life: duplicates",
                        "life: expired IDs",
                        "life: excused repeats",
                        "command: restore",
                        "crash with a running task");
    }

    @Test
    @KnownBug("the first seed with a wrong result")
    void severalRecoveriesGiveNoWrongResult() {
        assertThat(LongStream.of(260623, 260880, 262394, 265611, 267411)
                        .filter(seed -> !Campaign.runCampaign("--life", "--first-seed=" + seed, "--seeds=1")
                                .failures()
                                .isEmpty())
                        .findFirst())
                .as("the first seed with a wrong result")
                .isEmpty();
    }
}
