package dev.attest.peer.tls;

import dev.attest.config.PeerSettings;
import dev.attest.control.PeerEndpoint;
import java.io.IOException;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import org.apache.kafka.common.utils.Utils;

/** The listening socket, and the address under which other workers reach it. */
record PeerPort(PeerSettings settings, ServerSocket listener) {
    private static final int BACKLOG = 256;

    /** Does nothing if the listener is bound already. */
    void bindListener() throws IOException {
        if (!listener.isBound()) {
            InetAddress address =
                    settings.host().isEmpty() ? findLocalAddress() : InetAddress.getAllByName(settings.host())[0];
            listener.bind(new InetSocketAddress(address, settings.port()), BACKLOG);
        }
    }

    PeerEndpoint createEndpoint(String fingerprint) throws IOException {
        String host = settings.advertisedHost();
        if (host.isEmpty()) {
            InetAddress bound = listener.getInetAddress();
            host = (bound.isAnyLocalAddress() ? findLocalAddress() : bound).getHostAddress();
        }
        int port = settings.advertisedPort() == 0 ? listener.getLocalPort() : settings.advertisedPort();
        return new PeerEndpoint(host, port, fingerprint);
    }

    /** Returns the source address of the route to a bootstrap server. Connecting a datagram socket sends no packet. */
    private InetAddress findLocalAddress() throws IOException {
        IOException failure = new IOException("no route to any of " + settings.bootstrapServers());
        for (String server : settings.bootstrapServers()) {
            try (DatagramSocket socket = new DatagramSocket()) {
                socket.connect(new InetSocketAddress(Utils.getHost(server), Utils.getPort(server)));
                return socket.getLocalAddress();
            } catch (IOException | RuntimeException e) {
                failure.addSuppressed(e);
            }
        }
        throw failure;
    }
}
