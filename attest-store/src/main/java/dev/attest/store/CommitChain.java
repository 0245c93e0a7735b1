package dev.attest.store;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The end of a changelog partition, where the holder of a claim appends commits.
 *
 * @param parent the last commit, or null to start a chain
 * @param nextOffset an offset at or below that of the next record, and not below the log start
 * @param minVersion the format of the next commits, unless {@code parent} has a newer one
 */
public record CommitChain(
        @Nullable CommitHeader parent, long nextOffset, UUID sessionId, long claimOffset, FormatVersion minVersion) {
    /** Continues in the format version of {@code parent}. */
    public CommitChain(@Nullable CommitHeader parent, long nextOffset, UUID sessionId, long claimOffset) {
        this(parent, nextOffset, sessionId, claimOffset, FormatVersion.V1);
    }

    /** Returns the sequence number and the offset bound of the next commit. */
    public RebuildStart getNextPosition() {
        return new RebuildStart(parent == null ? 1 : parent.sequence() + 1, nextOffset);
    }

    /** Returns the format of the next commit. */
    public FormatVersion getNextVersion() {
        return minVersion.raiseTo(parent);
    }
}
