package dev.attest.program;

import java.util.concurrent.TimeoutException;

/** A call of user code has not returned. Nothing that its execution has staged may be committed. */
public final class CallTimeoutException extends TimeoutException {
    private final transient Thread thread;

    /** Takes the stack trace of {@code thread}. */
    public CallTimeoutException(Thread thread) {
        super("the call has not returned for twice progress.timeout.ms");
        this.thread = thread;
        setStackTrace(thread.getStackTrace());
    }

    public boolean hasCallEnded() {
        return !thread.isAlive();
    }
}
