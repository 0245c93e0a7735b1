package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.api.Partitioner;
import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlState;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Cursor;
import dev.attest.log.PublishedOffset;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.store.InputPosition;
import dev.attest.task.PhaseName;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The changelog and the control topic are lost while each of two stopped workers has one of the two tasks. */
class LostTopicsTest extends LoadedFleetTestBase {
    private List<Machine> machines;
    private int resultCount;

    @BeforeEach
    void loseTopics() {
        startWorkers(2, 0, 2, 20_000);
        producer.stop();
        runFor(10_000);
        machines = fleet.listEnabled();
        killWorkers();
        resultCount = countResults();
        environment.cluster().createTopic(environment.getTopics().getChangelog(), 2, 1 << 20);
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);
    }

    @Test
    void groupOffsetsHaltAWorkerWithAnEmptyDisk() {
        startWorker(fleet.machines().get(2));

        assertAllHalted("has offsets of this application's commits");
    }

    @Test
    void offsetsWithoutMetadataHaltItToo() {
        environment
                .cluster()
                .getGroupOffsets()
                .replaceAll((input, published) -> new PublishedOffset(published.offset(), ""));

        startWorker(fleet.machines().get(2));

        assertAllHalted("use another application.id");
    }

    @Test
    void workerWithAnEmptyDiskRepeatsNoResultAfterTheGroupIsLostToo() {
        environment.cluster().getGroupOffsets().clear();

        startWorker(fleet.machines().get(2));

        assertThat(countResults()).as("results after the loss of the group").isEqualTo(resultCount);
        assertAllHalted("shows that this application has run");
        assertThatThrownBy(() ->
                        runAction(machines.get(0), log -> Resume.clearHalts(log, List.of(0, 1), ResultPolicy.EXACT)))
                .hasMessageContaining("--repeat-results");
        reseedAndAssertExactResults();
    }

    @Test
    void resumeSupersedesTheStateFlagIfResultsMayRepeat() {
        environment.cluster().getGroupOffsets().clear();
        Machine machine = fleet.machines().get(2);
        startWorker(machine);
        assertAllHalted("shows that this application has run");
        killWorkers();

        runAction(machine, log -> Resume.clearHalts(log, List.of(0, 1), RecoveryTestBase.REPEAT));
        startWorker(machine);

        assertThat(countResults()).isEqualTo(2 * resultCount);
    }

    /** These workers have no {@link dev.attest.control.ResultFormat}, unlike those of {@code attest payments}. */
    @Test
    void workerWithAnEmptyDiskRepeatsNoResultAfterTheStateFlagHasExpired() {
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().expireTransactionalIds();

        assertThatThrownBy(() -> startWorker(fleet.machines().get(2))).hasMessageContaining("could repeat results");

        assertThat(countResults())
                .as("results after the expiration of the state flag")
                .isEqualTo(resultCount);
    }

    @Test
    void repinBeforeAnyStartHaltsEveryTask() {
        environment.cluster().getGroupOffsets().clear();
        runAction(machines.get(0), Repin::replaceIdentity);

        startWorker(fleet.machines().get(2));

        assertAllHalted("has lost every commit");
    }

    /** The halts precede the identity record, so another client can delete them and leave that one. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void deletedHaltsLetNoTaskStartWithoutState(boolean hasCommandFirst) {
        Machine machine = fleet.machines().get(2);
        startWorker(machine);
        killWorkers();
        var control = environment.cluster().getPartition(environment.getTopics().getControl());
        control.deleteBefore(control.readCommitted(0).stream()
                .filter(record -> record.value() != null
                        && ControlCodec.decodeValue(record.value()) instanceof ControlRecord.Halt)
                .mapToLong(record -> record.offset() + 1)
                .max()
                .orElseThrow());
        environment.cluster().getGroupOffsets().clear();

        if (hasCommandFirst) {
            assertThatThrownBy(() ->
                            runAction(machine, log -> Resume.clearHalts(log, List.of(0, 1), ResultPolicy.EXACT)))
                    .hasMessageContaining("--repeat-results");
        }
        startWorker(machine);

        assertAllHalted("has deleted records");
        reseedAndAssertExactResults();
    }

    @Test
    void diskOfAnotherClusterHaltsEveryTaskAndIsKept() {
        environment.cluster().getGroupOffsets().clear();
        Machine machine = fleet.machines().get(2);
        machine.replaceDisk(OperatorFaults.createForeignDisk(environment));

        startWorker(machine);

        assertAllHalted("state directory has a copy of task");
        assertThat(wipes).isEmpty();
    }

    @Test
    void diskThatLacksATaskHaltsBothUntilEachIsReseeded() {
        environment.cluster().getGroupOffsets().clear();
        Machine partial = machines.stream()
                .filter(machine -> machine.getDisk().durableSequences().size() == 1)
                .findFirst()
                .orElseThrow();

        startWorker(partial);
        assertAllHalted("state directory has a copy of task");
        killWorkers();
        startWorker(fleet.machines().get(2));
        assertAllHalted("state directory has a copy of task");

        reseedAndAssertExactResults();
    }

    private void reseedAndAssertExactResults() {
        killWorkers();
        machines.forEach(machine -> runAction(
                machine, log -> Reseed.writeCopies(log, List.of(0, 1), StateDisk.DIRECTORY, ResultPolicy.EXACT)));
        machines.forEach(machine -> runAction(machine, RecoveryTestBase::setCopiesAside));
        runAction(machines.get(0), log -> Resume.clearHalts(log, List.of(0, 1), ResultPolicy.EXACT));
        producer.appendToAll();
        machines.forEach(this::startWorker);

        assertThat(countResults()).isEqualTo(resultCount + 2);
    }

    @Test
    void partitionerCandidatesNeedTheSeedOfEachTask() {
        startWorker(machines.get(0));

        var partition =
                environment.cluster().getPartition(environment.getTopics().getControl());
        ControlState control = new ControlState();
        control.apply(
                new Cursor.Batch(
                        partition.readCommitted(0),
                        new InputPosition(partition.getOffsets().end(), -1)),
                changed -> {});
        assertThat(control.getAgreement().getDefinition().partitioner()).isNotEqualTo(Partitioner.ANY);
        assertThat(control.getCandidateSet(control.getAgreement().getCandidateEpoch())
                        .findUnseededPartition(0))
                .isZero();
    }

    private void assertAllHalted(String expectedReason) {
        assertThat(countResults()).isEqualTo(resultCount);
        for (int partition : List.of(0, 1)) {
            assertThat(fleet.listCopies(partition)).singleElement().satisfies(copy -> {
                assertThat(copy.phase()).isEqualTo(PhaseName.HALTED);
                assertThat(copy.verdict().reason()).contains(expectedReason).doesNotContain("reset");
            });
        }
    }

    private void runAction(Machine machine, Consumer<DamagedLog> action) {
        assertThat(new RecoverProcess(environment, fleet, new History(environment.workload(), 2), machine.getDisk())
                        .runAction(action))
                .isTrue();
    }

    private void startWorker(Machine machine) {
        machine.setEnabled(true);
        runFor(15_000);
    }

    private void killWorkers() {
        fleet.machines().forEach(machine -> machine.setEnabled(false));
        fleet.crashAll(false);
        runFor(1_000);
    }

    private int countResults() {
        return IntStream.of(0, 1)
                .map(partition -> environment
                        .getPartition(environment.getTopics().outputs().get(0), partition)
                        .readCommitted(0)
                        .size())
                .sum();
    }
}
