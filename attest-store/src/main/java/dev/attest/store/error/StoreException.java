package dev.attest.store.error;

import org.jspecify.annotations.Nullable;

/** A failed store operation. Thrown as this class for I/O errors: close the store and verify it again. */
public class StoreException extends RuntimeException {
    public StoreException(String message, @Nullable Throwable cause) {
        super(message, cause);
    }
}
