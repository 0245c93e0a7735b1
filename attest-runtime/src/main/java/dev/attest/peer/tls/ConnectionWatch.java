package dev.attest.peer.tls;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerWatch;
import dev.attest.runtime.Backoff;
import dev.attest.runtime.Clock;
import java.io.IOException;
import java.net.ConnectException;
import java.net.Proxy;
import java.net.Socket;
import java.net.SocketException;
import java.net.SocketTimeoutException;
import java.security.cert.CertificateException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Watches one process over a connection on which only that process sends.
 *
 * <p>It then never has unread data, so its kernel closes the connection with a FIN when it ends. A firewall that rejects
 * packets sends a reset instead, which therefore proves nothing.
 */
final class ConnectionWatch implements PeerWatch {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionWatch.class);
    private static final int READ_TIMEOUT_MS = 3 * PeerServer.MAX_PING_INTERVAL_MS;
    private static final long MIN_BACKOFF_MS = 100;
    private static final long MAX_BACKOFF_MS = 2_000;
    private static final int PROBE_TIMEOUT_MS = 200;
    private static final int MAX_PROBE_COUNT = 3;

    private final WorkerId target;
    private final boolean measuresSilence;
    private final byte[] request;
    private final Runnable onChange;
    private final SocketSet sockets = new SocketSet(1);
    private volatile State state = State.UNKNOWN;
    private volatile long lastPingMs;
    private volatile long isolationMs;
    private volatile boolean isClosed;

    ConnectionWatch(WorkerId target, long pingIntervalMs, Runnable onChange) {
        this.target = target;
        this.onChange = onChange;
        measuresSilence = pingIntervalMs > 0;
        long intervalMs = Math.min(measuresSilence ? pingIntervalMs : Long.MAX_VALUE, PeerServer.MAX_PING_INTERVAL_MS);
        request = Frame.encodeDuration(intervalMs);
    }

    /** Connects and reconnects until the watch is closed. */
    void run(PeerContext context) {
        Backoff backoff = new Backoff(MIN_BACKOFF_MS, MAX_BACKOFF_MS);
        try {
            while (!isClosed) {
                PeerEndpoint server = context.directory().findEndpoint(target);
                if (server != null) {
                    watchServer(context, server);
                }
                Thread.sleep(MIN_BACKOFF_MS + backoff.recordFailure(Clock.SYSTEM.getMonotonicMs()));
            }
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
        }
    }

    private void watchServer(PeerContext context, PeerEndpoint server) {
        try (Socket socket = createSocket(READ_TIMEOUT_MS)) {
            PeerConnection connection = context.connectToServer(socket, server);
            connection.writeFrame(Frame.WATCH, request);
            for (Frame ping; (ping = connection.readFrame(Integer.BYTES)) != null; ) {
                lastPingMs = Clock.SYSTEM.getMonotonicMs();
                isolationMs = Frame.decodeDuration(ping.payload());
                setState(State.CONNECTED);
                if (isolationMs > 0) {
                    onChange.run();
                }
            }
            if (state == State.CONNECTED && (refusesConnections(server) || hasOtherKey(context, server))) {
                setState(State.ENDED);
            }
        } catch (IOException | RuntimeException e) {
            LOGGER.debug("The watch on worker {} at {} failed", target, server.formatAddress(), e);
        }
        if (state == State.CONNECTED) {
            setState(State.UNKNOWN);
        }
    }

    private boolean refusesConnections(PeerEndpoint server) throws IOException {
        for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
            try (Socket socket = createSocket(PROBE_TIMEOUT_MS)) {
                PeerConnection.connectSocket(socket, server);
                // The kernel may close an ending process's listener last, which resets this connection.
                var unused = socket.getInputStream().read();
            } catch (ConnectException e) {
                return true;
            } catch (SocketTimeoutException e) {
                return false;
            } catch (SocketException e) {
                LOGGER.debug("A probe of worker {} failed", target, e);
            }
        }
        return false;
    }

    private boolean hasOtherKey(PeerContext context, PeerEndpoint server) {
        try (Socket socket = createSocket(READ_TIMEOUT_MS)) {
            context.connectToServer(socket, server);
            return false;
        } catch (IOException e) {
            return e.getCause() instanceof CertificateException;
        }
    }

    private Socket createSocket(int readTimeoutMs) throws SocketException {
        Socket socket = new Socket(Proxy.NO_PROXY);
        sockets.add(socket);
        socket.setSoTimeout(readTimeoutMs);
        return socket;
    }

    private void setState(State next) {
        if (state != next && !isClosed) {
            state = next;
            onChange.run();
        }
    }

    @Override
    public State getState() {
        return state;
    }

    @Override
    public long getSilenceMs() {
        return measuresSilence && state == State.CONNECTED
                ? Math.max(0, Clock.SYSTEM.getMonotonicMs() - lastPingMs)
                : 0;
    }

    @Override
    public long getIsolationMs() {
        return isolationMs;
    }

    boolean isClosed() {
        return isClosed;
    }

    @Override
    public void close() {
        isClosed = true;
        sockets.close();
    }
}
