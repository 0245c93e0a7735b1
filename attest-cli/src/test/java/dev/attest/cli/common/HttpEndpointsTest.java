package dev.attest.cli.common;

import static org.assertj.core.api.Assertions.assertThat;

import dev.attest.cli.common.HttpEndpoints.Response;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.net.InetAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.regex.Pattern;
import javax.management.JMException;
import javax.management.ObjectName;
import org.awaitility.Awaitility;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(120)
class HttpEndpointsTest {
    @Test
    void clientsThatDoNotReadBlockNoOther() throws IOException {
        Response large = Response.createText(200, "x".repeat(8 << 20));
        List<Socket> clients = new ArrayList<>();
        try (HttpEndpoints endpoints = new HttpEndpoints("127.0.0.1", 0)) {
            endpoints.serve(Map.of("/", () -> large));
            while (clients.size() < 20) {
                Socket client = sendRequest(endpoints);
                clients.add(client);
                assertThat(client.getInputStream().readNBytes(12)).asString().isEqualTo("HTTP/1.1 200");
            }
        } finally {
            for (Socket client : clients) {
                client.close();
            }
        }
    }

    @Test
    void abandonedRequestsAreReleased() throws Exception {
        CompletableFuture<Response> response = new CompletableFuture<>();
        Semaphore arrivals = new Semaphore(0);
        try (HttpEndpoints endpoints = new HttpEndpoints("127.0.0.1", 0)) {
            endpoints.serveHandlers(Map.of("/", parameters -> {
                arrivals.release();
                return response;
            }));
            for (int count = 0; count < 200; count++) {
                try (Socket client = sendRequest(endpoints)) {
                    client.setSoLinger(true, 0);
                    arrivals.acquire();
                }
            }
            assertThat(countLiveConnections()).isGreaterThanOrEqualTo(200);
            response.complete(Response.createText(200, "late"));
            Awaitility.await()
                    .atMost(Duration.ofSeconds(25))
                    .untilAsserted(() -> assertThat(countLiveConnections()).isLessThan(50));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "caf%C3%A9,200",
        "caf%EF%BF%BD,200",
        "caf%E9,400",
        "caf%E9x,400",
        "caf\u00e9,400",
        "%ED%A0%80,400",
        "%zz,400"
    })
    void parameterThatIsNotUtf8IsRefused(String value, int expectedStatus) throws IOException {
        try (HttpEndpoints endpoints = new HttpEndpoints("127.0.0.1", 0)) {
            endpoints.serve(Map.of("/", () -> Response.createText(200, "")));
            try (Socket client = new Socket(InetAddress.getLoopbackAddress(), endpoints.getPort())) {
                client.getOutputStream()
                        .write(("GET /?merchant=" + value + " HTTP/1.1\r\nHost: localhost\r\nConnection: close\r\n\r\n")
                                .getBytes(StandardCharsets.ISO_8859_1));

                assertThat(client.getInputStream().readAllBytes())
                        .asString()
                        .startsWith("HTTP/1.1 " + expectedStatus)
                        .endsWith(expectedStatus == 400 ? "the query is not percent-encoded UTF-8\n" : "\n");
            }
        }
    }

    private static long countLiveConnections() throws JMException {
        Object histogram = ManagementFactory.getPlatformMBeanServer()
                .invoke(
                        new ObjectName("com.sun.management:type=DiagnosticCommand"),
                        "gcClassHistogram",
                        new Object[] {null},
                        new String[] {String[].class.getName()});
        return Pattern.compile("(\\d+) +\\d+ +\\S+\\.HttpConnection\\s")
                .matcher(histogram.toString())
                .results()
                .mapToLong(match -> Long.parseLong(match.group(1)))
                .sum();
    }

    private static Socket sendRequest(HttpEndpoints endpoints) throws IOException {
        Socket socket = new Socket(InetAddress.getLoopbackAddress(), endpoints.getPort());
        socket.setSoTimeout(25_000);
        socket.getOutputStream().write("GET / HTTP/1.1\r\nHost: localhost\r\n\r\n".getBytes(StandardCharsets.UTF_8));
        return socket;
    }
}
