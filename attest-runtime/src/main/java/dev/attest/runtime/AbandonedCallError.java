package dev.attest.runtime;

/** Ends a thread whose call of user code has timed out. Another thread has taken over its loop. */
public final class AbandonedCallError extends Error {
    public AbandonedCallError() {
        super("the call has timed out, and has no effect");
    }
}
