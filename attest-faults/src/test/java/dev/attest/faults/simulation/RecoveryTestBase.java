package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.execution.HandoverState;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.payments.ImportBatch;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import dev.attest.store.engine.TaskInspector;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.List;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.BeforeEach;

/** One task whose only worker has stopped, with its disk and an older copy of that disk. */
abstract class RecoveryTestBase extends LoadedFleetTestBase {
    static final ResultPolicy REPEAT = new ResultPolicy(true, false, false);
    static final ResultPolicy SKIP = new ResultPolicy(false, true, false);
    static final List<Integer> PARTITIONS = List.of(0);

    History history;
    Machine machine;
    StateDisk olderDisk;
    String input;

    @Override
    void prepareEnvironment() {
        history = new History(environment.workload(), 1);
    }

    @BeforeEach
    void runAndStopWorker() {
        startWorkers(1, 0, 1, 20_000);
        machine = fleet.machines().get(0);
        olderDisk = machine.getDisk().copy(1);
        input = environment.listExternalInputs().get(0);
        runFor(10_000);
        producer.stop();
        stopWorker();
    }

    void stopWorker() {
        runFor(5_000);
        machine.setEnabled(false);
        machine.getProcess().requestStop();
        assertThat(scheduler.runUntil(() -> fleet.listProcesses().isEmpty(), 90_000))
                .isTrue();
    }

    int countResultsOfOneMoreInput() {
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), 0);
        long outputEnd = output.getOffsets().end();
        producer.appendToAll();
        machine.setEnabled(true);
        runFor(60_000);
        return output.readCommitted(outputEnd).size();
    }

    static void reseedTask(DamagedLog log) {
        Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, ResultPolicy.EXACT);
    }

    void runAction(StateDisk disk, Consumer<DamagedLog> action) {
        assertThat(new RecoverProcess(environment, fleet, history, disk).runAction(action))
                .isTrue();
    }

    void deleteChangelogRecords() {
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        changelog.deleteBefore(changelog.getOffsets().end());
        publishHalt();
    }

    void publishHalt() {
        publishHalt(new ControlRecord.Halt(0, "a worker's finding"));
    }

    void publishHalt(ControlRecord.Halt halt) {
        var append = new ControlWriter(
                        environment.cluster().connect(), environment.getTopics().getControl())
                .append(halt);
        assertThat(scheduler.runUntil(append::isDone, 1_000)).isTrue();
    }

    ControlRecord.Halt readPublishedHalt() {
        return environment.getPartition(environment.getTopics().getControl().topic(), 0).readCommitted(0).stream()
                .filter(record -> record.value() != null)
                .map(record -> ControlCodec.decodeValue(record.value()))
                .filter(ControlRecord.Halt.class::isInstance)
                .map(ControlRecord.Halt.class::cast)
                .reduce((earlier, later) -> later)
                .orElseThrow();
    }

    static void resumeTask(DamagedLog log) {
        Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT);
    }

    static void setCopiesAside(DamagedLog log) {
        SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false);
    }

    void runAction(Consumer<DamagedLog> action) {
        runAction(machine.getDisk(), action);
    }

    void recreateTopic(String topic) {
        environment.cluster().createTopic(topic, 1, 1 << 20);
    }

    void commitHandover(HandoverState state) {
        commitProgress(progress -> state.replaceAttribute(progress, input));
    }

    /** Appends a child of the disk's commit to the changelog. */
    void commitProgress(UnaryOperator<InputProgress> change) {
        CommitHeader last = readDiskCommit();
        String changelog = environment.getTopics().getChangelog();
        var transaction = environment.cluster().beginTransaction();
        MetadataCommits.createProgressCommit(
                        new CommitChain(
                                last,
                                environment
                                        .getPartition(changelog, 0)
                                        .getOffsets()
                                        .end(),
                                last.sessionId(),
                                last.claimOffset()),
                        change.apply(last.progress()))
                .encodeParts(1 << 20)
                .forEach(part -> transaction.append(new ProducerRecord<>(changelog, 0, null, part)));
        transaction.commit();
        runFor(1_000);
    }

    CommitHeader readDiskCommit() {
        return new TaskInspector(machine.getDisk().device().mount(), StateDisk.DIRECTORY)
                .inspectTask(0)
                .content()
                .commit()
                .header();
    }

    String getImportTopic() {
        return environment.getTopics().managed().get(0);
    }

    /** {@code markerKey} can be null. */
    void appendImport(byte[] markerKey, ImportBatch batch) {
        environment
                .cluster()
                .append(new ProducerRecord<>(
                        getImportTopic(), 0, batch.getTimestampMs(), markerKey, batch.toByteArray()));
    }

    void appendFinalHandover(long startOffset, long endOffset) {
        ImportBatch batch = new ImportBatch();
        batch.addHandover(startOffset, endOffset, true, 0);
        appendImport(null, batch);
    }

    /** Commits the progress of a task whose input has not started. */
    void commitHeldInput() {
        commitProgress(progress -> {
            var positions = new TreeMap<>(progress.positions());
            positions.remove(input);
            return HandoverState.HELD.replaceAttribute(progress.withPositions(positions), input);
        });
    }
}
