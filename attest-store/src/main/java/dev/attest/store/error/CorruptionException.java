package dev.attest.store.error;

/** Bytes that fail their checksum, digest or structural check. */
public final class CorruptionException extends StoreException {
    public CorruptionException(String message) {
        super(message, null);
    }
}
