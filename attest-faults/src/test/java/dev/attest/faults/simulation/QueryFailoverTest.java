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

    /** Each marker has its own delay, so that of the output often precedes the changelog's. */
    @Test
    void answerReflectsEveryVisibleResult() {
        startWorkers(1, 0, 1, 5_000);
        environment.cluster().setMaxMarkerDelayMs(300);
        var output = environment.getPartition(environment.getTopics().outputs().get(0), 0);
        WorkerProcess owner = fleet.listProcesses().get(0);

        for (int queryCount = 0; queryCount < 30; queryCount++) {
            long stableOffset = output.getLastStableOffset();
            assertThat(scheduler.runUntil(() -> output.getLastStableOffset() > stableOffset, 60_000))
                    .isTrue();
            long resultCount = output.readCommitted(0).size();
            var answers = owner.runQuery(Payments.TOTALS_QUERY.name(), new byte[] {'m'}, 0);
            assertThat(scheduler.runUntil(answers::isDone, 60_000)).isTrue();

            String input = environment.getTopics().inputs().get(0);
            long nextOffset = answers.join().get(0).inputOffsets().get(input);
            assertThat(environment.getPartition(input, 0).readCommitted(0).stream()
                            .filter(record -> record.offset() < nextOffset)
                            .count())
                    .isGreaterThanOrEqualTo(resultCount);
        }
    }
}
