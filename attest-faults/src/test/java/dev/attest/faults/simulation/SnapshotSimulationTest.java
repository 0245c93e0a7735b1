package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class SnapshotSimulationTest {
    @Test
    void noFaultOfTheStoreOrAWorkerLosesNeededData() {
        Campaign.Result result = Campaign.runCampaign("--snapshots", "--seeds=40");

        assertThat(result.failures())
                .as("replay with: attest-faults/simulate --snapshots --seed N")
                .isEmpty();
        assertThat(result.coverage().getCounts().keySet())
                .contains("snapshot: loaded", "object deleted", "kill at PUT .run", "kill at GET .run", "kill at LIST")
                .containsAll(Stream.of(BucketFaults.Kind.values())
                        .map(kind -> "store fault: " + kind)
                        .toList());
    }

    @Test
    void seedDeterminesEveryEvent() {
        assertThat(recordTrace()).isEqualTo(recordTrace());
    }

    private static List<String> recordTrace() {
        List<String> trace = new ArrayList<>();
        var unused = new SnapshotSimulation(1, trace::add).run();
        return trace;
    }
}
