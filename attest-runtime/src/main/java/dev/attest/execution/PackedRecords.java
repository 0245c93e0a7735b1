package dev.attest.execution;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.internals.RecordHeader;
import org.jspecify.annotations.Nullable;

/**
 * Output records, copied into a few byte arrays and decoded again during iteration. Records wait for up to a commit
 * interval, and as five objects each they cost more to collect than to produce (journal/throughput.md).
 */
final class PackedRecords extends AbstractCollection<ProducerRecord<byte[], byte[]>> {
    /** Topic index, partition, timestamp, key length, value length and header count. */
    private static final int FIXED_BYTES = 28;

    private static final int NULL_LENGTH = -1;
    private static final int MIN_CHUNK_BYTES = 512;
    private static final int MAX_CHUNK_BYTES = 64 << 10;

    private final List<String> topics = new ArrayList<>(1);
    private final List<ByteBuffer> chunks = new ArrayList<>();
    private ByteBuffer chunk = ByteBuffer.allocate(0);
    private int recordCount;
    private long packedBytes;
    private int markedChunkCount;
    private int markedPosition;
    private int markedRecordCount;
    private long markedBytes;

    /** {@code contentBytes} is at least the size of the key, the value and the headers, plus 8 for each header. */
    void addRecord(
            String topic,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            Header[] headers,
            int contentBytes) {
        int topicIndex = topics.indexOf(topic);
        if (topicIndex < 0) {
            topicIndex = topics.size();
            topics.add(topic);
        }
        int recordBytes = FIXED_BYTES + contentBytes;
        if (chunk.remaining() < recordBytes) {
            int chunkBytes = (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, packedBytes));
            chunk = ByteBuffer.allocate(Math.max(recordBytes, chunkBytes));
            chunks.add(chunk);
        }
        chunk.putInt(topicIndex).putInt(partition).putLong(timestampMs);
        writeBytes(key);
        writeBytes(value);
        chunk.putInt(headers.length);
        for (Header header : headers) {
            writeBytes(header.key().getBytes(StandardCharsets.UTF_8));
            writeBytes(header.value());
        }
        recordCount++;
        packedBytes += recordBytes;
    }

    /** Makes the records so far safe from {@link #discardUnmarked}. */
    void markRecords() {
        markedChunkCount = chunks.size();
        markedPosition = chunk.position();
        markedRecordCount = recordCount;
        markedBytes = packedBytes;
    }

    boolean hasUnmarkedRecords() {
        return recordCount > markedRecordCount;
    }

    void discardUnmarked() {
        chunks.subList(markedChunkCount, chunks.size()).clear();
        chunk = chunks.isEmpty()
                ? ByteBuffer.allocate(0)
                : chunks.get(markedChunkCount - 1).position(markedPosition);
        recordCount = markedRecordCount;
        packedBytes = markedBytes;
    }

    long getMarkedBytes() {
        return markedBytes;
    }

    @Override
    public int size() {
        return recordCount;
    }

    /** A negative timestamp, which Kafka cannot store, becomes the time of sending. */
    @Override
    public Iterator<ProducerRecord<byte[], byte[]>> iterator() {
        return new Iterator<>() {
            private final Iterator<ByteBuffer> remainingChunks = chunks.iterator();
            private ByteBuffer source = ByteBuffer.allocate(0);

            @Override
            public boolean hasNext() {
                return source.hasRemaining() || remainingChunks.hasNext();
            }

            @Override
            public ProducerRecord<byte[], byte[]> next() {
                if (!source.hasRemaining()) {
                    source = remainingChunks.next().duplicate().flip();
                }
                String topic = topics.get(source.getInt());
                int partition = source.getInt();
                long timestampMs = source.getLong();
                return new ProducerRecord<>(
                        topic,
                        partition,
                        timestampMs < 0 ? null : timestampMs,
                        readBytes(source),
                        readBytes(source),
                        readHeaders(source));
            }
        };
    }

    private void writeBytes(byte @Nullable [] bytes) {
        if (bytes == null) {
            chunk.putInt(NULL_LENGTH);
        } else {
            chunk.putInt(bytes.length).put(bytes);
        }
    }

    private static byte @Nullable [] readBytes(ByteBuffer source) {
        int length = source.getInt();
        if (length == NULL_LENGTH) {
            return null;
        }
        byte[] bytes = new byte[length];
        source.get(bytes);
        return bytes;
    }

    private static @Nullable List<Header> readHeaders(ByteBuffer source) {
        int headerCount = source.getInt();
        if (headerCount == 0) {
            return null;
        }
        List<Header> headers = new ArrayList<>(headerCount);
        for (int index = 0; index < headerCount; index++) {
            String key = new String(Objects.requireNonNull(readBytes(source)), StandardCharsets.UTF_8);
            headers.add(new RecordHeader(key, readBytes(source)));
        }
        return headers;
    }
}
