package dev.attest.store.error;

/** Data that this release or this application's store definitions cannot use. It must be kept. */
public final class UnsupportedFormatException extends StoreException {
    public UnsupportedFormatException(String message) {
        super(message, null);
    }
}
