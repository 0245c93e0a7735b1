package dev.attest.api;

import org.apache.kafka.common.errors.RetriableException;

/**
 * A failure that is not the record's fault, such as an unavailable service. The record is retried until it succeeds or
 * an operator removes it, and is never dead-lettered automatically. It also counts as the cause of another exception.
 */
public class TransientException extends RetriableException {
    /** Creates a failure without a cause. */
    public TransientException(String message) {
        super(message);
    }

    /** Marks {@code cause} as transient. */
    public TransientException(String message, Throwable cause) {
        super(message, cause);
    }
}
