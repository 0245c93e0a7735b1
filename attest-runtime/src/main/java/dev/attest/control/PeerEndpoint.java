package dev.attest.control;

/**
 * Where one worker process accepts peer connections, and how it proves its identity.
 *
 * @param fingerprint the SHA-256 of its public key, in hexadecimal
 */
public record PeerEndpoint(String host, int port, String fingerprint) {
    public String formatAddress() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
