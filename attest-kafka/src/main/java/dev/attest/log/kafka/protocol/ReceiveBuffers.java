package dev.attest.log.kafka.protocol;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import org.apache.kafka.common.memory.MemoryPool;

/** Reuses the buffers of large responses, which the collector would allocate in the old generation. Not thread-safe. */
final class ReceiveBuffers implements MemoryPool {
    private static final int MIN_POOLED_BYTES = 64 << 10;
    private static final int MAX_POOLED_BYTES = 8 << 20;
    private static final int MAX_FREE_COUNT = 4;

    private final ArrayDeque<ByteBuffer> freeBuffers = new ArrayDeque<>();
    private int usedCount;

    /** Returns whether a large response is being received or handled. */
    boolean isInUse() {
        return usedCount > 0;
    }

    @Override
    public ByteBuffer tryAllocate(int sizeBytes) {
        if (!isPooled(sizeBytes)) {
            return ByteBuffer.allocate(sizeBytes);
        }
        usedCount++;
        ByteBuffer buffer = freeBuffers.poll();
        if (buffer == null || buffer.capacity() < sizeBytes) {
            buffer = ByteBuffer.allocate(Math.min(MAX_POOLED_BYTES, sizeBytes + sizeBytes / 4));
        }
        return buffer.clear().limit(sizeBytes);
    }

    @Override
    public void release(ByteBuffer buffer) {
        if (!isPooled(buffer.capacity())) {
            return;
        }
        usedCount--;
        if (freeBuffers.size() < MAX_FREE_COUNT) {
            freeBuffers.push(buffer);
        }
    }

    @Override
    public long size() {
        return Long.MAX_VALUE;
    }

    @Override
    public long availableMemory() {
        return Long.MAX_VALUE;
    }

    @Override
    public boolean isOutOfMemory() {
        return false;
    }

    private static boolean isPooled(int sizeBytes) {
        return sizeBytes >= MIN_POOLED_BYTES && sizeBytes <= MAX_POOLED_BYTES;
    }
}
