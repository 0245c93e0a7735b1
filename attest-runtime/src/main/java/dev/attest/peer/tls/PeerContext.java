package dev.attest.peer.tls;

import dev.attest.control.PeerEndpoint;
import dev.attest.peer.PeerDirectory;
import java.io.IOException;
import java.net.Socket;
import javax.net.ssl.SSLContext;

/** What the parts of a started network share. */
record PeerContext(SSLContext tls, String fingerprint, PeerDirectory directory, PeerThreads threads) {
    PeerConnection connectToServer(Socket socket, PeerEndpoint server) throws IOException {
        return PeerConnection.connectToServer(tls, directory.findWorker(fingerprint), socket, server);
    }
}
