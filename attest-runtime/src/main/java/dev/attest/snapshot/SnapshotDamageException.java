package dev.attest.snapshot;

import java.io.IOException;

/** The store is reachable, and an object of a snapshot is missing or differs from what was written. */
public final class SnapshotDamageException extends IOException {
    SnapshotDamageException(String message) {
        super(message);
    }
}
