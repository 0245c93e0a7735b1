package dev.attest.task;

/** A call of user code on which no commit depends: a read of committed state, or a dry run. Thread-safe. */
public interface DiscardableCall {
    /** Returns whether {@code thread} is in this call, and can no longer affect the task or its loop. */
    boolean tryAbandon(Thread thread);
}
