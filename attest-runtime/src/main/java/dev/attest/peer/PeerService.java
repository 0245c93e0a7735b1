package dev.attest.peer;

/** A kind of request. Each service defines its own payloads, which start with a format version. */
public enum PeerService {
    /** Reads a key of a task's committed state. */
    QUERY(1, false),

    /** Pins a checkpoint, and renews or releases the pin. */
    CHECKPOINT(2, false),

    /** Reads a range of a pinned file. */
    FILE(3, true),

    /** Returns the first changelog offset that a standby needs. */
    STANDBY_OFFSET(4, false);

    private final int id;
    private final boolean isBulk;

    PeerService(int id, boolean isBulk) {
        this.id = id;
        this.isBulk = isBulk;
    }

    /** Returns the byte that names the service in a request. */
    public int getId() {
        return id;
    }

    /** Returns whether its requests use connections of their own, so that they delay no other service. */
    public boolean isBulk() {
        return isBulk;
    }
}
