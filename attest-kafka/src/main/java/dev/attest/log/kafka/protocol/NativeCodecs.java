package dev.attest.log.kafka.protocol;

import java.io.IOException;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.internals.ByteBufferOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Kafka's snappy and zstd codecs unpack a native library into the temporary directory, which can be read-only or
 * {@code noexec}. Its lz4 codec falls back to Java by itself. Thread-safe.
 */
public final class NativeCodecs {
    private static final Logger LOG = LoggerFactory.getLogger(NativeCodecs.class);
    private static final Map<CompressionType, Boolean> AVAILABILITY = new ConcurrentHashMap<>();

    private NativeCodecs() {}

    /** Returns whether Kafka's implementation of {@code codec} works in this process. */
    public static boolean isAvailable(CompressionType codec) {
        return (codec != CompressionType.SNAPPY && codec != CompressionType.ZSTD)
                || AVAILABILITY.computeIfAbsent(codec, NativeCodecs::loadLibrary);
    }

    private static boolean loadLibrary(CompressionType codec) {
        try {
            Compression.of(codec)
                    .build()
                    .wrapForOutput(new ByteBufferOutputStream(0), RecordBatch.MAGIC_VALUE_V2)
                    .close();
            return true;
        } catch (IOException | KafkaException | LinkageError e) {
            LOG.warn(
                    "Cannot load the native {} library from java.io.tmpdir={}; reading with a Java decoder, and writing lz4 in its place: {}",
                    codec,
                    System.getProperty("java.io.tmpdir"),
                    e.toString());
            return false;
        }
    }
}
