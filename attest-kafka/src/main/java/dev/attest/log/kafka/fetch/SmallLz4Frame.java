package dev.attest.log.kafka.fetch;

import dev.attest.store.io.Bytes;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;

/** An LZ4 frame of one compressed block, as Java producers write it. A stream would cost more than its content. */
final class SmallLz4Frame {
    static final int MAX_CONTENT_BYTES = 64 << 10;

    /** From the lowest byte: the magic number; independent blocks without checksums; 64 KiB; the flags' checksum. */
    private static final long HEADER = 0x82_40_60_184D2204L;

    private static final int HEADER_BYTES = 7;
    private static final long HEADER_MASK = (1L << (Byte.SIZE * HEADER_BYTES)) - 1;
    private static final int BLOCK_START = HEADER_BYTES + Integer.BYTES;
    private static final int OVERHEAD_BYTES = BLOCK_START + Integer.BYTES;
    private static final LZ4SafeDecompressor DECOMPRESSOR =
            LZ4Factory.fastestInstance().safeDecompressor();

    private SmallLz4Frame() {}

    /** Returns the size of the content, or -1 if the frame at {@code start} has another form. */
    static int tryDecompress(byte[] source, int start, int frameBytes, byte[] target, int targetStart) {
        int blockBytes = frameBytes - OVERHEAD_BYTES;
        if (blockBytes <= 0
                || (Bytes.getLong(source, start) & HEADER_MASK) != HEADER
                || Bytes.getInt(source, start + HEADER_BYTES) != blockBytes
                || Bytes.getInt(source, start + BLOCK_START + blockBytes) != 0) {
            return -1;
        }
        return DECOMPRESSOR.decompress(source, start + BLOCK_START, blockBytes, target, targetStart, MAX_CONTENT_BYTES);
    }
}
