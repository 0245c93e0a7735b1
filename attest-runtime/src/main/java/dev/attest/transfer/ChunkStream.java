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

    /** Small files share a write job, because each job waits behind the store's others (journal/transfer-of-small-files.md). */
    private static final int MAX_JOB_CHUNK_COUNT = 64;

    /** A longer pause would look like a stuck copy, so the source's limit cannot slow a target below about 0.7 MB/s. */
    private static final int MAX_PAUSE_MS = 3_000;

    private final CheckpointClient client;
    private final CheckpointReceiver receiver;
    private final Scheduling scheduling;
    private final Queue<FileChunk> missingChunks;
    private final Queue<Request<byte[]>> window = new ArrayDeque<>();
    private final List<ByteBuffer> responses = new ArrayList<>();
    private final long maxBufferedBytes;

    /** The size of the chunks that are requested, and not yet passed to a write job. */
    private long bufferedBytes;

    private long nextRequestMs = Long.MIN_VALUE;
    private boolean isNextChunkReserved;
    private @Nullable Request<byte[]> awaitedRequest;
    private volatile @Nullable String sourceFailure;

    ChunkStream(CheckpointClient client, CheckpointReceiver receiver) {
        this.client = client;
        this.receiver = receiver;
        scheduling = client.scheduling();
        int chunkBytes = client.service().computeChunkBytes();
        missingChunks = new ArrayDeque<>(receiver.listMissingChunks(chunkBytes));
        maxBufferedBytes = (long) WINDOW_CHUNK_COUNT * chunkBytes;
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
        collectResponses();
        if (receiver.pollIdle()) {
            if (responses.isEmpty() && window.isEmpty() && missingChunks.isEmpty()) {
                // The next stream must not start within the source's pause.
                return scheduling.hasReached(nextRequestMs);
            }
            writeResponses();
        }
        while (canRequestChunk() && pollRateLimits()) {
            bufferedBytes += missingChunks.element().length();
            window.add(client.readChunk(missingChunks.remove()));
            isNextChunkReserved = false;
        }
        return false;
    }

    private boolean canRequestChunk() {
        return !missingChunks.isEmpty()
                && window.size() < WINDOW_CHUNK_COUNT
                && window.size() + responses.size() < MAX_JOB_CHUNK_COUNT
                && bufferedBytes + missingChunks.element().length() <= maxBufferedBytes;
    }

    private void collectResponses() {
        while (!window.isEmpty() && window.element().poll()) {
            byte[] response = window.remove().getResult();
            int length = response.length - Integer.BYTES;
            if (length < 0) {
                throw new TransferException("the source no longer has the checkpoint");
            }
            delayRequests(Math.min(MAX_PAUSE_MS, Bytes.getInt(response, length)));
            responses.add(ByteBuffer.wrap(response, 0, length));
        }
    }

    private void writeResponses() {
        if (responses.isEmpty()) {
            awaitedRequest = window.peek();
        } else {
            // A response of another length than its chunk fails the job, and so the transfer.
            bufferedBytes -= responses.stream().mapToLong(ByteBuffer::remaining).sum();
            receiver.writeChunks(List.copyOf(responses));
            responses.clear();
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
