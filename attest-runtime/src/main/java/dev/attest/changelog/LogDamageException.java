package dev.attest.changelog;

/** A finding that the log has lost or changed confirmed data. The local files may be the last copy and are kept. */
public final class LogDamageException extends RuntimeException {
    public LogDamageException(String message) {
        super(message);
    }
}
