package dev.attest.objectstore;

import java.io.IOException;

/** The store has answered that an object does not exist. */
public final class MissingObjectException extends IOException {
    public MissingObjectException(String location) {
        super(location + " does not exist");
    }
}
