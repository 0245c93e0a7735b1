package dev.attest.protocol;

/** Proof that every transaction of an earlier claim is decided, and that a reader sees each one that committed. */
public final class PassedBarrier {
    private final ExclusiveClaim claim;
    private final long offset;

    PassedBarrier(ExclusiveClaim claim, long offset) {
        this.claim = claim;
        this.offset = offset;
    }

    public SessionClaim getClaim() {
        return claim.getClaim();
    }

    /** Returns the barrier's offset in the changelog. */
    public long getOffset() {
        return offset;
    }
}
