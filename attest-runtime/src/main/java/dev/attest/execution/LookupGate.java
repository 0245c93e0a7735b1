package dev.attest.execution;

import dev.attest.program.ExecutionContext;
import dev.attest.runtime.Stall;
import java.util.concurrent.CompletableFuture;

/** Lets the thread work on other tasks while a slow disk reads what a group of records has announced. */
final class LookupGate {
    /** After this the task reads for itself, so that a hanging disk is detected like any other hanging read. */
    private static final long TIMEOUT_MS = 1_000;

    private final ExecutionContext context;

    /** An order that prepares its records again after each wait must still advance. */
    private boolean hasWaited;

    private boolean isWaiting;

    LookupGate(ExecutionContext context) {
        this.context = context;
    }

    /** Follows the announcements of a group, and throws {@link PendingAnswerException} while their reads run. */
    void startLookups() {
        CompletableFuture<?> completion = hasWaited ? null : context.state().startLookups();
        if (completion != null) {
            hasWaited = true;
            isWaiting = true;
            long deadlineMs = context.clock().getMonotonicMs() + TIMEOUT_MS;
            var unused = completion.thenRun(context.wakeup());
            throw new PendingAnswerException(
                    "reads of the local disk",
                    () -> completion.isDone() || context.clock().getMonotonicMs() >= deadlineMs,
                    Stall.Cause.BACKLOG);
        }
    }

    /** Returns whether the last exception of a record came from {@link #startLookups}. */
    boolean isWaiting() {
        return isWaiting;
    }

    /** Precedes each call for a record. */
    void endWait() {
        isWaiting = false;
    }

    /** Follows the removal of a record. A retry of the same record starts no second wait, which would discard its state. */
    void endRecord() {
        hasWaited = false;
    }
}
