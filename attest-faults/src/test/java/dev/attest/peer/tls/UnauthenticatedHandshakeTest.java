package dev.attest.peer.tls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.attest.config.PeerSettings;
import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import dev.attest.peer.PeerDirectory;
import dev.attest.peer.PeerNetwork;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import javax.net.ssl.SSLContext;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** In TLS 1.3 the server does its key exchange and signs before it sees the client's key. */
class UnauthenticatedHandshakeTest {
    private static final int CONNECTION_COUNT = 2 * PeerServer.MAX_HANDSHAKE_COUNT;

    private static final PeerDirectory EMPTY_DIRECTORY = new PeerDirectory() {
        @Override
        public @Nullable PeerEndpoint findEndpoint(WorkerId worker) {
            return null;
        }

        @Override
        public @Nullable WorkerId findWorker(String fingerprint) {
            return null;
        }
    };

    @Test
    void serverSignsFewHandshakesForAnUnknownKey() throws Exception {
        try (PeerNetwork server = TlsPeerNetwork.open(new PeerSettings("", 0, "", 0, List.of("127.0.0.1:9092")))) {
            PeerEndpoint endpoint = server.start(EMPTY_DIRECTORY).join();
            AtomicInteger signedCount = new AtomicInteger();
            // The server's certificate arrives together with its signature. The client rejects it.
            SSLContext client = new PeerKey().createContext(fingerprint -> {
                signedCount.incrementAndGet();
                return false;
            });
            for (int count = 0; count < CONNECTION_COUNT; count++) {
                try (Socket socket = new Socket()) {
                    assertThatIOException().isThrownBy(() -> PeerConnection.connectToServer(client, socket, endpoint));
                }
            }

            assertThat(signedCount).as("signed handshakes").hasValueLessThan(CONNECTION_COUNT / 2);
        }
    }
}
