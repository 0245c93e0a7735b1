package dev.attest.commit;

import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Owns the rule that new producers escape no fence. A session uses them only after each of its claims was renewed in
 * their name, and a transaction that started after that has committed on the old ones. So no fence was complete at the
 * renewals, and whoever completes one later has a later claim and fences both ({@code models/producers.pml}).
 */
public final class Rotation {
    private final Set<Object> claims = new HashSet<>();
    private final Set<Object> renewedClaims = new HashSet<>();
    private @Nullable Producers next;
    private long renewalCount;
    private long confirmedRenewalCount;

    Rotation() {}

    /** Keeps the session's current ID until {@code claim} is renewed or removed. */
    public void addClaim(Object claim) {
        claims.add(claim);
    }

    /** Removes a claim under which no transaction will start. */
    public void removeClaim(Object claim) {
        claims.remove(claim);
        renewedClaims.remove(claim);
    }

    /** Returns the initialized session ID for which the claims must be renewed, or null. */
    public @Nullable UUID getNextId() {
        return next != null && next.isReady() ? next.getSessionId() : null;
    }

    /** Notes that a claim of {@link #getNextId} was read back, with no other live one between it and {@code claim}. */
    public void markRenewed(Object claim) {
        if (renewedClaims.add(claim)) {
            renewalCount++;
        }
    }

    void start(Producers producers) {
        next = producers;
    }

    @Nullable
    Producers getNextProducers() {
        return next;
    }

    void cancel() {
        if (next != null) {
            next.close();
            next = null;
        }
    }

    long getRenewalCount() {
        return renewalCount;
    }

    /** Notes the commit of a transaction at whose start {@link #getRenewalCount} was {@code renewalCountAtStart}. */
    void recordCommit(long renewalCountAtStart) {
        confirmedRenewalCount = Math.max(confirmedRenewalCount, renewalCountAtStart);
    }

    /** Returns whether the rotation waits only for the transactions in flight. */
    boolean isConfirmed() {
        return getNextId() != null
                && renewedClaims.size() >= claims.size()
                && (claims.isEmpty() || confirmedRenewalCount == renewalCount);
    }

    /** Ends the rotation and returns the new producers if the session may use them, or returns null. */
    @Nullable
    Producers takeProducers() {
        if (!isConfirmed()) {
            return null;
        }
        Producers taken = next;
        next = null;
        renewedClaims.clear();
        return taken;
    }
}
