package dev.attest.execution;

import dev.attest.api.Output;
import dev.attest.api.Topic;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serializer;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** The output records since the last drain, followed by those of the current {@link RecordTransaction}. */
final class StagedOutputs implements RecordTransaction.Participant {
    /** The heap cost of a staged record besides its bytes. */
    private static final int RECORD_OVERHEAD_BYTES = 128;
    /** The two length prefixes of a header, at most. */
    private static final int HEADER_OVERHEAD_BYTES = 10;

    private final RecordTransaction transaction;
    private List<ProducerRecord<byte[], byte[]>> records = new ArrayList<>();
    private long stagedBytes;
    private int pendingCount;
    private long pendingBytes;
    private long defaultTimestampMs;
    private @Nullable Headers defaultHeaders;

    StagedOutputs(RecordTransaction transaction) {
        this.transaction = transaction;
    }

    /** Sets what the outputs of the next call of user code inherit. */
    void setDefaults(long timestampMs, @Nullable Headers headers) {
        defaultTimestampMs = timestampMs;
        defaultHeaders = headers;
    }

    <K, V> Output<K, V> openOutput(Topic<K, V> topic, Destination destination) {
        Serializer<K> keySerializer = topic.keySerde().serializer();
        Serializer<V> valueSerializer = topic.valueSerde().serializer();
        return new Output<>() {
            @Override
            public void emit(@Nullable K key, @Nullable V value) {
                serializeRecord(key, value, defaultTimestampMs, new RecordHeaders(defaultHeaders));
            }

            @Override
            public void emit(@Nullable K key, @Nullable V value, long timestampMs, Iterable<Header> headers) {
                serializeRecord(key, value, timestampMs, new RecordHeaders(headers));
            }

            private void serializeRecord(@Nullable K key, @Nullable V value, long timestampMs, Headers headers) {
                byte[] keyBytes = keySerializer.serialize(destination.getTopic(), headers, key);
                byte[] valueBytes = valueSerializer.serialize(destination.getTopic(), headers, value);
                addRecord(destination, keyBytes, valueBytes, timestampMs, headers);
            }
        };
    }

    /** Adds a record. A negative timestamp, which Kafka cannot store, becomes the time of sending. */
    void addRecord(
            Destination destination,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long timestampMs,
            Headers headers) {
        long recordBytes = getLength(key) + getLength(value);
        Header[] headerArray = headers.toArray();
        for (Header header : headerArray) {
            recordBytes += HEADER_OVERHEAD_BYTES + Utils.utf8Length(header.key()) + getLength(header.value());
        }
        destination.checkSize(recordBytes);
        var record = new ProducerRecord<>(
                destination.getTopic(),
                destination.selectPartition(key),
                timestampMs < 0 ? null : timestampMs,
                key,
                value,
                headerArray.length == 0 ? null : headers);
        if (pendingCount == 0) {
            transaction.enlist(this);
        }
        records.add(record);
        pendingCount++;
        pendingBytes += RECORD_OVERHEAD_BYTES + recordBytes;
    }

    long getStagedBytes() {
        return stagedBytes;
    }

    List<ProducerRecord<byte[], byte[]>> drainRecords() {
        List<ProducerRecord<byte[], byte[]>> drained = records;
        records = new ArrayList<>();
        stagedBytes = 0;
        return drained;
    }

    @Override
    public void applyWrites() {
        stagedBytes += pendingBytes;
        pendingCount = 0;
        pendingBytes = 0;
    }

    @Override
    public void discardWrites() {
        records.subList(records.size() - pendingCount, records.size()).clear();
        pendingCount = 0;
        pendingBytes = 0;
    }

    static long getLength(byte @Nullable [] bytes) {
        return bytes == null ? 0 : bytes.length;
    }
}
