package dev.attest.log;

import org.jspecify.annotations.Nullable;

/** A failed log operation. Its outcome is unknown. */
public class LogException extends RuntimeException {
    public LogException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
