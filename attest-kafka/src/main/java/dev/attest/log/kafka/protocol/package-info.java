/** Connections to brokers, and transactions (version 2) written directly in the Kafka protocol. This package, {@code fetch} and {@code marker} use classes of {@code kafka-clients} that are not public API, so they need the minor version that this library was built with. {@code journal/transaction-writer.md} has the gain over {@code KafkaProducer}. */
@NullMarked
package dev.attest.log.kafka.protocol;

import org.jspecify.annotations.NullMarked;
