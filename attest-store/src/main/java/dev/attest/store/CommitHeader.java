package dev.attest.store;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The fields of a commit record that the runtime reads. Sequence numbers start at 1.
 *
 * @param sessionId zero from format version 2 on, where the claim at {@code claimOffset} names the session
 * @param extension null in format version 1
 */
public record CommitHeader(
        long sequence,
        CommitHash hash,
        CommitHash parentHash,
        UUID sessionId,
        long claimOffset,
        InputProgress progress,
        RebuildStart rebuildStart,
        @Nullable Extension extension) {
    /** The state digest of a commit that has none, such as one inside an export. */
    public static final long NO_DIGEST = 0;

    /**
     * The fields that format version 2 adds.
     *
     * @param schemaOffset a changelog offset from which the first commit carries {@code schema} and is not after this one
     * @param stateDigest combines the digests of all stores after this commit, or is {@link #NO_DIGEST}
     */
    public record Extension(CommitSchema schema, long schemaOffset, long stateDigest) {}

    /** Creates a header of format version 1. */
    public CommitHeader(
            long sequence,
            CommitHash hash,
            CommitHash parentHash,
            UUID sessionId,
            long claimOffset,
            InputProgress progress,
            RebuildStart rebuildStart) {
        this(sequence, hash, parentHash, sessionId, claimOffset, progress, rebuildStart, null);
    }

    public FormatVersion getVersion() {
        return extension == null ? FormatVersion.V1 : FormatVersion.V2;
    }

    public long getStateDigest() {
        return extension == null ? NO_DIGEST : extension.stateDigest();
    }
}
