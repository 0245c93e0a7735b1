package dev.attest.peer.tls;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerException;
import dev.attest.peer.PeerException.Kind;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.runtime.Clock;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Proxy;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/** Sends each request on a connection that carries no other meanwhile, and keeps recent connections open. Thread-safe. */
final class PeerClient implements AutoCloseable {
    static final int MAX_REQUEST_COUNT = 128;
    private static final int MAX_IDLE_COUNT = 192;

    /** Address translation and firewalls forget an idle connection without closing it. */
    static final long IDLE_TIMEOUT_MS = 3_000;

    private record IdleConnection(PeerConnection connection, boolean isBulk, long sinceMs) {}

    private final PeerContext context;
    private final Deque<IdleConnection> idleConnections = new ArrayDeque<>();
    private final Set<Call> calls = new HashSet<>();
    private boolean isClosed;

    PeerClient(PeerContext context) {
        this.context = context;
    }

    CompletableFuture<byte[]> sendRequest(WorkerId target, PeerService service, byte[] request, long timeoutMs) {
        PeerEndpoint server = context.directory().findEndpoint(target);
        Call call = new Call(target, service, request);
        if (server == null) {
            call.fail(Kind.UNREACHABLE, "it has published no peer port");
        } else if (admitCall(call)) {
            Future<?> timeout = context.threads()
                    .startTimeout(timeoutMs, () -> call.fail(Kind.TIMEOUT, "no response within " + timeoutMs + " ms"));
            context.threads().execute(() -> {
                call.run(server);
                timeout.cancel(false);
            });
        } else {
            call.fail(Kind.UNREACHABLE, MAX_REQUEST_COUNT + " requests are in flight, or the network is closed");
        }
        return call.result;
    }

    private synchronized boolean admitCall(Call call) {
        return !isClosed && calls.size() < MAX_REQUEST_COUNT && calls.add(call);
    }

    private synchronized void removeCall(Call call) {
        calls.remove(call);
    }

    private synchronized @Nullable PeerConnection takeIdleConnection(PeerEndpoint server, boolean isBulk) {
        evictIdleConnections();
        for (Iterator<IdleConnection> remaining = idleConnections.iterator(); remaining.hasNext(); ) {
            IdleConnection idle = remaining.next();
            if (idle.isBulk() == isBulk && idle.connection().getFingerprint().equals(server.fingerprint())) {
                remaining.remove();
                return idle.connection();
            }
        }
        return null;
    }

    private synchronized void addIdleConnection(IdleConnection idle) {
        idleConnections.addFirst(idle);
        evictIdleConnections();
    }

    private synchronized void evictIdleConnections() {
        long minSinceMs = Clock.SYSTEM.getMonotonicMs() - IDLE_TIMEOUT_MS;
        while (idleConnections.size() > (isClosed ? 0 : MAX_IDLE_COUNT)
                || (!idleConnections.isEmpty() && idleConnections.getLast().sinceMs() < minSinceMs)) {
            PeerConnection.closeSocket(idleConnections.removeLast().connection().getSocket());
        }
    }

    @Override
    public void close() {
        List<Call> pending;
        synchronized (this) {
            isClosed = true;
            evictIdleConnections();
            pending = List.copyOf(calls);
        }
        pending.forEach(call -> call.fail(Kind.UNREACHABLE, "the network is closed"));
    }

    private final class Call {
        final CompletableFuture<byte[]> result = new CompletableFuture<>();
        private final WorkerId target;
        private final PeerService service;
        private final byte[] request;
        private @Nullable Socket socket;
        private boolean hasFailed;

        Call(WorkerId target, PeerService service, byte[] request) {
            this.target = target;
            this.service = service;
            this.request = request;
        }

        void run(PeerEndpoint server) {
            Frame response;
            try {
                response = fetchResponse(server);
            } catch (IOException | RuntimeException e) {
                fail(Kind.UNREACHABLE, server.formatAddress() + ": " + e.getMessage());
                return;
            } finally {
                removeCall(this);
            }
            if (response.type() == Frame.RESPONSE) {
                result.complete(response.payload());
            } else {
                result.completeExceptionally(
                        new PeerException(Kind.FAILED, new String(response.payload(), StandardCharsets.UTF_8)));
            }
        }

        private Frame fetchResponse(PeerEndpoint server) throws IOException {
            PeerConnection idle = takeIdleConnection(server, service.isBulk());
            if (idle != null) {
                try {
                    setSocket(idle.getSocket());
                    return exchangeFrames(idle);
                } catch (IOException e) {
                    // The server closes idle connections, so a new one decides.
                    PeerConnection.closeSocket(idle.getSocket());
                }
            }
            Socket created = new Socket(Proxy.NO_PROXY);
            setSocket(created);
            return exchangeFrames(context.connectToServer(created, server));
        }

        private Frame exchangeFrames(PeerConnection connection) throws IOException {
            connection.writeFrame(service.getId(), request);
            Frame response = connection.readFrame(PeerNetwork.MAX_RESPONSE_BYTES);
            if (response == null || (response.type() != Frame.RESPONSE && response.type() != Frame.FAILURE)) {
                throw new ProtocolException("the connection has no response");
            }
            setSocket(null);
            addIdleConnection(new IdleConnection(connection, service.isBulk(), Clock.SYSTEM.getMonotonicMs()));
            return response;
        }

        /** Sets the socket that a failure closes. */
        private synchronized void setSocket(@Nullable Socket next) {
            socket = next;
            if (hasFailed && next != null) {
                PeerConnection.closeSocket(next);
            }
        }

        void fail(Kind kind, String reason) {
            result.completeExceptionally(new PeerException(kind, "cannot reach worker " + target + ": " + reason));
            synchronized (this) {
                hasFailed = true;
                setSocket(socket);
            }
        }
    }
}
