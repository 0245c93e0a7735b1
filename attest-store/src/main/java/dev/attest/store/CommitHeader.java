package dev.attest.store;

import java.util.UUID;

/** The fields of a commit record that the runtime reads. Sequence numbers start at 1. */
public record CommitHeader(
        long sequence,
        CommitHash hash,
        CommitHash parentHash,
        UUID sessionId,
        long claimOffset,
        InputProgress progress,
        RebuildStart rebuildStart) {}
