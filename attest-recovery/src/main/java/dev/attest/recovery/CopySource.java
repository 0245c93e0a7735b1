package dev.attest.recovery;

import dev.attest.control.StateDefinitions;
import dev.attest.snapshot.StoredSnapshot;
import dev.attest.store.CommitHeader;
import dev.attest.store.InputProgress;
import dev.attest.store.StoreDefinition;
import dev.attest.store.TaskIdentity;
import dev.attest.store.TaskReport;
import dev.attest.store.TaskStore;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** States of tasks outside the changelog, from which a {@link Reseed} selects. They stay unchanged until the command ends. */
interface CopySource {
    /** A task's complete state at {@code commit}. {@code identity} can name another changelog or cluster. */
    record Copy(TaskIdentity identity, CommitHeader commit, List<StoreDefinition> stores) {
        static Copy fromContent(TaskReport.Content content) {
            return new Copy(
                    content.identity(),
                    content.commit().header(),
                    content.stores().stream()
                            .map(TaskReport.StoreContent::definition)
                            .toList());
        }

        static Copy fromSnapshot(StoredSnapshot snapshot) {
            CommitHeader commit = snapshot.getCommit();
            return new Copy(
                    snapshot.checkpoint().identity(),
                    commit,
                    Objects.requireNonNull(commit.extension()).schema().stores());
        }

        StateDefinitions getDefinitions() {
            return new StateDefinitions(commit, listOwnStores());
        }

        /** Returns the stores that the application has defined. */
        List<StoreDefinition> listOwnStores() {
            return stores.stream().filter(store -> !store.isInternal()).toList();
        }
    }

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

    /** Adds the step after which the control topic has the tombstones that can follow {@code copy}, unless the caller has. */
    default void addTombstones(Copy copy, ResultPolicy policy) {}

    /** Commits the state of {@code copy} by naming it, and deletes the earlier records. Requires {@link #isBackup}. */
    default void adoptCopy(Copy copy, OperatorSession session, InputProgress progress) {
        throw new UnsupportedOperationException("no worker can read this copy");
    }

    /** Returns a store with the state of {@code copy}, to which the caller can apply later commits, and which it closes. */
    TaskStore openCopy(Copy copy);
}
