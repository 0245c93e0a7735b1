package dev.attest.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;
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

    private static final int THREAD_COUNT = 4;
    private static final String REQUEST_TIMEOUT_SECONDS = "10";

    private final HttpServer server;
    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);

    /** Binds the port; requests wait until {@link #serve}. */
    public HttpEndpoints(String host, int port) {
        // Otherwise a few unfinished requests would hold every thread.
        System.setProperty("sun.net.httpserver.maxReqTime", REQUEST_TIMEOUT_SECONDS);
        System.setProperty("sun.net.httpserver.nodelay", "true");
        try {
            server = HttpServer.create(new InetSocketAddress(host, port), 0);
        } catch (IOException e) {
            throw new ConfigurationException("cannot listen on " + host + ":" + port + ": " + e.getMessage(), e);
        }
        server.setExecutor(executor);
    }

    public int getPort() {
        return server.getAddress().getPort();
    }

    public void serve(Map<String, Supplier<Response>> pages) {
        Map<String, Handler> handlers = new HashMap<>();
        pages.forEach((path, page) -> handlers.put(path, parameters -> CompletableFuture.completedFuture(page.get())));
        serveHandlers(handlers);
    }

    public void serveHandlers(Map<String, Handler> handlers) {
        server.createContext("/", exchange -> {
            var unused = CompletableFuture.completedFuture(exchange)
                    .thenCompose(request -> createResponse(request, handlers))
                    .exceptionally(HttpEndpoints::createErrorResponse)
                    .thenAcceptAsync(
                            response -> {
                                try (exchange) {
                                    sendResponse(exchange, response);
                                } catch (IOException e) {
                                    throw new UncheckedIOException(e);
                                }
                            },
                            executor);
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private CompletableFuture<Response> createResponse(HttpExchange exchange, Map<String, Handler> handlers) {
        // A page of another site must not reach a loopback server through its own DNS name.
        String host = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Host"), "localhost");
        if (server.getAddress().getAddress().isLoopbackAddress()
                && !host.matches("(localhost|[0-9.]+|\\[[0-9a-f:]+])(:[0-9]+)?")) {
            return createRefusal(403, "on loopback, the Host header must be localhost or an IP address");
        }
        if (!exchange.getRequestMethod().equals("GET")) {
            return createRefusal(405, "only GET is allowed");
        }
        Handler handler = handlers.get(exchange.getRequestURI().getPath());
        return handler == null
                ? createRefusal(404, "paths: " + new TreeSet<>(handlers.keySet()))
                : handler.handleRequest(parseParameters(exchange.getRequestURI().getRawQuery()));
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
        for (String parameter : query == null ? new String[0] : query.split("&", -1)) {
            String[] parts = parameter.split("=", 2);
            if (parameters.put(parts[0], parts.length == 1 ? "" : URLDecoder.decode(parts[1], StandardCharsets.UTF_8))
                    != null) {
                throw new IllegalArgumentException("parameter " + parts[0] + " is repeated");
            }
        }
        return parameters;
    }

    private static void sendResponse(HttpExchange exchange, Response response) throws IOException {
        byte[] body = response.body().getBytes(StandardCharsets.UTF_8);
        exchange.getResponseHeaders().set("Content-Type", response.contentType() + "; charset=utf-8");
        exchange.getResponseHeaders().set("Content-Security-Policy", "default-src 'self'");
        exchange.getResponseHeaders().set("X-Content-Type-Options", "nosniff");
        exchange.getResponseHeaders().set("Cache-Control", "no-store");
        exchange.sendResponseHeaders(response.statusCode(), body.length);
        exchange.getResponseBody().write(body);
    }
}
