package dev.attest.task;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.commit.Participant;
import dev.attest.control.ControlRecord;
import dev.attest.control.Logged;
import dev.attest.control.TaskControl;
import dev.attest.control.WorkerId;
import dev.attest.faults.KnownBug;
import dev.attest.log.LogReader;
import dev.attest.protocol.Follower;
import dev.attest.store.CommitChain;
import dev.attest.store.CommitPoint;
import dev.attest.store.InputPosition;
import dev.attest.testkit.simulation.SimulatedDisk;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A copy at commit 2 is no longer placed on its worker, and another worker holds the task. */
class RetentionTest extends LocalCopyTestBase {
    private final SimulatedDisk disk = new SimulatedDisk(1);
    private final WorkerContext context = createContext(startMonitor(), disk);
    private final LocalCopy copy = new LocalCopy(0, context);
    private final LocalCopy otherOwners = createCopy(context.monitor());
    private final Changelog changelog =
            new Changelog(partition, log, log.openReader(LogReader.Purpose.CHANGELOG), host);

    @BeforeEach
    void appendOwnCommits() {
        startTimeline(copy.open(), /* isOwner= */ true);
        appendCommit(copy.open());
        setInputOffset(100);
        appendCommit(copy.open());
    }

    @Test
    void copyThatTheChangelogContinuesIsDeleted() {
        continueAfterCommit(2);

        runRetention();

        assertThat(copy.open().getLastCommit()).isNull();
    }

    /** All commits were written under the claim at offset 0. The holder of a later claim is still rebuilding the task. */
    @ParameterizedTest
    @ValueSource(longs = {0, 1})
    void lowDiskDeletesACopyOnlyAfterACommitOfTheHolder(long claimOffset) {
        continueAfterCommit(2);
        context.diskSpace().addStateBytes(1L << 40);
        disk.setCapacityBytes(1L << 30);

        try (Retention retention = new Retention(copy, true, context)) {
            scheduler.runFor(60_000);
            advanceRetention(retention, claimOffset);
        }

        assertThat(copy.open().getLastCommit() == null)
                .as("whether the copy is deleted")
                .isEqualTo(claimOffset == 0);
    }

    /** The holder rebuilds the task from nothing, fails on a full disk, and tries again. */
    @Test
    void copyIsKeptWhileNoWorkerKeepsItsClaim() {
        continueAfterCommit(2);

        try (Retention retention = new Retention(copy, true, context)) {
            scheduler.runFor(Duration.ofHours(1).toMillis());
            for (int attempt = 0; attempt < 5; attempt++) {
                retention.advance(TaskControl.EMPTY, () -> changelog, host);
                advanceRetention(retention);
            }
        }

        assertThat(copy.open().getLastCommit()).isNotNull();
    }

    @Test
    void copyIsKeptAndReportedIfAForkHasAHigherSequenceNumber() {
        CommitPoint own = copy.getLastCommit();
        cluster.getPartition(partition).loseTail(own.offset());
        continueAfterCommit(1);

        Throwable finding = catchThrowable(this::runRetention);

        assertThat(copy.open().getLastCommit()).isEqualTo(own);
        assertThat(finding).isInstanceOf(LogDamageException.class).hasMessageContaining("instead");
    }

    @Test
    void copyIsKeptIfTheChangelogForksAfterTheLastForkCheck() {
        CommitPoint own = copy.getLastCommit();

        Throwable finding = catchThrowable(() -> {
            try (Retention retention = new Retention(copy, true, context)) {
                scheduler.runFor(Math.max(600_000, context.settings().truncationDelayMs()) - 60_000);
                advanceRetention(retention);
                cluster.getPartition(partition).loseTail(own.offset());
                continueAfterCommit(1);
                scheduler.runFor(60_000);
                advanceRetention(retention);
            }
        });

        assertThat(copy.open().getLastCommit()).isEqualTo(own);
        assertThat(finding).isInstanceOf(LogDamageException.class).hasMessageContaining("instead");
    }

    @Test
    void forkIsReportedBeforeTheLogStartPassesTheCopy() {
        CommitPoint own = copy.getLastCommit();
        cluster.getPartition(partition).loseTail(own.offset());
        continueAfterCommit(1);

        Throwable finding = catchThrowable(() -> {
            try (Retention retention = new Retention(copy, true, context)) {
                advanceRetention(retention);
                truncateAllCommits();
                scheduler.runFor(Duration.ofHours(1).toMillis());
                advanceRetention(retention);
            }
        });

        assertThat(copy.open().getLastCommit()).isEqualTo(own);
        assertThat(finding).isInstanceOf(LogDamageException.class).hasMessageContaining("instead");
    }

    @Test
    void copyBelowTheLogStartIsKeptWhileItHasInputThatAForkLacks() {
        CommitPoint own = copy.getLastCommit();
        cluster.getPartition(partition).loseTail(own.offset());
        setInputOffset(99);
        continueAfterCommit(1);
        truncateAllCommits();

        runRetention();

        assertThat(copy.open().getLastCommit()).isEqualTo(own);
    }

    @Test
    void copyBelowTheLogStartIsDeletedIfTheLogCoversItsInput() {
        continueAfterCommit(2);
        truncateAllCommits();

        runRetention();

        assertThat(copy.open().getLastCommit()).isNull();
    }

    @Test
    void copyBelowTheLogStartIsKeptIfAForkCoversItsInput() {
        CommitPoint own = copy.getLastCommit();
        forkAndTruncate(/* isOwner= */ true, /* timelineCount= */ 2);

        Throwable finding = catchThrowable(this::runRetention);

        assertThat(copy.open().getLastCommit())
                .as("the only copy of the lost commit")
                .isEqualTo(own);
        assertThat(finding).isInstanceOf(LogDamageException.class).hasMessageContaining("from an earlier commit");
    }

    @Test
    void placedCopyBelowTheLogStartIsKeptAfterAFork() {
        CommitPoint own = copy.getLastCommit();
        forkAndTruncate(/* isOwner= */ true, /* timelineCount= */ 2);

        Throwable finding = catchThrowable(() -> {
            try (Follower follower = new Follower(copy, changelog, host)) {
                applyCommitsUpTo(follower, 1);
            }
        });

        assertThat(copy.getLastCommit()).isEqualTo(own);
        assertThat(finding).isInstanceOf(LogDamageException.class).hasMessageContaining("from an earlier commit");
    }

    /** A commit names only its last 16 timelines. */
    @Test
    @KnownBug("the only copy of the lost commit")
    void copyBelowTheLogStartIsKeptAfterAForkAndManyAcquisitions() {
        CommitPoint own = copy.getLastCommit();
        forkAndTruncate(/* isOwner= */ true, /* timelineCount= */ 17);

        var unused = catchThrowable(this::runRetention);

        assertThat(copy.open().getLastCommit())
                .as("the only copy of the lost commit")
                .isEqualTo(own);
    }

    @Test
    void copyThatAnOperatorHasAbandonedIsDeleted() {
        forkAndTruncate(/* isOwner= */ false, /* timelineCount= */ 2);

        runRetention();

        assertThat(copy.open().getLastCommit()).isNull();
    }

    /** The log loses commit 2. An owner or an operator continues from commit 1, and then other owners. */
    private void forkAndTruncate(boolean isOwner, int timelineCount) {
        cluster.getPartition(partition).loseTail(copy.getLastCommit().offset());
        try (Follower follower = new Follower(otherOwners, changelog, host)) {
            applyCommitsUpTo(follower, 1);
        }
        for (int index = 0; index < timelineCount; index++) {
            startTimeline(otherOwners.open(), isOwner || index > 0);
            appendCommit(otherOwners.open());
        }
        truncateAllCommits();
    }

    private void setInputOffset(long offset) {
        progress = progress.withPositions(new TreeMap<>(Map.of("input", new InputPosition(offset, 0))));
    }

    /** Appends the other owner's state as a new rebuild start, and deletes the records before it. */
    private void truncateAllCommits() {
        long endOffset = cluster.getPartition(partition).getOffsets().end();
        otherOwners
                .open()
                .exportState(
                        new CommitChain(otherOwners.getLastCommit().header(), endOffset, new UUID(2, 2), 0),
                        progress,
                        1 << 20,
                        record -> Participant.encodeRecord(record, partition, 1 << 10)
                                .forEach(cluster::append));
        cluster.getPartition(partition).deleteBefore(endOffset);
    }

    private void continueAfterCommit(int sequence) {
        try (Follower follower = new Follower(otherOwners, changelog, host)) {
            applyCommitsUpTo(follower, sequence);
        }
        for (int count = 0; count < 3; count++) {
            appendCommit(otherOwners.open());
        }
    }

    private void runRetention() {
        try (Retention retention = new Retention(copy, true, context)) {
            scheduler.runFor(Duration.ofHours(1).toMillis());
            advanceRetention(retention);
        }
    }

    private void advanceRetention(Retention retention) {
        advanceRetention(retention, 0);
    }

    private void advanceRetention(Retention retention, long claimOffset) {
        UUID id = new UUID(1, 1);
        TaskControl control = new TaskControl(
                null,
                List.of(new Logged<>(new ControlRecord.Claim(0, id, id, new WorkerId(id, id), 0), claimOffset)),
                null);
        for (long elapsedMs = 0; elapsedMs < TIMEOUT_MS; elapsedMs++) {
            retention.advance(control, () -> changelog, host);
            scheduler.runFor(1);
        }
    }
}
