package dev.attest.placement;

import dev.attest.runtime.Actor;
import java.util.concurrent.CompletableFuture;

/** Sends this worker's heartbeats, and acts as coordinator or deputy when it is one. */
public final class PlacementActor implements Actor, AutoCloseable {
    public PlacementActor(PlacementContext context) {
        throw new UnsupportedOperationException("not implemented: " + context);
    }

    @Override
    public long step() {
        return 0;
    }

    /** Announces that the worker is gone. Completes when the announcement is appended or has failed. */
    public CompletableFuture<?> announceExit() {
        return CompletableFuture.completedFuture(null);
    }

    @Override
    public void close() {}
}
