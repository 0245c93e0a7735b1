package dev.attest.harness.proxy;

import dev.attest.harness.proxy.ProxyRule.Action;
import dev.attest.harness.proxy.ProxyRule.Request;
import java.io.BufferedInputStream;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Predicate;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ByteBufferAccessor;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.RequestHeader;

/** Forwards Kafka requests between loopback ports, and drops or holds those that match a {@link ProxyRule}. */
public final class KafkaProxy implements AutoCloseable {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();

    private record Exchange(RequestHeader header, Request request, List<ProxyRule> holdingRules) {}

    private final List<ServerSocket> servers = new ArrayList<>();
    private final List<ProxyRule> rules = new CopyOnWriteArrayList<>();
    private final ExecutorService executor = Executors.newCachedThreadPool(task -> {
        Thread thread = new Thread(task, "kafka-proxy");
        thread.setDaemon(true);
        return thread;
    });

    private volatile long connectionDelayMs;
    private volatile long fetchDelayMs;
    private volatile long responseDelayMs;

    /** Delays the first request of each new connection, as TLS and SASL handshakes do on a slow network. */
    public void setConnectionDelayMs(long connectionDelayMs) {
        this.connectionDelayMs = connectionDelayMs;
    }

    /** Delays each response to a fetch. Between brokers, that slows the replication. */
    public void setFetchDelayMs(long fetchDelayMs) {
        this.fetchDelayMs = fetchDelayMs;
    }

    /** Delays every response, as the queues of a saturated broker do. */
    public void setResponseDelayMs(long responseDelayMs) {
        this.responseDelayMs = responseDelayMs;
    }

    /** Starts to forward {@code proxyPort} to {@code brokerPort}. */
    public void addBroker(int brokerId, int proxyPort, int brokerPort) {
        try {
            ServerSocket server = new ServerSocket(proxyPort, 256, LOOPBACK);
            servers.add(server);
            executor.execute(() -> acceptConnections(server, brokerId, brokerPort));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public ProxyRule addRule(Action action, Predicate<Request> filter, int maxMatchCount) {
        ProxyRule rule = new ProxyRule(action, filter, maxMatchCount);
        rules.removeIf(ProxyRule::isClosed);
        rules.add(rule);
        return rule;
    }

    public ProxyRule addRule(Action action, Predicate<Request> filter) {
        return addRule(action, filter, Integer.MAX_VALUE);
    }

    public void closeRules() {
        rules.forEach(ProxyRule::close);
    }

    @Override
    public void close() {
        servers.forEach(KafkaProxy::closeSocket);
        executor.shutdownNow();
    }

    private void acceptConnections(ServerSocket server, int brokerId, int brokerPort) {
        try {
            while (true) {
                Socket client = server.accept();
                executor.execute(() -> serveConnection(client, brokerId, brokerPort));
            }
        } catch (IOException e) {
            // The proxy was closed.
        }
    }

    private void serveConnection(Socket client, int brokerId, int brokerPort) {
        try (client;
                Socket broker = new Socket(LOOPBACK, brokerPort)) {
            client.setTcpNoDelay(true);
            broker.setTcpNoDelay(true);
            Queue<Exchange> exchanges = new ConcurrentLinkedQueue<>();
            executor.execute(() -> forwardRequests(client, broker, brokerId, exchanges));
            forwardResponses(broker, client, exchanges);
        } catch (IOException | InterruptedException e) {
            // Closing both sockets passes the disconnection on.
        }
    }

    private void forwardRequests(Socket client, Socket broker, int brokerId, Queue<Exchange> exchanges) {
        // The broker answers the requests that it has received, and then closes the connection.
        try (Closeable unused = broker::shutdownOutput) {
            DataInputStream input = openInput(client);
            Thread.sleep(connectionDelayMs);
            while (true) {
                byte[] frame = readFrame(input);
                ByteBuffer payload = getPayload(frame);
                RequestHeader header = RequestHeader.parse(payload);
                int fetchWaitMs = header.apiKey() == ApiKeys.FETCH
                        ? FetchRequest.parse(new ByteBufferAccessor(payload), header.apiVersion())
                                .maxWait()
                        : 0;
                Request request =
                        new Request(brokerId, Objects.toString(header.clientId(), ""), header.apiKey(), fetchWaitMs);
                exchanges.add(new Exchange(header, request, applyRules(request, true)));
                broker.getOutputStream().write(frame);
            }
        } catch (IOException | InterruptedException e) {
            // The client disconnected, or a rule dropped its request.
        }
    }

    private void forwardResponses(Socket broker, Socket client, Queue<Exchange> exchanges)
            throws IOException, InterruptedException {
        DataInputStream input = openInput(broker);
        while (true) {
            byte[] frame = readFrame(input);
            Exchange exchange = exchanges.remove();
            for (ProxyRule rule : exchange.holdingRules()) {
                rule.getResponses()
                        .add(AbstractResponse.parseResponse(getPayload(frame), exchange.header())
                                .errorCounts()
                                .keySet());
            }
            applyRules(exchange.request(), false);
            long delayMs = responseDelayMs + (exchange.request().apiKey() == ApiKeys.FETCH ? fetchDelayMs : 0);
            if (delayMs > 0) {
                Thread.sleep(delayMs);
            }
            client.getOutputStream().write(frame);
        }
    }

    /** Returns the rules that held the message, or throws if one drops it. */
    private List<ProxyRule> applyRules(Request request, boolean isRequest) throws IOException, InterruptedException {
        List<ProxyRule> holdingRules = new ArrayList<>();
        for (ProxyRule rule : rules) {
            if (rule.getAction().isOnRequest() == isRequest && rule.tryMatch(request)) {
                if (rule.getAction() == Action.DROP_REQUEST || rule.getAction() == Action.DROP_RESPONSE) {
                    throw new IOException(rule.getAction() + " matches " + request);
                }
                rule.waitUntilClosed();
                holdingRules.add(rule);
            }
        }
        return holdingRules;
    }

    private static DataInputStream openInput(Socket socket) throws IOException {
        return new DataInputStream(new BufferedInputStream(socket.getInputStream()));
    }

    /** Returns a size field and the payload that follows it. */
    private static byte[] readFrame(DataInputStream input) throws IOException {
        int sizeBytes = input.readInt();
        byte[] frame =
                ByteBuffer.allocate(Integer.BYTES + sizeBytes).putInt(sizeBytes).array();
        input.readFully(frame, Integer.BYTES, sizeBytes);
        return frame;
    }

    private static ByteBuffer getPayload(byte[] frame) {
        return ByteBuffer.wrap(frame).position(Integer.BYTES);
    }

    private static void closeSocket(ServerSocket socket) {
        try {
            socket.close();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
