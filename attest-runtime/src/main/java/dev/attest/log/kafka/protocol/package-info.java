/** Transactions (version 2) written directly in the Kafka protocol, a batch at a time. This package and {@code marker} use classes of {@code kafka-clients} that are not public API, so they need the minor version that this library was built with. {@code journal/transaction-writer.md} has the gain over {@code KafkaProducer}. */
@NullMarked
package dev.attest.log.kafka.protocol;

import org.jspecify.annotations.NullMarked;
