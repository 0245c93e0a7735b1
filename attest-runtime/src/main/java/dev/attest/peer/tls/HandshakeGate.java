package dev.attest.peer.tls;

import dev.attest.control.WorkerId;
import dev.attest.peer.PeerDirectory;
import dev.attest.runtime.Clock;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.net.Socket;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.UUID;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Bounds the rate of failed handshakes, in each of which the server signs before it sees the client's key. A client that names
 * a known worker in its first TLS record is exempt: only a reader of the control topic or of the network knows such an ID. Thread-safe.
 */
final class HandshakeGate {
    private static final int MAX_FAILURE_BURST = 32;
    private static final long FAILURE_INTERVAL_MS = 500;
    private static final int RECORD_HEADER_BYTES = 5;
    private static final byte HANDSHAKE_RECORD_TYPE = 22;
    private static final String UUID_GROUP = "([0-9a-f]{8}(?:-[0-9a-f]{4}){3}-[0-9a-f]{12})";
    private static final Pattern PROTOCOL_NAME = Pattern.compile("attest/" + UUID_GROUP + "/" + UUID_GROUP);

    private final PeerContext context;

    /** The time at which the budget is full again. */
    private long restoredAtMs = Long.MIN_VALUE;

    HandshakeGate(PeerContext context) {
        this.context = context;
    }

    /** Returns the application protocol that a client offers. No server selects it. */
    static String formatProtocolName(WorkerId worker) {
        return "attest/" + worker.directoryId() + "/" + worker.processId();
    }

    /** Completes the server's handshake on {@code socket}, or throws. */
    PeerConnection acceptClient(Socket socket) throws IOException {
        byte[] hello = readFirstRecord(socket);
        boolean isExempt = namesKnownWorker(hello, context.directory());
        if (!isExempt && !hasBudget()) {
            throw new ProtocolException("too many handshakes of unknown clients have failed");
        }
        try {
            return PeerConnection.acceptClient(context.tls(), socket, new ByteArrayInputStream(hello));
        } catch (IOException e) {
            if (!isExempt) {
                recordFailure();
            }
            throw e;
        }
    }

    private static byte[] readFirstRecord(Socket socket) throws IOException {
        byte[] header = socket.getInputStream().readNBytes(RECORD_HEADER_BYTES);
        if (header.length < RECORD_HEADER_BYTES || header[0] != HANDSHAKE_RECORD_TYPE) {
            throw new ProtocolException("the client has sent no TLS handshake");
        }
        byte[] body = socket.getInputStream().readNBytes(ByteBuffer.wrap(header).getChar(RECORD_HEADER_BYTES - 2));
        return ByteBuffer.allocate(header.length + body.length)
                .put(header)
                .put(body)
                .array();
    }

    private static boolean namesKnownWorker(byte[] hello, PeerDirectory directory) {
        Matcher name = PROTOCOL_NAME.matcher(new String(hello, StandardCharsets.ISO_8859_1));
        return name.find()
                && directory.findEndpoint(new WorkerId(UUID.fromString(name.group(1)), UUID.fromString(name.group(2))))
                        != null;
    }

    private synchronized boolean hasBudget() {
        return restoredAtMs < Clock.SYSTEM.getMonotonicMs() + MAX_FAILURE_BURST * FAILURE_INTERVAL_MS;
    }

    private synchronized void recordFailure() {
        restoredAtMs = Math.max(restoredAtMs, Clock.SYSTEM.getMonotonicMs()) + FAILURE_INTERVAL_MS;
    }
}
