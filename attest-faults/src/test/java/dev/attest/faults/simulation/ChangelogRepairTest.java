package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.control.ControlAttributes;
import dev.attest.control.ControlRecord;
import dev.attest.control.ControlWriter;
import dev.attest.faults.simulation.history.Event;
import dev.attest.faults.simulation.history.History;
import dev.attest.faults.simulation.history.StateDisk;
import dev.attest.faults.simulation.invariant.ExactlyOnce;
import dev.attest.faults.simulation.invariant.HaltsOnlyOnDamage;
import dev.attest.faults.simulation.invariant.VerifiedStateIsLastCommit;
import dev.attest.store.FeatureLevel;
import dev.attest.task.PhaseName;
import dev.attest.testkit.simulation.SimulatedPartition;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The whole changelog of a task is deleted, and its state needs many transactions. */
class ChangelogRepairTest extends LoadedFleetTestBase {
    private final List<Event.Committed> commits = new ArrayList<>();
    private History history;
    private long logStart;
    private final List<Long> appliedOffsets = new ArrayList<>();
    private boolean holdsLevel;

    @Override
    long getWriteBufferBytes() {
        return 500;
    }

    @Override
    void prepareEnvironment() {
        history = new History(environment.workload(), 1);
        environment.cluster().setListener(new LogObserver(environment, history));
        recorder.addInvariant(new ExactlyOnce(history));
        recorder.addInvariant(new VerifiedStateIsLastCommit(history));
        recorder.addInvariant(new HaltsOnlyOnDamage());
        if (holdsLevel) {
            var unused = createOperator().append(new ControlRecord.LevelHold());
        }
    }

    private ControlWriter createOperator() {
        return new ControlWriter(
                environment.cluster().connect(), environment.getTopics().getControl());
    }

    @Test
    void standbyRepairsATruncationThatTheOwnerHasNotNoticed() {
        runUntilIdle();
        logStart = history.getLastCommit(0).offset();
        environment.getPartition(environment.getTopics().getChangelog(), 0).deleteBefore(logStart);
        assertThat(getRebuildOffset()).isLessThan(logStart);
        findOwner().replaceDisk(StateDisk.createEmpty(1));
        checkRebuild();
    }

    private void runUntilIdle() {
        startWorkers(2, 1, 1, 60_000);
        producer.stop();
        runFor(60_000);
    }

    private void startRewrite() {
        runUntilIdle();
        SimulatedPartition changelog =
                environment.getPartition(environment.getTopics().getChangelog(), 0);
        logStart = changelog.getOffsets().end();
        changelog.deleteBefore(logStart);
        recorder.addInvariant(event -> {
            if (event instanceof Event.Committed committed) {
                commits.add(committed);
            } else if (event instanceof Event.Applying applying) {
                appliedOffsets.add(applying.commit().offset());
            }
        });
        assertThat(scheduler.runUntil(() -> commits.size() == 5, 60_000)).isTrue();
        assertThat(getRebuildOffset()).isLessThan(logStart);
    }

    private Machine findOwner() {
        return fleet.listEnabled().stream()
                .filter(machine -> machine.getProcess().getStatus().report().copies().stream()
                        .anyMatch(copy -> copy.phase() == PhaseName.RUNNING))
                .findFirst()
                .orElseThrow();
    }

    @Test
    void standbyKeepsItsFilesAndTakesOverAnInterruptedRewrite() {
        startRewrite();
        findOwner().replaceDisk(StateDisk.createEmpty(1));

        checkRebuild();
    }

    @Test
    void rewriteThatIsTruncatedInTurnIsWrittenAgain() {
        startRewrite();
        logStart = commits.get(3).commit().offset();
        // A standby that the log start passes is rightly wiped.
        assertThat(scheduler.runUntil(() -> Collections.frequency(appliedOffsets, logStart) == 2, 60_000))
                .isTrue();
        assertThat(getRebuildOffset())
                .as("the rebuild start of the unfinished rewrite")
                .isLessThan(logStart);

        environment.getPartition(environment.getTopics().getChangelog(), 0).deleteBefore(logStart);

        checkRebuild();
    }

    @Test
    void rewriteContinuesWhileTheFeatureLevelRises() {
        holdsLevel = true;
        startRewrite();
        assertThat(ControlAttributes.getLevelNumber(history.getLastCommit(0).header()))
                .isEqualTo(3);
        Machine owner = findOwner();
        var process = owner.getProcess();

        var unusedRelease = createOperator().appendTombstone(new ControlRecord.LevelHold());
        runFor(60_000);

        assertThat(findOwner().getProcess()).isSameAs(process);
        checkRebuild();
        assertThat(ControlAttributes.getLevelNumber(history.getLastCommit(0).header()))
                .isEqualTo(FeatureLevel.LATEST.getNumber());
    }

    private long getRebuildOffset() {
        return history.getLastCommit(0).header().rebuildStart().offset();
    }

    private void checkRebuild() {
        runFor(60_000);
        assertThat(getRebuildOffset()).isGreaterThanOrEqualTo(logStart);
        assertThat(wipes).isEmpty();
        producer.start(environment.scenario().maxInputGapMs());
        runFor(5_000);
        fleet.machines().forEach(machine -> machine.replaceDisk(StateDisk.createEmpty(2)));
        runFor(5_000);
        producer.stop();
        runFor(120_000);
        assertThat(history.getUnprocessedCount()).isZero();
        assertThat(fleet.countCopies(0, PhaseName.RUNNING)).isOne();
    }
}
