package dev.attest.log;

/** A cursor's position is outside its partition's offset range, or the log diverged before that position. */
public final class PositionLostException extends LogException {
    public PositionLostException(String message) {
        super(message, null);
    }
}
