package dev.attest.transfer;

import dev.attest.control.WorkerId;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.runtime.Clock;
import dev.attest.runtime.TransferSettings;
import dev.attest.store.FileChunk;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** What the transfers of one worker share: the routing of requests, and the limits. Thread-safe. */
public final class TransferService {
    private static final long REQUEST_TIMEOUT_MS = 3_000;
    private static final long OVERLOAD_PAUSE_MS = 500;

    /** One stream uses the network while the other waits for the disk. More would only delay the first copies. */
    private static final int MAX_STREAM_COUNT = 2;

    private final PeerNetwork peers;
    private final TransferSettings settings;
    private final Clock clock;
    private final RateLimiter sendLimiter;
    private final RateLimiter receiveLimiter;
    private final StandbyOffsets standbyOffsets;
    private final CopyThrottle throttle = new CopyThrottle();
    private final Map<Integer, CheckpointServer> servers = new ConcurrentHashMap<>();
    private final Map<WorkerId, CompletableFuture<byte[]>> lastRequests = new ConcurrentHashMap<>();
    private final List<ChunkStream> streams = new ArrayList<>();

    public TransferService(PeerNetwork peers, TransferSettings settings, Clock clock) {
        this.peers = peers;
        this.settings = settings;
        this.clock = clock;
        sendLimiter = new RateLimiter(settings.bytesPerSecond());
        receiveLimiter = new RateLimiter(settings.bytesPerSecond());
        standbyOffsets = new StandbyOffsets(peers);
        peers.registerHandler(PeerService.CHECKPOINT, (caller, request) -> routeRequest(request));
        peers.registerHandler(PeerService.FILE, (caller, request) -> routeRequest(request));
    }

    public boolean isEnabled() {
        return settings.bytesPerSecond() > 0 && !peers.equals(PeerNetwork.DISABLED);
    }

    public CopyThrottle getThrottle() {
        return throttle;
    }

    public StandbyOffsets getStandbyOffsets() {
        return standbyOffsets;
    }

    public long getMinBytes() {
        return settings.minBytes();
    }

    /** Under a low rate limit, the pause after a full chunk would look like a stuck copy, and a stopping owner would exit. */
    int computeChunkBytes() {
        return (int) Math.min(FileChunk.MAX_BYTES, settings.bytesPerSecond());
    }

    void addServer(int partition, CheckpointServer server) {
        servers.put(partition, server);
    }

    private CompletableFuture<byte[]> routeRequest(byte[] bytes) {
        TransferRequest request = TransferRequest.decode(bytes);
        CheckpointServer server = servers.get(request.partition());
        return server == null || !isEnabled() ? CheckpointServer.createRefusal() : server.handleRequest(request);
    }

    /**
     * All requests but reads wait for the previous one to {@code source}, and fail with it. Otherwise each task of a new
     * worker would make a TLS handshake, or wait for a timeout, of its own.
     */
    CompletableFuture<byte[]> sendRequest(WorkerId source, TransferRequest request) {
        if (request.operation() instanceof TransferRequest.Read) {
            return peers.sendRequest(source, PeerService.FILE, request.encode(), REQUEST_TIMEOUT_MS);
        }
        CompletableFuture<CompletableFuture<byte[]>> predecessor = new CompletableFuture<>();
        CompletableFuture<byte[]> response = predecessor
                .thenCompose(previous -> previous)
                .thenCompose(unused ->
                        peers.sendRequest(source, PeerService.CHECKPOINT, request.encode(), REQUEST_TIMEOUT_MS));
        CompletableFuture<byte[]> previous = lastRequests.put(source, response);
        var unused = response.whenComplete((result, failure) -> lastRequests.remove(source, response));
        predecessor.complete(previous == null ? CompletableFuture.completedFuture(new byte[0]) : previous);
        return response;
    }

    /** Returns the delay that sending {@code byteCount} imposes on the target. */
    long reserveSentBytes(int byteCount) {
        return Math.max(
                sendLimiter.reserveBytes(byteCount, clock.getMonotonicMs()),
                throttle.isOverloaded() ? OVERLOAD_PAUSE_MS : 0);
    }

    /** Returns the delay before a request for {@code byteCount}. */
    long reserveReceivedBytes(int byteCount) {
        return receiveLimiter.reserveBytes(byteCount, clock.getMonotonicMs());
    }

    /** Queues {@code stream} unless it is queued, and returns whether it may read. */
    synchronized boolean admitStream(ChunkStream stream) {
        if (!streams.contains(stream)) {
            streams.add(stream);
        }
        return streams.indexOf(stream) < MAX_STREAM_COUNT;
    }

    /** Fails every stream from {@code source}, so that the queued ones do not wait for a timeout one after another. */
    synchronized void failStreams(WorkerId source, String reason) {
        streams.forEach(stream -> stream.failIfFrom(source, reason));
    }

    synchronized void removeStream(ChunkStream stream) {
        if (streams.remove(stream)) {
            streams.stream().limit(MAX_STREAM_COUNT).forEach(ChunkStream::wake);
        }
    }
}
