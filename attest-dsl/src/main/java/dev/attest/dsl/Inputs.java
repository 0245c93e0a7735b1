package dev.attest.dsl;

import dev.attest.api.InputRecord;
import dev.attest.api.Processor;

/** Passes the records of a topic to a {@link Sink}. */
final class Inputs {
    private Inputs() {}

    static <K, V> Processor<K, V> createProcessor(Sink<K, V> sink) {
        return createProcessor(sink, InputRecord::getTimestampMs);
    }

    @SuppressWarnings("NullAway") // The type arguments of a stream include null if its topic has null keys or values.
    static <K, V> Processor<K, V> createProcessor(Sink<K, V> sink, TimestampExtractor<K, V> extractor) {
        return record -> sink.accept(
                record.getKey(), record.getValue(), extractor.extractTimestampMs(record), record.getHeaders());
    }
}
