package dev.attest.task;

import dev.attest.program.Execution;
import dev.attest.runtime.Stall;
import dev.attest.store.InputProgress;
import org.jspecify.annotations.Nullable;

/**
 * What a task's thread last knew of its progress, for a watch on another thread.
 *
 * @param committed the progress of the last commit that the copy knows to be recent, or null
 * @param blocker what the owner waits for, or null. Most waits end long before they count as a stall
 * @param execution null unless the task is running
 */
public record TaskActivity(
        @Nullable InputProgress committed,
        @Nullable Stall blocker,
        @Nullable Execution execution) {
    static final TaskActivity NONE = new TaskActivity(null, null, null);
}
