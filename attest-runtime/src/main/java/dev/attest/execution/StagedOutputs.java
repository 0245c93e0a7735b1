package dev.attest.execution;

import dev.attest.api.ByteSlice;
import dev.attest.api.Output;
import dev.attest.api.Topic;
import dev.attest.log.PackedRecords;
import dev.attest.program.EventTimeState;
import java.util.Collection;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.Serializer;
import org.jspecify.annotations.Nullable;

/** The output records since the last drain, followed by those of the current {@link RecordTransaction}. */
final class StagedOutputs extends RecordTransaction.Participant {
    private final RecordTransaction transaction;
    private PackedRecords records = new PackedRecords();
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

    /** Follows the calls for a record, whose parsed headers can take megabytes. */
    void releaseHeaders() {
        defaultHeaders = null;
    }

    <K, V> Output<K, V> openOutput(Topic<K, V> topic, Destination destination) {
        Serializer<K> keySerializer = topic.keySerde().serializer();
        Serializer<V> valueSerializer = topic.valueSerde().serializer();
        String node = EventTimeState.nameTopic(destination.getTopic());
        transaction.getAccess().beginUse(node);
        boolean hasSlices =
                topic.keySerde().equals(ByteSlice.SERDE) && topic.valueSerde().equals(ByteSlice.SERDE);
        return new Output<>() {
            /** Most records have no headers and gain none, and share this empty instance. */
            private @Nullable Headers spareHeaders;

            @Override
            public void emit(@Nullable K key, @Nullable V value) {
                if (hasSlices && key != null && value != null) {
                    transaction.getAccess().beginUse(node);
                    if (tryAddSlices(destination, (ByteSlice) key, (ByteSlice) value)) {
                        return;
                    }
                }
                Headers headers = spareHeaders;
                spareHeaders = null;
                if (headers == null || (defaultHeaders != null && defaultHeaders.toArray().length > 0)) {
                    headers = new RecordHeaders(defaultHeaders);
                }
                serializeRecord(key, value, defaultTimestampMs, headers);
                spareHeaders = headers.toArray().length == 0 ? headers : null;
            }

            @Override
            public void emit(@Nullable K key, @Nullable V value, long timestampMs, Iterable<Header> headers) {
                serializeRecord(key, value, timestampMs, new RecordHeaders(headers));
            }

            private void serializeRecord(@Nullable K key, @Nullable V value, long timestampMs, Headers headers) {
                transaction.getAccess().beginUse(node);
                byte[] keyBytes = keySerializer.serialize(destination.getTopic(), headers, key);
                // The two serializers can share an array.
                keyBytes = keyBytes == null ? null : keyBytes.clone();
                byte[] valueBytes = valueSerializer.serialize(destination.getTopic(), headers, value);
                addRecord(destination, keyBytes, valueBytes, timestampMs, headers);
            }
        };
    }

    void addRecord(
            Destination destination,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long timestampMs,
            Headers headers) {
        for (int copyIndex = 0; copyIndex < destination.getCopyCount(); copyIndex++) {
            addCopy(destination, key, value, timestampMs, headers, copyIndex);
        }
    }

    private void addCopy(
            Destination destination,
            byte @Nullable [] key,
            byte @Nullable [] value,
            long timestampMs,
            Headers headers,
            int copyIndex) {
        Header[] headerArray = destination.completeHeaders(key, value, timestampMs, headers.toArray());
        long contentBytes = PackedRecords.computeContentBytes(key, value, headerArray);
        destination.checkRecord(key, contentBytes);
        destination.checkTimestamp(timestampMs);
        if (!records.hasUnmarkedRecords()) {
            transaction.enlist(this);
        }
        transaction.countWrite(contentBytes);
        records.addRecord(
                destination.getTopic(),
                destination.selectPartition(key, copyIndex),
                timestampMs,
                key,
                value,
                headerArray);
    }

    /** Returns false, without an effect, unless the record has no headers and needs no decision. */
    private boolean tryAddSlices(Destination destination, ByteSlice key, ByteSlice value) {
        long contentBytes = (long) key.getLength() + value.getLength();
        int partition = destination.findFixedPartition(contentBytes);
        if (partition < 0
                || (defaultHeaders != null && defaultHeaders.iterator().hasNext())) {
            return false;
        }
        destination.checkTimestamp(defaultTimestampMs);
        if (!records.hasUnmarkedRecords()) {
            transaction.enlist(this);
        }
        transaction.countWrite(contentBytes);
        records.addRecord(
                destination.getTopic(),
                partition,
                defaultTimestampMs,
                key.getArray(),
                key.getStart(),
                key.getLength(),
                value.getArray(),
                value.getStart(),
                value.getLength());
        return true;
    }

    boolean hasRecords() {
        return !records.isEmpty();
    }

    long getStagedBytes() {
        return records.getMarkedBytes();
    }

    Collection<ProducerRecord<byte[], byte[]>> drainRecords() {
        PackedRecords drained = records;
        records = new PackedRecords();
        return drained;
    }

    @Override
    public void applyWrites() {
        records.markRecords();
    }

    @Override
    public void discardWrites() {
        records.discardUnmarked();
    }
}
