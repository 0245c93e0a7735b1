package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.log.BatchHeader;
import dev.attest.recovery.CompleteTransaction;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The model must process the input of each commit that a worker has computed, whoever commits it. */
class LogObserverTest extends LoadedFleetTestBase {
    private final List<Event.Committed> commits = new ArrayList<>();
    private History history;

    @Override
    void prepareEnvironment() {
        history = new History(environment.workload(), 1);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(event -> {
            if (event instanceof Event.Committed committed) {
                commits.add(committed);
            }
        });
    }

    @Test
    void operatorsRepairOfATransactionThatAbortedEverywhereIsAWorkersCommit() {
        startWorkers(1, 0, 1, 5_000);
        producer.stop();
        runFor(2_000);
        Event.Committed last = commits.get(commits.size() - 1);
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), 0);
        long outputEnd = output.getOffsets().end();
        environment
                .cluster()
                .getTransactionLog()
                .tearTransaction(new SimulatedTransactionLog.Conflict(false, partition -> true));
        producer.appendTo(0);
        assertThat(scheduler.runUntil(() -> output.getLastStableOffset() > outputEnd, 20_000))
                .isTrue();
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(1_000);
        assertThat(commits).endsWith(last);

        history.markLogDamaged(List.of(0));
        BatchHeader aborted = output.listBatchHeaders(outputEnd).get(0);
        output.truncateTo(aborted.lastOffset() + 1);
        var log = environment.cluster().connect();
        var unusedMarker = log.writeCommitMarker(output.getName(), aborted.getTransactionId());
        var unusedHalt = new ControlWriter(log, environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "a worker's finding"));
        runFor(1_000);
        assertThat(new RecoverProcess(
                                environment,
                                fleet,
                                history,
                                fleet.machines().get(0).getDisk())
                        .runAction(damaged -> CompleteTransaction.commitRemainders(damaged, List.of(0))))
                .isTrue();

        Event.Committed repaired = commits.get(commits.size() - 1);
        assertThat(repaired.commit().header().parentHash())
                .isEqualTo(last.commit().header().hash());
        assertThat(repaired.sessionId()).isEqualTo(last.sessionId());
    }
}
