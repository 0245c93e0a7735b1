package dev.attest.transfer;

import dev.attest.runtime.Request;
import dev.attest.store.CheckpointReceiver;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Requests a window of chunks within the worker's limits, and writes them in order. A failed request is repeated. */
final class ChunkStream implements AutoCloseable {
    private static final int WINDOW_CHUNK_COUNT = 8;
    private static final long PERMIT_POLL_INTERVAL_MS = 20;

    private final CheckpointClient client;
    private final CheckpointReceiver receiver;
    private final ArrayDeque<Request<byte[]>> window = new ArrayDeque<>();
    private int nextChunkIndex;
    private boolean hasPermit;
    private @Nullable Request<byte[]> awaitedRequest;

    ChunkStream(CheckpointClient client, CheckpointReceiver receiver) {
        this.client = client;
        this.receiver = receiver;
    }

    /** Returns whether all chunks are written and synced. */
    boolean poll() {
        hasPermit = hasPermit || client.service().getStreamPermits().tryAcquire();
        if (!hasPermit) {
            client.scheduling().scheduleStep(PERMIT_POLL_INTERVAL_MS);
            return false;
        }
        awaitedRequest = null;
        window.forEach(Request::poll);
        if (receiver.pollIdle()) {
            if (window.isEmpty() && nextChunkIndex == receiver.getChunkCount()) {
                return true;
            }
            List<byte[]> chunks = new ArrayList<>();
            while (!window.isEmpty() && window.element().poll()) {
                chunks.add(window.remove().getResult());
            }
            if (chunks.isEmpty()) {
                awaitedRequest = window.peek();
            } else {
                receiver.writeChunks(chunks);
            }
        }
        while (window.size() < WINDOW_CHUNK_COUNT
                && nextChunkIndex < receiver.getChunkCount()
                && client.service().admitBytes(receiver.getChunkBytes(nextChunkIndex), client.scheduling())) {
            window.add(client.sendWithRetries(TransferRequest.Operation.READ, nextChunkIndex++));
        }
        return false;
    }

    /** Returns the request for which the last {@link #poll} waited, or null if it did not wait for the source. */
    @Nullable
    Request<byte[]> getAwaitedRequest() {
        return awaitedRequest;
    }

    @Override
    public void close() {
        if (hasPermit) {
            hasPermit = false;
            client.service().getStreamPermits().release();
        }
    }
}
