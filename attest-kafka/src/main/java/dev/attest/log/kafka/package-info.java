/** The log on a Kafka cluster: the only code that calls Kafka clients. */
@NullMarked
package dev.attest.log.kafka;

import org.jspecify.annotations.NullMarked;
