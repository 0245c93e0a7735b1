package dev.attest.faults.snapshot;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.attest.harness.cluster.FreePorts;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Passes requests to an {@link S3Server} with their signatures intact, one for each connection, or fails them. */
final class S3Proxy implements AutoCloseable {
    private static final Pattern CONTENT_LENGTH = Pattern.compile("(?im)^content-length: *(\\d+)");

    enum Action {
        FORWARD,
        THROTTLE,
        EXPIRE_CREDENTIALS,
        /** Sends no response. */
        HANG,
        /** Forwards the request, and closes the connection instead of the response. */
        LOSE_RESPONSE,
        /** Sends the bytes of {@link #setResponse}. */
        RESPOND
    }

    private final ServerSocket listener;
    private final int serverPort;
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final List<String> requestLines = new CopyOnWriteArrayList<>();
    private volatile Function<String, Action> rule = line -> Action.FORWARD;
    private volatile String response = "";

    S3Proxy(int serverPort) throws IOException {
        this.serverPort = serverPort;
        listener = new ServerSocket(FreePorts.choosePort(), 100, InetAddress.getLoopbackAddress());
        var unused = threads.submit(this::acceptConnections);
    }

    int getPort() {
        return listener.getLocalPort();
    }

    /** {@code value} gets the first line of each request. */
    void setRule(Function<String, Action> value) {
        rule = value;
    }

    /** Answers every request with {@code value}, which has the status line and the headers. */
    void setResponse(String value) {
        response = value;
        rule = line -> Action.RESPOND;
    }

    List<String> listRequestLines() {
        return List.copyOf(requestLines);
    }

    private Void acceptConnections() throws IOException {
        while (true) {
            Socket client = listener.accept();
            var unused = threads.submit(() -> handleRequest(client));
        }
    }

    private Void handleRequest(Socket client) throws IOException {
        try (client) {
            String head = readHead(client.getInputStream());
            String line = head.lines().findFirst().orElseThrow();
            requestLines.add(line);
            switch (rule.apply(line)) {
                case FORWARD -> forwardRequest(client, head, false);
                case LOSE_RESPONSE -> forwardRequest(client, head, true);
                case THROTTLE -> sendError(client, head, "503 Slow Down", "SlowDown");
                case EXPIRE_CREDENTIALS -> sendError(client, head, "400 Bad Request", "ExpiredToken");
                case RESPOND -> client.getOutputStream().write(response.getBytes(ISO_8859_1));
                case HANG -> client.getInputStream().transferTo(OutputStream.nullOutputStream());
            }
        }
        return null;
    }

    private static String readHead(InputStream input) throws IOException {
        StringBuilder head = new StringBuilder();
        while (head.indexOf("\r\n\r\n", Math.max(0, head.length() - 4)) < 0) {
            int next = input.read();
            if (next < 0) {
                throw new EOFException();
            }
            head.append((char) next);
        }
        return head.toString();
    }

    /** Returns the body, after the interim response that the client can wait for. */
    private static byte[] readBody(Socket client, String head) throws IOException {
        if (head.contains("100-continue")) {
            client.getOutputStream().write("HTTP/1.1 100 Continue\r\n\r\n".getBytes(ISO_8859_1));
        }
        Matcher length = CONTENT_LENGTH.matcher(head);
        return client.getInputStream().readNBytes(length.find() ? Integer.parseInt(length.group(1)) : 0);
    }

    private void forwardRequest(Socket client, String head, boolean losesResponse) throws IOException {
        byte[] body = readBody(client, head);
        String forwarded = head.replaceAll("(?im)^(connection|expect):.*\r\n", "")
                .replaceFirst("\r\n", "\r\nConnection: close\r\n");
        try (Socket server = new Socket(InetAddress.getLoopbackAddress(), serverPort)) {
            server.getOutputStream().write(forwarded.getBytes(ISO_8859_1));
            server.getOutputStream().write(body);
            server.getInputStream()
                    .transferTo(losesResponse ? OutputStream.nullOutputStream() : client.getOutputStream());
        }
    }

    private static void sendError(Socket client, String head, String status, String code) throws IOException {
        readBody(client, head);
        String body = "<Error><Code>" + code + "</Code><Message>" + code + "</Message></Error>";
        client.getOutputStream()
                .write("HTTP/1.1 %s\r\nConnection: close\r\nContent-Length: %d\r\n\r\n%s"
                        .formatted(status, body.length(), body)
                        .getBytes(ISO_8859_1));
    }

    @Override
    public void close() throws IOException {
        listener.close();
        threads.shutdownNow();
    }
}
