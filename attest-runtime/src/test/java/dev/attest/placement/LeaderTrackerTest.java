package dev.attest.placement;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LeaderTrackerTest {
    private static int[] computeGroupIds(int taskCount, int brokerCount) {
        List<Integer> leaders =
                IntStream.range(0, taskCount).mapToObj(i -> i % brokerCount).toList();
        List<Integer> outputLeaders = IntStream.range(0, taskCount)
                .mapToObj(i -> i / brokerCount % brokerCount)
                .toList();
        return LeaderTracker.computeGroupIds(leaders, outputLeaders);
    }

    @Test
    void groupsByBothLeadersInEitherOrder() {
        int[] groupIds = computeGroupIds(2048, 12);

        assertThat(IntStream.of(groupIds).distinct()).hasSize(12 * 13 / 2);
        assertThat(groupIds[1]).isEqualTo(groupIds[12]).isNotEqualTo(groupIds[13]);
    }

    @Test
    void groupsByChangelogLeaderIfFewTasksShareBothLeaders() {
        int[] groupIds = computeGroupIds(2048, 64);

        assertThat(IntStream.of(groupIds).distinct()).hasSize(64);
        assertThat(groupIds[1]).isEqualTo(groupIds[65]);
    }
}
