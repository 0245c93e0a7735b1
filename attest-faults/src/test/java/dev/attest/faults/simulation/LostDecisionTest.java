package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.AcceptanceRequiredException;
import dev.attest.plan.Loss;
import dev.attest.plan.Plan;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * {@code __transaction_state} loses the decision of an acknowledged commit before some partitions have its marker. The next
 * coordinator aborts the transaction there. No other partition has an election.
 */
class LostDecisionTest extends LoadedFleetTestBase {
    private static final long ROUND_DURATION_MS = 35_000;
    private static final Pattern SOURCE_OFFSET = Pattern.compile("\"offset\":(\\d+)");

    /** What the owner does between the loss and the next audit. */
    enum Sequel {
        /** The aborted transaction stays the last one of its producer. */
        IDLES,
        /** The abort gives the producer the epoch that it expects, so it commits again. */
        COMMITS_AFTER_ABORT,
        /** Its next transaction is refused, and it verifies the task again. */
        COMMITS_BEFORE_ABORT,
        CRASHES,
        STOPS
    }

    @ParameterizedTest
    @EnumSource
    void abortInAnOutputHaltsTheTaskUntilItsResultsAreWrittenAgain(Sequel sequel) {
        loseDecision(partition -> !isChangelog(partition), /* laterCommitCount= */ 1);

        runSequel(sequel);

        if (!listMissingResults().isEmpty()) {
            assertThat(fleet.countCopies(0, PhaseName.HALTED))
                    .as("halted copies")
                    .isOne();
            assertThat(readLastHaltReason())
                    .contains(
                            "has lost committed results",
                            "offsets " + listMissingResults().get(0) + " to ");
            runAction(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.REPEAT));
            runFor(2 * ROUND_DURATION_MS);
        }
        assertThat(listMissingResults()).isEmpty();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @ParameterizedTest
    @EnumSource
    void abortInAllPartitionsHaltsTheTaskAndThePlanNamesItsResults(Sequel sequel) {
        loseDecision(partition -> true, /* laterCommitCount= */ 1);

        runSequel(sequel);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
        long missingOffset = listMissingResults().get(0);
        stopWorker();
        runAction(log -> Reseed.writeCopies(log, List.of(0), StateDisk.DIRECTORY, ResultPolicy.EXACT));
        Plan plan = catchThrowableOfType(
                        AcceptanceRequiredException.class,
                        () -> runAction(log -> Resume.clearHalts(log, List.of(0), ResultPolicy.EXACT)))
                .getPlan();
        assertThat(plan.losses())
                .filteredOn(loss -> loss.kind() == Loss.Kind.MISSING_RESULTS)
                .flatMap(Loss::inputs)
                .anyMatch(range -> range.startOffset() <= missingOffset && missingOffset < range.endOffset());
        runAction(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.SKIP));
        fleet.machines().get(0).setEnabled(true);
        runFor(2 * ROUND_DURATION_MS);
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    @Test
    void abortOfTheLastCommitOfAnIdleOwnerHaltsTheTask() {
        loseDecision(partition -> true, /* laterCommitCount= */ 0);

        runSequel(Sequel.IDLES);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
    }

    @Test
    void abortInTheChangelogHaltsAnOwnerWithoutAStandby() {
        loseDecision(this::isChangelog, /* laterCommitCount= */ 1);

        runSequel(Sequel.IDLES);

        assertThat(readLastHaltReason()).contains("has aborted the confirmed commit");
    }

    @Test
    void abortInAnOutputThatHasExpiredHaltsTheTask() {
        loseDecision(partition -> !isChangelog(partition), /* laterCommitCount= */ 1);
        fleet.machines().get(0).setEnabled(false);
        fleet.crashAll(false);
        runFor(ROUND_DURATION_MS);
        getOutput().deleteBefore(getOutput().getOffsets().end());

        fleet.machines().get(0).setEnabled(true);
        runFor(ROUND_DURATION_MS);

        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
    }

    /** The owner rewrites its state, so the changelog can rebuild the task again. */
    @ParameterizedTest
    @EnumSource
    void abortInAnOutputHaltsTheTaskAfterItsIndexIsDeleted(Sequel sequel) {
        loseDecision(partition -> !isChangelog(partition), /* laterCommitCount= */ 1);
        deleteChangelogRecords();
        runSequel(sequel);

        assertThat(listMissingResults()).isNotEmpty();
        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
    }

    /** No checkpoint bounds the results yet. An operator has aborted the transaction, which blocked the output's readers. */
    @Test
    void lostMarkerBeforeTheFirstAuditHaltsTheTaskAfterItsIndexIsDeleted() {
        startWorkers(1, 0, 1, 0);
        assertThat(scheduler.runUntil(() -> !getOutput().readCommitted(0).isEmpty(), 20_000))
                .isTrue();
        producer.stop();
        runFor(400);
        getOutput()
                .truncateTo(getOutput().readUncommitted(0).stream()
                        .mapToLong(record -> record.offset() + 1)
                        .max()
                        .orElseThrow());
        var open = environment.cluster().findHangingTransactions(getOutput());
        open.forEach(transaction -> getOutput().abortOpenTransaction(transaction.producerId()));
        deleteChangelogRecords();

        runSequel(Sequel.IDLES);

        assertThat(listMissingResults()).isNotEmpty();
        assertThat(fleet.countCopies(0, PhaseName.HALTED)).as("halted copies").isOne();
    }

    private void deleteChangelogRecords() {
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        changelog.deleteBefore(changelog.getOffsets().end());
    }

    @Test
    void electionsWithoutALossHaltNothing() {
        startWorkers(1, 0, 1, ROUND_DURATION_MS);

        for (int index = 0; index < 10; index++) {
            environment.cluster().getTransactionLog().moveCoordinator();
            runFor(ROUND_DURATION_MS / 3);
            if (index % 3 == 0) {
                fleet.crashAll(false);
                getOutput().deleteBefore(getOutput().getLastStableOffset());
            }
        }
        runFor(ROUND_DURATION_MS);

        assertThat(readLastHaltReason()).isEmpty();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }

    /** The loss closely follows a round of the audit, so that no round sees the open transaction. */
    private void loseDecision(Predicate<TopicPartition> isAborted, int laterCommitCount) {
        startWorkers(1, 0, 1, 60_000);
        producer.stop();
        runFor(3_000);
        CompletableFuture<Runnable> election =
                environment.cluster().getTransactionLog().withholdMarkers(isAborted);
        for (int index = 0; index <= laterCommitCount; index++) {
            long endOffset = getOutput().getOffsets().end();
            producer.appendToAll();
            runFor(500);
            assertThat(getOutput().getOffsets().end()).isGreaterThan(endOffset);
        }
        election.getNow(null).run();
    }

    private void runSequel(Sequel sequel) {
        switch (sequel) {
            case IDLES -> {}
            case COMMITS_AFTER_ABORT -> {
                runFor(15_000);
                producer.start(300);
            }
            case COMMITS_BEFORE_ABORT -> producer.start(300);
            case CRASHES -> {
                runFor(8_000);
                fleet.crashAll(false);
            }
            case STOPS -> {
                runFor(15_000);
                stopWorker();
                fleet.machines().get(0).setEnabled(true);
            }
        }
        runFor(3_000);
        producer.stop();
        runFor(2 * ROUND_DURATION_MS);
    }

    private void stopWorker() {
        Machine machine = fleet.machines().get(0);
        machine.setEnabled(false);
        machine.getProcess().requestStop();
        assertThat(scheduler.runUntil(() -> fleet.listProcesses().isEmpty(), 90_000))
                .isTrue();
    }

    private void runAction(Consumer<DamagedLog> action) {
        History history = new History(environment.workload(), 1);
        StateDisk disk = fleet.machines().get(0).getDisk();
        assertThat(new RecoverProcess(environment, fleet, history, disk).runAction(action))
                .isTrue();
    }

    /** Returns the offsets of the input records without a committed result. */
    private List<Long> listMissingResults() {
        List<Long> resultOffsets = getOutput().readCommitted(0).stream()
                .flatMap(result -> SOURCE_OFFSET
                        .matcher(new String(result.value(), StandardCharsets.UTF_8))
                        .results())
                .map(match -> Long.valueOf(match.group(1)))
                .toList();
        return environment.getPartition(environment.listExternalInputs().get(0), 0).readCommitted(0).stream()
                .map(ConsumerRecord::offset)
                .filter(offset -> !resultOffsets.contains(offset))
                .toList();
    }

    private SimulatedPartition getOutput() {
        return environment.getPartition(environment.getTopics().outputs().get(0), 0);
    }

    private boolean isChangelog(TopicPartition partition) {
        return partition.topic().equals(environment.getTopics().getChangelog());
    }
}
