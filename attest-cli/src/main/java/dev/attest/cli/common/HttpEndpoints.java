package dev.attest.cli.common;

import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.net.InetAddress;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.eclipse.jetty.io.Content;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.Request;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.Callback;
import org.eclipse.jetty.util.UrlEncoded;
import org.eclipse.jetty.util.component.LifeCycle;
import org.eclipse.jetty.util.thread.QueuedThreadPool;
import org.jspecify.annotations.Nullable;

/** A read-only HTTP server with a fixed set of paths. */
public final class HttpEndpoints implements AutoCloseable {
    /** The answer to a GET request. */
    public record Response(int statusCode, String contentType, String body) {
        public static Response createText(int statusCode, String text) {
            return new Response(statusCode, "text/plain", text + "\n");
        }
    }

    /** Serves one path. An {@link IllegalArgumentException} gives status 400, and any other failure 503. */
    public interface Handler {
        CompletableFuture<Response> handleRequest(Map<String, String> parameters);
    }

    private static final int MAX_THREAD_COUNT = 16;
    private static final int MAX_CONNECTION_COUNT = 4_096;
    private static final long IDLE_TIMEOUT_MS = 30_000;
    private static final long IDLE_TIMEOUT_AT_LIMIT_MS = 500;
    private static final String ENCODING_ERROR = "the query is not percent-encoded UTF-8";

    private final Server server = new Server(new QueuedThreadPool(MAX_THREAD_COUNT, 2));
    private final ServerConnector connector;
    private final boolean isLoopback;

    /** Binds the port; requests wait until {@link #serve}. No thread waits for a client. */
    public HttpEndpoints(String host, int port) {
        HttpConfiguration http = new HttpConfiguration();
        http.setSendServerVersion(false);
        // The cache would take about 100 KB per connection.
        http.setHeaderCacheSize(0);
        connector = new ServerConnector(server, 1, 1, new HttpConnectionFactory(http));
        connector.setHost(host);
        connector.setPort(port);
        connector.setIdleTimeout(IDLE_TIMEOUT_MS);
        connector.setAcceptQueueSize(MAX_CONNECTION_COUNT);
        server.addConnector(connector);
        NetworkConnectionLimit limit = new NetworkConnectionLimit(MAX_CONNECTION_COUNT, server);
        limit.setEndPointIdleTimeout(IDLE_TIMEOUT_AT_LIMIT_MS);
        server.addBean(limit);
        try {
            isLoopback = InetAddress.getByName(host).isLoopbackAddress();
            connector.open();
        } catch (IOException e) {
            throw new ConfigurationException(
                    "cannot listen on " + host + ":" + port + ": "
                            + Objects.requireNonNullElse(e.getCause(), e).getMessage(),
                    e);
        }
    }

    public int getPort() {
        return connector.getLocalPort();
    }

    public void serve(Map<String, Supplier<Response>> pages) {
        Map<String, Handler> handlers = new HashMap<>();
        pages.forEach((path, page) -> handlers.put(path, parameters -> CompletableFuture.completedFuture(page.get())));
        serveHandlers(handlers);
    }

    public void serveHandlers(Map<String, Handler> handlers) {
        server.setHandler(new org.eclipse.jetty.server.Handler.Abstract() {
            @Override
            public boolean handle(Request request, org.eclipse.jetty.server.Response output, Callback callback) {
                var unused = CompletableFuture.completedFuture(handlers)
                        .thenCompose(paths -> createResponse(request, paths))
                        .exceptionally(HttpEndpoints::createErrorResponse)
                        .thenAccept(response -> sendResponse(response, output, callback));
                return true;
            }
        });
        LifeCycle.start(server);
    }

    @Override
    public void close() {
        LifeCycle.stop(server);
        connector.close();
    }

    private CompletableFuture<Response> createResponse(Request request, Map<String, Handler> handlers) {
        // A page of another site must not reach a loopback server through its own DNS name.
        String host = Objects.requireNonNullElse(request.getHeaders().get("Host"), "localhost");
        if (isLoopback && !host.matches("(localhost|[0-9.]+|\\[[0-9a-f:]+])(:[0-9]+)?")) {
            return createRefusal(403, "on loopback, the Host header must be localhost or an IP address");
        }
        if (!request.getMethod().equals("GET")) {
            return createRefusal(405, "only GET is allowed");
        }
        Handler handler = handlers.get(request.getHttpURI().getPath());
        return handler == null
                ? createRefusal(404, "paths: " + new TreeSet<>(handlers.keySet()))
                : handler.handleRequest(parseParameters(request.getHttpURI().getQuery()));
    }

    private static CompletableFuture<Response> createRefusal(int statusCode, String text) {
        return CompletableFuture.completedFuture(Response.createText(statusCode, text));
    }

    private static Response createErrorResponse(Throwable failure) {
        Throwable cause = Objects.requireNonNullElse(failure.getCause(), failure);
        return Response.createText(
                cause instanceof IllegalArgumentException ? 400 : 503, String.valueOf(cause.getMessage()));
    }

    private static Map<String, String> parseParameters(@Nullable String query) {
        Map<String, String> parameters = new HashMap<>();
        if (query == null) {
            return parameters;
        }
        // The server has replaced each unescaped byte that is not UTF-8 with U+FFFD.
        if (query.indexOf('\uFFFD') >= 0) {
            throw new IllegalArgumentException(ENCODING_ERROR);
        }
        List<String> repeatedNames = new ArrayList<>();
        try {
            UrlEncoded.decodeUtf8To(
                    query,
                    0,
                    query.length(),
                    (name, value) -> {
                        if (parameters.put(name, value) != null) {
                            repeatedNames.add(name);
                        }
                    },
                    /* allowBadPercent= */ false,
                    /* allowBadUtf8= */ false,
                    /* allowTruncatedUtf8= */ false);
        } catch (IllegalArgumentException e) {
            throw new IllegalArgumentException(ENCODING_ERROR, e);
        }
        if (!repeatedNames.isEmpty()) {
            throw new IllegalArgumentException("parameter " + repeatedNames.get(0) + " is repeated");
        }
        return parameters;
    }

    private static void sendResponse(Response response, org.eclipse.jetty.server.Response output, Callback callback) {
        output.setStatus(response.statusCode());
        output.getHeaders()
                .put("Content-Type", response.contentType() + "; charset=utf-8")
                .put("Content-Security-Policy", "default-src 'self'")
                .put("X-Content-Type-Options", "nosniff")
                .put("Cache-Control", "no-store");
        Content.Sink.write(output, true, response.body(), callback);
    }
}
