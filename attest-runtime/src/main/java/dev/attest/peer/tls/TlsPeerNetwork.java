package dev.attest.peer.tls;

import dev.attest.config.AttestConfig;
import dev.attest.config.ConfigurationException;
import dev.attest.config.PeerSettings;
import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.log.ThreadSupervisor;
import dev.attest.peer.PeerDirectory;
import dev.attest.peer.PeerException;
import dev.attest.peer.PeerHandler;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.peer.PeerWatch;
import java.io.IOException;
import java.net.ServerSocket;
import java.security.GeneralSecurityException;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The real {@link PeerNetwork}: TLS 1.3 on one port, between processes that have published their keys' fingerprints. */
public final class TlsPeerNetwork implements PeerNetwork {
    private static final Logger LOGGER = LoggerFactory.getLogger(TlsPeerNetwork.class);

    private final PeerPort port;
    private final ThreadSupervisor supervisor = new ThreadSupervisor();
    private final PeerThreads threads = new PeerThreads();
    private final Map<Integer, PeerHandler> handlers = new ConcurrentHashMap<>();
    private final Set<ConnectionWatch> watches = ConcurrentHashMap.newKeySet();
    private final CompletableFuture<PeerContext> started = new CompletableFuture<>();
    private final CompletableFuture<PeerClient> client = started.thenApply(PeerClient::new);
    private volatile LongSupplier isolationSource = () -> 0;

    private TlsPeerNetwork(PeerPort port) {
        this.port = port;
    }

    /**
     * Returns a network that has no thread and no key before {@link #start}.
     *
     * @throws ConfigurationException if {@code settings} names an address or a port that cannot be bound
     */
    public static PeerNetwork open(PeerSettings settings) {
        if (!settings.isEnabled()) {
            return PeerNetwork.DISABLED;
        }
        ServerSocket listener = null;
        try {
            listener = new ServerSocket();
            PeerPort port = new PeerPort(settings, listener);
            if (settings.port() > 0 || !settings.host().isEmpty()) {
                port.bindListener();
            }
            return new TlsPeerNetwork(port);
        } catch (IOException e) {
            Utils.closeQuietly(listener, "the peer port");
            throw new ConfigurationException(
                    "Cannot listen on %s \"%s\" and %s %d: %s"
                            .formatted(
                                    AttestConfig.PEER_HOST,
                                    settings.host(),
                                    AttestConfig.PEER_PORT,
                                    settings.port(),
                                    e.getMessage()),
                    e);
        }
    }

    @Override
    public CompletableFuture<PeerEndpoint> start(PeerDirectory directory) {
        CompletableFuture<PeerEndpoint> result = new CompletableFuture<>();
        threads.execute(() -> {
            try {
                result.complete(startServer(directory));
            } catch (IOException | GeneralSecurityException | RuntimeException e) {
                LOGGER.warn("Cannot open the peer port, so this worker uses Kafka only: {}", e.toString());
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private PeerEndpoint startServer(PeerDirectory directory) throws IOException, GeneralSecurityException {
        PeerKey key = new PeerKey();
        PeerContext context = new PeerContext(
                key.createContext(fingerprint -> directory.findWorker(fingerprint) != null),
                key.getFingerprint(),
                directory,
                threads);
        port.bindListener();
        PeerEndpoint endpoint = port.createEndpoint(key.getFingerprint());
        threads.execute(() ->
                supervisor.runJob(() -> new PeerServer(context, handlers, () -> isolationSource.getAsLong())
                        .acceptConnections(port.listener())));
        started.complete(context);
        LOGGER.info("Accepting peer connections at {}", endpoint.formatAddress());
        return endpoint;
    }

    @Override
    public void registerHandler(PeerService service, PeerHandler handler) {
        handlers.put(service.getId(), handler);
    }

    @Override
    public void setIsolationSource(LongSupplier source) {
        isolationSource = source;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(WorkerId target, PeerService service, byte[] request, long timeoutMs) {
        PeerNetwork.checkSize(request, MAX_REQUEST_BYTES);
        return client.isDone()
                ? client.join().sendRequest(target, service, request, timeoutMs)
                : CompletableFuture.failedFuture(
                        new PeerException(PeerException.Kind.UNREACHABLE, "this worker has not opened its peer port"));
    }

    @Override
    public PeerWatch watchWorker(WorkerId target, long pingIntervalMs, Runnable onChange) {
        ConnectionWatch watch = new ConnectionWatch(target, pingIntervalMs, onChange);
        watches.removeIf(ConnectionWatch::isClosed);
        watches.add(watch);
        var unused = started.thenAcceptAsync(context -> supervisor.runJob(() -> watch.run(context)), threads);
        return watch;
    }

    @Override
    public @Nullable Throwable getFatalError() {
        return supervisor.getFatalError();
    }

    @Override
    public void close() {
        Utils.closeQuietly(port.listener(), "the peer port");
        threads.close();
        watches.forEach(ConnectionWatch::close);
        var unused = client.thenAccept(PeerClient::close);
    }
}
