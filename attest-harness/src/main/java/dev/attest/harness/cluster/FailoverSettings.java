package dev.attest.harness.cluster;

import java.util.HashMap;
import java.util.Map;

/** Makes the clients that generate and measure load leave a silent broker, so that a measured stall is not their own. */
public final class FailoverSettings {
    private FailoverSettings() {}

    /** Returns a mutable copy of {@code clientProperties}, with short timeouts where it sets none. */
    public static Map<String, Object> addDefaults(Map<String, ?> clientProperties) {
        Map<String, Object> properties = new HashMap<>(Map.of(
                "request.timeout.ms", 3_000,
                "socket.connection.setup.timeout.ms", 500,
                "socket.connection.setup.timeout.max.ms", 2_000,
                "metadata.max.age.ms", 1_000));
        properties.putAll(clientProperties);
        return properties;
    }
}
