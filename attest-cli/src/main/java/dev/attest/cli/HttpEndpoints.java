package dev.attest.cli;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.attest.config.ConfigurationException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Supplier;

/** A read-only HTTP server with a fixed set of paths. */
public final class HttpEndpoints implements AutoCloseable {
    /** The answer to a GET request. */
    public record Response(int statusCode, String contentType, String body) {
        public static Response createText(int statusCode, String text) {
            return new Response(statusCode, "text/plain", text + "\n");
        }
    }

    private static final int THREAD_COUNT = 4;
    private static final String REQUEST_TIMEOUT_SECONDS = "10";

    private final HttpServer server;
    private final ExecutorService executor = Executors.newFixedThreadPool(THREAD_COUNT);

    /** Binds the port; requests wait until {@link #serve}. */
    public HttpEndpoints(String host, int port) {
        // Otherwise a few unfinished requests would hold every thread.
        System.setProperty("sun.net.httpserver.maxReqTime", REQUEST_TIMEOUT_SECONDS);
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

    public void serve(Map<String, Supplier<Response>> handlers) {
        server.createContext("/", exchange -> {
            try (exchange) {
                sendResponse(exchange, createResponse(exchange, handlers));
            }
        });
        server.start();
    }

    @Override
    public void close() {
        server.stop(0);
        executor.shutdownNow();
    }

    private Response createResponse(HttpExchange exchange, Map<String, Supplier<Response>> handlers) {
        // A page of another site must not reach a loopback server through its own DNS name.
        String host = Objects.requireNonNullElse(exchange.getRequestHeaders().getFirst("Host"), "localhost");
        if (server.getAddress().getAddress().isLoopbackAddress()
                && !host.matches("(localhost|[0-9.]+|\\[[0-9a-f:]+])(:[0-9]+)?")) {
            return Response.createText(403, "on loopback, the Host header must be localhost or an IP address");
        }
        if (!exchange.getRequestMethod().equals("GET")) {
            return Response.createText(405, "only GET is allowed");
        }
        Supplier<Response> handler = handlers.get(exchange.getRequestURI().getPath());
        try {
            return handler == null
                    ? Response.createText(404, "paths: " + new TreeSet<>(handlers.keySet()))
                    : handler.get();
        } catch (RuntimeException e) {
            return Response.createText(503, String.valueOf(e.getMessage()));
        }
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
