package dev.attest.peer;

import dev.attest.control.WorkerId;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Serves one {@link PeerService}. */
@FunctionalInterface
public interface PeerHandler {
    /**
     * Returns the response to the authenticated {@code caller}. Network threads call it concurrently; a disk read in it
     * delays this request only. An exception, thrown or in the future, reaches the caller as a {@link PeerException} of
     * kind {@code FAILED} with the same message.
     */
    CompletableFuture<byte[]> handleRequest(WorkerId caller, byte[] request);

    /** Calls {@code handler}, and reports its absence, an exception or an oversized response in the result. */
    static CompletableFuture<byte[]> callHandler(@Nullable PeerHandler handler, WorkerId caller, byte[] request) {
        try {
            return handler == null
                    ? CompletableFuture.failedFuture(
                            new IllegalStateException("the worker does not offer this service"))
                    : handler.handleRequest(caller, request)
                            .thenApply(response -> PeerNetwork.checkSize(response, PeerNetwork.MAX_RESPONSE_BYTES));
        } catch (RuntimeException e) {
            return CompletableFuture.failedFuture(e);
        }
    }
}
