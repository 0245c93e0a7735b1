package dev.attest.config;

import java.util.List;

/**
 * The settings of a worker's peer port.
 *
 * @param host the address to bind, or empty for the interface that reaches one of {@code bootstrapServers}
 * @param port 0 for any free port, or -1 for none
 * @param advertisedHost the host that other workers connect to, or empty for the bound address
 * @param advertisedPort the port that other workers connect to, or 0 for the bound port
 */
public record PeerSettings(
        String host, int port, String advertisedHost, int advertisedPort, List<String> bootstrapServers) {
    public boolean isEnabled() {
        return port >= 0;
    }
}
