package dev.attest.log;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.utils.internals.ByteUtils;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive packed records of one partition. A record's content is its key, value and headers as a Kafka record batch
 * holds them, so that encoding a batch copies it unchanged.
 *
 * <pre>
 * record: topic index (4), partition (4), timestamp (8), content length (4), content
 * </pre>
 */
public final class RecordSpan {
    /** The fixed fields, and the varints of the key length, the value length and the header count at their longest. */
    static final int MAX_OVERHEAD_BYTES = 35;

    private static final int TIMESTAMP_OFFSET = 8;
    private static final int LENGTH_OFFSET = 16;
    private static final int CONTENT_OFFSET = 20;
    private static final int NULL_LENGTH = -1;
    private static final int CACHE_LINE_BYTES = 64;

    /** Receives one record. A negative {@code timestampMs} means no timestamp. */
    public interface Visitor {
        void visitRecord(long timestampMs, byte[] array, int contentStart, int contentLength);
    }

    private final TopicPartition partition;
    private final ByteBuffer chunk;
    private final int start;
    private final int end;

    @SuppressWarnings("UnusedVariable") // Keeps the compiler from removing loads that only fill the cache.
    private int loadedSum;

    /** The span at index {@code start} of {@code chunk}, whose records end at its position. */
    RecordSpan(ByteBuffer chunk, int start, List<String> topics, boolean isMixed) {
        this.chunk = chunk;
        this.start = start;
        partition = new TopicPartition(topics.get(chunk.getInt(start)), chunk.getInt(start + Integer.BYTES));
        long topicAndPartition = chunk.getLong(start);
        int index = isMixed ? start : chunk.position();
        while (index < chunk.position() && chunk.getLong(index) == topicAndPartition) {
            index += CONTENT_OFFSET + chunk.getInt(index + LENGTH_OFFSET);
        }
        end = index;
    }

    static void writeRecord(
            ByteBuffer chunk,
            int topicIndex,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            Header[] headers) {
        int start = beginRecord(chunk, topicIndex, partition, timestampMs);
        writeContent(chunk, key, value, headers);
        endRecord(chunk, start);
    }

    /** Writes the fields before the content, and returns their start. */
    static int beginRecord(ByteBuffer chunk, int topicIndex, int partition, long timestampMs) {
        int start = chunk.position();
        chunk.putInt(start, topicIndex)
                .putInt(start + Integer.BYTES, partition)
                .putLong(start + TIMESTAMP_OFFSET, timestampMs);
        chunk.position(start + CONTENT_OFFSET);
        return start;
    }

    static void endRecord(ByteBuffer chunk, int start) {
        chunk.putInt(start + LENGTH_OFFSET, chunk.position() - start - CONTENT_OFFSET);
    }

    static void writeContent(ByteBuffer chunk, byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
        writeField(key, chunk);
        writeField(value, chunk);
        ByteUtils.writeVarint(headers.length, chunk);
        for (Header header : headers) {
            writeField(HeaderKeys.encodeKey(header), chunk);
            writeField(header.value(), chunk);
        }
    }

    public TopicPartition getPartition() {
        return partition;
    }

    int countRecords() {
        int count = 0;
        for (int index = start; index < end; index += CONTENT_OFFSET + chunk.getInt(index + LENGTH_OFFSET)) {
            count++;
        }
        return count;
    }

    int getEnd() {
        return end;
    }

    @SuppressWarnings("ByteBufferBackingArray") // PackedRecords allocates each chunk.
    public void visitRecords(Visitor visitor) {
        loadedSum = loadLines(chunk.array(), start, end);
        for (int index = start; index < end; ) {
            int contentLength = chunk.getInt(index + LENGTH_OFFSET);
            visitor.visitRecord(
                    chunk.getLong(index + TIMESTAMP_OFFSET), chunk.array(), index + CONTENT_OFFSET, contentLength);
            index += CONTENT_OFFSET + contentLength;
        }
    }

    /** These cache misses overlap, while each record's would have to wait for the length of the previous one. */
    private static int loadLines(byte[] array, int start, int end) {
        int sum = 0;
        for (int index = start; index < end; index += CACHE_LINE_BYTES) {
            sum += array[index];
        }
        return sum;
    }

    /** Adds the records to {@code target}. */
    public void decodeRecords(List<ProducerRecord<byte[], byte[]>> target) {
        visitRecords((timestampMs, array, contentStart, contentLength) -> {
            ByteBuffer content = ByteBuffer.wrap(array, contentStart, contentLength);
            target.add(ProducerRecords.createRecord(
                    partition.topic(),
                    partition.partition(),
                    timestampMs,
                    readField(content),
                    readField(content),
                    readHeaders(content)));
        });
    }

    static void writeField(byte[] array, int start, int length, ByteBuffer chunk) {
        ByteUtils.writeVarint(length, chunk);
        chunk.put(array, start, length);
    }

    private static void writeField(byte @Nullable [] bytes, ByteBuffer chunk) {
        ByteUtils.writeVarint(bytes == null ? NULL_LENGTH : bytes.length, chunk);
        if (bytes != null) {
            chunk.put(bytes);
        }
    }

    private static byte @Nullable [] readField(ByteBuffer content) {
        int length = ByteUtils.readVarint(content);
        if (length < 0) {
            return null;
        }
        byte[] bytes = new byte[length];
        content.get(bytes);
        return bytes;
    }

    static List<Header> readHeaders(ByteBuffer content) {
        List<Header> headers = new ArrayList<>();
        for (int count = ByteUtils.readVarint(content); count > 0; count--) {
            headers.add(HeaderKeys.createHeader(Objects.requireNonNull(readField(content)), readField(content)));
        }
        return headers;
    }
}
