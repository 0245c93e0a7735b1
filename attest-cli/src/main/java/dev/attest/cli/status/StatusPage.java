package dev.attest.cli.status;

import dev.attest.cli.common.HttpEndpoints;
import dev.attest.cli.common.HttpEndpoints.Response;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Serves the status page. However many browsers poll it, one read of Kafka is in progress at a time. */
final class StatusPage {
    private static final long MAX_AGE_NANOS = Duration.ofSeconds(1).toNanos();

    private final Supplier<StatusView> source;
    private @Nullable StatusView status;
    private long readNanos;

    private StatusPage(Supplier<StatusView> source) {
        this.source = source;
    }

    static void servePage(HttpEndpoints endpoints, Supplier<StatusView> source) {
        StatusPage page = new StatusPage(source);
        endpoints.serve(Map.of(
                "/",
                () -> readResource("index.html", "text/html"),
                "/status.css",
                () -> readResource("status.css", "text/css"),
                "/status.js",
                () -> readResource("status.js", "text/javascript"),
                "/status.json",
                () -> new Response(200, "application/json", StatusJson.formatStatus(page.getStatus())),
                "/metrics",
                () -> new Response(200, "text/plain; version=0.0.4", StatusMetrics.formatStatus(page.getStatus()))));
    }

    private synchronized StatusView getStatus() {
        if (status == null || System.nanoTime() - readNanos > MAX_AGE_NANOS) {
            status = source.get();
            readNanos = System.nanoTime();
        }
        return status;
    }

    private static Response readResource(String name, String contentType) {
        try (InputStream input = Objects.requireNonNull(StatusPage.class.getResourceAsStream(name))) {
            return new Response(200, contentType, new String(input.readAllBytes(), StandardCharsets.UTF_8));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
