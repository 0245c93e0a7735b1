package dev.attest.peer.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.attest.config.ConfigurationException;
import dev.attest.config.PeerSettings;
import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerDirectory;
import dev.attest.peer.PeerException;
import dev.attest.peer.PeerException.Kind;
import dev.attest.peer.PeerNetwork;
import dev.attest.peer.PeerService;
import dev.attest.peer.PeerWatch;
import dev.attest.peer.PeerWatch.State;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ProtocolException;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLEngine;
import org.awaitility.Awaitility;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class TlsPeerNetworkTest {
    private static final ConditionFactory WAIT = Awaitility.await()
            .pollInSameThread()
            .pollInterval(Duration.ofMillis(2))
            .atMost(Duration.ofMinutes(1));
    private static final long TIMEOUT_MS = 60_000;
    private static final byte[] PAYLOAD = {1, 2, 3};

    private record Node(WorkerId id, PeerNetwork network, PeerEndpoint endpoint) {}

    private final Map<WorkerId, PeerEndpoint> endpoints = new ConcurrentHashMap<>();
    private final PeerDirectory directory = new PeerDirectory() {
        @Override
        public PeerEndpoint findEndpoint(WorkerId worker) {
            return endpoints.get(worker);
        }

        @Override
        public WorkerId findWorker(String fingerprint) {
            return endpoints.entrySet().stream()
                    .filter(entry -> entry.getValue().fingerprint().equals(fingerprint))
                    .map(Map.Entry::getKey)
                    .findAny()
                    .orElse(null);
        }
    };
    private final List<AutoCloseable> resources = new ArrayList<>();
    private final List<WorkerId> callers = new CopyOnWriteArrayList<>();
    private final Node client = startNode(0);
    private final Node server = startNode(0);

    @AfterEach
    void closeResources() throws Exception {
        for (AutoCloseable resource : resources) {
            resource.close();
        }
    }

    @Test
    void bindsLoopbackForALocalClusterAndNamesTheCaller() {
        assertThat(server.endpoint().host()).isEqualTo("127.0.0.1");
        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
        assertThat(callers).containsExactly(client.id());
    }

    @Test
    void refusesAConfiguredPortThatIsInUse() {
        assertThatThrownBy(() -> startNode(server.endpoint().port()))
                .isInstanceOf(ConfigurationException.class)
                .hasMessageContaining("peer.port " + server.endpoint().port());
    }

    @Test
    void failedHandshakesNeverPauseTheListener() throws IOException {
        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
        server.network()
                .sendRequest(client.id(), PeerService.QUERY, PAYLOAD, TIMEOUT_MS)
                .join();
        for (int count = 0; count < 100; count++) {
            connectSocket().close();
            assertThat(Thread.getAllStackTraces().values())
                    .filteredOn(stack -> Arrays.toString(stack).contains("PeerServer.acceptConnections"))
                    .filteredOn(stack -> !Arrays.toString(stack).contains("Thread.sleep"))
                    .hasSizeGreaterThanOrEqualTo(2);
        }
        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
    }

    @Test
    void workerConnectsWhileUnknownClientsAreRefused() throws Exception {
        var stranger = new PeerKey().createContext(fingerprint -> false);
        WAIT.untilAsserted(() -> {
            try (Socket socket = new Socket()) {
                assertThatThrownBy(() -> PeerConnection.connectToServer(stranger, socket, server.endpoint()))
                        .hasMessageNotContaining("no worker has published this key");
            }
        });

        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
    }

    @Test
    void idleConnectionThatTheNetworkMayHaveDroppedIsNotReused() throws Exception {
        PeerKey key = new PeerKey();
        try (ServerSocket listener = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            listener.setSoTimeout(20_000);
            endpoints.put(server.id(), new PeerEndpoint("127.0.0.1", listener.getLocalPort(), key.getFingerprint()));
            for (int count = 0; count < 2; count++) {
                Thread.sleep(count * (PeerClient.IDLE_TIMEOUT_MS + 100));
                CompletableFuture<byte[]> response = sendQuery();
                Socket socket = listener.accept();
                resources.add(socket);
                PeerConnection connection = PeerConnection.acceptClient(key.createContext(fingerprint -> true), socket);
                connection.writeFrame(
                        Frame.RESPONSE,
                        connection.readFrame(PeerNetwork.MAX_REQUEST_BYTES).payload());
                assertThat(response.join()).isEqualTo(PAYLOAD);
            }
        }
    }

    @Test
    void boundsTheSizesOfMessages() {
        server.network()
                .registerHandler(
                        PeerService.FILE,
                        (caller, request) -> CompletableFuture.completedFuture(
                                new byte[PeerNetwork.MAX_RESPONSE_BYTES + request.length]));

        assertThat(sendRequest(PeerService.FILE, new byte[0], TIMEOUT_MS).join())
                .hasSize(PeerNetwork.MAX_RESPONSE_BYTES);
        assertFailure(sendRequest(PeerService.FILE, new byte[1], TIMEOUT_MS), Kind.FAILED);
        assertFailure(sendRequest(PeerService.CHECKPOINT, PAYLOAD, TIMEOUT_MS), Kind.FAILED);
        assertThatThrownBy(() -> sendRequest(PeerService.QUERY, new byte[PeerNetwork.MAX_REQUEST_BYTES + 1], TIMEOUT_MS)
                        .join())
                .isInstanceOf(IllegalArgumentException.class);
    }

    @Test
    void pendingRequestsDelayNoOtherUntilTheirLimit() {
        server.network().registerHandler(PeerService.FILE, (caller, request) -> {
            callers.add(caller);
            return new CompletableFuture<>();
        });
        List<CompletableFuture<byte[]>> pending = new ArrayList<>();
        while (pending.size() < PeerClient.MAX_REQUEST_COUNT) {
            assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
            pending.add(sendRequest(PeerService.FILE, PAYLOAD, 2 * TIMEOUT_MS));
            WAIT.until(() -> callers.size() == 2 * pending.size());
        }

        assertFailure(sendQuery(), Kind.UNREACHABLE);
        client.network().close();
        pending.forEach(request -> assertFailure(request, Kind.UNREACHABLE));
    }

    @Test
    void lateResponseDoesNotAnswerTheNextRequest() {
        CompletableFuture<byte[]> late = new CompletableFuture<>();
        server.network()
                .registerHandler(
                        PeerService.QUERY,
                        (caller, request) -> request.length == 0 ? late : CompletableFuture.completedFuture(request));
        sendQuery().join();

        assertFailure(sendRequest(PeerService.QUERY, new byte[0], 100), Kind.TIMEOUT);
        late.complete(new byte[9]);

        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
    }

    @Test
    void keyThatIsNotPublishedGetsNothing() {
        endpoints.remove(client.id());
        assertFailure(sendQuery(), Kind.UNREACHABLE);
        assertThat(callers).isEmpty();

        endpoints.put(client.id(), client.endpoint());
        sendQuery().join();
        endpoints.remove(client.id());

        // The first attempt uses the open connection, and the second resumes its TLS session.
        assertFailure(sendQuery(), Kind.UNREACHABLE);
        assertThat(callers).hasSize(1);
    }

    @Test
    void requestIsNotSentToAnotherWorkerAtTheSameAddress() {
        PeerEndpoint other = startNode(0).endpoint();
        endpoints.put(
                server.id(),
                new PeerEndpoint(other.host(), other.port(), server.endpoint().fingerprint()));

        assertFailure(sendQuery(), Kind.UNREACHABLE);
        assertThat(callers).isEmpty();
    }

    @Test
    void idleClientsAreClosedAndDoNotLockPeersOut() throws IOException {
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < 2 * PeerServer.MAX_HANDSHAKE_COUNT) {
            sockets.add(connectSocket());
        }

        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
        for (Socket socket : sockets) {
            assertThat(socket.getInputStream().read()).isEqualTo(-1);
        }
    }

    @Test
    void mutatedHandshakesAndPlainFramesReachNoHandler() throws Exception {
        SSLEngine engine = new PeerKey().createContext(fingerprint -> true).createSSLEngine();
        engine.setUseClientMode(true);
        ByteBuffer hello = ByteBuffer.allocate(1 << 16);
        engine.wrap(ByteBuffer.allocate(0), hello);
        List<byte[]> samples = List.of(Arrays.copyOf(hello.array(), hello.position()), encodeQuery());
        SplittableRandom random = new SplittableRandom(1);
        for (int index = 0; index < 200; index++) {
            try (Socket socket = connectSocket()) {
                socket.getOutputStream().write(mutateBytes(samples.get(index % 2), random));
                socket.shutdownOutput();
                socket.getInputStream().readAllBytes();
            } catch (SocketException expected) {
                // The server closed the connection before it had read every byte.
            }
        }

        assertThat(callers).isEmpty();
        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
    }

    @Test
    void parserReturnsABoundedFrameOrRefusesMutatedBytes() throws IOException {
        SplittableRandom random = new SplittableRandom(2);
        int refusedCount = 0;
        for (int index = 0; index < 20_000; index++) {
            var input = new DataInputStream(new ByteArrayInputStream(mutateBytes(encodeQuery(), random)));
            try {
                Stream.ofNullable(Frame.readFrom(input, PeerNetwork.MAX_REQUEST_BYTES))
                        .forEach(frame -> assertThat(frame.payload()).hasSizeLessThanOrEqualTo(PAYLOAD.length));
            } catch (ProtocolException | EOFException e) {
                refusedCount++;
            }
        }
        assertThat(refusedCount).isBetween(1_000, 19_000);
    }

    @Test
    void randomFramesOfAPeerDoNotStopTheServer() throws Exception {
        PeerKey key = new PeerKey();
        endpoints.put(createWorkerId(), new PeerEndpoint("", 0, key.getFingerprint()));
        SSLContext context = key.createContext(fingerprint -> true);
        SplittableRandom random = new SplittableRandom(3);
        try (Socket socket = new Socket()) {
            PeerConnection connection = PeerConnection.connectToServer(context, socket, server.endpoint());
            for (int type = Frame.WATCH + 1; type != Frame.WATCH; type = (type + 1) % 256) {
                connection.writeFrame(type, mutateBytes(PAYLOAD, random));
                assertThat(connection.readFrame(1_000).type())
                        .isEqualTo(type == PeerService.QUERY.getId() ? Frame.RESPONSE : Frame.FAILURE);
            }
            connection.writeFrame(Frame.WATCH, new byte[Integer.BYTES]);
            assertThat(connection.readFrame(0)).isNull();
        }
        assertThat(sendQuery().join()).isEqualTo(PAYLOAD);
    }

    @Test
    void pingsReportIsolationFromKafka() {
        PeerWatch watch = client.network().watchWorker(server.id(), 10, () -> {});
        server.network().setIsolationSource(() -> 250);
        WAIT.until(() -> watch.getIsolationMs() == 250);
        server.network().setIsolationSource(() -> 0);
        WAIT.until(() -> watch.getIsolationMs() == 0);

        assertThat(watch.getState()).isEqualTo(State.CONNECTED);
    }

    @Test
    void closedNetworkHasEnded() {
        PeerWatch watch = client.network().watchWorker(server.id(), 0, () -> {});
        WAIT.until(() -> watch.getState() == State.CONNECTED);

        server.network().close();

        assertThat(waitForDisconnect(watch)).isEqualTo(State.ENDED);
    }

    @Test
    void resetAndRefusalProveNothing() throws Exception {
        WatchedServer watched = new WatchedServer();
        watched.listener.close();
        watched.socket.setSoLinger(true, 0);
        watched.socket.close();

        assertThat(waitForDisconnect(watched.watch)).isEqualTo(State.UNKNOWN);
    }

    @Test
    void closedConnectionThatReopensProvesNothing() throws Exception {
        WatchedServer watched = new WatchedServer();
        watched.socket.close();
        watched.answerProbe(watched.key);

        assertThat(waitForDisconnect(watched.watch)).isEqualTo(State.UNKNOWN);
    }

    @Test
    void anotherKeyAtThePortMeansThatTheProcessHasEnded() throws Exception {
        WatchedServer watched = new WatchedServer();
        watched.socket.close();
        watched.answerProbe(new PeerKey());

        assertThat(waitForDisconnect(watched.watch)).isEqualTo(State.ENDED);
    }

    @Test
    void silenceIsMeasuredAndProvesNothing() throws Exception {
        PeerWatch watch = new WatchedServer().watch;

        WAIT.until(() -> watch.getSilenceMs() > 100);
        assertThat(waitForDisconnect(watch)).isEqualTo(State.UNKNOWN);
    }

    /** A server that has accepted a watch of {@link #client} and sent one ping. */
    private final class WatchedServer {
        final PeerKey key = new PeerKey();
        final ServerSocket listener = new ServerSocket(0, 0, InetAddress.getLoopbackAddress());
        final PeerWatch watch;
        final Socket socket;

        WatchedServer() throws Exception {
            WorkerId id = createWorkerId();
            endpoints.put(id, new PeerEndpoint("127.0.0.1", listener.getLocalPort(), key.getFingerprint()));
            watch = client.network().watchWorker(id, 10, () -> {});
            socket = listener.accept();
            resources.addAll(List.of(listener, socket));
            PeerConnection connection = PeerConnection.acceptClient(key.createContext(fingerprint -> true), socket);
            assertThat(connection.readFrame(Integer.BYTES).type()).isEqualTo(Frame.WATCH);
            connection.writeFrame(Frame.PING, new byte[0]);
            WAIT.until(() -> watch.getState() == State.CONNECTED);
        }

        void answerProbe(PeerKey answeringKey) throws Exception {
            resources.add(listener.accept());
            try (Socket probe = listener.accept()) {
                PeerConnection.acceptClient(answeringKey.createContext(fingerprint -> true), probe);
            } catch (IOException e) {
                assertThat(answeringKey).isNotSameAs(key);
            }
        }
    }

    private Node startNode(int port) {
        PeerNetwork network = TlsPeerNetwork.open(new PeerSettings("", port, "", 0, List.of("127.0.0.1:9092")));
        resources.add(network);
        network.registerHandler(PeerService.QUERY, (caller, request) -> {
            callers.add(caller);
            return CompletableFuture.completedFuture(request);
        });
        Node node = new Node(createWorkerId(), network, network.start(directory).join());
        endpoints.put(node.id(), node.endpoint());
        return node;
    }

    private static WorkerId createWorkerId() {
        return new WorkerId(UUID.randomUUID(), UUID.randomUUID());
    }

    private Socket connectSocket() throws IOException {
        Socket socket = new Socket();
        resources.add(socket);
        PeerConnection.connectSocket(socket, server.endpoint());
        return socket;
    }

    private CompletableFuture<byte[]> sendQuery() {
        return sendRequest(PeerService.QUERY, PAYLOAD, TIMEOUT_MS);
    }

    private CompletableFuture<byte[]> sendRequest(PeerService service, byte[] request, long timeoutMs) {
        return client.network().sendRequest(server.id(), service, request, timeoutMs);
    }

    private static void assertFailure(CompletableFuture<byte[]> request, Kind expected) {
        assertThatThrownBy(request::join)
                .cause()
                .isInstanceOfSatisfying(
                        PeerException.class, e -> assertThat(e.getKind()).isEqualTo(expected));
    }

    private static byte[] encodeQuery() throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        new Frame(PeerService.QUERY.getId(), PAYLOAD).writeTo(new DataOutputStream(bytes));
        return bytes.toByteArray();
    }

    private static byte[] mutateBytes(byte[] original, SplittableRandom random) {
        byte[] bytes = original.clone();
        for (int count = random.nextInt(4); count > 0; count--) {
            bytes[random.nextInt(bytes.length)] = (byte) random.nextInt();
        }
        return random.nextInt(4) == 0 ? Arrays.copyOf(bytes, random.nextInt(bytes.length)) : bytes;
    }

    private static State waitForDisconnect(PeerWatch watch) {
        WAIT.until(() -> watch.getState() != State.CONNECTED);
        return watch.getState();
    }
}
