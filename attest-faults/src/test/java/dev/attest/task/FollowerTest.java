package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.changelog.Changelog;
import dev.attest.commit.Participant;
import dev.attest.control.LogMonitor;
import dev.attest.log.LogReader;
import dev.attest.protocol.Barriers;
import dev.attest.protocol.Follower;
import dev.attest.protocol.PendingBarrier;
import dev.attest.store.CommitPoint;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import java.util.List;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class FollowerTest extends LocalCopyTestBase {
    /** Otherwise the verdict finds an incomplete copy, and halts the task as if the log were damaged. */
    @Test
    void rebuildThatEndsAtALaterOwnersCommitPassesTheBarrierOnlyWhenComplete() {
        LogMonitor monitor = startMonitor();
        TaskStore otherOwners = createCopy(monitor).open();

        appendCommit(otherOwners);
        Changelog changelog = new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);
        PendingBarrier barrier = Barriers.appendBarrier(changelog, program.getTopics(), this::runUntil);
        appendCommit(otherOwners);
        appendCommit(otherOwners);
        LocalCopy copy = createCopy(monitor);

        try (Follower follower = new Follower(copy, changelog, host)) {
            follower.expectBarrier(barrier);

            applyCommitsUpTo(follower, 2);
            assertThat(follower.getPosition()).isGreaterThan(barrier.getOffset());
            assertThat(copy.open().isComplete()).isFalse();
            assertThat(follower.checkBarrier()).isNull();

            applyCommitsUpTo(follower, 3);
            assertThat(copy.open().isComplete()).isTrue();
            assertThat(follower.checkBarrier()).isNotNull();
        }
    }

    /** The copy can be the last one of commits that the log has lost. */
    @Test
    void outdatedCopyIsKeptIfTheLogLacksTheRebuildStart() {
        LogMonitor monitor = startMonitor();
        TaskStore otherOwners = createCopy(monitor).open();
        LocalCopy copy = createCopy(monitor);
        Changelog changelog = new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);
        appendCommit(otherOwners);
        try (Follower follower = new Follower(copy, changelog, host)) {
            applyCommitsUpTo(follower, 1);
        }
        CommitPoint lastCommit = copy.getLastCommit();
        appendCommit(otherOwners);
        cluster.getPartition(partition).deleteBefore(lastCommit.offset() + 1);

        try (Follower follower = new Follower(copy, changelog, host)) {
            for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs++) {
                host.hasBudget = true;
                follower.advance();
                scheduler.runFor(1);
            }
        }

        assertThat(copy.getRebuildReason()).contains("older than the log start");
        assertThat(copy.open().getLastCommit()).isEqualTo(lastCommit);
        assertThat(copy.open().getDurableCommit()).isEqualTo(lastCommit);
    }

    @Test
    void rebuildsTakeTurnsAtLargeCommitsAndPassAPausedOne() {
        LogMonitor monitor = startMonitor();
        WriteBuffer buffer = createCopy(monitor)
                .open()
                .openWriteBuffer(List.of(new StoreDefinition("documents", StoreDefinition.Kind.KEY_VALUE, 0)));
        buffer.getKeyValueStore("documents").put(new byte[1], new byte[13 << 20]);
        var parts = Participant.encodeRecord(buffer.seal(new UUID(2, 2), 0, progress), partition, 1 << 19);
        parts.subList(0, 2).forEach(cluster::append);
        List<Follower> followers = Stream.generate(() -> new Follower(
                        createCopy(monitor),
                        new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host),
                        host))
                .limit(3)
                .toList();

        runUntil(() -> advanceAll(followers).filter(Follower::isQueued).count() == 2);

        List<Follower> queued = followers.stream().filter(Follower::isQueued).toList();
        parts.subList(2, parts.size()).forEach(cluster::append);
        runUntil(() -> advanceAll(queued).allMatch(follower -> follower.getAppliedCount() == 1));
        runUntil(() -> advanceAll(followers).allMatch(follower -> follower.getAppliedCount() == 1));
        followers.forEach(Follower::close);
    }

    private Stream<Follower> advanceAll(List<Follower> followers) {
        for (Follower follower : followers) {
            host.hasBudget = true;
            follower.advance();
        }
        return followers.stream();
    }
}
