package dev.attest.peer.tls;

import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.net.ProtocolException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A message inside TLS: a format version byte, a type byte, the payload's length in four bytes, and the payload.
 *
 * @param type the ID of a request's service, or one of the constants
 */
@SuppressWarnings("ArrayRecordComponent") // Frames are never compared.
record Frame(int type, byte[] payload) {
    /** The last frame of a client. Its payload is the ping interval in milliseconds, in four bytes. */
    static final int WATCH = 128;

    /** Its payload is empty, or the milliseconds for which its sender has been cut off from Kafka, in four bytes. */
    static final int PING = 129;

    static final int RESPONSE = 130;

    /** Its payload is a message in UTF-8. */
    static final int FAILURE = 131;

    private static final int FORMAT_VERSION = 1;

    /** Returns null if {@code input} ends before a frame. */
    static @Nullable Frame readFrom(DataInputStream input, int maxPayloadBytes) throws IOException {
        int version = input.read();
        if (version < 0) {
            return null;
        }
        if (version != FORMAT_VERSION) {
            throw new ProtocolException("peer frame has format version " + version + "; expected " + FORMAT_VERSION);
        }
        int type = input.readUnsignedByte();
        int length = input.readInt();
        if (length < 0 || length > maxPayloadBytes) {
            throw new ProtocolException("peer frame has length " + length + "; the limit is " + maxPayloadBytes);
        }
        byte[] payload = new byte[length];
        input.readFully(payload);
        return new Frame(type, payload);
    }

    static byte[] encodeDuration(long durationMs) {
        return ByteBuffer.allocate(Integer.BYTES)
                .putInt((int) Math.min(Integer.MAX_VALUE, durationMs))
                .array();
    }

    /** Returns 0 unless {@code payload} holds a duration. */
    static int decodeDuration(byte[] payload) {
        return payload.length == Integer.BYTES
                ? Math.max(0, ByteBuffer.wrap(payload).getInt())
                : 0;
    }

    void writeTo(DataOutputStream output) throws IOException {
        output.writeByte(FORMAT_VERSION);
        output.writeByte(type);
        output.writeInt(payload.length);
        output.write(payload);
        output.flush();
    }
}
