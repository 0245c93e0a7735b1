package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.store.io.ByteReader;
import dev.attest.store.io.ByteWriter;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Exchanges the first changelog offset that a standby needs. A request is a version (1) and a partition, and a response
 * is the offset (8). Thread-safe.
 */
public final class StandbyOffsets {
    /** The offset of a copy that needs no record, or does not respond. */
    public static final long NONE = Long.MAX_VALUE;

    private static final int VERSION = 1;
    private static final long REQUEST_TIMEOUT_MS = 3_000;

    private final PeerNetwork peers;
    private final Map<Integer, LongSupplier> localOffsets = new ConcurrentHashMap<>();

    StandbyOffsets(PeerNetwork peers) {
        this.peers = peers;
        peers.registerHandler(PeerService.STANDBY_OFFSET, (caller, request) -> handleRequest(request));
    }

    /** Network threads call {@code offset}. */
    public void registerCopy(int partition, LongSupplier offset) {
        localOffsets.put(partition, offset);
    }

    /** Returns the lowest offset that any of {@code standbys} needs. The result never fails. */
    public CompletableFuture<Long> requestLowestOffset(int partition, List<WorkerId> standbys) {
        ByteWriter request = new ByteWriter(8);
        request.writeByte(VERSION);
        request.writeVarLong(partition);
        CompletableFuture<Long> lowest = CompletableFuture.completedFuture(NONE);
        for (WorkerId standby : standbys) {
            lowest = lowest.thenCombine(
                    peers.sendRequest(standby, PeerService.STANDBY_OFFSET, request.toByteArray(), REQUEST_TIMEOUT_MS)
                            .thenApply(response -> new ByteReader(response).readLong())
                            .exceptionally(failure -> NONE),
                    Math::min);
        }
        return lowest;
    }

    private CompletableFuture<byte[]> handleRequest(byte[] request) {
        ByteReader input = new ByteReader(request);
        int version = input.readByte();
        if (version != VERSION) {
            throw new IllegalArgumentException("the offset request has version " + version + ", expected " + VERSION);
        }
        LongSupplier offset = localOffsets.getOrDefault(input.readVarInt(), () -> NONE);
        input.requireEnd();
        ByteWriter response = new ByteWriter(Long.BYTES);
        response.writeLong(offset.getAsLong());
        return CompletableFuture.completedFuture(response.toByteArray());
    }
}
