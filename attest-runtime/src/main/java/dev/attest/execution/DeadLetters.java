package dev.attest.execution;

import java.nio.charset.StandardCharsets;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.header.internals.RecordHeaders;

/** Copies bad records to the dead-letter topic. */
final class DeadLetters {

    private final Destination destination;
    private final StagedOutputs outputs;

    DeadLetters(Destination destination, StagedOutputs outputs) {
        this.destination = destination;
        this.outputs = outputs;
    }

    void addRecord(ConsumerRecord<byte[], byte[]> record, String cause) {
        try {
            Headers headers = describeFailure(new RecordHeaders(record.headers()), record, cause);
            outputs.addRecord(destination, record.key(), record.value(), record.timestamp(), headers);
        } catch (RecordTooLargeException e) {
            Headers headers = describeFailure(new RecordHeaders(), record, cause);
            addHeader(headers, "omitted", "key, value and headers: " + e.getMessage());
            outputs.addRecord(destination, null, null, record.timestamp(), headers);
        }
    }

    private static Headers describeFailure(Headers headers, ConsumerRecord<byte[], byte[]> record, String cause) {

        addHeader(headers, "topic", record.topic());
        addHeader(headers, "partition", Integer.toString(record.partition()));
        addHeader(headers, "offset", Long.toString(record.offset()));
        addHeader(headers, "cause", cause);
        return headers;
    }

    private static void addHeader(Headers headers, String name, String value) {
        headers.add("attest.error." + name, value.getBytes(StandardCharsets.UTF_8));
    }
}
