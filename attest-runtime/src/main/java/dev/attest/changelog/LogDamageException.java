package dev.attest.changelog;

import dev.attest.control.HaltCause;

/** A finding that the log has lost or changed confirmed data. The local files may be the last copy and are kept. */
public final class LogDamageException extends RuntimeException {
    private final transient HaltCause haltCause;

    public LogDamageException(String message) {
        this(new HaltCause.Unspecified(), message);
    }

    public LogDamageException(HaltCause haltCause, String message) {
        super(message);
        this.haltCause = haltCause;
    }

    public HaltCause getHaltCause() {
        return haltCause;
    }
}
