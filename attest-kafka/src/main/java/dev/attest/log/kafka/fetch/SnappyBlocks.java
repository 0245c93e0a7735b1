package dev.attest.log.kafka.fetch;

import io.airlift.compress.snappy.SnappyDecompressor;
import java.io.ByteArrayInputStream;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.util.Enumeration;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.utils.internals.ByteUtils;

/** The blocks of a snappy payload: a framed sequence from a Java producer, or a single one from librdkafka. */
@SuppressWarnings("JdkObsolete") // SequenceInputStream takes an Enumeration.
final class SnappyBlocks implements Enumeration<InputStream> {
    private static final long FRAME_MAGIC = 0x82_53_4E_41_50_50_59_00L;
    private static final int FRAME_HEADER_BYTES = 16;
    /** An element of 3 bytes yields at most 64. */
    private static final long MAX_RATIO = 22;

    private static final int MAX_CONTENT_BYTES = 64 << 20;

    private final ByteBuffer payload;
    private final boolean isFramed;

    private SnappyBlocks(ByteBuffer payload) {
        this.payload = payload.slice();
        isFramed = skipFrameHeaders();
    }

    /** A decoder allocates the size that a block declares, so this must precede it. */
    static void checkSizes(ByteBuffer payload) {
        for (SnappyBlocks blocks = new SnappyBlocks(payload); blocks.hasMoreElements(); ) {
            ByteBuffer block = blocks.readBlock();
            int contentBytes = getContentBytes(block);
            if (contentBytes < 0 || contentBytes > Math.min(MAX_CONTENT_BYTES, MAX_RATIO * block.remaining())) {
                throw new InvalidRecordException("a snappy block of " + block.remaining()
                        + " bytes declares a content of " + Integer.toUnsignedString(contentBytes) + " bytes");
            }
        }
    }

    /** Decompresses without native code. */
    static InputStream openStream(ByteBuffer payload) {
        return new SequenceInputStream(new SnappyBlocks(payload));
    }

    @Override
    public boolean hasMoreElements() {
        return payload.hasRemaining();
    }

    @Override
    public InputStream nextElement() {
        ByteBuffer block = readBlock();
        byte[] content = new byte[getContentBytes(block)];
        new SnappyDecompressor().decompress(block, ByteBuffer.wrap(content));
        return new ByteArrayInputStream(content);
    }

    private ByteBuffer readBlock() {
        int blockBytes = isFramed ? payload.getInt() : payload.remaining();
        ByteBuffer block = payload.slice(payload.position(), blockBytes);
        payload.position(payload.position() + blockBytes);
        skipFrameHeaders();
        return block;
    }

    private boolean skipFrameHeaders() {
        int start = payload.position();
        while (payload.remaining() >= FRAME_HEADER_BYTES && payload.getLong(payload.position()) == FRAME_MAGIC) {
            payload.position(payload.position() + FRAME_HEADER_BYTES);
        }
        return payload.position() > start;
    }

    private static int getContentBytes(ByteBuffer block) {
        return ByteUtils.readUnsignedVarint(block.duplicate());
    }
}
