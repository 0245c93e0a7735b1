package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlRecord;
import dev.attest.control.HaltNote;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.plan.Loss;
import dev.attest.recovery.ChangelogSource;
import dev.attest.recovery.Recovery;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputPosition;
import dev.attest.store.InputProgress;
import dev.attest.store.commit.MetadataCommits;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;

/** A plan takes missing evidence for no proof. */
class IncompleteEvidenceTest extends PlanTestBase {
    @Test
    void lastCommitDoesNotBoundTheRepeatsOfARewindAfterLostCommits() {
        isLibraryJob = true;
        long outputOffset = output.getOffsets().end();
        processPayment("lost", 1);
        output.truncateTo(outputOffset);
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .filteredOn(loss -> loss.kind() == Loss.Kind.REPEATED_RESULTS)
                .singleElement()
                .satisfies(loss -> assertThat(loss.inputs()).isEmpty());
    }

    @Test
    void emptyOutputProvesNothingForAStateThatHasNotUsedIt() {
        recreateTopic(output.getName().topic());
        acceptEveryPlan(Recovery::pinTopics);
        commitProgress(progress -> {
            var positions = new TreeMap<>(progress.positions());
            positions.replaceAll((topic, position) -> new InputPosition(0, -1));
            return InputProgress.INITIAL.withPositions(positions).withTopicIds(progress.topicIds());
        });
        publishHaltForLostCommits();

        assertThat(acceptEveryPlan(Recovery::resumeTasks))
                .extracting(Loss::kind)
                .contains(Loss.Kind.REPEATED_RESULTS);
    }

    @Test
    void forkWithEqualPositionsDoesNotReplaceTheDisk() {
        processPayment("forked", 1);
        List<CommittedRecord> commits = new ArrayList<>();
        try (ChangelogSource source = createProcess().openChangelog()) {
            source.readCommits(0, 0, 0, commits::add);
        }
        CommittedRecord last = commits.get(commits.size() - 1);
        CommitHeader header = last.record().getHeader();
        changelog.truncateTo(last.offset());
        MetadataCommits.createProgressCommit(
                        new CommitChain(
                                commits.get(commits.size() - 2).record().getHeader(),
                                last.offset(),
                                header.sessionId(),
                                header.claimOffset()),
                        header.progress())
                .encodeParts(1 << 20)
                .forEach(part -> environment
                        .cluster()
                        .append(new ProducerRecord<>(changelog.getName().topic(), 0, null, part)));
        publishHaltForLostCommits();

        recoverDisk();
        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    @Test
    void setAsideKeepsTheOnlyStateThatCoversTheResults() {
        isLibraryJob = true;
        processPayment("lost", 1);
        changelog.truncateTo(keptEndOffset);
        publishHaltForLostCommits();

        assertThat(createProcess().runAction(RecoveryTestBase::setCopiesAside)).isTrue();
        recoverDisk();
        acceptEveryPlan(Recovery::resumeTasks);

        assertNextTotal(101);
    }

    private void publishHaltForLostCommits() {
        publishHalt(new ControlRecord.Halt(0, "a worker's finding").withNotes(Set.of(HaltNote.DIVERGED)));
    }

    private void recoverDisk() {
        acceptEveryPlan(recovery -> recovery.recoverDisk(StateDisk.DIRECTORY));
    }
}
