package dev.attest.transfer;

/** The reason why a transfer is discarded. */
public final class TransferException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public TransferException(String message) {
        super(message);
    }
}
