package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class JobVersionSimulationTest {
    private static final long SEED_COUNT = 5;

    @Test
    void eachDeploymentIsExactOrHasAWayOn() {
        Campaign.Result result = Campaign.runCampaign("--versions", "--seeds=" + SEED_COUNT);

        assertThat(result.failures())
                .as("failures by seed. Replay one with: attest-faults/simulate --versions --seed SEED")
                .isEmpty();
        assertThat(result.coverage().getCounts())
                .containsEntry("pairs of versions", SEED_COUNT * JobVersionSimulation.PAIR_COUNT)
                .containsKeys("version: deployment", "version: rollback", "refusals whose advice was followed");
    }

    @Test
    void addedGlobalJoinFindsItsRowDuringTheDeployment() {
        Campaign.Result result = Campaign.runCampaign("--versions", "--first-seed=20692", "--seeds=1");

        assertThat(result.failures()).isEmpty();
    }
}
