package dev.attest.protocol;

import dev.attest.changelog.Changelog;
import java.util.UUID;

/** Proof that a claim was read back from the control topic, and that no session of an earlier claim can commit. */
public final class ExclusiveClaim {
    private final SessionClaim claim;

    ExclusiveClaim(SessionClaim claim) {
        this.claim = claim;
    }

    SessionClaim getClaim() {
        return claim;
    }

    /** Appends this claim's barrier, once. */
    public PendingBarrier appendBarrier(Changelog changelog, UUID nonce) {
        return new PendingBarrier(this, changelog, nonce);
    }
}
