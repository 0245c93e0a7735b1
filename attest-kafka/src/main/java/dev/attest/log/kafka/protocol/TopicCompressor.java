package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Objects;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.jspecify.annotations.Nullable;

/** Compresses the batches of one topic, as long as that pays. A changelog of random IDs rarely does. */
final class TopicCompressor {
    private static final int MIN_COMPRESSED_BYTES = 1 << 10;

    /** After a batch that saved too little, this many times its size are sent without an attempt. */
    private static final int SKIP_FACTOR = 8;

    private final Compression compression;
    private @Nullable Lz4FrameEncoder lz4;
    private long bytesToSkip;

    TopicCompressor(Compression compression) {
        this.compression = compression;
    }

    /** Returns whether {@link #appendRecords} is supported. */
    boolean isIncremental() {
        return compression.type() == CompressionType.LZ4;
    }

    /** Adds records to a {@code target} that {@link #compressRecords} has returned, which again has room for them. */
    void appendRecords(byte[] source, int start, int end, int recordCount, ByteBuffer target) {
        Objects.requireNonNull(lz4).extendFrame(source, start, end, recordCount, target);
    }

    /**
     * Compresses the {@code recordCount} records from {@code start} up to {@code end}. {@code target} has {@link
     * Lz4FrameEncoder#computeMaxBytes} remaining.
     *
     * @return {@code target} or a larger copy, positioned after the result; null unless that saves a tenth
     */
    @Nullable
    ByteBuffer compressRecords(byte[] source, int start, int end, int recordCount, ByteBuffer target) {
        int recordBytes = end - start;
        if (compression.type() == CompressionType.NONE || recordBytes < MIN_COMPRESSED_BYTES) {
            return null;
        }
        if (recordBytes <= bytesToSkip) {
            bytesToSkip -= recordBytes;
            return null;
        }
        int targetStart = target.position();
        ByteBuffer result = target;
        if (compression.type() == CompressionType.LZ4) {
            lz4 = lz4 != null ? lz4 : new Lz4FrameEncoder();
            lz4.encodeFrame(source, start, end, recordCount, target);
        } else {
            ByteBufferOutputStream output = new ByteBufferOutputStream(target);
            try (OutputStream compressor = compression.wrapForOutput(output, RecordBatch.CURRENT_MAGIC_VALUE)) {
                compressor.write(source, start, recordBytes);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            result = output.buffer();
        }
        boolean isSmaller = result.position() - targetStart < recordBytes * 0.9;
        bytesToSkip = isSmaller ? 0 : (long) SKIP_FACTOR * recordBytes;
        return isSmaller ? result : null;
    }
}
