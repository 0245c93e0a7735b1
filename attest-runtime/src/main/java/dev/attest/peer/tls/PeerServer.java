package dev.attest.peer.tls;

import dev.attest.control.WorkerId;
import dev.attest.peer.PeerHandler;
import dev.attest.peer.PeerNetwork;
import dev.attest.runtime.Scheduling;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Accepts connections, and serves one request at a time on each that is authenticated. */
final class PeerServer {
    static final int MAX_HANDSHAKE_COUNT = 64;
    static final int MAX_PING_INTERVAL_MS = 2_000;

    private static final Logger LOGGER = LoggerFactory.getLogger(PeerServer.class);
    private static final int MAX_CONNECTION_COUNT = 256;
    private static final long REQUEST_TIMEOUT_MS = 300_000;

    /** Follows a failure of the listener, such as a lack of file descriptors. No client can cause a delay. */
    private static final long FAILURE_DELAY_MS = 20;

    private final PeerContext context;
    private final HandshakeGate gate;
    private final Map<Integer, PeerHandler> handlers;
    private final LongSupplier isolationSource;
    private final SocketSet handshakes = new SocketSet(MAX_HANDSHAKE_COUNT);
    private final SocketSet clients = new SocketSet(MAX_CONNECTION_COUNT);
    private final SocketSet watchers = new SocketSet(MAX_CONNECTION_COUNT);
    private final List<SocketSet> socketSets = List.of(handshakes, clients, watchers);

    PeerServer(PeerContext context, Map<Integer, PeerHandler> handlers, LongSupplier isolationSource) {
        this.isolationSource = isolationSource;
        this.context = context;
        this.handlers = handlers;
        gate = new HandshakeGate(context);
    }

    /** Runs until {@code listener} is closed, and then closes all connections. */
    void acceptConnections(ServerSocket listener) {
        try {
            while (!listener.isClosed()) {
                acceptConnection(listener);
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            socketSets.forEach(SocketSet::close);
        }
    }

    private void acceptConnection(ServerSocket listener) throws InterruptedException {
        try {
            Socket socket = listener.accept();
            handshakes.add(socket);
            context.threads().execute(() -> serveConnection(socket));
        } catch (IOException e) {
            LOGGER.debug("Cannot accept a peer connection", e);
            Thread.sleep(FAILURE_DELAY_MS);
        }
    }

    private void serveConnection(Socket socket) {
        try (socket) {
            PeerConnection connection = authenticateClient(socket);
            boolean isOpen = true;
            while (isOpen) {
                clients.add(socket);
                isOpen = serveRequest(connection);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.debug("The peer connection from {} failed", socket.getRemoteSocketAddress(), e);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        } finally {
            socketSets.forEach(sockets -> sockets.remove(socket));
        }
    }

    private PeerConnection authenticateClient(Socket socket) throws IOException {
        Future<?> timeout = closeAfter(socket, PeerConnection.HANDSHAKE_TIMEOUT_MS);
        try {
            return gate.acceptClient(socket);
        } finally {
            timeout.cancel(false);
            handshakes.remove(socket);
        }
    }

    /** Returns whether the connection can carry another request. */
    private boolean serveRequest(PeerConnection connection) throws IOException, InterruptedException {
        Future<?> timeout = closeAfter(connection.getSocket(), REQUEST_TIMEOUT_MS);
        try {
            Frame request = connection.readFrame(PeerNetwork.MAX_REQUEST_BYTES);
            // The key may have been removed since the handshake, and a resumed session skips the trust manager.
            WorkerId caller = context.directory().findWorker(connection.getFingerprint());
            if (request == null || caller == null) {
                return false;
            }
            if (request.type() == Frame.WATCH) {
                timeout.cancel(false);
                sendPings(connection, request.payload());
                return false;
            }
            CompletableFuture<byte[]> response = PeerHandler.callHandler(
                            handlers.get(request.type()), caller, request.payload())
                    .orTimeout(REQUEST_TIMEOUT_MS, TimeUnit.MILLISECONDS);
            String failure = Scheduling.describeFailure(response);
            if (failure == null) {
                connection.writeFrame(Frame.RESPONSE, response.join());
            } else {
                connection.writeFrame(Frame.FAILURE, failure.getBytes(StandardCharsets.UTF_8));
            }
            return true;
        } finally {
            timeout.cancel(false);
        }
    }

    private void sendPings(PeerConnection connection, byte[] request) throws IOException, InterruptedException {
        int intervalMs = Frame.decodeDuration(request);
        if (intervalMs <= 0 || intervalMs > MAX_PING_INTERVAL_MS) {
            throw new ProtocolException(
                    "watch has ping interval " + intervalMs + "; expected 1 to " + MAX_PING_INTERVAL_MS);
        }
        clients.remove(connection.getSocket());
        watchers.add(connection.getSocket());
        while (context.directory().findWorker(connection.getFingerprint()) != null) {
            long isolationMs = isolationSource.getAsLong();
            connection.writeFrame(Frame.PING, isolationMs == 0 ? new byte[0] : Frame.encodeDuration(isolationMs));
            Thread.sleep(intervalMs);
        }
    }

    private Future<?> closeAfter(Socket socket, long timeoutMs) {
        return context.threads().startTimeout(timeoutMs, () -> PeerConnection.closeSocket(socket));
    }
}
