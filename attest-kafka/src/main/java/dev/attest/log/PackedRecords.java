package dev.attest.log;

import java.nio.ByteBuffer;
import java.util.AbstractCollection;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * Output records, copied into a few byte arrays. Records wait for up to a commit interval, and as five objects each they
 * cost more to collect than to produce (journal/throughput.md).
 */
public final class PackedRecords extends AbstractCollection<ProducerRecord<byte[], byte[]>> {
    /** The two length prefixes of a header, at most. */
    private static final int HEADER_OVERHEAD_BYTES = 10;

    private static final int MIN_CHUNK_BYTES = 512;
    private static final int MAX_CHUNK_BYTES = ReusedArrays.MIN_REUSED_BYTES;

    /** Records up to the position of {@code buffer}, and the list that their topic indexes refer to. */
    private static final class Chunk {
        final ByteBuffer buffer;
        final List<String> topics;
        /** False if all records have one topic and partition, which saves a pass over memory that is not cached. */
        boolean isMixed;

        Chunk(ByteBuffer buffer, List<String> topics) {
            this.buffer = buffer;
            this.topics = topics;
        }
    }

    private final List<String> topics = new ArrayList<>(1);
    private final List<Chunk> chunks = new ArrayList<>();
    private ByteBuffer buffer = ByteBuffer.allocate(0);
    private @Nullable String lastTopic;
    private int lastTopicIndex;
    private int lastPartition;
    private int recordCount;
    private long packedBytes;
    private int markedChunkCount;
    private int markedPosition;
    private int markedRecordCount;
    private long markedBytes;

    /**
     * Returns the records of all {@code sources} in order, for reading only. It shares the arrays of each source that is
     * already packed, which must not change afterwards. Each record names its partition.
     */
    public static PackedRecords concatenate(List<? extends Iterable<ProducerRecord<byte[], byte[]>>> sources) {
        PackedRecords result = new PackedRecords();
        for (Iterable<ProducerRecord<byte[], byte[]>> source : sources) {
            PackedRecords packed = source instanceof PackedRecords records ? records : packRecords(source);
            result.chunks.addAll(packed.chunks);
            result.recordCount += packed.recordCount;
        }
        return result;
    }

    /** Returns the size of the key, the value and the headers, as record size limits count it. */
    public static long computeContentBytes(byte @Nullable [] key, byte @Nullable [] value, Header[] headers) {
        long contentBytes = getLength(key) + getLength(value);
        for (Header header : headers) {
            contentBytes += HEADER_OVERHEAD_BYTES + HeaderKeys.computeKeyLength(header) + getLength(header.value());
        }
        return contentBytes;
    }

    public static long getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }

    /** A negative {@code timestampMs} means no timestamp. */
    public void addRecord(
            String topic,
            int partition,
            long timestampMs,
            byte @Nullable [] key,
            byte @Nullable [] value,
            Header[] headers) {
        beginRecord(topic, partition, computeContentBytes(key, value, headers));
        RecordSpan.writeRecord(buffer, lastTopicIndex, partition, timestampMs, key, value, headers);
    }

    /** Adds a record without headers whose key and value are ranges. */
    public void addRecord(
            String topic,
            int partition,
            long timestampMs,
            byte[] key,
            int keyStart,
            int keyLength,
            byte[] value,
            int valueStart,
            int valueLength) {
        beginRecord(topic, partition, (long) keyLength + valueLength);
        int start = RecordSpan.beginRecord(buffer, lastTopicIndex, partition, timestampMs);
        RecordSpan.writeField(key, keyStart, keyLength, buffer);
        RecordSpan.writeField(value, valueStart, valueLength, buffer);
        // The header count.
        buffer.put((byte) 0);
        RecordSpan.endRecord(buffer, start);
    }

    private void beginRecord(String topic, int partition, long contentBytes) {
        if (partition != lastPartition || !topic.equals(lastTopic)) {
            selectPartition(topic, partition);
        }
        int maxRecordBytes = Math.toIntExact(RecordSpan.MAX_OVERHEAD_BYTES + contentBytes);
        if (buffer.remaining() < maxRecordBytes) {
            int chunkBytes = (int) Math.min(MAX_CHUNK_BYTES, Math.max(MIN_CHUNK_BYTES, packedBytes));
            buffer = ByteBuffer.wrap(ReusedArrays.acquireArray(Math.max(maxRecordBytes, chunkBytes)));
            chunks.add(new Chunk(buffer, topics));
        }
        recordCount++;
        packedBytes += maxRecordBytes;
    }

    private void selectPartition(String topic, int partition) {
        if (!topics.contains(topic)) {
            topics.add(topic);
        }
        lastTopic = topic;
        lastTopicIndex = topics.indexOf(topic);
        lastPartition = partition;
        if (!chunks.isEmpty()) {
            chunks.get(chunks.size() - 1).isMixed = true;
        }
    }

    /** Makes the records so far safe from {@link #discardUnmarked}. */
    public void markRecords() {
        markedChunkCount = chunks.size();
        markedPosition = buffer.position();
        markedRecordCount = recordCount;
        markedBytes = packedBytes;
    }

    public boolean hasUnmarkedRecords() {
        return recordCount > markedRecordCount;
    }

    public void discardUnmarked() {
        chunks.subList(markedChunkCount, chunks.size()).clear();
        buffer = chunks.isEmpty()
                ? ByteBuffer.allocate(0)
                : chunks.get(markedChunkCount - 1).buffer.position(markedPosition);
        lastTopic = null;
        recordCount = markedRecordCount;
        packedBytes = markedBytes;
    }

    public long getMarkedBytes() {
        return markedBytes;
    }

    /** Lets other records overwrite these. Neither they nor their sources in {@link #concatenate} may be used again. */
    @SuppressWarnings("ByteBufferBackingArray") // Each chunk is a whole array.
    public void releaseArrays() {
        chunks.forEach(chunk -> ReusedArrays.releaseArray(chunk.buffer.array()));
        chunks.clear();
    }

    /** Returns each partition's records in order, without copying them. */
    public Map<TopicPartition, List<RecordSpan>> groupByPartition() {
        Map<TopicPartition, List<RecordSpan>> groups = new LinkedHashMap<>();
        visitSpans(span -> groups.computeIfAbsent(span.getPartition(), absent -> new ArrayList<>())
                .add(span));
        return groups;
    }

    /** Returns the number of records in each partition that has any. */
    public Map<TopicPartition, Integer> countByPartition() {
        Map<TopicPartition, List<RecordSpan>> groups = groupByPartition();
        Map<TopicPartition, Integer> counts = new LinkedHashMap<>();
        groups.forEach((partition, spans) -> counts.put(
                partition,
                groups.size() == 1
                        ? recordCount
                        : spans.stream().mapToInt(RecordSpan::countRecords).sum()));
        return counts;
    }

    @Override
    public int size() {
        return recordCount;
    }

    /** Decodes all records at once. */
    @Override
    public Iterator<ProducerRecord<byte[], byte[]>> iterator() {
        List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>(recordCount);
        visitSpans(span -> span.decodeRecords(records));
        return List.copyOf(records).iterator();
    }

    private void visitSpans(Consumer<RecordSpan> visitor) {
        for (Chunk chunk : chunks) {
            for (int start = 0; start < chunk.buffer.position(); ) {
                RecordSpan span = new RecordSpan(chunk.buffer, start, chunk.topics, chunk.isMixed);
                visitor.accept(span);
                start = span.getEnd();
            }
        }
    }

    private static PackedRecords packRecords(Iterable<ProducerRecord<byte[], byte[]>> records) {
        PackedRecords packed = new PackedRecords();
        for (ProducerRecord<byte[], byte[]> record : records) {
            packed.addRecord(
                    record.topic(),
                    record.partition(),
                    Objects.requireNonNullElse(record.timestamp(), -1L),
                    record.key(),
                    record.value(),
                    record.headers().toArray());
        }
        return packed;
    }
}
