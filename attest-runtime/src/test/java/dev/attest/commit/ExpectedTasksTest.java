package dev.attest.commit;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ExpectedTasksTest {
    private final FakeHost scheduling = new FakeHost();
    private final ExpectedTasks tasks = new ExpectedTasks(scheduling);

    @Test
    void commitWaitsForTheLastTask() {
        tasks.recordCommitLatency(25);
        tasks.add(1);
        tasks.add(2);
        tasks.remove(1);
        assertThat(tasks.pollArrival()).isFalse();
        tasks.remove(2);
        assertThat(tasks.pollArrival()).isTrue();
    }

    @Test
    void laterTasksDoNotExtendTheDeadline() {
        tasks.recordCommitLatency(25);
        tasks.add(1);
        scheduling.nowMs = 149;
        tasks.remove(1);
        tasks.add(2);
        assertThat(tasks.pollArrival()).isFalse();
        assertThat(scheduling.nextStepMs).isEqualTo(150);
        scheduling.nowMs = 150;
        assertThat(tasks.pollArrival()).isTrue();
    }

    @Test
    void timeoutIsLimitedAfterAnOutage() {
        tasks.recordCommitLatency(60_000);
        tasks.add(1);
        assertThat(tasks.pollArrival()).isFalse();
        assertThat(scheduling.nextStepMs).isEqualTo(300);
    }

    @Test
    void eachCommitHasItsOwnTasksAndDeadline() {
        tasks.recordCommitLatency(25);
        tasks.add(1);
        scheduling.nowMs = 150;
        tasks.clear();
        tasks.add(2);
        assertThat(tasks.pollArrival()).isFalse();
        tasks.remove(2);
        assertThat(tasks.pollArrival()).isTrue();
    }
}
