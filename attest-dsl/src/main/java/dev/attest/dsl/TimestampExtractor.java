package dev.attest.dsl;

import dev.attest.api.InputRecord;

/** Gives a record its event time. If it throws, the record is bad. */
@FunctionalInterface
public interface TimestampExtractor<K, V> {
    long extractTimestampMs(InputRecord<K, V> record);
}
