package dev.attest.faults.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.PublishedOffset;
import org.junit.jupiter.api.Test;

/** A mirror has copied the offsets of the application's consumer group before the second region's workers start. */
class MirroredGroupTest extends RegionTestBase {
    private PublishedOffset startTargetAfterPayments() {
        run = new FailoverRun(/* seed= */ 7, 1, 1);
        run.sendPayments(run.source, 100);
        takeSnapshot();
        run.source.stopWorkers();
        run.startTarget();
        return run.source.getCluster().getGroupOffsets().get(INPUT);
    }

    @Test
    void tasksWaitDespiteOffsetsOfTheOtherChangelog() {
        PublishedOffset offset = startTargetAfterPayments();
        assertThat(offset.metadata()).isNotEmpty();
        run.target.getCluster().getGroupOffsets().put(INPUT, offset);
        run.mirrorAll();
        run.waitForRunningTasks(run.target);
        failOver();
    }

    /** They can be those of another system, so the tasks halt. */
    @Test
    void failoverFollowsOffsetsWithoutMetadata() {
        PublishedOffset offset = startTargetAfterPayments();
        run.target.getCluster().getGroupOffsets().put(INPUT, new PublishedOffset(offset.offset(), ""));
        run.mirrorAll();
        run.runFor(10_000);
        failOver();
    }
}
