/** A seeded scheduler, an in-memory disk that loses unsynced data, and an in-memory Kafka cluster. */
@NullMarked
package dev.attest.testkit.simulation;

import org.jspecify.annotations.NullMarked;
