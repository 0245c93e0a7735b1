package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.faults.simulation.Damage.Operation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A sample of the runs with generated damage. */
class DamageSimulationTest {
    private static final int SEED_COUNT = 100;
    private static final int CHECKPOINTED_SEED_COUNT = 3;
    private static final int MAX_BATCH_COUNT = 10;

    @Test
    void resultsEndExactAndEveryDamageAndCommandIsReached() {
        List<String> expected = new ArrayList<>(List.of(
                "incident while workers run",
                "incident while no worker runs",
                "new owner paused during an incident",
                "tail lost at a marker",
                "tail lost inside a transaction",
                "tail lost between transactions",
                "hanging transaction aborted",
                "import appended",
                "crash in command: recover a disk",
                "crash in command: resume",
                "crash in command: import",
                "crash in command: cutover",
                "accepted: missing results",
                "accepted: repeated results"));
        Damage.ALL.stream()
                .filter(damage -> !damage.needsCheckpoints())
                .forEach(damage -> expected.add("exact after: " + damage));
        Set<String> reached = new TreeSet<>();
        // A change to the code reshuffles every run, so the rarest cases can need further seeds.
        for (int batch = 0; batch < MAX_BATCH_COUNT && !reached.containsAll(expected); batch++) {
            reached.addAll(
                    runCampaign("--damage", ".*", "--first-seed=" + (1 + batch * SEED_COUNT), "--seeds=" + SEED_COUNT));
        }
        assertThat(reached).containsAll(expected);
    }

    @ParameterizedTest
    @MethodSource("listCheckpointedIncidents")
    void checkpointsMakeTheDamageRecoverable(String regex) {
        assertThat(runCampaign("--damage", regex, "--checkpointed", "--seeds=" + CHECKPOINTED_SEED_COUNT))
                .contains(regex.startsWith(Operation.ADD_PARTITION.name()) ? "no recovery in place" : "final rebuild");
    }

    static Stream<String> listCheckpointedIncidents() {
        return DamageProfile.listCheckpointedIncidents(Damage.ALL).stream()
                .map(incident -> incident.stream().map(Damage::toString).collect(Collectors.joining("|")));
    }

    /** Returns the names of what the seeds reached. */
    private static Set<String> runCampaign(String... arguments) {
        Campaign.Result result = Campaign.runCampaign(arguments);
        assertThat(result.failures())
                .as("failed seeds of attest-faults/simulate %s. Replay one with --seed", String.join(" ", arguments))
                .isEmpty();
        return result.coverage().getCounts().keySet();
    }
}
