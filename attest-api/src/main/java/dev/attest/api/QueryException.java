package dev.attest.api;

/** A query has no answer that is known to be current and complete. The message names the cause. */
public final class QueryException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public QueryException(String message) {
        super(message);
    }
}
