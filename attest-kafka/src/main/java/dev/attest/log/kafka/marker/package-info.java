/** Keeps transactions atomic on brokers that skip the marker of a leaderless partition (Kafka 4.3 and later). {@link dev.attest.log.kafka.marker.MarkerGuard} states the protocol. */
@NullMarked
package dev.attest.log.kafka.marker;

import org.jspecify.annotations.NullMarked;
