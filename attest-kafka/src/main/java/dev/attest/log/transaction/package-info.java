/**
 * The commit sequence, which runs on Kafka and on the simulated log alike. Its time, threads and requests all come from a
 * {@link dev.attest.log.transaction.ProducerTransport} ({@code journal/simulated-producer.md}).
 */
@NullMarked
package dev.attest.log.transaction;

import org.jspecify.annotations.NullMarked;
