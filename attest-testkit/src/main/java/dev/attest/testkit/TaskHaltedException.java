package dev.attest.testkit;

/** A task has halted, as it would in production. The message is the reason that {@code attest status} would show. */
public final class TaskHaltedException extends RuntimeException {
    TaskHaltedException(int partition, String reason) {
        super("task " + partition + " halted: " + reason);
    }
}
