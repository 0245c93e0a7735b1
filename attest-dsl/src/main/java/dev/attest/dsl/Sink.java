package dev.attest.dsl;

import org.apache.kafka.common.header.Headers;

/** One task's instance of a step. It runs inside the call that has caused the record. */
@FunctionalInterface
interface Sink<K, V> {
    void accept(K key, V value, long timestampMs, Headers headers);
}
