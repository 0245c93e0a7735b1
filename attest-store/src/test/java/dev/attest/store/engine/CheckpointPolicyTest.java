package dev.attest.store.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.store.CopyRole;
import dev.attest.store.StoreOptions;
import dev.attest.store.table.MemoryPool;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class CheckpointPolicyTest {
    private static final int TASK_COUNT = 2_048;
    private static final long SHARE_BYTES = 64 << 10;
    private static final StoreOptions OPTIONS = StoreOptions.forMemoryBudget(4 * TASK_COUNT * SHARE_BYTES);

    private final MemoryPool pool = new MemoryPool(TASK_COUNT * SHARE_BYTES);
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<CheckpointPolicy> policies = Stream.generate(() -> new CheckpointPolicy(OPTIONS, pool, random))
            .limit(TASK_COUNT)
            .toList();

    @Test
    void onlyAQuietTaskAmongManyWaitsBeyondTheInterval() {
        CheckpointPolicy quiet = policies.get(0);
        CheckpointPolicy busy = policies.get(1);
        quiet.recordCommit(100, 100);
        for (int count = 0; count < 64; count++) {
            busy.recordCommit(100, 100);
        }
        assertThat(policies).noneMatch(policy -> policy.isDue(0, true, false));

        assertThat(busy.isDue(OPTIONS.checkpointIntervalMs(), true, false)).isTrue();
        assertThat(quiet.isDue(5 * OPTIONS.checkpointIntervalMs(), true, false)).isFalse();
        assertThat(quiet.isDue(8 * OPTIONS.checkpointIntervalMs(), true, false)).isTrue();
        policies.subList(256, TASK_COUNT).forEach(CheckpointPolicy::close);
        assertThat(quiet.isDue(OPTIONS.checkpointIntervalMs(), true, false)).isTrue();
    }

    @Test
    void recoveryDefersACheckpointOfFewTasksUpToTheWholeInterval() {
        policies.subList(10, TASK_COUNT).forEach(CheckpointPolicy::close);
        CheckpointPolicy policy = policies.get(0);
        policy.recordCommit(100, 100);
        assertThat(policy.isDue(0, true, true)).isFalse();

        assertThat(policy.isDue(OPTIONS.checkpointIntervalMs() / 2, true, false))
                .isTrue();
        assertThat(policy.isDue(OPTIONS.checkpointIntervalMs() / 2, true, true)).isFalse();
        assertThat(policy.isDue(OPTIONS.checkpointIntervalMs(), true, true)).isTrue();
    }

    @Test
    void onlyTheFirstCheckpointsAreSpreadOverTheInterval() {
        policies.subList(100, TASK_COUNT).forEach(CheckpointPolicy::close);
        List<CheckpointPolicy> open = policies.subList(0, 100);
        assertThat(countDueAfterHalfTheInterval(open)).isBetween(30L, 60L);
        open.forEach(CheckpointPolicy::recordFreeze);
        assertThat(countDueAfterHalfTheInterval(open)).isZero();
    }

    private static long countDueAfterHalfTheInterval(List<CheckpointPolicy> policies) {
        policies.forEach(policy -> policy.recordCommit(100, 100));
        assertThat(policies).noneMatch(policy -> policy.isDue(0, true, false));
        return policies.stream()
                .filter(policy -> policy.isDue(OPTIONS.checkpointIntervalMs() / 2, true, false))
                .count();
    }

    @Test
    void largestMemtablesAreFlushedFirst() {
        policies.forEach(policy -> policy.recordCommit(100, SHARE_BYTES * 3 / 4));
        policies.get(0).recordCommit(100, 2 * SHARE_BYTES);

        assertThat(policies).filteredOn(policy -> policy.isDue(0, true, false)).containsExactly(policies.get(0));
    }

    @Test
    void standbyAcceptsTwiceTheMemtableOfAnOwner() {
        CheckpointPolicy policy = policies.get(0);
        policy.recordCommit(100, 4 * OPTIONS.memtableBytes() - 1);
        assertThat(policy.isBackpressured(CopyRole.OWNER)).isTrue();
        assertThat(policy.isBackpressured(CopyRole.STANDBY)).isFalse();

        policy.recordCommit(100, 4 * OPTIONS.memtableBytes());
        assertThat(policy.isBackpressured(CopyRole.STANDBY)).isTrue();
    }

    @Test
    void standbyAcceptsTwiceItsLastFlush() {
        CheckpointPolicy policy = policies.get(0);
        flushMemtable(policy, 4 * OPTIONS.memtableBytes());
        policy.recordCommit(100, 8 * OPTIONS.memtableBytes() - 1);
        assertThat(policy.isBackpressured(CopyRole.STANDBY)).isFalse();

        flushMemtable(policy, OPTIONS.memtableBytes());
        policy.recordCommit(100, 4 * OPTIONS.memtableBytes());
        assertThat(policy.isBackpressured(CopyRole.STANDBY)).isTrue();
    }

    @Test
    void standbyWithoutFreeMemoryJoinsFourCommitsInAFlush() {
        policies.forEach(policy -> policy.recordCommit(100, SHARE_BYTES + 1));
        CheckpointPolicy policy = policies.get(0);
        for (int commitCount = 2; commitCount <= 4; commitCount++) {
            assertThat(policy.isBackpressured(CopyRole.STANDBY)).isFalse();
            policy.recordCommit(100, commitCount * SHARE_BYTES);
        }

        assertThat(policy.isBackpressured(CopyRole.STANDBY)).isTrue();
    }

    @Test
    void standbysStopAtHalfAboveTheLimitOfThePool() {
        policies.forEach(policy -> policy.recordCommit(100, SHARE_BYTES * 3 / 2));

        assertThat(policies).allMatch(policy -> policy.isBackpressured(CopyRole.STANDBY));
    }

    private static void flushMemtable(CheckpointPolicy policy, long memtableBytes) {
        policy.recordCommit(100, memtableBytes);
        policy.recordFreeze();
        policy.recordFlush();
    }

    @Test
    void everyBackpressuredTaskHasACheckpointDue() {
        policies.forEach(policy -> policy.recordCommit(100, SHARE_BYTES + 1));

        assertThat(policies).allMatch(policy -> policy.isBackpressured(CopyRole.OWNER) && policy.isDue(0, true, false));
    }
}
