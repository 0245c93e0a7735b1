package dev.attest.changelog;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.runtime.Scheduling;
import org.junit.jupiter.api.Test;

/** Reservations while the memtables stay above their budget, as running tasks with a backlog can keep them. */
class CommitMemoryTest implements Scheduling {
    private long nowMs;

    @Test
    void oneAcquiringTaskAtATimeReadsItsCommits() {
        CommitMemory memory = CommitMemory.createForOwners(() -> true);
        var first = memory.new Reservation(this, 0);
        var waiting = memory.new Reservation(this, 1);
        assertThat(pollGrant(first)).isTrue();
        first.release();

        for (; nowMs < 10 * CommitMemory.IDLE_TIMEOUT_MS; nowMs += 1_000) {
            assertThat(pollGrant(waiting)).isFalse();
            var next = memory.new Reservation(this, 0);
            assertThat(pollGrant(next)).isTrue();
            next.release();
        }
        assertThat(waiting.isQueued()).isTrue();

        nowMs += CommitMemory.IDLE_TIMEOUT_MS;
        assertThat(pollGrant(waiting)).isTrue();
    }

    @Test
    void standbysWait() {
        var reservation = new CommitMemory(() -> true).new Reservation(this, 0);

        assertThat(pollGrant(reservation)).isFalse();
        assertThat(reservation.isQueued()).isFalse();
    }

    private static boolean pollGrant(CommitMemory.Reservation reservation) {
        return reservation.pollGrant(CommitMemory.MIN_RESERVED_BYTES);
    }

    @Override
    public long getNowMs() {
        return nowMs;
    }

    @Override
    public void scheduleStep(long delayMs) {}

    @Override
    public void wake() {}
}
