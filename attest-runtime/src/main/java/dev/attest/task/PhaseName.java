package dev.attest.task;

/** The phases of a copy, as status output names them. */
public enum PhaseName {
    /** Follows the changelog without a claim, and has not reached its end or loaded its filters yet. */
    RESTORING,
    /** Follows the changelog without a claim, and has reached its end. */
    STANDBY,
    /** Claims, fences, and reads the changelog up to its barrier, which can be a whole rebuild. */
    ACQUIRING,
    RUNNING,
    /** Has stopped processing, and releases its claim once its last transaction is decided. */
    SUSPENDED,
    HALTED,
    /** Not placed on this worker. The files remain. */
    CLOSED
}
