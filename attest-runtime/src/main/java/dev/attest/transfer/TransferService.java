package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.runtime.Scheduling;
import dev.attest.runtime.TransferSettings;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;

/** What the transfers of one worker share: the routing of requests, and the limits on receiving. Thread-safe. */
public final class TransferService {
    private static final long REQUEST_TIMEOUT_MS = 3_000;
    private static final int MAX_STREAM_COUNT = 2;
    private static final long MAX_BURST_MS = 20;

    private final PeerNetwork peers;
    private final TransferSettings settings;
    private final Map<Integer, CheckpointServer> servers = new ConcurrentHashMap<>();
    private final Semaphore streamPermits = new Semaphore(MAX_STREAM_COUNT);
    private double nextRequestMs = Long.MIN_VALUE;

    public TransferService(PeerNetwork peers, TransferSettings settings) {
        this.peers = peers;
        this.settings = settings;
        peers.registerHandler(PeerService.CHECKPOINT, (caller, request) -> routeRequest(request));
        peers.registerHandler(PeerService.FILE, (caller, request) -> routeRequest(request));
    }

    public TransferSettings getSettings() {
        return settings;
    }

    void addServer(int partition, CheckpointServer server) {
        servers.put(partition, server);
    }

    void removeServer(int partition, CheckpointServer server) {
        servers.remove(partition, server);
    }

    private CompletableFuture<byte[]> routeRequest(byte[] bytes) {
        TransferRequest request = TransferRequest.decode(bytes);
        CheckpointServer server = servers.get(request.partition());
        if (server == null) {
            throw CheckpointServer.createRefusal(request.partition());
        }
        return server.handleRequest(request);
    }

    CompletableFuture<byte[]> sendRequest(WorkerId source, TransferRequest request) {
        return peers.sendRequest(source, request.getService(), request.encode(), REQUEST_TIMEOUT_MS);
    }

    Semaphore getStreamPermits() {
        return streamPermits;
    }

    /** Returns whether the rate limit admits {@code byteCount} now; if not, schedules a step for when it does. */
    synchronized boolean admitBytes(int byteCount, Scheduling scheduling) {
        if (!scheduling.hasReached((long) nextRequestMs)) {
            return false;
        }
        nextRequestMs = Math.max(nextRequestMs, (double) (scheduling.getNowMs() - MAX_BURST_MS))
                + 1000.0 * byteCount / settings.bytesPerSecond();
        return true;
    }
}
