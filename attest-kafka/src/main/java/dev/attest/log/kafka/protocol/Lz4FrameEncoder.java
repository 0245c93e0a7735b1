package dev.attest.log.kafka.protocol;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.HexFormat;
import net.jpountz.lz4.LZ4Compressor;
import net.jpountz.lz4.LZ4Factory;
import org.jspecify.annotations.Nullable;

/**
 * Writes the LZ4 frames of one topic's batches. Kafka's stream would allocate 128 KiB for each. Large blocks go to a
 * {@link TemplateCompressor} as long as it compresses about as well as the library ({@code journal/hot-path.md}).
 */
@SuppressWarnings("ByteBufferBackingArray") // Targets are whole arrays.
final class Lz4FrameEncoder {
    /** The magic number; version 1 with independent blocks and no checksums; 64 KiB blocks; the header's checksum. */
    private static final byte[] FRAME_HEADER = HexFormat.of().parseHex("04224d18" + "60" + "40" + "82");

    static final int BLOCK_BYTES = 64 << 10;
    private static final int END_MARK = 0;
    private static final int UNCOMPRESSED_FLAG = 1 << 31;
    private static final int MIN_TEMPLATE_RECORD_COUNT = 64;
    private static final int BLOCKS_PER_TRIAL = 256;

    /** By how much the template's blocks may exceed the library's block of the last trial, relative to their input. */
    private static final double MAX_SIZE_FACTOR = 1.3;

    private final LZ4Compressor library = LZ4Factory.fastestInstance().fastCompressor();
    private @Nullable TemplateCompressor template;
    private double maxTemplateRatio;
    private int blocksUntilTrial;

    /** Returns the room that a frame of {@code sourceBytes} needs. */
    static int computeMaxBytes(int sourceBytes) {
        return sourceBytes + sourceBytes / 128 + 64 + TemplateCompressor.TARGET_PADDING_BYTES;
    }

    /** Appends the frame of the {@code recordCount} records from {@code start} up to {@code end} to {@code target}. */
    void encodeFrame(byte[] source, int start, int end, int recordCount, ByteBuffer target) {
        extendFrame(source, start, end, recordCount, target.put(FRAME_HEADER).putInt(END_MARK));
    }

    /** Adds records to the frame that ends at the position of {@code target}. */
    void extendFrame(byte[] source, int start, int end, int recordCount, ByteBuffer target) {
        int recordBytes = Math.max(1, (end - start) / recordCount);
        ByteBuffer frame =
                target.duplicate().order(ByteOrder.LITTLE_ENDIAN).position(target.position() - Integer.BYTES);
        for (int blockStart = start; blockStart < end; blockStart += BLOCK_BYTES) {
            int length = Math.min(BLOCK_BYTES, end - blockStart);
            int output = frame.position() + Integer.BYTES;
            int blockBytes = compressBlock(source, blockStart, length, recordBytes, frame.array(), output);
            if (blockBytes < length) {
                frame.putInt(blockBytes).position(output + blockBytes);
            } else {
                frame.putInt(length | UNCOMPRESSED_FLAG).put(source, blockStart, length);
            }
        }
        target.position(frame.putInt(END_MARK).position());
    }

    private int compressBlock(byte[] source, int start, int length, int recordBytes, byte[] target, int output) {
        if (length / recordBytes >= MIN_TEMPLATE_RECORD_COUNT) {
            if (blocksUntilTrial-- == 0) {
                blocksUntilTrial = BLOCKS_PER_TRIAL;
                maxTemplateRatio = MAX_SIZE_FACTOR * library.compress(source, start, length, target, output) / length;
                template = TemplateCompressor.learnTemplate(source, start, start + length, recordBytes);
            }
            if (template != null) {
                int blockBytes = template.compressBlock(source, start, start + length, target, output) - output;
                if (blockBytes <= maxTemplateRatio * length) {
                    return blockBytes;
                }
                // A template that has served for a while is replaced soon; records without one cost few trials.
                blocksUntilTrial = blocksUntilTrial == BLOCKS_PER_TRIAL ? BLOCKS_PER_TRIAL : blocksUntilTrial / 8;
                template = null;
            }
        }
        return library.compress(source, start, length, target, output);
    }
}
