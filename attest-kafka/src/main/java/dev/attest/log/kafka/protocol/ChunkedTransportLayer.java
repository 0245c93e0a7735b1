package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import org.apache.kafka.common.network.PlaintextTransportLayer;

/**
 * Moves plaintext through one direct buffer of {@link #CHUNK_BYTES} per thread. For a heap buffer, the JDK would allocate
 * and cache a direct buffer of the whole message's size.
 */
final class ChunkedTransportLayer extends PlaintextTransportLayer {
    private static final int CHUNK_BYTES = 64 << 10;
    private static final ThreadLocal<ByteBuffer> CHUNK =
            ThreadLocal.withInitial(() -> ByteBuffer.allocateDirect(CHUNK_BYTES));

    ChunkedTransportLayer(SelectionKey key) {
        super(key);
    }

    @Override
    public int read(ByteBuffer target) throws IOException {
        ByteBuffer chunk = CHUNK.get();
        int totalBytes = 0;
        while (true) {
            int byteCount = super.read(chunk.clear().limit(Math.min(CHUNK_BYTES, target.remaining())));
            if (byteCount < 0) {
                return totalBytes > 0 ? totalBytes : -1;
            }
            target.put(chunk.flip());
            totalBytes += byteCount;
            if (byteCount < CHUNK_BYTES) {
                return totalBytes;
            }
        }
    }

    @Override
    public int write(ByteBuffer source) throws IOException {
        return (int) write(new ByteBuffer[] {source});
    }

    @Override
    public long write(ByteBuffer[] sources) throws IOException {
        return write(sources, 0, sources.length);
    }

    @Override
    public long write(ByteBuffer[] sources, int offset, int length) throws IOException {
        ByteBuffer chunk = CHUNK.get();
        long totalBytes = 0;
        while (true) {
            chunk.clear();
            for (int index = offset; index < offset + length && chunk.hasRemaining(); index++) {
                ByteBuffer source = sources[index];
                chunk.put(source.slice(source.position(), Math.min(source.remaining(), chunk.remaining())));
            }
            int byteCount = super.write(chunk.flip());
            for (int index = offset, remainingBytes = byteCount; remainingBytes > 0; index++) {
                int skippedBytes = Math.min(remainingBytes, sources[index].remaining());
                sources[index].position(sources[index].position() + skippedBytes);
                remainingBytes -= skippedBytes;
            }
            totalBytes += byteCount;
            if (byteCount < CHUNK_BYTES) {
                return totalBytes;
            }
        }
    }
}
