package dev.attest.worker;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.log.Cursor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BacklogQueueTest {
    private static final long BACKLOG = Cursor.MIN_BACKLOG_OFFSETS;
    private static final long NO_INPUT = 0;

    private final BacklogQueue queue = new BacklogQueue();

    @Test
    void backlogsRunInTurnForAQuantumEachAndOtherTasksInEveryStep() {
        assertThat(runStep(BACKLOG, BACKLOG, BACKLOG, BACKLOG, BACKLOG - 1)).containsExactly(0, 1, 2, 3, 4);
        int[] stepCounts = new int[4];
        int switchCount = 0;
        int previous = 0;
        int stepsPerQuantum = BacklogQueue.STEPS_PER_QUANTUM;
        for (int step = 0; step < 40 * stepsPerQuantum; step++) {
            assertThat(runStep(BACKLOG, BACKLOG, BACKLOG, BACKLOG, BACKLOG - 1)).contains(4);
            for (int partition = 0; partition < stepCounts.length; partition++) {
                if (!queue.isWaiting(partition)) {
                    stepCounts[partition]++;
                    switchCount += partition == previous ? 0 : 1;
                    previous = partition;
                }
            }
        }
        assertThat(stepCounts).containsOnly(10 * stepsPerQuantum);
        assertThat(switchCount).isEqualTo(40);
    }

    @Test
    void aTaskWithoutFetchedInputLosesItsTurn() {
        runStep(BACKLOG, BACKLOG, BACKLOG);
        assertThat(runStep(NO_INPUT, NO_INPUT, BACKLOG)).isEmpty();
        assertThat(runStep(NO_INPUT, NO_INPUT, BACKLOG)).isEmpty();
        assertThat(runStep(NO_INPUT, NO_INPUT, BACKLOG)).containsExactly(2);
    }

    @Test
    void aTaskLeavesTheQueueWhenItsBacklogEnds() {
        runStep(BACKLOG, BACKLOG);
        assertThat(runStep(1, BACKLOG)).containsExactly(0);
        assertThat(runStep(1, BACKLOG)).containsExactly(0, 1);
        assertThat(runStep(1, BACKLOG)).containsExactly(0, 1);
    }

    /** Returns the partitions that processed input. */
    private List<Integer> runStep(long... inputLags) {
        queue.startStep();
        List<Integer> processed = new ArrayList<>();
        for (int partition = 0; partition < inputLags.length; partition++) {
            if (!queue.isWaiting(partition) && inputLags[partition] != NO_INPUT) {
                assertThat(queue.countExtraSlices(partition, inputLags[partition]))
                        .isLessThan(BacklogQueue.MAX_SLICES_PER_STEP);
                processed.add(partition);
            }
        }
        return processed;
    }
}
