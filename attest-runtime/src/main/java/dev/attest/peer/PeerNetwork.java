package dev.attest.peer;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One process's authenticated connections to other workers. Thread-safe, and no method blocks. */
public interface PeerNetwork extends AutoCloseable {
    int MAX_REQUEST_BYTES = 128 << 10;
    int MAX_RESPONSE_BYTES = 4 << 20;

    /** The network of a worker without a peer port. Every request fails at once. */
    PeerNetwork DISABLED = new PeerNetwork() {
        @Override
        public CompletableFuture<PeerEndpoint> start(PeerDirectory directory) {
            return createFailure();
        }

        @Override
        public void registerHandler(PeerService service, PeerHandler handler) {}

        @Override
        public CompletableFuture<byte[]> sendRequest(
                WorkerId target, PeerService service, byte[] request, long timeoutMs) {
            return createFailure();
        }

        @Override
        public PeerWatch watchWorker(WorkerId target, long pingIntervalMs, Runnable onChange) {
            return () -> PeerWatch.State.UNKNOWN;
        }

        @Override
        public void close() {}

        private <T> CompletableFuture<T> createFailure() {
            return CompletableFuture.failedFuture(
                    new PeerException(PeerException.Kind.DISABLED, "the peer network is disabled"));
        }
    };

    /**
     * Creates the key and opens the port. The worker calls it once and publishes the result; until both sides of a
     * request have read each other's endpoint, the request fails as {@code UNREACHABLE}.
     */
    CompletableFuture<PeerEndpoint> start(PeerDirectory directory);

    void registerHandler(PeerService service, PeerHandler handler);

    /** Sets what each ping reports as {@link PeerWatch#getIsolationMs}. Network threads call {@code source}. */
    default void setIsolationSource(LongSupplier source) {}

    /**
     * Sends an idempotent {@code request}, and completes on a network thread with the response or a {@link
     * PeerException}. Concurrent requests are not ordered.
     *
     * @throws IllegalArgumentException if {@code request} exceeds {@link #MAX_REQUEST_BYTES}
     */
    CompletableFuture<byte[]> sendRequest(WorkerId target, PeerService service, byte[] request, long timeoutMs);

    /**
     * Keeps one connection to {@code target} until the watch is closed, and reconnects when it is lost.
     *
     * @param pingIntervalMs how often the target's network thread sends a ping, or 0 for no traffic at all
     * @param onChange called on a network thread after each change of {@link PeerWatch#getState} or {@link PeerWatch#getIsolationMs}
     */
    PeerWatch watchWorker(WorkerId target, long pingIntervalMs, Runnable onChange);

    /** Returns the failure of a background thread after which the worker must stop, or null. Allocates nothing. */
    default @Nullable Throwable getFatalError() {
        return null;
    }

    @Override
    void close();

    /** Throws {@link IllegalArgumentException} if {@code payload} is longer than {@code maxBytes}. */
    static byte[] checkSize(byte[] payload, int maxBytes) {
        if (payload.length > maxBytes) {
            throw new IllegalArgumentException(
                    "peer message has " + payload.length + " bytes; the limit is " + maxBytes);
        }
        return payload;
    }
}
