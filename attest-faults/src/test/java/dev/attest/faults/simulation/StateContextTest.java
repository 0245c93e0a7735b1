package dev.attest.faults.simulation;

import static dev.attest.faults.simulation.VersionedRegion.Feature.DROPPED_STAGE;
import static dev.attest.faults.simulation.VersionedRegion.Feature.DROPPED_STORE;
import static dev.attest.faults.simulation.VersionedRegion.Feature.EXTRA_STORE;
import static dev.attest.faults.simulation.VersionedRegion.Feature.HELD_INPUT;
import static dev.attest.faults.simulation.VersionedRegion.Feature.LONG_WINDOW;
import static dev.attest.faults.simulation.VersionedRegion.Feature.MIGRATED_STORE;
import static dev.attest.faults.simulation.VersionedRegion.Feature.SECOND_INPUT;
import static dev.attest.faults.simulation.VersionedRegion.Feature.SECOND_INPUT_FROM_END;
import static dev.attest.faults.simulation.VersionedRegion.Feature.SHORT_WINDOW;
import static dev.attest.faults.simulation.VersionedRegion.Feature.STAGE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.backup.ErasureSteps;
import dev.attest.faults.KnownBug;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.workload.Workload;
import dev.attest.plan.Loss;
import dev.attest.recovery.Recovery;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Resume;
import dev.attest.recovery.SnapshotSource;
import dev.attest.runtime.SnapshotSettings;
import dev.attest.runtime.Stall;
import dev.attest.snapshot.StoredChangelog;
import dev.attest.snapshot.StoredErasure;
import dev.attest.snapshot.StoredTask;
import dev.attest.store.FeatureLevel;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Recoveries, restores and failovers of a job that has changed. Each version processes ten records of each of its inputs. */
class StateContextTest {
    private final Environment template = FailoverRun.createTemplate(1);
    private final SimulatedBucket bucket = template.bucket();
    private final VersionedRegion first = new VersionedRegion(template);

    StateContextTest() {
        bucket.setSettings(process -> new SnapshotSettings(Region.STORE, false, 20_000, FailoverRun.RETENTION_MS));
    }

    private void failWrites(Predicate<String> isFailing) {
        bucket.setInterceptor((process, operation, key, call) -> {
            if (operation == SimulatedBucket.Operation.PUT && isFailing.test(key)) {
                throw new IOException("the store is unavailable");
            }
            call.apply();
        });
    }

    /** Waits for a snapshot, and lets the present changelog have no later one. */
    private void takeLastSnapshot() {
        first.runFor(45_000);
        String changelogId = first.region.getChangelogId().toString();
        failWrites(key -> key.contains(changelogId + "/"));
    }

    /** Leaves the store as release 0.4.0 has written it. */
    private void deleteContexts() {
        bucket.objects.keySet().removeIf(key -> key.contains("/contexts/"));
    }

    private void loseEverything() {
        first.loseBothTopics();
        first.loseDisk();
    }

    private static List<String> describeLosses(List<Loss> losses, Loss.Kind kind) {
        return losses.stream()
                .filter(loss -> loss.kind() == kind)
                .map(Loss::description)
                .toList();
    }

    private void restoreCompleteState(VersionedRegion.Feature... features) {
        first.startWorker(features);
        assertThat(describeLosses(first.restore(/* isFailover= */ false), Loss.Kind.INCOMPLETE_STATE))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void migratedStoreSurvivesTheLossOfBothTopics(boolean hasDisk) {
        first.runVersion();
        first.runVersion(MIGRATED_STORE);
        takeLastSnapshot();
        first.loseBothTopics();
        deleteContexts();
        if (hasDisk) {
            first.startWorker(MIGRATED_STORE);
            first.recover();
            first.startWorker(MIGRATED_STORE);
        } else {
            first.loseDisk();
            restoreCompleteState(MIGRATED_STORE);
        }

        assertThat(first.processRecord()).isEqualTo("[10011]");
    }

    @Test
    void storeThatWasAddedAgainKeepsItsGeneration() {
        first.runVersion();
        first.runVersion(EXTRA_STORE);
        first.runVersion();
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        loseEverything();

        restoreCompleteState(EXTRA_STORE);

        assertThat(first.processRecord()).isEqualTo("[41, 11]");
    }

    @Test
    void migrationAfterTheSnapshotRunsAgainWithoutAStoredContext() {
        first.runVersion();
        takeLastSnapshot();
        loseEverything();
        deleteContexts();

        restoreCompleteState(MIGRATED_STORE);

        assertThat(first.processRecord()).isEqualTo("[10001]");
    }

    @Test
    void storeThatWasDroppedAfterTheSnapshotReturnsEmpty() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        first.runVersion(DROPPED_STORE);
        first.runVersion(EXTRA_STORE);
        loseEverything();

        restoreCompleteState(EXTRA_STORE);

        // The present version processes the 20 records after the snapshot again.
        assertThat(first.processRecord()).isEqualTo("[31, 21]");
    }

    @Test
    void unconfirmedDropIsAPrintedLoss() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        failWrites(key -> !key.endsWith("-intent"));
        first.runVersion(DROPPED_STORE);
        first.runVersion(EXTRA_STORE);
        loseEverything();
        first.startWorker(EXTRA_STORE);

        assertThat(describeLosses(first.restore(/* isFailover= */ false), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("removes KEY_VALUE store 'extra'"));
    }

    @Test
    void onlyARemovalWaitsForTheStore() {
        first.runVersion();
        failWrites(key -> true);
        first.runVersion(EXTRA_STORE);

        first.startWorker(DROPPED_STORE);
        assertThat(first.region.fleet.countCopies(0, PhaseName.RUNNING)).isZero();

        failWrites(key -> false);
        assertThat(first.processRecord()).isEqualTo("[21]");
    }

    @Test
    void workersThatLackAStoreOfTheStateAreRefusedUntilTheyHaveIt() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        loseEverything();
        first.startWorker();

        assertThatThrownBy(() -> first.restore(/* isFailover= */ false)).hasMessageContaining("store 'extra'");

        restoreCompleteState(EXTRA_STORE);
        assertThat(first.processRecord()).isEqualTo("[11, 11]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void shorterWindowIsRefusedUntilItIsRestoredOrUnpinned(boolean isUnpinned) {
        first.runVersion(LONG_WINDOW);
        takeLastSnapshot();
        loseEverything();
        deleteContexts();
        first.startWorker(SHORT_WINDOW);

        assertThatThrownBy(() -> first.restore(/* isFailover= */ false))
                .hasMessageContaining("has had a window of 2592000 s");

        if (isUnpinned) {
            first.runCommand(recovery -> recovery.apply(Repin::unpinWindows));
        }
        restoreCompleteState(isUnpinned ? SHORT_WINDOW : LONG_WINDOW);
        assertThat(first.processRecord()).isEqualTo("[11]");
    }

    @Test
    void recoveryFromADiskPinsItsWindow() {
        first.runVersion(LONG_WINDOW);
        first.loseBothTopics();
        first.startWorker(SHORT_WINDOW);
        first.recover();

        assertThatThrownBy(() -> first.startWorker(SHORT_WINDOW)).hasMessageContaining("has had a window of 2592000 s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startPositionAfterTheSnapshotIsRestoredOrItsLossIsPrinted(boolean isStored) {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion();
        takeLastSnapshot();
        first.runVersion(SECOND_INPUT_FROM_END);
        loseEverything();
        if (!isStored) {
            deleteContexts();
        }
        first.startWorker(SECOND_INPUT_FROM_END);

        List<Loss> losses = first.restore(/* isFailover= */ false);

        assertThat(describeLosses(losses, Loss.Kind.MISSING_RESULTS)).hasSize(isStored ? 0 : 1);
        assertThat(first.processRecord()).isEqualTo(isStored ? "[31]" : "[21]");
    }

    @Test
    void startPositionIsRestoredFromItsIntent() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> !key.endsWith("-intent"));
        first.runVersion(SECOND_INPUT_FROM_END);
        loseEverything();
        first.startWorker(SECOND_INPUT_FROM_END);

        assertThat(describeLosses(first.restore(/* isFailover= */ false), Loss.Kind.MISSING_RESULTS))
                .isEmpty();
        assertThat(first.processRecord()).isEqualTo("[31]");
    }

    @Test
    void startPositionOfAnIntentSurvivesARepinForALaterRestore() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> !key.endsWith("-intent"));
        first.runVersion(SECOND_INPUT_FROM_END);
        first.loseControlTopic();
        first.recover();
        failWrites(key -> !key.contains("/contexts/"));
        first.startWorker(SECOND_INPUT_FROM_END);
        loseEverything();

        restoreCompleteState(SECOND_INPUT_FROM_END);

        assertThat(first.processRecord()).isEqualTo("[31]");
    }

    @Test
    void startPositionSurvivesALostControlTopicDirectlyAfterARecovery() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion();
        first.stopWorker();
        StateDisk olderDisk = first.machine.getDisk().copy(1);
        first.runVersion(SECOND_INPUT_FROM_END);
        first.loseChangelog();
        first.machine.replaceDisk(olderDisk);
        first.recover();
        first.loseControlTopic();

        first.recover();
        first.startWorker(SECOND_INPUT_FROM_END);

        assertThat(first.processRecord()).as("the count after two losses").isEqualTo("[31]");
    }

    @Test
    void repinKeepsTheStartPositionForALaterStartWithoutState() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion(SECOND_INPUT_FROM_END);
        first.loseControlTopic();
        first.recover();
        first.startWorker(SECOND_INPUT_FROM_END);
        first.loseChangelog();
        first.loseDisk();

        first.runCommand(Recovery::pinTopics);
        first.runCommand(
                recovery -> recovery.apply(log -> Resume.clearHalts(log, List.of(0), RecoveryTestBase.REPEAT)));
        first.startWorker(SECOND_INPUT_FROM_END);

        assertThat(first.processRecord()).isEqualTo("[21]");
    }

    @Test
    void stageThatWasAddedAfterTheSnapshotIsRefusedUntilItIsDropped() {
        first.runVersion();
        takeLastSnapshot();
        first.runVersion(STAGE);
        first.loseChangelog();
        first.loseDisk();
        first.runCommand(Recovery::pinTopics);
        first.startWorker(STAGE);

        assertThatThrownBy(() -> first.restore(/* isFailover= */ false)).hasMessageContaining("repartition stage");

        first.stopWorker();
        first.region.getCluster().deleteTopic(VersionedRegion.getStageTopic());
        first.startWorker(DROPPED_STAGE);
        first.restore(/* isFailover= */ false);
        assertThat(first.processRecord()).isEqualTo("[21]");
    }

    @Test
    void snapshotAfterTheRollbackOfAStageIsRestoredWithoutItsTopic() {
        first.runVersion();
        first.runVersion(STAGE);
        first.runVersion();
        takeLastSnapshot();
        loseEverything();
        first.region.getCluster().deleteTopic(VersionedRegion.getStageTopic());

        restoreCompleteState();

        assertThat(first.processRecord()).isEqualTo("[31]");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 5})
    void restoreAcrossARemovedInputPrintsItsUnreadRecords(int laterCount) {
        first.runVersion();
        first.runVersion(SECOND_INPUT);
        takeLastSnapshot();
        first.sendRecords(VersionedRegion.SECOND_INPUT, laterCount);
        first.runFor(5_000);
        first.runVersion();
        loseEverything();
        first.startWorker();

        assertThat(describeLosses(first.restore(/* isFailover= */ false), Loss.Kind.INCOMPLETE_STATE))
                .hasSize(laterCount == 0 ? 0 : 1)
                .allMatch(description -> description.contains("no longer reads refunds"));
    }

    private SimulatedPartition getOutput() {
        return first.region.environment.getPartition(Region.OUTPUT, 0);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewindDoesNotCrossARemovedInputOrStage(boolean isStage) {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        first.runVersion();
        long lossOffset = getOutput().getOffsets().end();
        first.runVersion(isStage ? STAGE : SECOND_INPUT);
        first.runVersion();
        first.stopWorker();
        getOutput().truncateTo(lossOffset);

        List<Loss> losses = first.runCommand(Recovery::resumeTasks);
        first.startWorker();

        assertThat(describeLosses(losses, Loss.Kind.MISSING_RESULTS)).isNotEmpty();
        assertThat(first.processRecord()).isEqualTo(isStage ? "[31]" : "[41]");
    }

    @Test
    void stateOfAnotherTaskCountIsRefused() {
        first.runVersion();
        first.loseBothTopics();
        var topics = first.region.environment.getTopics();
        first.region.getCluster().addPartition(Region.INPUT);
        first.region.getCluster().createTopic(topics.getChangelog(), 2, 1 << 20);
        first.startWorker();

        assertThatThrownBy(first::recover).hasMessageContaining("task.count=1");

        first.loseBothTopics();
        first.startWorker();
        first.recover();
        first.startWorker();
        assertThat(first.processRecord()).isEqualTo("[11]");
    }

    @Test
    void snapshotHaltsTheFirstStartWhenNothingElseShowsAnEarlierRun() {
        first.runVersion();
        takeLastSnapshot();
        loseEverything();
        expireEvidence();

        first.startWorker();
        assertThat(first.region.environment.readHalts().get(0).reason()).contains("has a snapshot of an earlier run");

        first.restore(/* isFailover= */ false);
        assertThat(first.processRecord()).isEqualTo("[11]");
    }

    @Test
    @KnownBug("the halts of the first start")
    void firstStartOnAnEmptyDiskHaltsWithoutAStore() {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        first.runVersion();
        loseEverything();
        expireEvidence();

        first.recreateTopic(Region.OUTPUT);

        first.startWorker();

        assertThat(first.region.environment.readHalts())
                .as("the halts of the first start")
                .isNotEmpty();
    }

    @Test
    void snapshotFromBeforeAResetDoesNotHaltTheFirstStart() {
        first.runVersion();
        takeLastSnapshot();
        loseEverything();
        expireEvidence();
        first.region.getCluster().setStateFlag(false);

        first.startWorker();

        assertThat(first.processRecord()).isEqualTo("[11]");
    }

    @Test
    void recoveryFindsDeletedRecordsOfAnAddedPartitionBeforeAnyWorker() {
        first.runVersion();
        first.stopWorker();
        first.region.getCluster().addPartition(Region.INPUT);
        first.region.getCluster().append(new ProducerRecord<>(Region.INPUT, 1, new byte[1], new byte[1]));
        first.runFor(1_000);
        first.region.environment.getPartition(Region.INPUT, 1).deleteBefore(1);

        assertThat(describeLosses(first.runCommand(Recovery::resumeTasks), Loss.Kind.MISSING_RESULTS))
                .isNotEmpty();
    }

    private void expireEvidence() {
        first.region.getCluster().getGroupOffsets().clear();
        first.region.getCluster().expireTransactionalIds();
        getOutput().deleteBefore(getOutput().getOffsets().end());
    }

    private static void eraseKey(VersionedRegion target) {
        ErasureSteps.eraseSubject(
                target.region.createProcess(), VersionedRegion.KEY.getBytes(UTF_8), Duration.ofMinutes(3));
    }

    /** Returns the losses of a recovery from a disk that precedes an erasure. */
    private List<Loss> recoverDiskBeforeErasure(Runnable furtherLoss) {
        first.runVersion();
        first.stopWorker();
        StateDisk olderDisk = first.machine.getDisk().copy(1);
        first.startWorker();
        eraseKey(first);
        first.loseBothTopics();
        furtherLoss.run();
        first.machine.replaceDisk(olderDisk);
        first.startWorker();
        List<Loss> losses = first.recover();
        first.startWorker();
        return losses;
    }

    @Test
    void recoveryFromAnOlderDiskRepeatsAStoredErasure() {
        recoverDiskBeforeErasure(() -> {});

        assertThat(first.processRecord()).isEqualTo("[1]");
    }

    @Test
    void recoveryFromAnOlderDiskPrintsALostErasureWithoutAStore() {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);

        assertThat(describeLosses(recoverDiskBeforeErasure(() -> {}), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("precedes an erasure"));
    }

    @Test
    void recoveryFromTheDiskThatHasAnErasurePrintsNoSuchLoss() {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        first.runVersion();
        eraseKey(first);
        first.loseBothTopics();
        first.startWorker();

        assertThat(describeLosses(first.recover(), Loss.Kind.INCOMPLETE_STATE)).isEmpty();
    }

    @Test
    @KnownBug("the erased count")
    void recoveryFromAnOlderDiskRepeatsAnErasureWithoutAStoreAndAGroup() {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        recoverDiskBeforeErasure(
                () -> first.region.getCluster().getGroupOffsets().clear());

        assertThat(first.processRecord()).as("the erased count").isEqualTo("[1]");
    }

    @Test
    void unreadableStoreIsAPrintedLoss() {
        first.runVersion();
        first.loseBothTopics();
        first.startWorker();

        bucket.runDuringOutage(() -> assertThat(describeLosses(first.recover(), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.startsWith("the erasures")));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rewindAfterALostControlTopicRepeatsAnErasure(boolean hasRunSince) {
        bucket.setSettings(process -> SnapshotSettings.DEFAULT);
        first.runVersion();
        long lossOffset = getOutput().getOffsets().end();
        first.processRecord();
        eraseKey(first);
        first.processRecord();
        first.loseControlTopic();
        first.recover();
        if (hasRunSince) {
            first.startWorker();
            first.stopWorker();
            assertThat(ChangingJobRun.readControl(first.region.environment)
                            .getErasures()
                            .getTombstones(0))
                    .hasSize(1);
        }
        getOutput().truncateTo(lossOffset);

        first.runCommand(Recovery::resumeTasks);
        first.startWorker();

        assertThat(first.processRecord()).isEqualTo("[2]");
    }

    private void copyTopics(VersionedRegion second) {
        first.stopWorker();
        SimulatedMirror mirror = new SimulatedMirror(first.region.getCluster(), second.region.getCluster());
        first.region.listMirroredPartitions().forEach(partition -> mirror.copyRecords(partition, Long.MAX_VALUE));
        second.runFor(5_000);
        second.region.isMirrorFirst = true;
    }

    private void failOver(VersionedRegion second) {
        copyTopics(second);
        assertThat(second.restore(/* isFailover= */ true)).isEmpty();
    }

    /** Erases the key after the last snapshot and two further records. */
    private void eraseAfterTheLastSnapshot() {
        first.runVersion();
        takeLastSnapshot();
        first.processRecords(Region.INPUT, 2);
        eraseKey(first);
    }

    private void sendLateRecord() {
        first.region
                .getCluster()
                .append(new ProducerRecord<>(
                        Region.INPUT, 0, Workload.START_TIME_MS, VersionedRegion.KEY.getBytes(UTF_8), new byte[1]));
        first.runFor(5_000);
    }

    @Test
    void failoverOfALibraryJobKeepsALateRecordThatHasFollowedAnErasure() {
        eraseAfterTheLastSnapshot();
        sendLateRecord();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        copyTopics(second);

        assertThat(second.restore(/* isFailover= */ true))
                .extracting(Loss::kind)
                .containsOnly(Loss.Kind.REPEATED_RESULTS);

        assertThat(second.processRecord()).isEqualTo("[2]");
    }

    @Test
    void failoverOfALibraryJobStoresItsTombstone() throws IOException {
        eraseAfterTheLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        copyTopics(second);

        second.restore(/* isFailover= */ true);

        assertThat(StoredErasure.readAll(bucket.connect(null), "app"))
                .extracting(StoredErasure::changelogId)
                .containsExactlyInAnyOrder(first.region.getChangelogId(), second.region.getChangelogId());
    }

    @Test
    void restoreKeepsALateRecordOfARecreatedInputAfterAnErasure() {
        eraseAfterTheLastSnapshot();
        first.loseBothTopics();
        first.loseDisk();
        first.recreateTopic(Region.INPUT);
        sendLateRecord();
        first.startWorker();

        first.restore(/* isFailover= */ false);

        assertThat(first.processRecord()).isEqualTo("[2]");
    }

    /** The later changelogs get no snapshot. */
    @ParameterizedTest
    @ValueSource(strings = {"both", "both, both", "both, control", "changelog"})
    void failoverRepeatsAnErasureThatFollowedARecoveryFromDisks(String losses) {
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> !key.contains("/contexts/") && !key.contains("/erasures/") && !key.endsWith(".takeover"));
        for (String loss : losses.split(", ", -1)) {
            switch (loss) {
                case "both" -> first.loseBothTopics();
                case "control" -> first.loseControlTopic();
                default -> first.loseChangelog();
            }
            first.startWorker();
            first.recover();
            first.startWorker();
        }
        eraseKey(first);
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);

        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[1]");
    }

    @Test
    void repinRestoresThePredecessorsOfTheChangelog() {
        first.runVersion();
        takeLastSnapshot();
        var formerId = first.region.getChangelogId();
        loseEverything();
        restoreCompleteState();
        first.runFor(5_000);
        first.loseControlTopic();

        first.recover();

        assertThat(ChangingJobRun.readControl(first.region.environment).getReplacedChangelogs())
                .containsExactly(formerId);
    }

    @Test
    void restoreSetsAsideTheDiskOfARecoveredChangelogWithoutSnapshots() {
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> !key.contains("/contexts/"));
        first.loseBothTopics();
        first.startWorker();
        first.recover();
        first.startWorker();
        first.loseBothTopics();

        restoreCompleteState();

        assertThat(first.processRecord()).isEqualTo("[11]");
    }

    @Test
    void startPositionWaitsForTheStoreSoThatAFailoverPrintsItsLoss() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> true);
        first.startWorker(SECOND_INPUT_FROM_END);
        assertThat(first.region.fleet.countCopies(0, PhaseName.RUNNING)).isZero();
        failWrites(key -> !key.endsWith("-intent"));
        assertThat(first.processRecord()).isEqualTo("[11]");
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, SECOND_INPUT);

        copyTopics(second);

        assertThat(describeLosses(second.restore(/* isFailover= */ true), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("precedes the start position of refunds"));
    }

    @Test
    @KnownBug("the count of an erased key")
    void failoverSkipsTheRecordsOfAnErasedKeyBeforeALaterStartPosition() {
        first.sendRecords(VersionedRegion.SECOND_INPUT, 100);
        first.startWorker();
        first.runFor(45_000);
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        first.startWorker(SECOND_INPUT_FROM_END);
        eraseKey(first);
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, SECOND_INPUT);
        new SimulatedMirror(first.region.getCluster(), second.region.getCluster())
                .copyRecords(new TopicPartition(VersionedRegion.SECOND_INPUT, 0), Long.MAX_VALUE);
        copyTopics(second);

        assertThat(describeLosses(second.restore(/* isFailover= */ true), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("Repeat any erasure"));

        assertThat(second.processRecord()).as("the count of an erased key").isEqualTo("[1]");
    }

    /** Fails over to a region that gets no snapshot. */
    private VersionedRegion failOverWithoutSnapshots(VersionedRegion.Feature... features) {
        takeLastSnapshot();
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(features);
        failOver(second);
        return second;
    }

    @Test
    void longerWindowOfARegionWithoutSnapshotsOutranksTheContextWithAStartPosition() {
        first.sendRecords(Region.INPUT, 100);
        first.runVersion(SHORT_WINDOW, VersionedRegion.Feature.INPUT_FROM_END);
        VersionedRegion second = failOverWithoutSnapshots(HELD_INPUT, LONG_WINDOW);
        second.runFor(5_000);
        second.loseBothTopics();
        second.loseDisk();
        second.startWorker(HELD_INPUT, SHORT_WINDOW);

        assertThatThrownBy(() -> second.restore(/* isFailover= */ true))
                .hasMessageContaining("has had a window of 2592000 s");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void failoverIsRepeatedAfterARunningWorkerHasCommittedToARecreatedChangelog(boolean losesControlTopic) {
        first.runVersion();
        VersionedRegion second = failOverWithoutSnapshots(HELD_INPUT);
        second.processRecord();
        second.commitToRecreatedChangelog();
        if (losesControlTopic) {
            second.loseControlTopic();
        }
        second.loseDisk();
        second.runCommand(Recovery::pinTopics);
        second.startWorker(HELD_INPUT);

        second.restore(/* isFailover= */ true);

        assertThat(second.processRecord()).isEqualTo("[13]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfAReplacedChangelogPrecedesTheRestoredState(boolean isReplacedDiskFirst) {
        first.runVersion();
        takeLastSnapshot();
        first.processRecord();
        first.stopWorker();
        StateDisk replacedDisk = first.machine.getDisk().copy(1);
        loseEverything();
        restoreCompleteState();
        first.runFor(5_000);
        first.loseChangelog();
        StateDisk restoredDisk = first.machine.getDisk().copy(2);

        for (StateDisk disk :
                isReplacedDiskFirst ? List.of(replacedDisk, restoredDisk) : List.of(restoredDisk, replacedDisk)) {
            first.machine.replaceDisk(disk);
            assertThat(first.runCommand(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY)))
                    .isEmpty();
        }
        first.runCommand(Recovery::resumeTasks);
        first.startWorker();

        assertThat(first.processRecord()).isEqualTo("[12]");
    }

    @Test
    @KnownBug("RUNNING:HANDOVER")
    void taskRunsAfterARecoveryFromADiskThatPrecedesTheFailover() {
        first.runVersion();
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        second.stopWorker();
        StateDisk earlierDisk = second.machine.getDisk().copy(1);
        second.startWorker(HELD_INPUT);
        failOver(second);
        second.processRecord();
        second.loseChangelog();
        second.machine.replaceDisk(earlierDisk);

        second.recover();
        second.startWorker(HELD_INPUT);

        assertThat(second.processRecord()).matches("\\[\\d+]");
    }

    @Test
    void restoreFindsTheSnapshotsAfterARunningWorkerHasCommittedToARecreatedChangelog() {
        first.runVersion();
        takeLastSnapshot();
        first.commitToRecreatedChangelog();
        first.loseControlTopic();
        first.loseDisk();
        first.runCommand(Recovery::pinTopics);

        restoreCompleteState();

        assertThat(first.processRecord()).isEqualTo("[12]");
    }

    @Test
    @KnownBug("the losses of the failover")
    void failoverLocatesAnInputThatWasAddedAgainAfterTheSnapshot() {
        first.runVersion();
        first.runVersion(SECOND_INPUT);
        first.runVersion();
        first.runFor(45_000);
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        first.startWorker(SECOND_INPUT);
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, SECOND_INPUT);
        new SimulatedMirror(first.region.getCluster(), second.region.getCluster())
                .copyRecords(new TopicPartition(VersionedRegion.SECOND_INPUT, 0), Long.MAX_VALUE);
        copyTopics(second);

        assertThat(second.restore(/* isFailover= */ true))
                .as("the losses of the failover")
                .isEmpty();
    }

    @Test
    void secondFailoverKeepsAnErasureBeforeTheRecordsOfTheRegionInBetween() {
        first.runVersion();
        first.runFor(45_000);
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        first.processRecords(Region.INPUT, 1_500);
        eraseKey(first);
        first.stopWorker();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        SimulatedMirror mirror = new SimulatedMirror(first.region.getCluster(), second.region.getCluster());
        first.region.listMirroredPartitions().forEach(partition -> mirror.copyRecords(partition, 15));
        second.runFor(5_000);
        second.region.isMirrorFirst = true;
        second.restore(/* isFailover= */ true);
        second.advanceEventTime(2_000);
        assertThat(second.processRecords(Region.INPUT, 3)).isEqualTo("[3]");
        second.stopWorker();
        VersionedRegion third = new VersionedRegion(template);
        third.startWorker(HELD_INPUT);
        SimulatedMirror nextMirror = new SimulatedMirror(second.region.getCluster(), third.region.getCluster());
        second.region.listMirroredPartitions().forEach(partition -> nextMirror.copyRecords(partition, Long.MAX_VALUE));
        third.runFor(5_000);
        third.region.isMirrorFirst = true;

        third.restore(/* isFailover= */ true);

        assertThat(third.processRecord()).isEqualTo("[4]");
    }

    @Test
    void storedChangelogKeepsThePredecessorsThatItsManifestsHaveLost() throws IOException {
        first.runVersion();
        takeLastSnapshot();
        var formerId = first.region.getChangelogId();
        first.loseChangelog();
        first.recover();
        first.startWorker();
        first.loseControlTopic();
        bucket.runDuringOutage(first::recover);
        first.runVersion();
        first.runFor(45_000);

        assertThat(StoredChangelog.readAll(listStoredTasks()))
                .filteredOn(changelog -> changelog.id().equals(first.region.getChangelogId()))
                .singleElement()
                .satisfies(changelog -> assertThat(changelog.predecessorIds()).containsExactly(formerId));
    }

    @Test
    void timelinesOrderTwoChangelogsWhoseSnapshotTimesAreWrong() throws IOException {
        first.runVersion();
        takeLastSnapshot();
        first.loseChangelog();
        first.recover();
        first.loseControlTopic();
        first.recover();
        first.runVersion();
        first.runFor(45_000);
        // The recovered changelog's worker had a slow clock.
        List<StoredChangelog> changelogs = StoredChangelog.readAll(listStoredTasks()).stream()
                .map(stored -> {
                    long timeMs = stored.id().equals(first.region.getChangelogId()) ? 1 : 2;
                    return new StoredChangelog(
                            stored.id(),
                            stored.clusterId(),
                            Set.of(),
                            stored.topicIds(),
                            timeMs,
                            timeMs,
                            stored.takeoverClusterId(),
                            stored.withdrawnIds(),
                            stored.latestCommit());
                })
                .toList();

        assertThat(changelogs).hasSize(2);
        assertThat(StoredChangelog.listHeads(changelogs))
                .extracting(StoredChangelog::id)
                .containsExactly(first.region.getChangelogId());
    }

    @Test
    void failoverWaitsForTheWorkersThatARepinHasStopped() {
        first.runVersion();
        VersionedRegion second = failOverWithoutSnapshots(HELD_INPUT);
        second.loseBothTopics();
        second.loseDisk();
        second.runCommand(Recovery::pinTopics);
        template.scheduler().schedule(10_000, () -> second.machine.setEnabled(true));

        second.restore(/* isFailover= */ true);

        assertThat(second.processRecord()).isEqualTo("[11]");
    }

    @Test
    void failoverOfSomeTasksAdoptsTheHistory() {
        Environment twoTasks = new Environment(
                template.scheduler(),
                Scenario.drawForRegions(template.scheduler(), 2, 1, 300, FeatureLevel.LATEST),
                template.cluster(),
                template.workload(),
                template.recorder(),
                bucket);
        VersionedRegion source = new VersionedRegion(twoTasks);
        source.startWorker(EXTRA_STORE);
        source.processRecords(Region.INPUT, 10);
        source.runFor(45_000);
        source.stopWorker();
        // Only the other task gets snapshots from now on.
        failWrites(key -> key.contains("/0/"));
        VersionedRegion second = new VersionedRegion(twoTasks);
        second.startWorker(HELD_INPUT, EXTRA_STORE);
        SimulatedMirror mirror = new SimulatedMirror(source.region.getCluster(), second.region.getCluster());
        source.region.listMirroredPartitions().forEach(partition -> mirror.copyRecords(partition, Long.MAX_VALUE));
        second.runFor(5_000);
        second.region.isMirrorFirst = true;
        second.restore(/* isFailover= */ true);
        second.startWorker(HELD_INPUT, DROPPED_STORE);
        second.startWorker(HELD_INPUT, EXTRA_STORE);
        second.loseBothTopics();
        second.loseDisk();
        second.startWorker(HELD_INPUT, EXTRA_STORE);

        second.runCommand(recovery -> {
            second.machine.setEnabled(true);
            recovery.restoreMirroredTasks(
                    new SnapshotSource(Region.STORE, bucket.connect(null), listStoredTasks(), null),
                    /* isSourceStopped= */ true);
        });
        second.startWorker(HELD_INPUT, EXTRA_STORE);

        assertThat(second.processRecord()).isEqualTo("[11, 1]");
    }

    private List<StoredTask> listStoredTasks() {
        try {
            return StoredTask.listTasks(bucket.connect(null), Workload.APPLICATION_ID);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    void failoverFindsAnErasureAfterTwoRecoveriesThatCannotReadTheStore() {
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        for (int index = 0; index < 2; index++) {
            first.loseBothTopics();
            bucket.setSettings(process -> SnapshotSettings.DEFAULT);
            first.recover();
            bucket.setSettings(process -> new SnapshotSettings(Region.STORE, false, 20_000, FailoverRun.RETENTION_MS));
            first.startWorker();
        }
        eraseKey(first);
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);

        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[1]");
    }

    @Test
    void dropInARegionWithoutSnapshotsIsKnownToTheNextFailover() {
        first.runVersion(EXTRA_STORE);
        VersionedRegion second = failOverWithoutSnapshots(HELD_INPUT, EXTRA_STORE);
        second.startWorker(HELD_INPUT, DROPPED_STORE);
        second.startWorker(HELD_INPUT, EXTRA_STORE);
        second.stopWorker();
        VersionedRegion third = new VersionedRegion(template);
        third.startWorker(HELD_INPUT, EXTRA_STORE);
        copyTopics(third);

        third.restore(/* isFailover= */ true);

        assertThat(third.processRecord()).isEqualTo("[11, 1]");
    }

    @Test
    void interruptedFailoverKeepsTheErasureOfARegionWithoutSnapshots() {
        first.runVersion();
        VersionedRegion second = failOverWithoutSnapshots(HELD_INPUT);
        eraseKey(second);
        second.stopWorker();
        VersionedRegion third = new VersionedRegion(template);
        third.startWorker(HELD_INPUT);
        copyTopics(third);
        bucket.setInterceptor((process, operation, key, call) -> {
            call.apply();
            if (operation == SimulatedBucket.Operation.PUT && key.endsWith(".takeover")) {
                throw new IllegalStateException("interrupted");
            }
        });
        assertThatThrownBy(() -> third.restore(/* isFailover= */ true)).hasMessageContaining("interrupted");
        bucket.setInterceptor(SimulatedBucket.Interceptor.NONE);

        third.restore(/* isFailover= */ true);

        assertThat(third.processRecord()).isEqualTo("[1]");
    }

    @Test
    void failoverAcrossARolledBackInputPrintsItsLoss() {
        first.runVersion();
        first.runVersion(SECOND_INPUT);
        takeLastSnapshot();
        first.runVersion();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        copyTopics(second);

        assertThat(describeLosses(second.restore(/* isFailover= */ true), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("no longer reads refunds"));
        assertThat(second.processRecord()).isEqualTo("[41]");
    }

    @Test
    void failoverRepeatsAnErasureAfterARecoveryBeforeAnyWorkerHasJoined() {
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> key.endsWith(".run") || key.endsWith(".manifest"));
        first.loseBothTopics();
        first.recover();
        first.startWorker();
        eraseKey(first);
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);

        failOver(second);

        assertThat(second.processRecord()).as("the count after an erasure").isEqualTo("[1]");
    }

    @Test
    void failoverFollowsAMigrationThatTheSecondRegionHasNotHad() {
        first.runVersion();
        first.runVersion(MIGRATED_STORE);
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, MIGRATED_STORE);
        assertThat(second.region.fleet.hasStall(Stall.Cause.HANDOVER)).isTrue();

        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[10011]");
    }

    @Test
    void failoverIgnoresTheWaitingRegionsOwnHistory() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, EXTRA_STORE);
        second.startWorker(HELD_INPUT, DROPPED_STORE);
        second.startWorker(HELD_INPUT, EXTRA_STORE);

        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[11, 11]");
    }

    @Test
    void waitingRegionsOwnHistoryDoesNotReturnInALaterRecovery() {
        first.runVersion();
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        second.startWorker(HELD_INPUT, EXTRA_STORE);
        second.startWorker(HELD_INPUT);
        failOver(second);
        second.runVersion(HELD_INPUT, EXTRA_STORE);

        second.loseControlTopic();
        assertThat(second.recover()).isEmpty();
        second.startWorker(HELD_INPUT, EXTRA_STORE);

        assertThat(second.processRecord()).isEqualTo("[21, 11]");
    }

    @Test
    void failoverIsRefusedWhileAWorkerCannotReadTheSnapshotsLevel() {
        first.runVersion();
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(FailoverRun.limitFeatureLevel(template, FeatureLevel.LEVEL_4));
        second.startWorker(HELD_INPUT);

        assertThatThrownBy(() -> failOver(second)).hasMessageContaining("needs feature level 5");
        assertThat(bucket.objects.keySet()).noneMatch(key -> key.endsWith(".takeover"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void erasureOfASuccessorWithoutSnapshotsAppliesUnlessItsTakeoverWasWithdrawn(boolean isWithdrawn) {
        assertThat(failOverPastAnErasure(isWithdrawn, /* hasContext= */ true)).isEqualTo(isWithdrawn ? "[11]" : "[1]");
    }

    /** 0.4.0 stores no context. */
    @Test
    void erasureOfAWithdrawnTakeoverWithoutAContextDoesNotApply() {
        assertThat(failOverPastAnErasure(/* isWithdrawn= */ true, /* hasContext= */ false))
                .as("the count after a withdrawn erasure")
                .isEqualTo("[11]");
    }

    @Test
    void erasureOfAWithdrawnTakeoverDoesNotApplyAfterAnotherTakeoverOfThatCluster() {
        first.runVersion();
        takeLastSnapshot();
        failWrites(key -> !key.contains("/erasures/") && !key.contains("/contexts/") && !key.endsWith(".takeover"));
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        failOver(second);
        eraseKey(second);
        second.stopWorker();
        bucket.objects.keySet().removeIf(key -> key.endsWith(".takeover"));
        VersionedRegion cleared = new VersionedRegion(template);
        cleared.region
                .getCluster()
                .setClusterId(
                        second.region.getCluster().describeTopics(List.of()).clusterId());
        cleared.startWorker(HELD_INPUT);
        failOver(cleared);

        cleared.loseBothTopics();
        cleared.loseDisk();
        cleared.startWorker(HELD_INPUT);
        cleared.restore(/* isFailover= */ true);

        assertThat(cleared.processRecord()).isEqualTo("[11]");
    }

    /** Returns the next result of a third region, after the second has erased the key and lost its snapshots. */
    private String failOverPastAnErasure(boolean isWithdrawn, boolean hasContext) {
        first.runVersion();
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT);
        failOver(second);
        eraseKey(second);
        second.stopWorker();
        String prefix = second.region.getChangelogId() + "/";
        bucket.objects.keySet().removeIf(key -> key.contains(prefix) || (isWithdrawn && key.endsWith(".takeover")));
        if (!hasContext) {
            bucket.objects.keySet().removeIf(key -> key.contains("/contexts/"));
        }
        VersionedRegion third = new VersionedRegion(template);
        third.startWorker(HELD_INPUT);

        copyTopics(third);
        third.restore(/* isFailover= */ true);
        return third.processRecord();
    }

    @Test
    void failoverNeedsTheLongerWindowAndAcceptsEarlierSnapshots() {
        first.runVersion(SHORT_WINDOW);
        first.runVersion(LONG_WINDOW);
        takeLastSnapshot();
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, SHORT_WINDOW);
        assertThat(second.region.fleet.listCopies(0))
                .singleElement()
                .satisfies(copy -> assertThat(copy.stall().detail()).contains("has had a window of 2592000 s"));
        first.stopWorker();
        assertThatThrownBy(() -> second.restore(/* isFailover= */ true))
                .hasMessageContaining("has had a window of 2592000 s");

        second.startWorker(HELD_INPUT, LONG_WINDOW);
        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[21]");
    }

    @Test
    void snapshotFollowsALongerWindow() throws IOException {
        bucket.setSettings(process ->
                new SnapshotSettings(Region.STORE, false, FailoverRun.RETENTION_MS, FailoverRun.RETENTION_MS));
        first.runVersion(SHORT_WINDOW);
        first.runVersion(LONG_WINDOW);
        first.runFor(10_000);

        assertThat(bucket.listTasks()
                        .get(0)
                        .findLatestCommit()
                        .orElseThrow()
                        .extension()
                        .schema()
                        .stores())
                .anyMatch(store -> store.windowSeconds() == Duration.ofDays(30).toSeconds());
    }

    @Test
    void deploymentAfterADrillIsNoPartOfTheHistory() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        Map<String, byte[]> objects = new TreeMap<>(bucket.objects);
        VersionedRegion drill = new VersionedRegion(template);
        drill.startWorker(HELD_INPUT, EXTRA_STORE);
        failOver(drill);
        drill.startWorker(HELD_INPUT, DROPPED_STORE);
        drill.stopWorker();
        bucket.objects.keySet().removeIf(key -> !objects.containsKey(key) && !key.contains("/contexts/"));
        VersionedRegion second = new VersionedRegion(template);
        second.startWorker(HELD_INPUT, EXTRA_STORE);

        failOver(second);

        assertThat(second.processRecord()).isEqualTo("[11, 11]");
    }

    @Test
    void changeAfterARestoreIsKnownToTheNextOneFromTheSameSnapshot() {
        first.runVersion(EXTRA_STORE);
        takeLastSnapshot();
        failWrites(key -> !key.contains("/contexts/"));
        loseEverything();
        restoreCompleteState(EXTRA_STORE);
        first.runVersion(SECOND_INPUT, EXTRA_STORE);
        first.runVersion(EXTRA_STORE);
        loseEverything();
        first.startWorker(EXTRA_STORE);

        assertThat(describeLosses(first.restore(/* isFailover= */ false), Loss.Kind.INCOMPLETE_STATE))
                .anyMatch(description -> description.contains("no longer reads refunds"));
    }

    @Test
    void restoreExitsAtAnUnpublishedHalt() {
        first.runVersion();
        takeLastSnapshot();
        first.sendRecords(Region.INPUT, 1);
        loseEverything();
        // The brokers' clock is far ahead of the workers', so a record with that timestamp could wait instead of
        // failing.
        first.region
                .getCluster()
                .append(new ProducerRecord<>(Region.INPUT, 0, Workload.START_TIME_MS, null, new byte[1]));
        first.startWorker();

        // The first command can see the task run before it reaches the record without a key.
        assertThatThrownBy(() -> {
                    first.restore(/* isFailover= */ false);
                    first.runFor(30_000);
                    first.restore(/* isFailover= */ false);
                })
                .hasMessageContaining("1 task(s) have halted");
    }
}
