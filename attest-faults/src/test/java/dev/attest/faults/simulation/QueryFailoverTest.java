package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.payments.Payments;
import dev.attest.task.PhaseName;
import org.junit.jupiter.api.Test;

class QueryFailoverTest extends LoadedFleetTestBase {
    @Test
    void pendingQueryGoesToTheSuccessorOfAPausedOwner() {
        startWorkers(3, 1, 1, 20_000);
        WorkerProcess owner = fleet.listProcesses().stream()
                .filter(process -> process.getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.phase() == PhaseName.RUNNING))
                .findFirst()
                .orElseThrow();
        var unusedResumption = owner.pause();

        var results = fleet.listProcesses().stream()
                .filter(process -> process != owner)
                .map(process -> process.runQuery(Payments.TOTALS_QUERY.name(), new byte[] {'m'}, 0))
                .toList();
        runFor(4_000);

        assertThat(results)
                .hasSize(2)
                .allSatisfy(result -> assertThat(result).isCompletedWithValueMatching(answers -> answers.size() == 1));
    }
}
