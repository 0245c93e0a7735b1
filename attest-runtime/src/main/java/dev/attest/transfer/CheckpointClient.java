package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.store.FileChunk;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of one transfer to the {@link CheckpointServer} of {@code source}. */
public record CheckpointClient(
        TransferService service, WorkerId source, int partition, UUID transferId, Scheduling scheduling) {
    /** Returns an offer for a {@link Transfer}, or no bytes unless the source has a checkpoint within the limits. */
    public CompletableFuture<byte[]> pinCheckpoint(long lastOffset, long minBytes, long maxBytes) {
        return scheduling.watch(sendOnce(new TransferRequest.Pin(lastOffset, minBytes, maxBytes)));
    }

    /** If the request is lost, the pin expires. */
    public void releasePin() {
        var unused = sendOnce(new TransferRequest.Release());
    }

    void renewPin() {
        var unused = sendOnce(new TransferRequest.Renew());
    }

    Request<byte[]> readChunk(FileChunk chunk) {
        return new Request<>(
                "read a file of task " + partition, scheduling, () -> sendOnce(new TransferRequest.Read(chunk)));
    }

    private CompletableFuture<byte[]> sendOnce(TransferRequest.Operation operation) {
        return service.sendRequest(source, new TransferRequest(partition, transferId, operation));
    }
}
