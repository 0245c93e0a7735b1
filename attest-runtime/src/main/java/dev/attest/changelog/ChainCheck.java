package dev.attest.changelog;

import dev.attest.control.HaltCause;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.Timeline;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Checks that the commits read from a copy's last commit onwards begin with that commit and extend it one by one. */
public final class ChainCheck {
    private final TopicPartition partition;
    private @Nullable CommitPoint last;
    private boolean isAnchored;

    /** {@code anchor} is the copy's last commit, or null if it has none. */
    public ChainCheck(TopicPartition partition, @Nullable CommitPoint anchor) {
        this.partition = partition;
        last = anchor;
        isAnchored = anchor == null;
    }

    /** Returns whether {@code commit} is new to the copy, or throws {@link LogDamageException}. */
    public boolean accept(CommittedRecord commit) {
        CommitHeader header = commit.record().getHeader();
        CommitPoint point = new CommitPoint(header, commit.offset());
        if (last != null && !isAnchored) {
            if (point.offset() != last.offset()
                    || !header.hash().equals(last.header().hash())) {
                throw new LogDamageException(
                        new HaltCause.LostCommits(),
                        "the disk holds " + describe(last) + ", but " + partition + " has " + describe(point)
                                + " instead");
            }
            isAnchored = true;
            return false;
        }
        if (last != null
                && (header.sequence() != last.header().sequence() + 1
                        || !header.parentHash().equals(last.header().hash()))) {
            throw new LogDamageException(
                    new HaltCause.BrokenChain(),
                    partition + " forks or has a gap: " + describe(point) + ", whose parent is " + header.parentHash()
                            + ", follows " + describe(last));
        }
        last = point;
        return true;
    }

    /** Returns whether the log has confirmed the copy's last commit. */
    public boolean isAnchored() {
        return isAnchored;
    }

    /** Throws unless the log had the copy's last commit. Call it once the reader has passed that commit's offset. */
    public void checkAnchored() {
        if (last != null && !isAnchored) {
            throw new LogDamageException(
                    new HaltCause.LostCommits(),
                    "the disk holds " + describe(last) + ", but " + partition + " has no commit there");
        }
    }

    /** Throws if the log's commit {@code logged} shows a fork that lacks {@code own}, although the log start has passed that. */
    public static void checkTimelines(TopicPartition partition, CommitPoint own, @Nullable CommitHeader logged) {
        if (logged != null && Timeline.provesLoss(own.header(), logged)) {
            throw new LogDamageException(
                    new HaltCause.LostCommits(),
                    "the disk holds " + describe(own) + ", but " + partition + " has continued from an earlier commit");
        }
    }

    public static String describe(CommitPoint point) {
        return "commit " + point.header().sequence() + " (offset " + point.offset() + ", hash "
                + point.header().hash() + ")";
    }
}
