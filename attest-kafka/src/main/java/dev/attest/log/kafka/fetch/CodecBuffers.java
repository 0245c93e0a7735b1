package dev.attest.log.kafka.fetch;

import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.utils.internals.BufferSupplier;

/** Keeps one buffer of each of the few sizes that codecs use. Kafka's supplier keeps all. Not thread-safe. */
final class CodecBuffers extends BufferSupplier {
    private final Map<Integer, ByteBuffer> buffersByCapacity = new HashMap<>();

    @Override
    public ByteBuffer get(int capacity) {
        ByteBuffer buffer = buffersByCapacity.remove(capacity);
        return buffer != null ? buffer : ByteBuffer.allocate(capacity);
    }

    @Override
    public void release(ByteBuffer buffer) {
        buffersByCapacity.put(buffer.capacity(), buffer.clear());
    }

    @Override
    public void close() {
        buffersByCapacity.clear();
    }
}
