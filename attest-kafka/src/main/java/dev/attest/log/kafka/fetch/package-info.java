/** Reads committed records through the Kafka protocol, without {@code KafkaConsumer}. */
@NullMarked
package dev.attest.log.kafka.fetch;

import org.jspecify.annotations.NullMarked;
