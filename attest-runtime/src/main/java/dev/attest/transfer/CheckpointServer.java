package dev.attest.transfer;

import dev.attest.log.Log;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FileChunk;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.TaskStore;
import dev.attest.store.io.Bytes;
import java.util.Map;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of the transfers of one task: pins and anchors checkpoints. Network threads read the chunks, and the
 * task's thread does the rest.
 */
public final class CheckpointServer {
    static final long PIN_TIMEOUT_MS = 30_000;
    private static final int MAX_PIN_COUNT = 8;

    private record QueuedRequest(TransferRequest request, CompletableFuture<byte[]> response) {}

    private record Pin(PinnedCheckpoint checkpoint, CompletableFuture<byte[]> offer, long deadlineMs) {}

    private final TransferService service;
    private final TopicPartition changelog;
    private final Log log;
    private final Queue<QueuedRequest> requests = new ConcurrentLinkedQueue<>();
    private final Map<UUID, Pin> pins = new ConcurrentSkipListMap<>();

    /** Null while the task has no store to offer. */
    private volatile @Nullable Scheduling scheduling;

    public CheckpointServer(TransferService service, TopicPartition changelog, Log log) {
        this.service = service;
        this.changelog = changelog;
        this.log = log;
        service.addServer(changelog.partition(), this);
    }

    /** Returns the response of a source that has no such checkpoint. */
    static CompletableFuture<byte[]> createRefusal() {
        return CompletableFuture.completedFuture(Bytes.EMPTY);
    }

    /** Thread-safe. */
    CompletableFuture<byte[]> handleRequest(TransferRequest request) {
        if (request.operation() instanceof TransferRequest.Read read) {
            Pin pin = pins.get(request.transferId());
            return pin == null ? createRefusal() : CompletableFuture.completedFuture(readChunk(pin, read.chunk()));
        }
        Scheduling current = scheduling;
        if (current == null) {
            return createRefusal();
        }
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        requests.add(new QueuedRequest(request, response));
        current.wake();
        return response;
    }

    private byte[] readChunk(Pin pin, FileChunk chunk) {
        byte[] response = new byte[chunk.length() + Integer.BYTES];
        pin.checkpoint().readChunk(chunk, response);
        Bytes.putInt(
                response, chunk.length(), (int) Math.min(Integer.MAX_VALUE, service.reserveSentBytes(chunk.length())));
        return response;
    }

    /** Answers requests and expires pins. {@code store} is null unless the copy is running or a standby. */
    public void poll(@Nullable TaskStore store, Scheduling host) {
        if ((store == null) != (scheduling == null)) {
            scheduling = store == null ? null : host;
        }
        for (QueuedRequest queued = requests.poll(); queued != null; queued = requests.poll()) {
            var unused = answerRequest(queued.request(), store, host.getNowMs()).thenApply(queued.response()::complete);
        }
        if (!pins.isEmpty()) {
            pins.forEach((id, pin) -> {
                if (host.hasReached(pin.deadlineMs())) {
                    releasePin(id);
                }
            });
        }
    }

    private CompletableFuture<byte[]> answerRequest(TransferRequest request, @Nullable TaskStore store, long nowMs) {
        UUID id = request.transferId();
        Pin pin = pins.get(id);
        if (request.operation() instanceof TransferRequest.Release) {
            releasePin(id);
        } else if (pin != null) {
            pins.put(id, new Pin(pin.checkpoint(), pin.offer(), nowMs + PIN_TIMEOUT_MS));
            return pin.offer();
        } else if (store != null
                && pins.size() < MAX_PIN_COUNT
                && request.operation() instanceof TransferRequest.Pin limits) {
            PinnedCheckpoint checkpoint = pinCheckpoint(store, limits);
            if (checkpoint != null) {
                CompletableFuture<byte[]> offer = anchorManifest(checkpoint.encodeManifest());
                pins.put(id, new Pin(checkpoint, offer, nowMs + PIN_TIMEOUT_MS));
                return offer;
            }
        }
        return createRefusal();
    }

    private static @Nullable PinnedCheckpoint pinCheckpoint(TaskStore store, TransferRequest.Pin limits) {
        PinnedCheckpoint checkpoint = store.pinCheckpoint();
        if (checkpoint != null
                && (checkpoint.getCommit().offset() <= limits.lastOffset()
                        || checkpoint.getByteCount() < limits.minBytes()
                        || checkpoint.getByteCount() > limits.maxBytes())) {
            checkpoint.close();
            return null;
        }
        return checkpoint;
    }

    private CompletableFuture<byte[]> anchorManifest(byte[] manifest) {
        return log.append(changelog, Offer.encodeAnchorKey(), Offer.encodeAnchorValue(manifest))
                .handle((offset, failure) -> failure == null ? new Offer(offset, manifest).encode() : Bytes.EMPTY);
    }

    private void releasePin(UUID id) {
        Pin pin = pins.remove(id);
        if (pin != null) {
            pin.checkpoint().close();
        }
    }
}
