package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.CheckpointReceiver;
import dev.attest.store.FileChunk;
import dev.attest.store.io.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** Requests a window of chunks within the limits of both sides, and writes them in order. A failed request is repeated. */
final class ChunkStream implements AutoCloseable {
    private static final int WINDOW_CHUNK_COUNT = 2;

    /** A longer pause would look like a stuck copy, so the source's limit cannot slow a target below about 0.7 MB/s. */
    private static final int MAX_PAUSE_MS = 3_000;

    private final CheckpointClient client;
    private final CheckpointReceiver receiver;
    private final Scheduling scheduling;
    private final Queue<FileChunk> missingChunks;
    private final Queue<Request<byte[]>> window = new ArrayDeque<>();
    private long nextRequestMs = Long.MIN_VALUE;
    private boolean isNextChunkReserved;
    private @Nullable Request<byte[]> awaitedRequest;
    private volatile @Nullable String sourceFailure;

    ChunkStream(CheckpointClient client, CheckpointReceiver receiver) {
        this.client = client;
        this.receiver = receiver;
        scheduling = client.scheduling();
        missingChunks =
                new ArrayDeque<>(receiver.listMissingChunks(client.service().computeChunkBytes()));
    }

    /** Returns whether all chunks are written and synced. */
    boolean poll() {
        if (sourceFailure != null) {
            throw new TransferException(sourceFailure);
        }
        if (!client.service().admitStream(this)) {
            return false;
        }
        awaitedRequest = null;
        window.forEach(Request::poll);
        if (receiver.pollIdle()) {
            if (window.isEmpty() && missingChunks.isEmpty()) {
                // The next stream must not start within the source's pause.
                return scheduling.hasReached(nextRequestMs);
            }
            writeResponses();
        }
        while (window.size() < WINDOW_CHUNK_COUNT && !missingChunks.isEmpty() && pollRateLimits()) {
            window.add(client.readChunk(missingChunks.remove()));
            isNextChunkReserved = false;
        }
        return false;
    }

    private void writeResponses() {
        List<ByteBuffer> contents = new ArrayList<>();
        while (!window.isEmpty() && window.element().poll()) {
            byte[] response = window.remove().getResult();
            int length = response.length - Integer.BYTES;
            if (length < 0) {
                throw new TransferException("the source no longer has the checkpoint");
            }
            delayRequests(Math.min(MAX_PAUSE_MS, Bytes.getInt(response, length)));
            contents.add(ByteBuffer.wrap(response, 0, length));
        }
        if (contents.isEmpty()) {
            awaitedRequest = window.peek();
        } else {
            receiver.writeChunks(contents);
        }
    }

    private boolean pollRateLimits() {
        if (client.service().getThrottle().pollPause(scheduling)) {
            return false;
        }
        if (!isNextChunkReserved) {
            isNextChunkReserved = true;
            delayRequests(client.service()
                    .reserveReceivedBytes(missingChunks.element().length()));
        }
        return scheduling.hasReached(nextRequestMs);
    }

    private void delayRequests(long delayMs) {
        nextRequestMs = Math.max(nextRequestMs, scheduling.getNowMs() + delayMs);
    }

    /** Returns the request for which the last {@link #poll} waited, or null if it did not wait for the source. */
    @Nullable
    Request<byte[]> getAwaitedRequest() {
        return awaitedRequest;
    }

    /** Makes the next {@link #poll} fail if this stream reads from {@code source}. Thread-safe. */
    void failIfFrom(WorkerId source, String reason) {
        if (source.equals(client.source())) {
            sourceFailure = reason;
            wake();
        }
    }

    /** Thread-safe. */
    void wake() {
        scheduling.wake();
    }

    @Override
    public void close() {
        client.service().removeStream(this);
    }
}
