package dev.attest.task;

import dev.attest.protocol.Follower;

/** Where a copy gets the state that it lacks. */
interface CopySource {
    /** Always suffices, and reads the tail after any other source. */
    CopySource CHANGELOG = (follower, host) -> {
        follower.advance();
        return true;
    };

    /** Does a bounded amount of work on the copy of {@code follower}. Returns false if it has nothing to offer now. */
    boolean advanceCopy(Follower follower, TaskHost host);
}
