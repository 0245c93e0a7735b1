package dev.attest.recovery;

import dev.attest.store.CommitHeader;
import dev.attest.store.CommittedRecord;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;

/**
 * The commits of a damaged changelog that continue a disk's commit. Their hashes prove it, so they count wherever they
 * are: after a deleted parent, at lower offsets, or between unreadable records and the commits of a fork.
 */
final class Descendants {
    private final ChangelogSource source;
    private final int partition;
    private final CommitHeader anchor;
    private final long startOffset;
    private final CommitHeader newest;

    Descendants(ChangelogSource source, int partition, CommitHeader anchor) {
        this.source = source;
        this.partition = partition;
        this.anchor = anchor;
        // After a lost tail, neither the anchor's offset nor the log's last sequence number bounds the search.
        startOffset = source.getOffsets(partition).start();
        newest = readCommits(commit -> {});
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
