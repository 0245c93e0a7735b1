package dev.attest.plan;

/** No plan can fulfil a request, or a part of it. The message names the cause and the remedy. */
public final class RefusalException extends IllegalStateException {
    public RefusalException(String message) {
        super(message);
    }
}
