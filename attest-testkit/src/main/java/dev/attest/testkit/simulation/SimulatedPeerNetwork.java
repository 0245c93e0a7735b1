package dev.attest.testkit.simulation;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerDirectory;
import dev.attest.peer.PeerException;
import dev.attest.peer.PeerException.Kind;
import dev.attest.peer.PeerHandler;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.peer.PeerWatch;
import dev.attest.runtime.Scheduling;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** The peer network of one simulated process. The scheduler's thread calls it. */
public final class SimulatedPeerNetwork implements PeerNetwork {
    /** A fault of all traffic between one process and its peers. */
    public enum Fault {
        NONE,

        /** A firewall drops every packet. */
        DROP,

        /** A firewall answers every packet with a reset. */
        RESET,

        /** A proxy closes its connections and refuses new ones, as the kernel does for a process that has ended. */
        CLOSE
    }

    private static final long RECONNECT_INTERVAL_MS = 500;

    private final Scheduler scheduler;
    private final List<SimulatedPeerNetwork> networks;
    private final Executor executor;
    private final PeerEndpoint endpoint;
    private final Map<PeerService, PeerHandler> handlers = new EnumMap<>(PeerService.class);
    private final List<Watch> watches = new ArrayList<>();
    private final List<Runnable> deferredEvents = new ArrayList<>();
    private @Nullable PeerDirectory directory;
    private LongSupplier isolationSource = () -> 0;
    private Fault fault = Fault.NONE;
    private long maxLatencyMs = 2;
    private boolean isPaused;
    private boolean hasEnded;

    /**
     * Adds a process to {@code networks}, which all processes of a simulation share.
     *
     * @param executor runs the handlers and callbacks at once, as a thread of the process
     */
    public SimulatedPeerNetwork(Scheduler scheduler, List<SimulatedPeerNetwork> networks, Executor executor) {
        this.scheduler = scheduler;
        this.networks = networks;
        this.executor = executor;
        endpoint = new PeerEndpoint("simulated", networks.size() + 1, "key-" + networks.size());
        networks.add(this);
    }

    public void setMaxLatencyMs(long maxLatencyMs) {
        this.maxLatencyMs = maxLatencyMs;
    }

    public void setFault(Fault next) {
        if (hasEnded) {
            return;
        }
        if (next == Fault.RESET || next == Fault.CLOSE) {
            closeConnections(next == Fault.CLOSE ? PeerWatch.State.ENDED : PeerWatch.State.UNKNOWN);
        }
        fault = next;
    }

    /** A paused process keeps its connections, and handles what has arrived when it resumes. */
    public void setPaused(boolean isPaused) {
        this.isPaused = isPaused;
        if (!isPaused) {
            deferredEvents.forEach(event -> scheduleEvent(0, event));
            deferredEvents.clear();
        }
    }

    /** Ends the process. After a power loss nothing closes its connections or refuses new ones. */
    public void kill(boolean isPowerLoss) {
        setFault(isPowerLoss || fault == Fault.DROP ? Fault.DROP : Fault.CLOSE);
        hasEnded = true;
    }

    @Override
    public void close() {
        kill(false);
    }

    @Override
    public CompletableFuture<PeerEndpoint> start(PeerDirectory peers) {
        directory = peers;
        return CompletableFuture.completedFuture(endpoint);
    }

    @Override
    public void registerHandler(PeerService service, PeerHandler handler) {
        handlers.put(service, handler);
    }

    @Override
    public void setIsolationSource(LongSupplier source) {
        isolationSource = source;
    }

    @Override
    public CompletableFuture<byte[]> sendRequest(WorkerId target, PeerService service, byte[] request, long timeoutMs) {
        byte[] payload = PeerNetwork.checkSize(request, MAX_REQUEST_BYTES).clone();
        CompletableFuture<byte[]> result = new CompletableFuture<>();
        SimulatedPeerNetwork server = findServer(target);
        WorkerId caller = server == null ? null : server.authenticate(this);
        if (server == null || caller == null || !(isConnectedTo(server) || dropsPackets(server))) {
            scheduleEvent(1, () -> failRequest(result, Kind.UNREACHABLE, "cannot connect to worker " + target));
        } else {
            scheduleEvent(timeoutMs, () -> failRequest(result, Kind.TIMEOUT, "worker " + target + " did not respond"));
            sendMessage(server, () -> server.serveRequest(this, caller, service, payload, result));
        }
        return result;
    }

    private void serveRequest(
            SimulatedPeerNetwork client,
            WorkerId caller,
            PeerService service,
            byte[] request,
            CompletableFuture<byte[]> result) {
        CompletableFuture<byte[]> response =
                PeerHandler.callHandler(handlers.get(service), caller, request).thenApply(byte[]::clone);
        var unused = response.whenComplete((bytes, failure) -> sendMessage(client, () -> {
            String message = Scheduling.describeFailure(response);
            if (message == null) {
                result.complete(bytes);
            } else {
                failRequest(result, Kind.FAILED, message);
            }
        }));
    }

    private static void failRequest(CompletableFuture<byte[]> result, Kind kind, String message) {
        if (!result.isDone()) {
            result.completeExceptionally(new PeerException(kind, message));
        }
    }

    @Override
    public PeerWatch watchWorker(WorkerId target, long pingIntervalMs, Runnable onChange) {
        Watch watch = new Watch(target, pingIntervalMs, onChange);
        watches.add(watch);
        scheduleEvent(scheduler.drawLogUniform(maxLatencyMs), watch::connect);
        return watch;
    }

    private @Nullable SimulatedPeerNetwork findServer(WorkerId target) {
        PeerEndpoint found = directory == null ? null : directory.findEndpoint(target);
        return found == null ? null : networks.get(found.port() - 1);
    }

    private @Nullable WorkerId authenticate(SimulatedPeerNetwork client) {
        return directory == null ? null : directory.findWorker(client.endpoint.fingerprint());
    }

    private boolean isConnectedTo(SimulatedPeerNetwork other) {
        return fault == Fault.NONE && other.fault == Fault.NONE;
    }

    private boolean dropsPackets(SimulatedPeerNetwork other) {
        return fault == Fault.DROP || other.fault == Fault.DROP;
    }

    private void sendMessage(SimulatedPeerNetwork receiver, Runnable onArrival) {
        if (isConnectedTo(receiver)) {
            receiver.scheduleEvent(scheduler.drawLogUniform(Math.max(maxLatencyMs, receiver.maxLatencyMs)), onArrival);
        }
    }

    private void scheduleEvent(long delayMs, Runnable event) {
        scheduler.schedule(delayMs, () -> {
            if (isPaused && !hasEnded) {
                deferredEvents.add(event);
            } else if (!hasEnded) {
                executor.execute(event);
            }
        });
    }

    private void closeConnections(PeerWatch.State outcome) {
        for (SimulatedPeerNetwork client : networks) {
            client.watches.stream()
                    .filter(watch -> equals(watch.server))
                    .forEach(watch -> sendMessage(client, () -> watch.disconnect(outcome)));
        }
    }

    private final class Watch implements PeerWatch {
        private final WorkerId target;
        private final long pingIntervalMs;
        private final Runnable onChange;
        private @Nullable SimulatedPeerNetwork server;
        private State state = State.UNKNOWN;
        private long lastPingMs;
        private long isolationMs;

        Watch(WorkerId target, long pingIntervalMs, Runnable onChange) {
            this.target = target;
            this.pingIntervalMs = pingIntervalMs;
            this.onChange = onChange;
        }

        void connect() {
            if (!watches.contains(this)) {
                return;
            }
            SimulatedPeerNetwork found = findServer(target);
            if (found == null || !isConnectedTo(found) || found.authenticate(SimulatedPeerNetwork.this) == null) {
                scheduleEvent(RECONNECT_INTERVAL_MS, this::connect);
                return;
            }
            server = found;
            state = State.CONNECTED;
            lastPingMs = scheduler.getMonotonicMs();
            sendPings(found);
            onChange.run();
        }

        private void sendPings(SimulatedPeerNetwork sender) {
            if (pingIntervalMs > 0 && server != null) {
                long reportedMs = sender.isolationSource.getAsLong();
                sender.sendMessage(SimulatedPeerNetwork.this, () -> receivePing(reportedMs));
                sender.scheduleEvent(pingIntervalMs, () -> sendPings(sender));
            }
        }

        private void receivePing(long reportedMs) {
            lastPingMs = scheduler.getMonotonicMs();
            isolationMs = reportedMs;
            if (isolationMs > 0) {
                onChange.run();
            }
        }

        @Override
        public long getIsolationMs() {
            return isolationMs;
        }

        void disconnect(State outcome) {
            if (server != null) {
                server = null;
                state = outcome;
                scheduleEvent(RECONNECT_INTERVAL_MS, this::connect);
                onChange.run();
            }
        }

        @Override
        public State getState() {
            return state;
        }

        @Override
        public long getSilenceMs() {
            return server != null && pingIntervalMs > 0 ? scheduler.getMonotonicMs() - lastPingMs : 0;
        }

        @Override
        public void close() {
            watches.remove(this);
            server = null;
        }
    }
}
