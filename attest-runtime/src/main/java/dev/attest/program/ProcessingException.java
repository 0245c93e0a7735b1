package dev.attest.program;

import org.jspecify.annotations.Nullable;

/** User code failed on a record, or produced one that cannot be written. The message names the input record. */
public final class ProcessingException extends RuntimeException {
    public ProcessingException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
