package dev.attest.recovery;

import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** States of tasks outside the changelog, from which a {@link Reseed} selects. They stay unchanged until the command ends. */
interface CopySource {
    /** A task's complete state at {@code commit}. {@code identity} can name another changelog or cluster. */
    record Copy(TaskIdentity identity, CommitHeader commit) {}

    List<Integer> listTasks();

    /** Returns whether the copies are expected to lack later commits, which the resume then replays or reports as a loss. */
    default boolean isBackup() {
        return false;
    }

    /** Reads only metadata. Returns null unless it has a complete copy of {@code task}. */
    @Nullable
    Copy findCopy(int task);

    /** Returns whether the changelog lacks the commit of the copy of {@code task}, although it should have it. */
    boolean contradictsLog(int task);

    /** Reads all of {@code copy}, and returns what is damaged, or null. */
    @Nullable
    String findDamage(Copy copy);

    /** Commits the state of {@code copy} by naming it, and deletes the earlier records. Requires {@link #isBackup}. */
    default void adoptCopy(Copy copy, OperatorSession session, InputProgress progress) {
        throw new UnsupportedOperationException("no worker can read this copy");
    }

    /** Returns a store with the state of {@code copy}, to which the caller can apply later commits, and which it closes. */
    TaskStore openCopy(Copy copy);
}
