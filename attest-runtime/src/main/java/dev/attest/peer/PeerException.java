package dev.attest.peer;

/** The failure of a peer request. */
public final class PeerException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Why a request failed. Except with {@code DISABLED}, the handler may have run. */
    public enum Kind {
        /** This worker has no peer network. */
        DISABLED,

        /** The target has published no endpoint, or the connection was refused, rejected or lost. */
        UNREACHABLE,

        /** No response arrived within the timeout. */
        TIMEOUT,

        /** The target has no handler for the service, or its handler failed. */
        FAILED
    }

    private final Kind kind;

    public PeerException(Kind kind, String message) {
        super(message);
        this.kind = kind;
    }

    public Kind getKind() {
        return kind;
    }
}
