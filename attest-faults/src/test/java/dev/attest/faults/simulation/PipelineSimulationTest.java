package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.dsl.Operation;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class PipelineSimulationTest {
    private static final long SEED_COUNT = 80;

    /** In this seed, the task that writes a late record commits apart from the task of its key. */
    @Test
    void combinerWritesLateRecordsOfOtherTasksKeys() {
        assertThat(new PipelineSimulation(117, null).run().getCounts())
                .containsEntry("pipelines that match their model", 1L);
    }

    @Test
    void everyOperationOfTheDslMatchesItsModelUnderFaults() {
        Campaign.Result result = Campaign.runCampaign("--dsl", "--seeds=" + SEED_COUNT);

        assertThat(result.failures())
                .as("failures by seed. Replay one with: attest-faults/simulate --dsl --seed SEED")
                .isEmpty();
        assertThat(result.coverage().getCounts())
                .containsEntry("pipelines that match their model", SEED_COUNT)
                .containsKeys(
                        "crash with a running task",
                        "fault: PROCESS_PAUSE",
                        "input with fewer partitions than tasks",
                        "input with no fewer partitions than tasks")
                .containsKeys(Stream.of(Operation.Kind.values())
                        .map(kind -> "pipeline with " + kind)
                        .toArray(String[]::new));
    }
}
