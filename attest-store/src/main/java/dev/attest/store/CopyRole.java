package dev.attest.store;

/** What a copy is kept for. It orders background work and divides memory, and never changes a result. */
public enum CopyRole {
    /** Loads nothing. */
    UNPLACED,

    /** Loads its filters when no other standby does, into the memory that owners leave. */
    STANDBY,

    /** Loads its filters at once. */
    OWNER,

    /** An owner whose input is waiting. Meanwhile no copy of the directory starts a merge, a scrub or a standby's load. */
    RECOVERING;

    public boolean isOwner() {
        return this == OWNER || this == RECOVERING;
    }
}
