package dev.attest.execution;

import dev.attest.program.RecordId;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.jspecify.annotations.Nullable;

/** Copies bad records to the dead-letter topic. */
public final class DeadLetters {
    /** Writes one record, or throws {@link RecordTooLargeException}. */
    public interface Sink {
        void writeRecord(byte @Nullable [] key, byte @Nullable [] value, Headers headers);
    }

    private static final String HEADER_PREFIX = "attest.error.";

    private final Destination destination;
    private final StagedOutputs outputs;

    DeadLetters(Destination destination, StagedOutputs outputs) {
        this.destination = destination;
        this.outputs = outputs;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record, @Nullable String defect, String cause) {
        writeCopy(
                record,
                defect,
                cause,
                (key, value, headers) -> outputs.addRecord(
                        destination, key, value, destination.limitTimestamp(record.timestamp()), headers));
    }

    /** Writes {@code record} with the error headers, or only those if it has a {@code defect} or is too large. */
    public static void writeCopy(
            ConsumerRecord<byte[], byte[]> record, @Nullable String defect, String cause, Sink sink) {

        String omission = defect;
        if (omission == null) {
            try {
                sink.writeRecord(
                        record.key(),
                        record.value(),
                        describeFailure(new RecordHeaders(record.headers()).remove(StageHeader.KEY), record, cause));
                return;
            } catch (RecordTooLargeException e) {
                omission = e.getMessage();
            }
        }
        Headers headers = describeFailure(new RecordHeaders(), record, cause);
        addHeader(headers, "omitted", "key, value and headers: " + omission);
        sink.writeRecord(null, null, headers);
    }

    private static Headers describeFailure(Headers headers, ConsumerRecord<byte[], byte[]> record, String cause) {

        addHeader(headers, "topic", record.topic());
        addHeader(headers, "partition", Integer.toString(record.partition()));
        addHeader(headers, "offset", Long.toString(record.offset()));
        addHeader(headers, "cause", cause);
        return headers;
    }

    /** Returns whether the error headers of {@code copy} name {@code record}. */
    public static boolean isCopyOf(ConsumerRecord<byte[], byte[]> copy, RecordId record) {
        return hasHeader(copy, "topic", record.getInput().topic())
                && hasHeader(
                        copy, "partition", Integer.toString(record.getInput().partition()))
                && hasHeader(copy, "offset", Long.toString(record.position()));
    }

    /** Returns whether the error headers of {@code copy} name a record of {@code topic}. */
    public static boolean hasSourceTopic(ConsumerRecord<byte[], byte[]> copy, String topic) {
        return hasHeader(copy, "topic", topic);
    }

    private static boolean hasHeader(ConsumerRecord<byte[], byte[]> copy, String name, String value) {
        Header header = copy.headers().lastHeader(HEADER_PREFIX + name);
        return header != null && Arrays.equals(header.value(), value.getBytes(StandardCharsets.UTF_8));
    }

    private static void addHeader(Headers headers, String name, String value) {
        headers.add(HEADER_PREFIX + name, value.getBytes(StandardCharsets.UTF_8));
    }
}
