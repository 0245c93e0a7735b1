package dev.attest.peer.tls;

import dev.attest.control.PeerEndpoint;
import dev.attest.control.WorkerId;
import java.io.BufferedOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.security.cert.CertificateException;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLParameters;
import javax.net.ssl.SSLSocket;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** A connection on which both sides have proved a trusted key. One thread at a time reads and writes. */
final class PeerConnection {
    static final String PROTOCOL = "TLSv1.3";
    static final int HANDSHAKE_TIMEOUT_MS = 5_000;

    private final Socket socket;
    private final DataInputStream input;
    private final DataOutputStream output;
    private final String fingerprint;

    private PeerConnection(Socket socket, SSLSocket secure) throws IOException {
        this.socket = socket;
        socket.setTcpNoDelay(true);
        secure.setEnabledProtocols(new String[] {PROTOCOL});
        secure.setNeedClientAuth(true);
        secure.startHandshake();
        fingerprint = PeerKey.computeFingerprint(secure.getSession().getPeerCertificates()[0]);
        input = new DataInputStream(secure.getInputStream());
        output = new DataOutputStream(new BufferedOutputStream(secure.getOutputStream()));
    }

    static PeerConnection acceptClient(SSLContext context, Socket socket) throws IOException {
        return acceptClient(context, socket, InputStream.nullInputStream());
    }

    /** {@code consumed} has the bytes that were already read from {@code socket}. */
    static PeerConnection acceptClient(SSLContext context, Socket socket, InputStream consumed) throws IOException {
        return new PeerConnection(socket, (SSLSocket) context.getSocketFactory().createSocket(socket, consumed, true));
    }

    static PeerConnection connectToServer(SSLContext context, Socket socket, PeerEndpoint server) throws IOException {
        return connectToServer(context, null, socket, server);
    }

    /** Connects {@code socket}, names {@code client} for the {@link HandshakeGate}, and checks the server's key before any frame is sent. */
    static PeerConnection connectToServer(
            SSLContext context, @Nullable WorkerId client, Socket socket, PeerEndpoint server) throws IOException {
        connectSocket(socket, server);
        SSLSocket secure = (SSLSocket) context.getSocketFactory()
                .createSocket(socket, socket.getInetAddress().getHostAddress(), socket.getPort(), true);
        if (client != null) {
            SSLParameters parameters = secure.getSSLParameters();
            parameters.setApplicationProtocols(new String[] {HandshakeGate.formatProtocolName(client)});
            secure.setSSLParameters(parameters);
        }
        PeerConnection connection = new PeerConnection(socket, secure);
        if (!connection.fingerprint.equals(server.fingerprint())) {
            throw new SSLException(new CertificateException("another worker answers at " + server.formatAddress()));
        }
        return connection;
    }

    static void connectSocket(Socket socket, PeerEndpoint server) throws IOException {
        socket.connect(new InetSocketAddress(server.host(), server.port()), HANDSHAKE_TIMEOUT_MS);
    }

    /** Closes the TCP socket, which never blocks and ends any read or write of another thread. */
    static void closeSocket(Socket socket) {
        Utils.closeQuietly(socket, "a peer connection");
    }

    Socket getSocket() {
        return socket;
    }

    /** Returns the fingerprint of the other side's key. */
    String getFingerprint() {
        return fingerprint;
    }

    /** Returns null if the other side has closed the connection without a reset. */
    @Nullable
    Frame readFrame(int maxPayloadBytes) throws IOException {
        return Frame.readFrom(input, maxPayloadBytes);
    }

    void writeFrame(int type, byte[] payload) throws IOException {
        new Frame(type, payload).writeTo(output);
    }
}
