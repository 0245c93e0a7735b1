package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.Recovery;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import dev.attest.testkit.simulation.SimulatedTransactionLog;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Only {@code __transaction_state} loses its tail, so that a coordinator can return to an earlier decision. */
class StuckTransactionTest extends LoadedFleetTestBase {
    /** A transaction has about four records, so these lengths leave each of its states. */
    @ParameterizedTest
    @ValueSource(ints = {40, 41, 42, 43, 44, 45})
    void taskContinuesWithOneResultForEachInput(int lostRecordCount) {
        startWorkers(1, 0, 1, 10_000);
        producer.stop();
        runFor(2_000);
        fleet.crashAll(false);
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();

        transactionLog.truncateTo(transactionLog.getEndOffset() - lostRecordCount, id -> true);
        producer.appendToAll();
        runFor(30_000);

        assertThat(readPartition(environment.getTopics().outputs().get(0)))
                .hasSameSizeAs(readPartition(environment.listExternalInputs().get(0)));
    }

    @Test
    @KnownBug("running copies")
    void taskRunsIfNoPartitionHasTheLaterTransactionAnyMore() {
        loseTheLaterTransactionEverywhere();
        runFor(120_000);

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).as("running copies").isOne();
    }

    private void loseTheLaterTransactionEverywhere() {
        // A longer run would rotate the session, whose former IDs need no fence.
        startWorkers(1, 0, 1, 4_000);
        producer.stop();
        runFor(2_000);
        SimulatedTransactionLog transactionLog = environment.cluster().getTransactionLog();
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), 0);
        Machine machine = fleet.machines().get(0);
        producer.appendToAll();
        CompletableFuture<?> decision = transactionLog.withholdMarkers(partition -> false);
        assertThat(scheduler.runUntil(decision::isDone, 1_000)).isTrue();
        long decisionEnd = transactionLog.getEndOffset();
        // The commit's markers arrive in this time, but not those of its producer's next transaction.
        runFor(20);
        long changelogEnd = changelog.getOffsets().end();
        long outputEnd = output.getOffsets().end();
        StateDisk disk = machine.getDisk().copy(1);
        producer.start(300);
        runFor(2_000);
        producer.stop();
        machine.setEnabled(false);
        fleet.crashAll(false);
        transactionLog.truncateTo(decisionEnd, id -> true);
        runFor(1_000);

        changelog.truncateTo(changelogEnd);
        output.truncateTo(outputEnd);
        assertThat(transactionLog.needsElection()).isTrue();
        environment.cluster().getOffsetLog().expireOffsets();
        machine.replaceDisk(disk);
        machine.setEnabled(true);
    }

    @Test
    void stallNamesTheRemedyIfNoPartitionHasTheLaterTransactionAnyMore() {
        loseTheLaterTransactionEverywhere();
        List<String> details = new ArrayList<>();
        for (int second = 0; second < 120; second++) {
            runFor(1_000);
            fleet.listCopies(0).forEach(copy -> details.add(String.valueOf(copy.stall())));
        }

        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isZero();
        assertThat(details).anyMatch(detail -> detail.contains(CommandRunner.RESTART_ADVICE));
        environment.cluster().getTransactionLog().moveCoordinator();
        runFor(30_000);
        assertThat(readPartition(environment.getTopics().outputs().get(0)))
                .hasSameSizeAs(readPartition(environment.listExternalInputs().get(0)));
    }

    /** Another client's transaction stands for an abort whose markers the coordinator has cancelled, which passes the fence. */
    @Test
    void commandThatWaitsForAnOpenTransactionNamesTheRemedy() {
        startWorkers(1, 0, 1, 4_000);
        producer.stop();
        fleet.machines().get(0).setEnabled(false);
        fleet.machines().get(0).getProcess().requestStop();
        runFor(20_000);
        var transaction = environment.cluster().beginTransaction();
        transaction.append(new ProducerRecord<>(environment.getTopics().getChangelog(), 0, new byte[1], new byte[1]));
        var unused = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(new ControlRecord.Halt(0, "a worker's finding"));
        runFor(1_000);

        assertThatThrownBy(() -> new RecoverProcess(
                                environment, fleet, new History(environment.workload(), 1), StateDisk.createEmpty(1))
                        .runCommand(Set.of(), Recovery::resumeTasks))
                .hasMessageContaining(CommandRunner.RESTART_ADVICE);
    }

    private List<ConsumerRecord<byte[], byte[]>> readPartition(String topic) {
        return environment.getPartition(topic, 0).readCommitted(0);
    }
}
