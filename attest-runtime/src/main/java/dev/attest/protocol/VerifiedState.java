package dev.attest.protocol;

import dev.attest.changelog.Changelog;
import dev.attest.changelog.LogDamageException;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskStore;
import dev.attest.store.WriteBuffer;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Permission to run: the store is at the log's last commit, and only this claim's session can commit the next one. It
 * exists in memory only and can be used once.
 */
public final class VerifiedState {
    private final SessionClaim claim;
    private final TaskStore store;
    private @Nullable WriteBuffer buffer;

    /**
     * Verifies a store that has applied every commit before {@code barrier}.
     *
     * @throws LogDamageException if the log does not hold all that the state needs
     */
    VerifiedState(
            PassedBarrier barrier,
            TaskStore store,
            List<StoreDefinition> definitions,
            Changelog changelog,
            long logStart) {
        CommitPoint last = store.getLastCommit();
        changelog.checkLogStart(logStart, last == null ? null : last.header());
        if (last != null && !store.isComplete()) {
            throw new LogDamageException(changelog.partition() + " lacks commit "
                    + last.header().rebuildStart().sequence() + ", where a rebuild starts");
        }
        this.store = store;
        claim = barrier.getClaim();
        buffer = store.openWriteBuffer(definitions);
    }

    public SessionClaim getClaim() {
        return claim;
    }

    public TaskStore getStore() {
        return store;
    }

    /** Returns the buffer for the task's writes, once. */
    public WriteBuffer takeBuffer() {
        WriteBuffer taken = Objects.requireNonNull(buffer, "a VerifiedState can be used once");
        buffer = null;
        return taken;
    }

    /** Applies a commit of this claim's session. */
    public void applyCommit(CommittedRecord record) {
        store.apply(record);
    }
}
