package dev.attest.log.kafka.fetch;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdIOException;
import com.github.luben.zstd.ZstdInputStreamNoFinalizer;
import dev.attest.log.kafka.protocol.NativeCodecs;
import io.airlift.compress.zstd.ZstdInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.SequenceInputStream;
import java.io.UncheckedIOException;
import java.lang.ref.SoftReference;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.common.utils.internals.BufferSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The decompressed content of one record batch. A batch chooses the size of its codec's buffers, so the collector may
 * take those of a suspended stream, which then decompresses again up to its position. Not thread-safe.
 *
 * <p>An {@link InvalidRecordException} is a property of the batch. An {@link IOException} comes from the codec, and can
 * also have a cause in this process.
 */
final class BatchStream extends InputStream {
    private static final int SKIP_BUFFER_BYTES = 32 << 10;

    /** The native window of zstd grows with the content, up to 128 MiB. Only levels 20 to 22 declare more than 8 MiB. */
    private static final int MAX_LARGE_WINDOW_CONTENT_BYTES = 32 << 20;

    private static final int MAX_WINDOW_LOG = 23;

    /** A zstd frame starts with these bytes, a byte of flags and, unless it is a single segment, its window descriptor. */
    private static final int ZSTD_MAGIC = 0x28B52FFD;

    private static final int SINGLE_SEGMENT_FLAG = 0x20;
    private static final int WINDOW_INDEX = 5;
    private static final int MAX_WINDOW_DESCRIPTOR = (MAX_WINDOW_LOG - 10) << 3;

    private final CompressionType codec;
    private final byte[] array;
    private final int payloadStart;
    private final int payloadBytes;
    private final BufferSupplier buffers;
    private @Nullable InputStream decompressor;
    private @Nullable SoftReference<InputStream> suspendedDecompressor;
    private long decompressedBytes;
    private boolean isWindowLimited;
    /** Bytes that were given back. They end at {@link #nextPosition}. */
    private ByteBuffer unreadBytes = ByteBuffer.allocate(0);

    private long nextPosition;

    BatchStream(CompressionType codec, byte[] array, int payloadStart, int payloadBytes, BufferSupplier buffers) {
        this.codec = codec;
        this.array = array;
        this.payloadStart = payloadStart;
        this.payloadBytes = payloadBytes;
        this.buffers = buffers;
    }

    long getPosition() {
        return nextPosition - unreadBytes.remaining();
    }

    /** Throws at the end of the content, because only a field of a record is read this way. */
    @Override
    public int read() throws IOException {
        return Byte.toUnsignedInt(readExactly(1)[0]);
    }

    @Override
    public int read(byte[] target, int start, int length) throws IOException {
        if (unreadBytes.hasRemaining()) {
            int byteCount = Math.min(length, unreadBytes.remaining());
            unreadBytes.get(target, start, byteCount);
            return byteCount;
        }
        discardSkippedBytes(Long.MAX_VALUE);
        int byteCount = decompress(target, start, length);
        nextPosition = decompressedBytes;
        return byteCount;
    }

    byte[] readExactly(int byteCount) throws IOException {
        byte[] bytes = new byte[byteCount];
        if (readNBytes(bytes, 0, byteCount) < byteCount) {
            throw describeTruncation();
        }
        return bytes;
    }

    /** Gives back {@code bytes}, which were the last to be read. */
    void unread(ByteBuffer bytes) {
        unreadBytes = ByteBuffer.allocate(bytes.remaining() + unreadBytes.remaining())
                .put(bytes)
                .put(unreadBytes)
                .flip();
    }

    /** Takes constant time. The work is left to {@link #discardSkippedBytes} or the next read. */
    void skipLazily(long byteCount) {
        int unreadCount = (int) Math.min(byteCount, unreadBytes.remaining());
        unreadBytes.position(unreadBytes.position() + unreadCount);
        nextPosition += byteCount - unreadCount;
    }

    /** Decompresses up to the position, but stops once it has {@code maxBytes}. Returns the number of bytes. */
    long discardSkippedBytes(long maxBytes) throws IOException {
        resume();
        long byteCount = Math.min(maxBytes, nextPosition - decompressedBytes);
        byte[] discarded = new byte[(int) Math.min(byteCount, SKIP_BUFFER_BYTES)];
        for (long end = decompressedBytes + byteCount; decompressedBytes < end; ) {
            if (decompress(discarded, 0, (int) Math.min(discarded.length, end - decompressedBytes)) < 0) {
                throw describeTruncation();
            }
        }
        return byteCount;
    }

    /** Returns a thread-safe function that decompresses {@code byteCount} bytes at {@code position} again. */
    Supplier<byte[]> createLoader(long position, int byteCount) {
        return () -> {
            try (BatchStream copy =
                    new BatchStream(codec, array, payloadStart, payloadBytes, BufferSupplier.NO_CACHING)) {
                copy.skipLazily(position);
                return copy.readExactly(byteCount);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }

    /** Lets the collector take the codec's buffers until the next read, unless they are native memory. */
    void suspend() {
        if (decompressor != null && !(codec == CompressionType.ZSTD && NativeCodecs.isAvailable(codec))) {
            suspendedDecompressor = new SoftReference<>(decompressor);
            decompressor = null;
        }
    }

    @Override
    public void close() {
        resume();
        Utils.closeQuietly(decompressor, "record batch");
        decompressor = null;
        unreadBytes = ByteBuffer.allocate(0);
    }

    private void resume() {
        if (suspendedDecompressor != null) {
            decompressor = suspendedDecompressor.get();
            suspendedDecompressor = null;
            decompressedBytes = decompressor == null ? 0 : decompressedBytes;
        }
    }

    private int decompress(byte[] target, int start, int length) throws IOException {
        try {
            if (codec == CompressionType.ZSTD
                    && decompressedBytes > MAX_LARGE_WINDOW_CONTENT_BYTES
                    && !isWindowLimited
                    && NativeCodecs.isAvailable(codec)) {
                reopenWithLimitedWindow();
            }
            decompressor = decompressor != null ? decompressor : openDecompressor();
            int byteCount = decompressor.read(target, start, length);
            decompressedBytes += Math.max(0, byteCount);
            return byteCount;
        } catch (ZstdIOException e) {
            if (isWindowLimited && e.getErrorCode() == Zstd.errFrameParameterWindowTooLarge()) {
                throw new InvalidRecordException("a zstd batch with a window above " + (1 << MAX_WINDOW_LOG)
                        + " bytes has more than " + MAX_LARGE_WINDOW_CONTENT_BYTES + " bytes of content");
            }
            throw e;
        } catch (InvalidRecordException e) {
            throw e;
        } catch (RuntimeException e) {
            String decoder = NativeCodecs.isAvailable(codec)
                    ? ""
                    : " without its native library, which needs a writable and executable java.io.tmpdir";
            throw new IOException("cannot decompress a " + codec + " batch" + decoder + ": " + e, e);
        }
    }

    private void reopenWithLimitedWindow() throws IOException {
        Utils.closeQuietly(decompressor, "record batch");
        isWindowLimited = true;
        decompressor = new ZstdInputStreamNoFinalizer(new ByteArrayInputStream(array, payloadStart, payloadBytes))
                .setLongMax(MAX_WINDOW_LOG);
        decompressor.skipNBytes(decompressedBytes);
    }

    private InputStream openDecompressor() {
        ByteBuffer payload = ByteBuffer.wrap(array, payloadStart, payloadBytes).slice();
        if (codec == CompressionType.SNAPPY) {
            SnappyBlocks.checkSizes(payload);
        }
        if (NativeCodecs.isAvailable(codec)) {
            return Compression.of(codec).build().wrapForInput(payload, RecordBatch.MAGIC_VALUE_V2, buffers);
        }
        return codec == CompressionType.SNAPPY
                ? SnappyBlocks.openStream(payload)
                : new ZstdInputStream(openPayloadWithLimitedWindow());
    }

    /**
     * The Java decoder refuses a frame that declares a window above 8 MiB, however little content it has. With a lower
     * declaration it fails only at a reference that exceeds its window (RFC 8878, section 3.1.1.1).
     */
    private InputStream openPayloadWithLimitedWindow() {
        byte[] header =
                Arrays.copyOfRange(array, payloadStart, payloadStart + Math.min(payloadBytes, WINDOW_INDEX + 1));
        if (header.length > WINDOW_INDEX
                && ByteBuffer.wrap(header).getInt() == ZSTD_MAGIC
                && (header[WINDOW_INDEX - 1] & SINGLE_SEGMENT_FLAG) == 0) {
            header[WINDOW_INDEX] = (byte) Math.min(Byte.toUnsignedInt(header[WINDOW_INDEX]), MAX_WINDOW_DESCRIPTOR);
        }
        return new SequenceInputStream(
                new ByteArrayInputStream(header),
                new ByteArrayInputStream(array, payloadStart + header.length, payloadBytes - header.length));
    }

    private static InvalidRecordException describeTruncation() {
        return new InvalidRecordException("the content ends inside a record");
    }
}
