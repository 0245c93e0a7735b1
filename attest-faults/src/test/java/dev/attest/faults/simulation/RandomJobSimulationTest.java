package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class RandomJobSimulationTest {
    private static final long SEED_COUNT = 150;

    @Test
    void randomJobsMatchTheSpecificationAndReachEveryFeature() {
        Campaign.Result result = Campaign.runRandomJobs(1, SEED_COUNT);

        assertThat(result.failures())
                .as("failures by seed. Replay one with: attest-faults/simulate --event-time --seed SEED")
                .isEmpty();
        Map<String, Long> counts = result.coverage().getCounts();
        assertThat(counts)
                .containsEntry("jobs that match under faults and in the test driver", SEED_COUNT)
                .containsKeys(
                        "job with arrival ON_TIME",
                        "job with arrival BATCHES",
                        "job with arrival DELAYED",
                        "job with MERGED SOURCE",
                        "job with UNMERGED SOURCE",
                        "job with UNTIMED SOURCE",
                        "job with UNTIMED SOURCE alone",
                        "job with UNTIMED TABLE",
                        "job with UNTIMED STAGE",
                        "job with MERGED DECLARED_TABLE",
                        "job with TIMER_HANDLER",
                        "job with WINDOW_HANDLER",
                        "job with store KEY_VALUE",
                        "job with store KEY_VALUE with expiry",
                        "job with store TABLE",
                        "job with store TABLE with expiry",
                        "job with store SET with expiry",
                        "job with feedback with delay",
                        "job with feedback without delay",
                        "job with lookup DECLARED_WITH_USES",
                        "job with lookup STAGES_PER_CALL",
                        "job with an undeclared write between stages",
                        "job with advanceTimeWhenIdle",
                        "job with requireDeterminism",
                        "job results of late records",
                        "commits after a delayed record",
                        "commits with spilled records",
                        "crash with a running task",
                        "fault: PROCESS_PAUSE",
                        "tear repaired in app-stage0",
                        "two coordinators");
    }
}
