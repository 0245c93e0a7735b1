package dev.attest.snapshot;

/** A snapshot could not be loaded. The message names each one that was tried, and why it failed. */
public final class SnapshotLoadException extends IllegalStateException {
    SnapshotLoadException(String message) {
        super(message);
    }
}
