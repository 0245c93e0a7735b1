package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.StartPosition;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.PaymentsWorkload;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.recovery.Recovery;
import java.time.Instant;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A payments task that has started at a timestamp loses its first commits or its first results. */
class StartRecoveryTest {
    private static final int HISTORY_COUNT = 200;

    private final ChangingJobRun run = new ChangingJobRun(
            1,
            PaymentSender.createApplication(StartPosition.OLDEST),
            scenario -> scenario.taskCount() == 1
                    && scenario.workerCount() == 1
                    && scenario.settings().truncationDelayMs() > 60_000
                    && scenario.settings().writeBufferBytes() > 5_000
                    && scenario.settings().commitIntervalMs() == 400);
    private final PaymentSender sender = new PaymentSender(run);

    private void runUntilHalted(String truncatedTopic, boolean keepsFirstTransaction) {
        sender.sendRounds(HISTORY_COUNT, 0, 0);
        Instant timestamp = Instant.ofEpochMilli(sender.eventTimeMs + 1_000);
        sender.sendRounds(20, 0.5, 0);
        run.setApplication(PaymentSender.createApplication(
                StartPosition.atTimestamp(timestamp).withLookback(PaymentSender.WINDOW)));
        run.startWorkers();
        sender.waitForResults();
        long keptOffset = keepsFirstTransaction ? run.getEndOffset(truncatedTopic, 0) : 0;
        sender.sendRounds(20, 0.5, 200);
        sender.waitForResults();
        Machine machine = run.getFleet().machines().get(0);
        machine.replaceDisk(StateDisk.createEmpty(1));
        run.environment.getPartition(truncatedTopic, 0).truncateTo(keptOffset);
        run.waitUntil("the halt", () -> run.readControl().getTask(0).halt() != null);
    }

    private void resumeTask() {
        History history = new History(new PaymentsWorkload(run.scheduler, 1), 1);
        assertThat(new RecoverProcess(run.environment, run.getFleet(), history, StateDisk.createEmpty(2))
                        .runCommand(Set.of(), Recovery::resumeTasks))
                .isTrue();
    }

    /** Offset 0 with an empty state is not where the task began. */
    @ParameterizedTest
    @ValueSource(strings = {"totals", "app-changelog"})
    void lossOfTheFirstTransactionNeedsAcceptance(String truncatedTopic) {
        runUntilHalted(truncatedTopic, false);
        assertThatThrownBy(this::resumeTask).isInstanceOf(AcceptanceRequiredException.class);
    }

    @ParameterizedTest
    @ValueSource(strings = {"totals", "app-changelog"})
    void recoveryKeepsTheStart(String truncatedTopic) {
        runUntilHalted(truncatedTopic, true);
        resumeTask();
        sender.sendRounds(20, 0.5, 200);
        sender.waitForResults();

        assertThat(run.readValues(PaymentSender.OUTPUT, 0))
                .isEqualTo(TotalsOracle.computeResults(
                        0, sender.getPayments(0), PaymentSender.WINDOW, HISTORY_COUNT, Map.of()));
    }
}
