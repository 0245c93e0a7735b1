package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.runtime.Request;
import dev.attest.runtime.Scheduling;
import dev.attest.transfer.TransferRequest.Operation;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Sends the requests of one transfer to the {@link CheckpointServer} of {@code source}. */
public record CheckpointClient(
        TransferService service, WorkerId source, int partition, UUID transferId, Scheduling scheduling) {
    /** Returns a manifest, or no bytes if a copy at {@code changelogOffset} should continue with the changelog. */
    public CompletableFuture<byte[]> pinCheckpoint(long changelogOffset) {
        return scheduling.watch(sendOnce(Operation.PIN, changelogOffset));
    }

    /** If the request is lost, the pin expires. */
    public void releasePin() {
        var unused = sendOnce(Operation.RELEASE, 0);
    }

    void renewPin() {
        var unused = sendOnce(Operation.RENEW, 0);
    }

    Request<byte[]> sendWithRetries(Operation operation, long argument) {
        return new Request<>(
                "send " + operation + " for the checkpoint of task " + partition,
                scheduling,
                () -> sendOnce(operation, argument));
    }

    private CompletableFuture<byte[]> sendOnce(Operation operation, long argument) {
        return service.sendRequest(source, new TransferRequest(operation, partition, transferId, argument));
    }
}
