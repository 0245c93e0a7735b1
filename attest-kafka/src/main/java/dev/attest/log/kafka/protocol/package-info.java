/**
 * Connections to brokers, and transactions (version 2) written directly in the Kafka protocol. This package, {@code fetch}
 * and {@code marker} use classes of {@code kafka-clients} that are not public API, so the module bundles a relocated copy
 * of them. {@code journal/transaction-writer.md} has the gain over {@code KafkaProducer}.
 */
@NullMarked
package dev.attest.log.kafka.protocol;

import org.jspecify.annotations.NullMarked;
