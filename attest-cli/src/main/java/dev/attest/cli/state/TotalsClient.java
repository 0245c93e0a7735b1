package dev.attest.cli.state;

import java.io.IOException;
import java.io.InputStream;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Asks a worker's query port for a merchant's totals. */
record TotalsClient(URI url) {
    private static final int TIMEOUT_MS = 15_000;

    TotalsClient {
        if (!url.toString().matches("https?://.+")) {
            throw new IllegalArgumentException("--url must start with http:// or https://, but is " + url);
        }
    }

    String fetchTotals(String merchant, @Nullable Integer partition) throws IOException {
        String path = "/totals?merchant=" + URLEncoder.encode(merchant, StandardCharsets.UTF_8)
                + (partition == null ? "" : "&partition=" + partition);
        HttpURLConnection connection =
                (HttpURLConnection) url.resolve(path).toURL().openConnection();
        connection.setConnectTimeout(TIMEOUT_MS);
        connection.setReadTimeout(TIMEOUT_MS);
        int statusCode = connection.getResponseCode();
        try (InputStream input = statusCode == 200 ? connection.getInputStream() : connection.getErrorStream()) {
            String body = input == null ? "" : new String(input.readAllBytes(), StandardCharsets.UTF_8).strip();
            return switch (statusCode) {
                case 200 -> body;
                case 400 -> throw new IllegalArgumentException(body);
                default -> throw new IllegalStateException(url + " answered " + statusCode + ": " + body);
            };
        }
    }
}
