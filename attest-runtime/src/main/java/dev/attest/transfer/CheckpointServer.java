package dev.attest.transfer;

import dev.attest.runtime.Scheduling;
import dev.attest.store.CommitHeader;
import dev.attest.store.CommitPoint;
import dev.attest.store.CommittedRecord;
import dev.attest.store.InputProgress;
import dev.attest.store.PinnedCheckpoint;
import dev.attest.store.TaskStore;
import dev.attest.store.io.ByteWriter;
import dev.attest.store.io.Bytes;
import java.util.Map;
import java.util.Queue;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;

/**
 * The source's side of the transfers of one running task: pins checkpoints, and has their anchors committed. Network
 * threads read the chunks, and the task's thread does the rest.
 */
public final class CheckpointServer implements AutoCloseable {
    static final long PIN_TIMEOUT_MS = 30_000;
    private static final String ANCHOR_ATTRIBUTE = "checkpoint";
    private static final int MAX_PIN_COUNT = 8;

    /** A transfer of all state takes about as long as a replay of this share of it. */
    private static final double MIN_MISSING_SHARE = 0.25;

    private record QueuedRequest(TransferRequest request, CompletableFuture<byte[]> response) {}

    private static final class Pin {
        final PinnedCheckpoint checkpoint;
        final CompletableFuture<byte[]> anchorOffset = new CompletableFuture<>();

        @Nullable
        String anchor;

        long deadlineMs;

        Pin(PinnedCheckpoint checkpoint) {
            this.checkpoint = checkpoint;
        }
    }

    private final TransferService service;
    private final int partition;
    private final TaskStore store;
    private final Scheduling scheduling;
    private final Queue<QueuedRequest> requests = new ConcurrentLinkedQueue<>();
    private final Map<UUID, Pin> pins = new ConcurrentSkipListMap<>();
    private volatile boolean isClosed;

    public CheckpointServer(TransferService service, int partition, TaskStore store, Scheduling scheduling) {
        this.service = service;
        this.partition = partition;
        this.store = store;
        this.scheduling = scheduling;
        service.addServer(partition, this);
    }

    static IllegalStateException createRefusal(int partition) {
        return new IllegalStateException("task " + partition + " is not running on the source, or has no such pin");
    }

    static @Nullable String findAnchor(CommitHeader header) {
        return header.progress().attributes().get(ANCHOR_ATTRIBUTE);
    }

    /** Thread-safe. */
    CompletableFuture<byte[]> handleRequest(TransferRequest request) {
        if (request.operation() == TransferRequest.Operation.READ) {
            return CompletableFuture.completedFuture(
                    getPin(request).checkpoint.readChunk(Math.toIntExact(request.argument())));
        }
        CompletableFuture<byte[]> response = new CompletableFuture<>();
        requests.add(new QueuedRequest(request, response));
        if (isClosed) {
            throw createRefusal(partition);
        }
        scheduling.wake();
        return response;
    }

    private Pin getPin(TransferRequest request) {
        Pin pin = pins.get(request.transferId());
        if (pin == null) {
            throw createRefusal(partition);
        }
        return pin;
    }

    /** Answers requests and expires pins. Pins nothing unless {@code canAnchor}: commits must store attributes. */
    public void poll(boolean canAnchor) {
        for (QueuedRequest queued = requests.poll(); queued != null; queued = requests.poll()) {
            CompletableFuture<byte[]> response = queued.response();
            try {
                var unused = answerRequest(queued.request(), canAnchor)
                        .thenApply(response::complete)
                        .exceptionally(response::completeExceptionally);
            } catch (RuntimeException e) {
                response.completeExceptionally(e);
            }
        }
        if (!pins.isEmpty()) {
            pins.forEach((id, pin) -> {
                if (scheduling.hasReached(pin.deadlineMs)) {
                    releasePin(id);
                }
            });
        }
    }

    private CompletableFuture<byte[]> answerRequest(TransferRequest request, boolean canAnchor) {
        if (request.operation() == TransferRequest.Operation.PIN && !pins.containsKey(request.transferId())) {
            PinnedCheckpoint checkpoint =
                    canAnchor && pins.size() < MAX_PIN_COUNT && isFasterThanReplay(request.argument())
                            ? store.pinCheckpoint()
                            : null;
            if (checkpoint == null) {
                return CompletableFuture.completedFuture(Bytes.EMPTY);
            }
            pins.put(request.transferId(), new Pin(checkpoint));
        }
        Pin pin = getPin(request);
        pin.deadlineMs = scheduling.getNowMs() + PIN_TIMEOUT_MS;
        switch (request.operation()) {
            case PIN -> {
                return CompletableFuture.completedFuture(pin.checkpoint.encodeManifest());
            }
            case ANCHOR -> {
                pin.anchor = pin.checkpoint.computeAnchor();
                return pin.anchorOffset;
            }
            case RELEASE -> releasePin(request.transferId());
            case READ, RENEW -> {}
        }
        return CompletableFuture.completedFuture(Bytes.EMPTY);
    }

    private boolean isFasterThanReplay(long targetOffset) {
        CommitPoint durable = store.getDurableCommit();
        if (durable == null) {
            return false;
        }
        long startOffset = durable.header().rebuildStart().offset();
        double missingShare =
                (durable.offset() + 1.0 - Math.max(startOffset, targetOffset)) / (durable.offset() + 1.0 - startOffset);
        return missingShare >= MIN_MISSING_SHARE
                && missingShare * store.getDiskBytes() >= service.getSettings().minBytes();
    }

    /** Returns an anchor that waits for a commit, or null. */
    public @Nullable String findPendingAnchor() {
        if (!pins.isEmpty()) {
            for (Pin pin : pins.values()) {
                if (pin.anchor != null && !pin.anchorOffset.isDone()) {
                    return pin.anchor;
                }
            }
        }
        return null;
    }

    /** Returns {@code progress} with the pending anchor, if any, and without that of an earlier commit. */
    public InputProgress updateAnchor(InputProgress progress) {
        String anchor = findPendingAnchor();
        if (anchor == null && !progress.attributes().containsKey(ANCHOR_ATTRIBUTE)) {
            return progress;
        }
        SortedMap<String, String> attributes = new TreeMap<>(progress.attributes());
        attributes.compute(ANCHOR_ATTRIBUTE, (name, previous) -> anchor);
        return progress.withAttributes(attributes);
    }

    public void onCommitted(CommittedRecord commit) {
        String anchor = findAnchor(commit.record().getHeader());
        if (anchor != null) {
            ByteWriter offset = new ByteWriter(Long.BYTES);
            offset.writeLong(commit.offset());
            pins.values().stream()
                    .filter(pin -> anchor.equals(pin.anchor))
                    .forEach(pin -> pin.anchorOffset.complete(offset.toByteArray()));
        }
    }

    private void releasePin(UUID id) {
        Pin pin = pins.remove(id);
        if (pin != null) {
            pin.checkpoint.close();
            pin.anchorOffset.completeExceptionally(createRefusal(partition));
        }
    }

    @Override
    public void close() {
        isClosed = true;
        service.removeServer(partition, this);
        pins.keySet().forEach(this::releasePin);
        requests.forEach(queued -> queued.response().completeExceptionally(createRefusal(partition)));
    }
}
