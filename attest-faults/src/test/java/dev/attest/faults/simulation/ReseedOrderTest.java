package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.control.HaltNote;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.MoveInput;
import dev.attest.recovery.Repin;
import dev.attest.recovery.Reseed;
import dev.attest.recovery.ResultPolicy;
import dev.attest.recovery.Resume;
import dev.attest.store.CommitHeader;
import dev.attest.store.FeatureLevel;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.BeforeEachCallback;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commits with equal positions and stream time, like those that only fire timers or process buffered stage records. */
class ReseedOrderTest extends RecoveryTestBase {
    private static final String WITHOUT_TIMELINES = "without-timelines";

    private boolean hasTimelines;

    @RegisterExtension
    final BeforeEachCallback levelSelector =
            context -> hasTimelines = !context.getTags().contains(WITHOUT_TIMELINES);

    @Override
    FeatureLevel getMaxFeatureLevel() {
        return hasTimelines ? FeatureLevel.LATEST : FeatureLevel.LEVEL_3;
    }

    private static final String VERSION_ATTRIBUTE = "state-version";

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void newestDiskWinsInEitherOrder(boolean isNewestFirst) {
        StateDisk staleDisk = machine.getDisk().copy(2);
        commitVersion("1");
        applyCommitsToDisk();
        deleteChangelogRecords();

        runAction(isNewestFirst ? machine.getDisk() : staleDisk, RecoveryTestBase::reseedTask);
        runAction(isNewestFirst ? staleDisk : machine.getDisk(), RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfTheLaterChangelogWinsInEitherOrder(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionToNewChangelog();
        recreateChangelog();

        runAction(isNewestFirst ? machine.getDisk() : staleDisk, RecoveryTestBase::reseedTask);
        runAction(isNewestFirst ? staleDisk : machine.getDisk(), RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void diskOfTheCurrentChangelogWinsInEitherOrder(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionToNewChangelog();
        deleteChangelogRecords();

        runAction(isNewestFirst ? machine.getDisk() : staleDisk, RecoveryTestBase::reseedTask);
        runAction(isNewestFirst ? staleDisk : machine.getDisk(), RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag(WITHOUT_TIMELINES)
    void changelogsWithoutAKnownOrderAreRefused(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionToNewChangelog();
        recreateTopic(environment.getTopics().getControl().topic());
        recreateChangelog();

        assertRefusalUntilSelection(staleDisk, isNewestFirst);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void descendantWinsAfterTheLossOfBothTopics(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionToNewChangelog();
        recreateTopic(environment.getTopics().getControl().topic());
        recreateChangelog();

        runAction(isNewestFirst ? machine.getDisk() : staleDisk, RecoveryTestBase::reseedTask);
        runAction(isNewestFirst ? staleDisk : machine.getDisk(), RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag(WITHOUT_TIMELINES)
    void sequenceNumbersOfTwoHistoriesAreRefused(boolean isNewestFirst) {
        StateDisk staleDisk = machine.getDisk().copy(2);
        CommitHeader stale = readDiskCommit();
        loseHalfOfTheChangelog();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, true)));
        machine.setEnabled(true);
        runFor(10_000);
        stopWorker();
        commitVersion("1");
        applyCommitsToDisk();
        assertThat(readDiskCommit().sequence()).isLessThan(stale.sequence());
        deleteChangelogRecords();

        assertRefusalUntilSelection(staleDisk, isNewestFirst);
    }

    @Test
    void forksWithEqualProgressAreRefused() {
        StateDisk staleDisk = commitVersionsToTwoForks(/* losesControlTopic= */ false);
        deleteChangelogRecords();
        runAction(RecoveryTestBase::reseedTask);

        assertThatThrownBy(() -> runAction(staleDisk, RecoveryTestBase::reseedTask))
                .hasMessageContaining("the newer state");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostForkDoesNotReplaceTheCurrentOneWithoutTheControlTopic(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionsToTwoForks(/* losesControlTopic= */ false);
        recreateControlTopic();
        deleteChangelogRecords();

        assertRefusalUntilSelection(staleDisk, isNewestFirst);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void forksWithClaimsOfTwoControlTopicsAreRefused(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionsToTwoForks(/* losesControlTopic= */ true);
        deleteChangelogRecords();

        assertRefusalUntilSelection(staleDisk, isNewestFirst);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lostForkDoesNotReplaceTheCurrentOneAfterItsClaimOffsetIsReused(boolean isNewestFirst) {
        StateDisk staleDisk = commitVersionsToTwoForks(/* losesControlTopic= */ true);
        advanceControlOffsets();
        advanceControlOffsets();
        deleteChangelogRecords();

        assertRefusalUntilSelection(staleDisk, isNewestFirst);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    @Tag(WITHOUT_TIMELINES)
    void lostForkWithoutATimelineDoesNotReplaceTheCurrentOne(boolean isNewestFirst) {
        lostForkDoesNotReplaceTheCurrentOneAfterItsClaimOffsetIsReused(isNewestFirst);
    }

    /** Returns the disk of a lost tail, which has the current disk's positions and a higher sequence number. */
    private StateDisk commitVersionsToTwoForks(boolean losesControlTopic) {
        if (losesControlTopic) {
            advanceControlOffsets();
        }
        StateDisk parentDisk = machine.getDisk().copy(2);
        SimulatedPartition output =
                environment.getPartition(environment.getTopics().outputs().get(0), 0);
        long outputEnd = output.getOffsets().end();
        long changelogEnd = getChangelog().getOffsets().end();
        var offsets = Map.copyOf(environment.cluster().getGroupOffsets());
        assertThat(countResultsOfOneMoreInput()).isEqualTo(1);
        stopWorker();
        for (int index = 0; index < 3; index++) {
            commitVersion("lost-" + index);
            applyCommitsToDisk();
        }
        StateDisk staleDisk = machine.getDisk().copy(3);
        CommitHeader stale = readDiskCommit();

        output.loseTail(outputEnd);
        getChangelog().loseTail(changelogEnd);
        environment.cluster().getGroupOffsets().clear();
        environment.cluster().getGroupOffsets().putAll(offsets);
        machine.replaceDisk(parentDisk);
        if (losesControlTopic) {
            recreateControlTopic();
        }
        machine.setEnabled(true);
        runFor(60_000);
        stopWorker();
        commitVersion("1");
        applyCommitsToDisk();

        CommitHeader current = readDiskCommit();
        assertThat(current.sequence()).isLessThan(stale.sequence());
        assertThat(Long.compare(current.claimOffset(), stale.claimOffset())).isEqualTo(losesControlTopic ? -1 : 1);
        assertThat(current.progress().positions()).isEqualTo(stale.progress().positions());
        return staleDisk;
    }

    @Test
    void diskWithTheContentOfAnEarlierReseedIsAccepted() {
        loseHalfOfTheChangelog();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::resumeTask);
        publishHalt();

        runAction(RecoveryTestBase::reseedTask);

        assertThat(readPublishedHalt().recovery().notes()).contains(HaltNote.RESEEDED);
    }

    private void loseHalfOfTheChangelog() {
        var records = getChangelog().readCommitted(0);
        getChangelog().loseTail(records.get(records.size() / 2).offset());
        publishHalt();
    }

    private void assertRefusalUntilSelection(StateDisk staleDisk, boolean isNewestFirst) {
        runAction(isNewestFirst ? machine.getDisk() : staleDisk, RecoveryTestBase::reseedTask);
        StateDisk secondDisk = isNewestFirst ? staleDisk : machine.getDisk();

        assertThatThrownBy(() -> runAction(secondDisk, RecoveryTestBase::reseedTask))
                .hasMessageContaining("the newer state");
        assertThatThrownBy(() -> runAction(staleDisk, RecoveryTestBase::setCopiesAside))
                .hasMessageContaining("the newer state");
        assertThatThrownBy(() -> runAction(RecoveryTestBase::resumeTask)).hasMessageContaining("the newer state");

        runAction(log -> Reseed.writeCopies(log, PARTITIONS, StateDisk.DIRECTORY, REPEAT));
        runAction(staleDisk, RecoveryTestBase::setCopiesAside);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(log -> MoveInput.movePositions(log, PARTITIONS, Map.of(), true, ResultPolicy.EXACT));
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, true)));
        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
        assertThat(countResultsOfOneMoreInput()).isEqualTo(1);
    }

    @Test
    void diskOfAnEarlierChangelogDoesNotReplaceACommitOfTheCurrentOne() {
        StateDisk staleDisk = commitVersionToNewChangelog();
        publishHalt();

        runAction(staleDisk, RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "1");
    }

    @Test
    void diskDoesNotReplaceALaterCommitWhoseParentIsDeleted() {
        StateDisk staleDisk = machine.getDisk().copy(2);
        commitVersion("1");
        applyCommitsToDisk();
        long parentEnd = getChangelog().getOffsets().end();
        commitVersion("2");
        getChangelog().deleteBefore(parentEnd);
        publishHalt();

        runAction(staleDisk, RecoveryTestBase::reseedTask);

        assertThat(readLastCommit().progress().attributes()).containsEntry(VERSION_ATTRIBUTE, "2");
    }

    @Test
    void secondDiskWithTheLoggedStateIsNoDivergence() {
        StateDisk secondDisk = machine.getDisk().copy(2);
        publishHalt();

        // The second reseed deletes the child of the disks' commit.
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::reseedTask);
        runAction(secondDisk, RecoveryTestBase::reseedTask);

        assertThat(readPublishedHalt().recovery().notes())
                .contains(HaltNote.RESEEDED)
                .doesNotContain(HaltNote.DIVERGED);
    }

    @Test
    void setAsideRecordsTheLossOfACommitWithoutInput() {
        long earlierEnd = getChangelog().getOffsets().end();
        commitVersion("1");
        applyCommitsToDisk();
        getChangelog().loseTail(earlierEnd);
        publishHalt();

        runAction(RecoveryTestBase::setCopiesAside);

        assertThat(readPublishedHalt().recovery().notes()).contains(HaltNote.DIVERGED);
    }

    /** Returns a disk of the former changelog, which lacks the version but has a higher sequence number. */
    private StateDisk commitVersionToNewChangelog() {
        StateDisk staleDisk = machine.getDisk().copy(2);
        CommitHeader stale = readDiskCommit();
        recreateChangelog();
        runAction(RecoveryTestBase::reseedTask);
        runAction(RecoveryTestBase::setCopiesAside);
        runAction(log -> Resume.clearHalts(log, PARTITIONS, new ResultPolicy(false, false, true)));
        machine.setEnabled(true);
        runFor(10_000);
        stopWorker();
        commitVersion("1");
        applyCommitsToDisk();
        CommitHeader current = readDiskCommit();
        assertThat(current.sequence()).isLessThan(stale.sequence());
        assertThat(current.progress().positions()).isEqualTo(stale.progress().positions());
        assertThat(current.progress().streamTimeMs()).isEqualTo(stale.progress().streamTimeMs());
        return staleDisk;
    }

    private void recreateControlTopic() {
        recreateTopic(environment.getTopics().getControl().topic());
        runAction(Repin::replaceIdentity);
    }

    /** Appends 1,000 tombstones of a halt that does not exist. */
    private void advanceControlOffsets() {
        var writer = new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
        for (int index = 0; index < 1_000; index++) {
            var append = writer.appendTombstone(new ControlRecord.Halt(0, ""));
            assertThat(scheduler.runUntil(append::isDone, 1_000)).isTrue();
        }
    }

    private void recreateChangelog() {
        recreateTopic(environment.getTopics().getChangelog());
        runAction(Repin::replaceIdentity);
    }

    private void commitVersion(String version) {
        commitProgress(progress -> {
            var attributes = new TreeMap<>(progress.attributes());
            attributes.put(VERSION_ATTRIBUTE, version);
            return progress.withAttributes(attributes);
        });
    }

    private void applyCommitsToDisk() {
        CommitHeader previous = readDiskCommit();
        machine.setEnabled(true);
        runFor(10_000);
        stopWorker();
        CommitHeader current = readDiskCommit();
        assertThat(current.sequence()).isGreaterThan(previous.sequence());
        assertThat(current.progress().positions()).isEqualTo(previous.progress().positions());
        assertThat(current.progress().streamTimeMs())
                .isEqualTo(previous.progress().streamTimeMs());
    }

    private SimulatedPartition getChangelog() {
        return environment.getPartition(environment.getTopics().getChangelog(), 0);
    }

    private CommitHeader readLastCommit() {
        RecoverProcess process = new RecoverProcess(environment, fleet, history, machine.getDisk());
        try (var source = new ChangelogSource(process.connect(), process.getApplicationId(), process::getScheduling)) {
            return source.findLastCommit(0).record().getHeader();
        }
    }
}
