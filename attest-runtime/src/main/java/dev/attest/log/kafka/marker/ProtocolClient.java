package dev.attest.log.kafka.marker;

import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.ApiVersions;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.DefaultHostResolver;
import org.apache.kafka.clients.ManualMetadataUpdater;
import org.apache.kafka.clients.NetworkClient;
import org.apache.kafka.clients.NetworkClientUtils;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.metrics.Metrics;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/**
 * Sends a request that the admin client has no method for, on a connection of its own. It uses classes of {@code
 * kafka-clients} that are not public API, so it needs the version that this library was built with.
 */
final class ProtocolClient {
    private final Admin admin;
    private final AdminClientConfig config;

    ProtocolClient(Admin admin, Map<String, Object> adminSettings) {
        this.admin = admin;
        Map<String, Object> settings = new HashMap<>(adminSettings);
        settings.put(AdminClientConfig.METADATA_RECOVERY_STRATEGY_CONFIG, "none");
        settings.remove("bootstrap.resolve.timeout.ms");
        config = new AdminClientConfig(settings);
    }

    /** Blocks for the response. After an exception the broker may have handled the request. */
    AbstractResponse send(int brokerId, AbstractRequest.Builder<?> request)
            throws ExecutionException, InterruptedException, IOException {
        Node broker = admin.describeCluster().nodes().get().stream()
                .filter(node -> node.id() == brokerId)
                .findFirst()
                .orElseThrow(() -> new IOException("broker " + brokerId + " is not available"));
        int timeoutMs = config.getInt(AdminClientConfig.REQUEST_TIMEOUT_MS_CONFIG);
        try (Metrics metrics = new Metrics();
                NetworkClient client = ClientUtils.createNetworkClient(
                        config,
                        List.of(),
                        config.getString(AdminClientConfig.CLIENT_ID_CONFIG),
                        metrics,
                        "protocol",
                        new LogContext(),
                        new ApiVersions(),
                        Time.SYSTEM,
                        /* maxInFlightRequestsPerConnection= */ 1,
                        timeoutMs,
                        /* metadata= */ null,
                        new ManualMetadataUpdater(List.of(broker)),
                        new DefaultHostResolver(),
                        /* throttleTimeSensor= */ null,
                        /* clientTelemetrySender= */ null)) {
            if (!NetworkClientUtils.awaitReady(client, broker, Time.SYSTEM, timeoutMs)) {
                throw new IOException("no connection to broker " + broker + " within " + timeoutMs + " ms");
            }
            return NetworkClientUtils.sendAndReceive(
                            client,
                            client.newClientRequest(broker.idString(), request, Time.SYSTEM.milliseconds(), true),
                            Time.SYSTEM)
                    .responseBody();
        }
    }
}
