package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import dev.attest.control.ControlCodec;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.Identities;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.log.Topics;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.CopyAudit;
import dev.attest.recovery.DamagedLog;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SetAside;
import dev.attest.store.commit.CommitRecordDecoder;
import dev.attest.store.engine.TaskInspector;
import dev.attest.store.error.MissingSchemaException;
import dev.attest.store.io.ByteReader;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

/** Commands of {@code attest recover} that would skip input, repeat it or lose state if they were carried out. */
class RecoveryActionsTest extends RecoveryTestBase {
    @Test
    void reseedSkipsADiskThatIsBehindTheConsumerGroup() {
        deleteChangelogRecords();
        RecoverProcess process = new RecoverProcess(environment, fleet, history, olderDisk);
        process.setPublishedOffsets(Map.of(
                new TopicPartition(input, 0),
                environment.getPartition(input, 0).getOffsets().end()));

        process.runAction(RecoveryActionsTest::reseedTask);

        assertThatThrownBy(() -> runAction(olderDisk, log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT)))
                .hasMessageContaining("has no commit");
    }

    @Test
    void setAsideKeepsTheCopyOfATaskThatTheLogCannotRebuild() {
        deleteChangelogRecords();
        List<Path> files = machine.getDisk().device().listFiles();

        runAction(machine.getDisk(), log -> SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false));

        assertThat(machine.getDisk().device().listFiles()).isEqualTo(files);
    }

    @Test
    void moveInputIsRefusedUntilARecreatedInputIsPinned() {
        environment.cluster().createTopic(input, 1, 1 << 20);
        publishHalt();

        assertThatThrownBy(() -> runAction(
                        olderDisk,
                        log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), false, ResultPolicy.EXACT)))
                .hasMessageContaining("repin");
    }

    @Test
    void reseedOfAnEmptiedChangelogDoesNotRestoreThePositionInARecreatedInput() {
        long formerEnd = environment.getPartition(input, 0).getOffsets().end();
        deleteChangelogRecords();
        environment.cluster().createTopic(input, 1, 1 << 20);
        LongStream.rangeClosed(0, formerEnd).forEach(index -> producer.appendToAll());
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), 0);
        long outputEnd = output.getOffsets().end();

        runAction(machine.getDisk(), Repin::replaceIdentity);
        runAction(machine.getDisk(), RecoveryActionsTest::reseedTask);
        runAction(machine.getDisk(), log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        machine.setEnabled(true);
        runFor(60_000);

        assertThat(output.readCommitted(outputEnd).size()).isEqualTo(formerEnd + 1);
    }

    @Test
    void reseedRestoresATaskWhoseChangelogAndControlTopicWereBothLost() {
        environment.cluster().createTopic(environment.getTopics().getChangelog(), 1, 1 << 20);
        environment.cluster().createTopic(environment.getTopics().getControl().topic(), 1, 1 << 20);
        machine.setEnabled(true);
        stopWorker();
        runAction(machine.getDisk(), log -> Reseed.haltOrphanedTasks(log, List.of(), StateDisk.DIRECTORY));
        runAction(log -> Reseed.writeCopies(log, log.selectHalted(List.of()), StateDisk.DIRECTORY, ResultPolicy.EXACT));
        runAction(machine.getDisk(), log -> SetAside.moveCopies(log, List.of(), StateDisk.DIRECTORY, false));
        runAction(machine.getDisk(), log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void reseedAppliesTheCommitThatFollowsATornOne() {
        String topic = environment.getTopics().getChangelog();
        SimulatedPartition changelog = environment.getPartition(topic, 0);
        var last = changelog.readCommitted(0).stream()
                .filter(record -> record.key() == null && record.value() != null)
                .reduce((earlier, later) -> later)
                .orElseThrow();
        changelog.loseTail(last.offset());
        // The format version, part index 0, one remaining part, and one byte of the body.
        byte[] tornPart = {last.value()[0], 0, 1, 0};
        environment.cluster().append(new ProducerRecord<>(topic, 0, null, tornPart));
        environment.cluster().append(new ProducerRecord<>(topic, 0, null, last.value()));
        machine.setEnabled(true);
        stopWorker();
        // Without the input, no replay can replace the last commit.
        SimulatedPartition inputPartition = environment.getPartition(input, 0);
        inputPartition.deleteBefore(inputPartition.getOffsets().end());

        runAction(olderDisk, RecoveryActionsTest::reseedTask);
        assertThatCode(() -> runAction(olderDisk, RecoveryTestBase::resumeTask)).doesNotThrowAnyException();

        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void reseedAppliesDescendantsAtLowerOffsetsThatAnOlderCommitFollows() {
        String topic = environment.getTopics().getChangelog();
        SimulatedPartition changelog = environment.getPartition(topic, 0);
        long diskOffset = new TaskInspector(olderDisk.device().mount(), StateDisk.DIRECTORY)
                .inspectTask(0)
                .content()
                .commit()
                .offset();
        var older = changelog.readCommitted(0).stream()
                .filter(record -> record.key() == null && record.value() != null && record.offset() < diskOffset)
                .reduce((earlier, later) -> later)
                .orElseThrow();
        var descendants = changelog.readCommitted(diskOffset + 1);
        changelog.loseTail(older.offset());
        Stream.concat(descendants.stream(), Stream.of(older))
                .forEach(record ->
                        environment.cluster().append(new ProducerRecord<>(topic, 0, record.key(), record.value())));
        publishHalt();

        runAction(olderDisk, RecoveryActionsTest::reseedTask);
        runAction(olderDisk, log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));

        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void reseedSkipsADiskThatLacksTheSchemaOfTheLastCommit() {
        byte[] lastPart = loseSchemaOfLastCommit();

        runAction(olderDisk, RecoveryActionsTest::reseedTask);
        assertThat(environment
                        .getPartition(environment.getTopics().getChangelog(), 0)
                        .readCommitted(0))
                .anyMatch(record -> Arrays.equals(record.value(), lastPart));

        runAction(machine.getDisk(), RecoveryActionsTest::reseedTask);
        runAction(olderDisk, log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void moveInputIsRefusedUntilAReseedDiscardsTheCommitWithoutASchema() {
        loseSchemaOfLastCommit();
        Consumer<DamagedLog> moveInput =
                log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, 0L), false, REPEAT);

        assertThatThrownBy(() -> runAction(olderDisk, moveInput))
                .hasMessageContainingAll("schema", "newest disk", "--repeat-results");

        runAction(olderDisk, log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, REPEAT));
        runAction(olderDisk, moveInput);
    }

    @Test
    void repinAndResumeDoNotHideTheCommitWithoutASchema() {
        loseSchemaOfLastCommit();
        recreateTopic(input);

        runAction(Repin::replaceIdentity);
        runAction(olderDisk, RecoveryTestBase::reseedTask);
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("lost the schema");

        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::resumeTask);
        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    /** Loses every commit of a new session but the last one, which is appended again in two parts. Returns the last part. */
    private byte[] loseSchemaOfLastCommit() {
        // The older disk ends in a commit of move-input, whose schema has no stores.
        producer.appendToAll();
        publishHalt();
        long inputEnd = environment.getPartition(input, 0).getOffsets().end();
        runAction(olderDisk, log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, inputEnd), false, SKIP));
        runAction(olderDisk, log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        machine.setEnabled(true);
        runFor(60_000);
        stopWorker();
        olderDisk = machine.getDisk().copy(3);

        String topic = environment.getTopics().getChangelog();
        SimulatedPartition changelog = environment.getPartition(topic, 0);
        long sessionStart = changelog.getOffsets().end();
        assertThat(countResultsOfOneMoreInput()).isOne();
        producer.appendToAll();
        runFor(1_000);
        byte[] last;
        // Every 64th commit has flag 4 and carries its schema.
        do {
            producer.appendToAll();
            runFor(1_000);
            last = changelog.readCommitted(sessionStart).stream()
                    .filter(record -> record.key() == null && record.value() != null)
                    .reduce((earlier, later) -> later)
                    .orElseThrow()
                    .value();
        } while ((last[3] & 4) != 0);
        stopWorker();
        changelog.loseTail(sessionStart);
        // A part begins with the format version, its index and the count of remaining parts.
        byte[] firstPart = {last[0], 0, 1, last[3]};
        byte[] lastPart = Arrays.copyOfRange(last, 1, last.length);
        System.arraycopy(new byte[] {last[0], 1, 0}, 0, lastPart, 0, 3);
        environment.cluster().append(new ProducerRecord<>(topic, 0, null, firstPart));
        environment.cluster().append(new ProducerRecord<>(topic, 0, null, lastPart));
        publishHalt();
        return lastPart;
    }

    /** The last commit lands at offset 0 of a recreated changelog, whose end offset equals its schema offset. */
    @Test
    void repinReadsPastACommitWhoseSchemaOffsetIsAfterIt() {
        // The commit of move-input has another schema, so the next session writes its own at a positive offset.
        producer.appendToAll();
        publishHalt();
        long inputEnd = environment.getPartition(input, 0).getOffsets().end();
        runAction(olderDisk, log -> MoveInput.movePositions(log, PARTITIONS, Map.of(input, inputEnd), false, SKIP));
        runAction(olderDisk, log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        assertThat(countResultsOfOneMoreInput()).isOne();
        producer.appendToAll();
        stopWorker();

        String changelog = environment.getTopics().getChangelog();
        var records = environment.getPartition(changelog, 0).readCommitted(0);
        var barrier = records.stream()
                .filter(record -> record.key() != null)
                .findFirst()
                .orElseThrow();
        byte[] lastCommit = records.stream()
                .filter(record -> record.key() == null && record.value() != null)
                .map(record -> record.value())
                .filter(value -> findMissingSchema(value) != null)
                .reduce((earlier, later) -> later)
                .orElseThrow();
        long schemaOffset = findMissingSchema(lastCommit).getSchemaOffset();
        assertThat(schemaOffset).isPositive();
        environment.cluster().createTopic(changelog, 1, 1 << 20);
        environment.cluster().append(new ProducerRecord<>(changelog, 0, null, lastCommit));
        for (long offset = 1; offset < schemaOffset; offset++) {
            environment.cluster().append(new ProducerRecord<>(changelog, 0, barrier.key(), barrier.value()));
        }

        runAction(machine.getDisk(), Repin::replaceIdentity);
        runAction(machine.getDisk(), RecoveryActionsTest::reseedTask);
        runAction(machine.getDisk(), log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    /** Returns null for a commit that carries its schema. */
    private static MissingSchemaException findMissingSchema(byte[] commit) {
        return catchThrowableOfType(
                MissingSchemaException.class,
                () -> new CommitRecordDecoder().addPart(0, new ByteReader(commit, 0, commit.length)));
    }

    @Test
    void mirroredChangelogIsResumedOnlyAfterAReseed() {
        String changelog = environment.getTopics().getChangelog();
        var records = environment.getPartition(changelog, 0).readCommitted(0);
        environment.cluster().createTopic(changelog, 1, 1 << 20);
        records.forEach(record ->
                environment.cluster().append(new ProducerRecord<>(changelog, 0, record.key(), record.value())));
        runAction(machine.getDisk(), Repin::replaceIdentity);
        assertThatThrownBy(() -> runAction(machine.getDisk(), log -> Resume.clearHalts(log, PARTITIONS, REPEAT)))
                .hasMessageContaining("Reseed it first");
        runAction(machine.getDisk(), RecoveryActionsTest::reseedTask);
        runAction(machine.getDisk(), log -> Resume.clearHalts(log, PARTITIONS, ResultPolicy.EXACT));
        machine.replaceDisk(StateDisk.createEmpty(2));
        assertThat(countResultsOfOneMoreInput()).isOne();
    }

    @Test
    void workerHaltsOnAPositionOfAnotherTopicIdEvenIfTheIdentityMatches() {
        long formerEnd = environment.getPartition(input, 0).getOffsets().end();
        environment.cluster().createTopic(input, 1, 1 << 20);
        LongStream.rangeClosed(0, formerEnd).forEach(index -> producer.appendToAll());
        Topics topics = environment.getTopics();
        ControlWriter writer = new ControlWriter(environment.cluster().connect(), topics.getControl());
        environment.cluster().getPartition(topics.getControl()).readCommitted(0).stream()
                .filter(record -> record.value() != null)
                .map(record -> ControlCodec.decodeValue(record.value()))
                .filter(ControlRecord.Identity.class::isInstance)
                .map(writer::appendTombstone)
                .forEach(append -> scheduler.runUntil(append::isDone, 1_000));
        var append = writer.append(
                Identities.createIdentity(topics, environment.cluster().describeTopics(topics.listAll()), List.of()));
        scheduler.runUntil(append::isDone, 1_000);
        assertThat(countResultsOfOneMoreInput()).isZero();
        assertThat(fleet.listCopies(0).get(0).verdict().reason()).contains("the committed position belongs to ID");
    }

    /** An open transaction holds the last stable offset before a confirmed commit, as a delayed marker does. */
    @Test
    void auditWaitsForACommitAboveTheLastStableOffset() {
        var blocker = environment.cluster().beginTransaction();
        blocker.append(new ProducerRecord<>(environment.getTopics().getChangelog(), 0, null, new byte[1]));
        commitProgress(progress -> progress);
        scheduler.schedule(10_000, blocker::abort);
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        TaskInspector inspector = new TaskInspector(process.getFileSystem(), StateDisk.DIRECTORY);

        try (var source = new ChangelogSource(process.connect(), process.getApplicationId(), process::getScheduling)) {
            assertThat(CopyAudit.auditCopy(inspector, source, 0, false).reason())
                    .endsWith("is the last one");
            assertThat(CopyAudit.auditAfterMarkers(inspector, source, 0, false).reason())
                    .endsWith("1 commit(s) behind");
        }
    }
}
