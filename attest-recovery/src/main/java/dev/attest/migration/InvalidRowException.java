package dev.attest.migration;

/** A row that cannot be imported. The message does not have the line number. */
final class InvalidRowException extends Exception {
    InvalidRowException(String message) {
        super(message, null, false, false);
    }
}
