package dev.attest.log.kafka.fetch;

import java.nio.ByteBuffer;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** An LZ4 frame of one compressed block, as Java producers write it. A stream would cost more than its content. */
final class SmallLz4Frame {
    static final int MAX_CONTENT_BYTES = 64 << 10;

    /** The magic number; independent blocks without checksums; blocks of 64 KiB; the checksum of these flags. */
    private static final ByteBuffer HEADER =
            ByteBuffer.wrap(new byte[] {0x04, 0x22, 0x4d, 0x18, 0x60, 0x40, (byte) 0x82});

    private static final int BLOCK_START = HEADER.limit() + Integer.BYTES;
    private static final int OVERHEAD_BYTES = BLOCK_START + Integer.BYTES;
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();

    private SmallLz4Frame() {}

    /** Returns the size of the content, or -1 if {@code frame}, which starts at index 0, has another form. */
    @SuppressWarnings("ByteBufferBackingArray") // The frame is a slice of an array.
    static int tryDecompress(ByteBuffer frame, byte[] target, int targetStart) {
        int blockBytes = frame.limit() - OVERHEAD_BYTES;
        if (blockBytes <= 0
                || !frame.slice(0, HEADER.limit()).equals(HEADER)
                || Integer.reverseBytes(frame.getInt(HEADER.limit())) != blockBytes
                || frame.getInt(BLOCK_START + blockBytes) != 0) {
            return -1;
        }
        return DECOMPRESSOR.decompress(
                frame.array(), frame.arrayOffset() + BLOCK_START, blockBytes, target, targetStart, MAX_CONTENT_BYTES);
    }
}
