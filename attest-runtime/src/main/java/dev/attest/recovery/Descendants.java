package dev.attest.recovery;

import dev.attest.log.OffsetRange;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The commits of a damaged changelog that continue a disk's commit. Their hashes prove it, so they count wherever they
 * are: after a deleted parent, at lower offsets, or between unreadable records and the commits of a fork.
 */
final class Descendants {
    private final ChangelogSource source;
    private final int partition;
    private final CommitHeader anchor;
    private long startOffset;
    private CommitHeader newest;

    /** {@code lastCommit} is the log's. */
    Descendants(ChangelogSource source, int partition, CommitPoint onDisk, @Nullable CommitHeader lastCommit) {
        this.source = source;
        this.partition = partition;
        anchor = onDisk.header();
        OffsetRange range = source.getOffsets(partition);
        startOffset = Math.max(range.start(), Math.min(range.end(), onDisk.offset()));
        newest = readCommits(commit -> {});
        if (lastCommit != null && lastCommit.sequence() > newest.sequence() && startOffset > range.start()) {
            startOffset = range.start();
            newest = readCommits(commit -> {});
        }
    }

    /** Returns the last descendant, or the disk's commit if it has none. */
    CommitHeader getNewest() {
        return newest;
    }

    /** Passes each descendant to {@code action} in order, and returns the last one as {@link #getNewest} does. */
    CommitHeader readCommits(Consumer<CommittedRecord> action) {
        AtomicReference<CommitHeader> parent = new AtomicReference<>(anchor);
        source.readCommits(partition, startOffset, 0, ChangelogSource.UnreadableRecords.SKIP, commit -> {
            CommitHeader header = commit.record().getHeader();
            if (header.parentHash().equals(Objects.requireNonNull(parent.get()).hash())) {
                action.accept(commit);
                parent.set(header);
            }
        });
        return Objects.requireNonNull(parent.get());
    }
}
