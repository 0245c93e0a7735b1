package dev.attest.protocol;

import dev.attest.changelog.Barrier;
import dev.attest.changelog.Changelog;
import dev.attest.changelog.CommitReader;
import dev.attest.runtime.Scheduling;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** The barrier of an {@link ExclusiveClaim}, from its append until a reader has passed it. */
public final class PendingBarrier {
    private final ExclusiveClaim claim;
    private final Barrier barrier;
    private final CompletableFuture<Long> append;

    PendingBarrier(ExclusiveClaim claim, Changelog changelog, UUID nonce) {
        this.claim = claim;
        SessionClaim writer = claim.getClaim();
        barrier =
                new Barrier(nonce, writer.getClaimOffset(), writer.getSession().getId(), writer.getControlEpoch());
        append = changelog
                .scheduling()
                .watch(changelog
                        .log()
                        .appendUnordered(changelog.partition(), barrier.encodeKey(), barrier.encodeValue()));
    }

    /** Returns the record that the reader must watch for. */
    public Barrier getBarrier() {
        return barrier;
    }

    CompletableFuture<Long> getAppend() {
        return append;
    }

    /** Returns why the append failed, or null. */
    public @Nullable String getFailure() {
        return append.isDone() ? Scheduling.describeFailure(append) : null;
    }

    /** Returns the barrier's offset, or -1 unless Kafka has acknowledged the append. */
    public long getOffset() {
        return append.isDone() && !append.isCompletedExceptionally() ? append.join() : -1;
    }

    /** Returns the proof if {@code reader} has read this barrier, or null. */
    public @Nullable PassedBarrier checkPassed(CommitReader reader) {
        return getOffset() >= 0 && reader.hasPassed(barrier)
                ? new PassedBarrier(claim, getOffset(), reader.getBarrierEpoch(), barrier)
                : null;
    }
}
